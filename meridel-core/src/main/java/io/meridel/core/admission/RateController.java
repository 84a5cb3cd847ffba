package io.meridel.core.admission;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

/**
 * Sets the bytes a second that one server admits, from the queueing delay of admitted messages.
 *
 * <p>That delay is the integral of the excess load, so this is a PI controller on the logarithm of
 * the limit. The proportional term falls and rises with the delay, so a short stall leaves little
 * behind. The gains follow the feedback delay, which keeps a cluster of any size stable. See
 * journal/admission.md.
 */
final class RateController {
  static final long TARGET_DELAY_MICROS = 300 * MILLISECOND;

  /** The time constant with which a limit that is not used shrinks. */
  private static final long UNUSED_DECAY_MICROS = 10 * SECOND;

  private static final double MIN_BYTES_PER_SECOND = 64 << 10;

  /** The highest delay that counts, in multiples of the target. */
  private static final int MAX_DELAY_RATIO = 4;

  /** The limit is at most this many times the rate in use, which bounds a sudden overload. */
  private static final int HEADROOM_RATIO = 2;

  /** The limit without its proportional term. */
  private double integratedLimit;

  private double limit;
  private long delayMicros;

  /**
   * The inputs of one step.
   *
   * @param propagationMicros the age of the delay that other servers report
   * @param usedRate the bytes a second that this server must be ready to admit
   * @param initialRate the limit of a server that has admitted nothing
   */
  record Sample(long delayMicros, long propagationMicros, double usedRate, double initialRate) {}

  double getLimit() {
    return limit;
  }

  /** Returns the limit that would apply with no delay. */
  double getIntegratedLimit() {
    return integratedLimit;
  }

  void update(Sample sample, long elapsedMicros) {
    // No queue drains faster than time passes, so a steeper fall is an effect of sampling.
    delayMicros =
        Math.clamp(
            Math.max(sample.delayMicros(), delayMicros - elapsedMicros),
            0,
            MAX_DELAY_RATIO * TARGET_DELAY_MICROS);
    double feedbackMicros = (double) (TARGET_DELAY_MICROS + sample.propagationMicros());
    double error = (double) (TARGET_DELAY_MICROS - delayMicros) / feedbackMicros;
    // Far above the target admission all but stops, well before the lag would split the view.
    double excess = Math.max(0, (double) delayMicros / TARGET_DELAY_MICROS - 1.5);
    double proportional = Math.pow(2, (double) -delayMicros / feedbackMicros - excess * excess);
    double ceiling =
        Math.max(sample.initialRate(), HEADROOM_RATIO * sample.usedRate() / proportional);
    if (integratedLimit == 0) {
      integratedLimit = ceiling;
    }
    // A pause of this process is one sample, however long it was.
    double step = Math.min(1, (double) elapsedMicros / feedbackMicros);
    if (error < 0) {
      integratedLimit =
          Math.max(
              MIN_BYTES_PER_SECOND,
              Math.min(integratedLimit, ceiling) * Math.pow(2, step * error / 3));
    } else if (integratedLimit < ceiling) {
      // Slow start: the second term dominates while there is almost no queue.
      double slowStartGain = 1 + 2 * Math.pow(TARGET_DELAY_MICROS / feedbackMicros, 2);
      double idleShare = 1 - (double) delayMicros / TARGET_DELAY_MICROS;
      integratedLimit =
          Math.min(
              ceiling,
              integratedLimit
                  * Math.pow(2, step * (error / 3 + slowStartGain * Math.pow(idleShare, 3))));
    } else {
      integratedLimit =
          Math.max(
              ceiling, integratedLimit * Math.exp((double) -elapsedMicros / UNUSED_DECAY_MICROS));
    }
    limit = integratedLimit * proportional;
  }
}
