package io.meridel.protocol.progress;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;

/**
 * Measures how long this server takes to deliver what another has delivered. It comes into sync
 * within 500 ms, and falls out of sync beyond 3 s.
 */
public final class ReplicationLagProbe {
  private static final long JOIN_LAG_MICROS = 500 * MILLISECOND;

  private final StreamTable streams;
  private Frontier target = Frontier.EMPTY;

  /** The entries of the target before this index are delivered. */
  private int targetIndex;

  private long startedAt;
  private long lagMicros;
  private boolean inSync;

  public ReplicationLagProbe(StreamTable streams) {
    this.streams = streams;
  }

  public boolean isInSync() {
    return inSync;
  }

  /** Returns the last measured lag, or the age of the running measurement if that is longer. */
  public long getLagMicros() {
    return lagMicros;
  }

  public void update(ProgressReplica remote, long now) {
    if (targetIndex == target.size()) {
      target = remote.collectUndelivered();
      targetIndex = 0;
      startedAt = now;
    }
    while (targetIndex < target.size()
        && streams.get(target.getStreamAt(targetIndex)).getDelivered()
            >= target.getSequenceAt(targetIndex)) {
      targetIndex++;
    }
    if (targetIndex == target.size()) {
      lagMicros = now - startedAt;
      inSync |= lagMicros <= JOIN_LAG_MICROS;
    } else {
      lagMicros = Math.max(lagMicros, now - startedAt);
      inSync &= now - startedAt <= Timing.MAX_MEMBER_LAG_MICROS;
    }
  }
}
