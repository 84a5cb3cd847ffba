package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;

/**
 * Measures how much longer this server's appends wait for their sync since it began to send
 * backlog, whose reads compete with them for the disk and the processors.
 */
final class SyncDelay {
  /** Received backlog yields first, at the target of {@link DiskWindow}. */
  private static final long MIN_BASELINE = 25 * MILLISECOND;

  private static final double RECENT_WEIGHT_PER_TICK = 0.25;
  private static final double BASELINE_WEIGHT_PER_TICK = 0.01;

  private double recentDelay;
  private double baselineDelay;

  /** Takes the age of the oldest append that is not durable, or 0 if there is none. */
  void recordSample(long syncDelay, boolean sendingBacklog) {
    recentDelay += RECENT_WEIGHT_PER_TICK * (syncDelay - recentDelay);
    if (syncDelay > 0 && !sendingBacklog) {
      // A stall must not raise the baseline by its whole length.
      double sample = Math.min((double) syncDelay, 2 * (baselineDelay + MIN_BASELINE));
      baselineDelay += BASELINE_WEIGHT_PER_TICK * (sample - baselineDelay);
    }
  }

  long getQueueingDelay() {
    return (long) Math.max(0, recentDelay - Math.max(MIN_BASELINE, baselineDelay));
  }
}
