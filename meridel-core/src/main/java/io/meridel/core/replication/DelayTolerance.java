package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

/**
 * The part of a link's queueing delay that backlog does not cause, such as that of busy processors
 * or of a longer route. It shows as delay that stays high while the window collapses.
 */
final class DelayTolerance {
  private static final long MAX_TOLERANCE = 80 * MILLISECOND;
  private static final long INTERVAL = SECOND;

  /** Live traffic that drains a queue of its own looks the same, but not for this long. */
  private static final int MIN_HIGH_INTERVALS = 4;

  private long tolerance;
  private long intervalStart;
  private long delaySum;
  private long sampleCount;
  private int highIntervalCount;

  long getTolerance() {
    return tolerance;
  }

  /** Backlog fills any tolerance with its own queue, so it must be established again. */
  void halve() {
    tolerance /= 2;
  }

  /** Takes a sample. {@code collapsed} is whether the window is far below its peak. */
  void record(long delay, long highDelay, boolean collapsed, long now) {
    delaySum += delay;
    sampleCount++;
    if (now - intervalStart < INTERVAL) {
      return;
    }
    long meanDelay = delaySum / sampleCount;
    boolean high = collapsed && meanDelay > tolerance + highDelay;
    highIntervalCount = high ? highIntervalCount + 1 : 0;
    tolerance =
        Math.min(highIntervalCount >= MIN_HIGH_INTERVALS ? MAX_TOLERANCE : tolerance, meanDelay);
    intervalStart = now;
    delaySum = 0;
    sampleCount = 0;
  }
}
