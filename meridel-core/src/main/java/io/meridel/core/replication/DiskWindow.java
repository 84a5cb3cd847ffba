package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

/**
 * Paces backlog by the time that syncs take, so that it fills the disk's spare bandwidth and live
 * batches do not wait behind it. A disk that is slow whatever its load still gets the minimum.
 */
final class DiskWindow {
  private static final long TARGET_DELAY = 50 * MILLISECOND;
  private static final long STALL_DELAY = 500 * MILLISECOND;
  private static final double MIN_BYTES = 1 << 20;
  private static final double MAX_BYTES = 64 << 20;
  private static final double GROWTH_PER_TICK = 1.1;
  private static final double DECAY_PER_TICK = 0.8;

  private double windowBytes = MAX_BYTES;
  private boolean stalled;

  /** Takes the age of the oldest append that is not durable. */
  void tick(long syncDelay) {
    stalled = syncDelay > STALL_DELAY;
    windowBytes =
        Math.clamp(
            windowBytes * (syncDelay > TARGET_DELAY ? DECAY_PER_TICK : GROWTH_PER_TICK),
            MIN_BYTES,
            MAX_BYTES);
  }

  /**
   * Returns the credit for all backlog streams, which also covers a {@code roundTrip} in flight.
   */
  long computeBytes(long roundTrip) {
    return stalled ? 0 : (long) (windowBytes * (TARGET_DELAY + roundTrip) / TARGET_DELAY);
  }
}
