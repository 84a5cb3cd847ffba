package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.wire.Frontier;
import java.util.function.LongPredicate;

/**
 * The time between a stream's partial batches. Each batch costs every server a frame, a sync and a
 * delivery record, so the cluster's batch rate must not grow with its number of busy streams. See
 * journal/first-runs-on-machines.md.
 */
final class SealInterval {
  private static final long SAMPLE_INTERVAL_MICROS = 250 * MILLISECOND;
  private static final long MICROS_PER_SERVER = 50;
  private static final long MICROS_PER_REMOTE_STREAM = 3 * MILLISECOND;

  /** Also the interval of a single busy stream. */
  private static final long MICROS_PER_LOCAL_STREAM = 2 * MILLISECOND;

  /** Many side streams can be open at once. */
  private static final long MIN_SIDE_STREAM_MICROS = 10 * MILLISECOND;

  private static final long MAX_MICROS = 40 * MILLISECOND;

  /** The streams of a small site, which keeps the shortest interval. */
  private static final int FREE_LOCAL_STREAMS = 4;

  private final boolean sideStream;
  private final LongPredicate isLocalStream;
  private Frontier sample = Frontier.EMPTY;
  private long sampledAt;
  private long activityMicros;

  SealInterval(boolean sideStream, LongPredicate isLocalStream) {
    this.sideStream = sideStream;
    this.isLocalStream = isLocalStream;
  }

  /** Counts the other streams that have advanced in the writer's {@code dependencies}. */
  void sampleActivity(Frontier dependencies, long now) {
    if (now - sampledAt < SAMPLE_INTERVAL_MICROS) {
      return;
    }
    Frontier advanced = dependencies.subtract(sample);
    int remoteCount = advanced.map((id, sequence) -> isLocalStream.test(id) ? 0 : sequence).size();
    int localCount = advanced.size() - remoteCount;
    activityMicros =
        remoteCount * MICROS_PER_REMOTE_STREAM
            + Math.max(0, localCount - FREE_LOCAL_STREAMS) * MICROS_PER_LOCAL_STREAM;
    sample = dependencies;
    sampledAt = now;
  }

  long computeMicros(int serverCount, double batchingFactor) {
    long minMicros =
        sideStream ? MIN_SIDE_STREAM_MICROS : (long) (batchingFactor * MICROS_PER_LOCAL_STREAM);
    return Math.clamp(
        Math.max(serverCount * MICROS_PER_SERVER, activityMicros), minMicros, MAX_MICROS);
  }
}
