package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import java.util.Map;

/**
 * Paces backlog by the time that syncs take, so that it fills the disk's spare bandwidth and live
 * batches do not wait behind it. A disk that is slow whatever its load still gets the minimum.
 *
 * <p>The minimum rises while backlog does not gain on its streams. On a disk that live traffic
 * keeps busy, a server that once fell behind would otherwise never catch up (journal/overload.md).
 */
final class DiskWindow {
  private static final long TARGET_DELAY = 50 * MILLISECOND;
  private static final long STALL_DELAY = 500 * MILLISECOND;
  private static final double MIN_BYTES = 1 << 20;
  private static final double MAX_BYTES = 64 << 20;
  private static final double GROWTH_PER_TICK = 1.1;
  private static final double DECAY_PER_TICK = 0.8;

  private static final double MIN_TRANSFER_TO_GROWTH_RATIO = 1.25;

  /** The highest sequence numbers of a stream that are known to exist, and that have arrived. */
  record Progress(long known, long received) {}

  private Map<Long, Progress> sampledProgress = Map.of();
  private long sampledAt;
  private double minBytes = MIN_BYTES;
  private double windowBytes = MAX_BYTES;
  private boolean stalled;

  /** Takes the age of the oldest append that is not durable. */
  void tick(long syncDelay) {
    stalled = syncDelay > STALL_DELAY;
    windowBytes =
        Math.clamp(
            windowBytes * (syncDelay > TARGET_DELAY ? DECAY_PER_TICK : GROWTH_PER_TICK),
            minBytes,
            MAX_BYTES);
  }

  /** Compares the transfer of the backlog streams with their growth, once a second. */
  void sampleProgress(long now, Map<Long, Progress> progressByStream) {
    if (now - sampledAt < SECOND) {
      return;
    }
    long grownCount = 0;
    long receivedCount = 0;
    for (Map.Entry<Long, Progress> entry : progressByStream.entrySet()) {
      Progress previous = sampledProgress.getOrDefault(entry.getKey(), entry.getValue());
      grownCount += entry.getValue().known() - previous.known();
      receivedCount += entry.getValue().received() - previous.received();
    }
    double factor =
        Math.clamp(MIN_TRANSFER_TO_GROWTH_RATIO * grownCount / Math.max(1, receivedCount), 0.5, 4);
    minBytes = Math.clamp(minBytes * factor, MIN_BYTES, MAX_BYTES);
    sampledAt = now;
    sampledProgress = progressByStream;
  }

  /**
   * Returns the credit for all backlog streams, which also covers a {@code roundTrip} in flight.
   */
  long computeBytes(long roundTrip) {
    return stalled ? 0 : (long) (windowBytes * (TARGET_DELAY + roundTrip) / TARGET_DELAY);
  }
}
