package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;

/** Detects a parent that keeps sending a live stream, but late, which no stall timeout shows. */
final class LagDetector {
  private static final long MAX_LAG = 250 * MILLISECOND;

  /** These bound the duplicate batches that changes of parent cost an overloaded site. */
  private static final long BYPASS_DURATION = 5 * SECOND;

  private static final long MIN_BYPASS_INTERVAL = SECOND / 2;

  private final Context context;
  private final StreamState stream;
  private long sampledSequence;
  private long sampledReceived;
  private long sampledAt;
  private long overdueSequence;
  private long bypassedAt;

  LagDetector(Context context, StreamState stream) {
    this.context = context;
    this.stream = stream;
  }

  /** Returns whether to ask for a server that is ahead. */
  boolean sampleLag(long parentRoundTrip, long extraDelay) {
    long maxLag = MAX_LAG + extraDelay;
    long age = context.getAge(sampledAt);
    // If all news of the stream comes through the parent, only its round trip shows the lag.
    boolean lagging = sampledSequence > stream.getReceived() || parentRoundTrip > 2 * MAX_LAG;
    if (lagging && age < maxLag) {
      return false;
    }
    // Another parent cannot help while this server's own disk withholds the credit.
    boolean overdue =
        lagging
            && stream.getDurable() >= sampledReceived
            && age < 2 * maxLag
            && context.getAge(bypassedAt) > MIN_BYPASS_INTERVAL;
    overdueSequence = overdue ? Math.max(sampledSequence, stream.getReceived() + 1) : 0;
    sampledSequence = stream.getKnown();
    sampledReceived = stream.getReceived();
    sampledAt = context.getNow();
    return overdue;
  }

  /** Returns whether to change to a server that has the prefix {@code received}. */
  boolean startBypass(long received) {
    if (overdueSequence <= stream.getReceived() || received < overdueSequence) {
      return false;
    }
    overdueSequence = 0;
    bypassedAt = context.getNow();
    return true;
  }

  boolean isBypassing() {
    return context.getAge(bypassedAt) < BYPASS_DURATION;
  }
}
