package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * Sets the bytes a second that one server admits, from the queueing delay of admitted messages.
 *
 * <p>That delay is the integral of the excess load, so this is a PI controller on the logarithm of
 * the limit. The proportional term falls and rises with the delay, so a short stall leaves little
 * behind. The gains follow the feedback delay, which keeps a cluster of any size stable. See
 * journal/admission.md.
 */
final class RateController {
  static final long TARGET_DELAY_MICROS = 150 * MILLISECOND;

  /** The time constant with which a limit that is not used shrinks. */
  private static final long UNUSED_DECAY_MICROS = 10 * SECOND;

  private static final double MIN_BYTES_PER_SECOND = 64 << 10;

  /** A congestion removes the unused part of a limit at once, down to this rate. */
  private static final double MIN_CUT_BYTES_PER_SECOND = 1 << 20;

  /** The highest delay that counts, in multiples of the target. */
  private static final int MAX_DELAY_RATIO = 4;

  /** The limit is at most this many times the rate in use, which bounds a sudden overload. */
  private static final int HEADROOM_RATIO = 2;

  /** The limit without its proportional term. */
  private double integratedLimit;

  private double limit;
  private long delayMicros;

  /** The highest rate that the view delivered during the last congestion. */
  private double congestedRate;

  private long microsSinceCongestion = Integer.MAX_VALUE;

  /** For how long the delay has been near 0. */
  private long idleMicros;

  /**
   * The inputs of one step.
   *
   * @param propagationMicros the age of the delay that other servers report
   * @param usedRate the bytes a second that this server must be ready to admit
   * @param deliveredRate the admitted bytes a second that the view has delivered
   * @param initialRate the limit of a server that has admitted nothing
   */
  record Sample(
      long delayMicros,
      long propagationMicros,
      double usedRate,
      double deliveredRate,
      double initialRate) {}

  double getLimit() {
    return limit;
  }

  /** Returns the limit that would apply with no delay. */
  double getIntegratedLimit() {
    return integratedLimit;
  }

  void update(Sample sample, long elapsedMicros) {
    // A steep response to late feedback would oscillate, so its scale grows with that lateness.
    long scaleMicros =
        TARGET_DELAY_MICROS + Math.max(0, sample.propagationMicros() - TARGET_DELAY_MICROS) / 4;
    // The age of the oldest message falls to 0 with each acknowledgement, so its fall is smoothed.
    delayMicros =
        Math.clamp(
            Math.max(sample.delayMicros(), delayMicros - 2 * elapsedMicros),
            0,
            MAX_DELAY_RATIO * scaleMicros);
    double feedbackMicros = (double) (TARGET_DELAY_MICROS + sample.propagationMicros());
    double error = (double) (TARGET_DELAY_MICROS - delayMicros) / feedbackMicros;
    // Far above the target admission all but stops, well before the lag would split the view.
    double excess = Math.max(0, (double) delayMicros / (double) scaleMicros - 1.5);
    double proportional = Math.pow(2, (double) -delayMicros / feedbackMicros - excess * excess);
    double usedLimit = HEADROOM_RATIO * sample.usedRate() / proportional;
    double ceiling = Math.max(sample.initialRate(), usedLimit);
    if (integratedLimit == 0) {
      integratedLimit = ceiling;
    }
    // A pause of this process is one sample, however long it was.
    double step = Math.min(1, (double) elapsedMicros / feedbackMicros);
    if (error < 0) {
      congestedRate =
          Math.max(microsSinceCongestion > 0 ? 0 : congestedRate, sample.deliveredRate());
    }
    microsSinceCongestion = error < 0 ? 0 : microsSinceCongestion + elapsedMicros;
    idleMicros = delayMicros > TARGET_DELAY_MICROS / 5 ? 0 : idleMicros + elapsedMicros;
    if (error < 0) {
      integratedLimit =
          Math.max(
              MIN_BYTES_PER_SECOND,
              Math.min(integratedLimit, Math.max(MIN_CUT_BYTES_PER_SECOND, usedLimit))
                  * Math.pow(2, step * error / 3));
    } else if (integratedLimit < ceiling) {
      // Slow start: the second term dominates while there is almost no queue.
      // After a congestion the limit is near the capacity, so slow start returns gradually. A queue
      // that stays empty shows that the congestion was a stall, up to the rate delivered in it.
      long provenIdleMicros = integratedLimit < congestedRate ? idleMicros : 0;
      double quietShare =
          Math.min(
              1, Math.max(microsSinceCongestion / 6.0, provenIdleMicros / 2.0) / feedbackMicros);
      double slowStartGain =
          quietShare * quietShare * (1 + 2 * Math.pow(TARGET_DELAY_MICROS / feedbackMicros, 2));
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
