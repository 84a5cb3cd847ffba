package io.meridel.protocol.runtime;

/**
 * The control law of a backlog window whose excess waits in a queue. The window moves to the size
 * that gives the target delay, and doubles while the queue stays short. See
 * journal/backlog-limits.md.
 */
public final class DelayController {
  /**
   * No limit slows backlog below this multiple of its streams' growth, so a merge ends within twice
   * the duration of the split.
   */
  public static final double MIN_RATE_TO_GROWTH = 1.5;

  private static final int FEEDBACK_DELAYS_BEFORE_SLOW_START = 2;

  /** After a delay the gain returns gradually, since doubling near the limit would oscillate. */
  private static final double FEEDBACK_DELAYS_TO_FULL_GAIN = 8;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private long slowStartAt = LONG_AGO;

  /** Makes the next backlog start at the full gain. */
  public void reset() {
    slowStartAt = LONG_AGO;
  }

  /**
   * Returns the relative change of the window, in -1..1, for the time in which one window passes.
   *
   * @param delayMicros the delay that backlog adds to the queue
   * @param feedbackMicros the time that a change of the window takes to reach the queue
   */
  public double computeGain(
      long now, double delayMicros, double targetMicros, double feedbackMicros) {
    if (delayMicros > targetMicros) {
      slowStartAt = now + (long) (FEEDBACK_DELAYS_BEFORE_SLOW_START * feedbackMicros);
    }
    double gain = (targetMicros - delayMicros) / (feedbackMicros + Math.max(0, delayMicros));
    double recovery =
        Math.clamp((now - slowStartAt) / (FEEDBACK_DELAYS_TO_FULL_GAIN * feedbackMicros), 0, 1);
    // Work arrives in bursts, so a delay below the target grows with the utilization.
    double slowStartGain = recovery * Math.clamp(1 - delayMicros / targetMicros, 0, 1);
    return Math.min(1, recovery > 0 ? Math.max(gain, slowStartGain) : gain);
  }
}
