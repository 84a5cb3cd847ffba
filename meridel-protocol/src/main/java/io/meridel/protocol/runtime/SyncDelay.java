package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import java.util.Arrays;

/**
 * Measures how much longer appends wait for their sync since this server began to receive, send or
 * replay backlog. A live message waits for several syncs in a row, and a busy disk and busy
 * processors both lengthen them.
 */
public final class SyncDelay {
  /** This delay shrinks no window of backlog below this size. */
  public static final int MIN_WINDOW_BYTES = 1 << 20;

  private static final long MIN_MARGIN = 15 * MILLISECOND;
  private static final long MAX_MARGIN = 40 * MILLISECOND;

  private static final double BASELINE_WEIGHT = 0.02;
  private static final int QUIET_TICK_COUNT = 50;

  /** A pause of the process lengthens one or two samples, and a queue all of them. */
  private final long[] recentDelays = new long[4];

  private int nextSampleIndex;
  private long latestDelay;
  private double baselineDelay = (double) MAX_MARGIN;
  private long ticksSinceBacklog = QUIET_TICK_COUNT;

  /** Excludes the samples of the next second from the baseline. */
  public void markBacklog() {
    ticksSinceBacklog = 0;
  }

  /** Takes the longest wait of one tick, which is 0 without appends. */
  public void recordSample(long delay) {
    ticksSinceBacklog++;
    latestDelay = delay;
    recentDelays[nextSampleIndex] = delay;
    nextSampleIndex = (nextSampleIndex + 1) % recentDelays.length;
    if (delay > 0 && ticksSinceBacklog > QUIET_TICK_COUNT) {
      // A stall must not raise the baseline by its whole length.
      baselineDelay += BASELINE_WEIGHT * (Math.min(delay, 2 * computeTarget()) - baselineDelay);
    }
  }

  /** Returns the wait that backlog may add: about as much as the baseline. */
  public long computeMargin() {
    return Math.clamp((long) baselineDelay, MIN_MARGIN, MAX_MARGIN);
  }

  public long computeTarget() {
    return (long) baselineDelay + computeMargin();
  }

  public boolean isAboveTarget() {
    return latestDelay > computeTarget();
  }

  public long getLatestDelay() {
    return latestDelay;
  }

  /** Returns by how much the lowest of the last few samples exceeds the baseline. */
  public long computeAddedDelay() {
    return Math.max(0, Arrays.stream(recentDelays).min().orElseThrow() - (long) baselineDelay);
  }

  /** Returns by how much the added delay exceeds the margin. */
  public long computeExcess() {
    return Math.max(0, computeAddedDelay() - computeMargin());
  }
}
