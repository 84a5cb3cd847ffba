package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

/**
 * Finds the backlog's work a second that the live subscribers take with a short lag. The rate
 * changes by a fraction in each feedback delay, so that its overshoot is small in a cluster of any
 * size. The constants are explained in journal/paced-merges.md.
 */
final class GrantRate {
  private static final long MIN_TARGET_LAG = 40 * MILLISECOND;
  private static final long MAX_BASELINE_LAG = 300 * MILLISECOND;

  /** The view's grant moves in steps that grow with the feedback delay, and each step queues. */
  private static final double TARGET_LAG_PER_FEEDBACK_DELAY = 1.0 / 6;

  /** The lag above the target at which the grant stands still, as a multiple of the target. */
  private static final double MAX_EXCESS = 4;

  /** The baseline rises faster than it falls, and so settles near the peaks of the lag. */
  private static final double BASELINE_RISE_SECONDS = 0.3;

  private static final double BASELINE_FALL_SECONDS = 2;

  private static final double MAX_WORK_PER_BATCH = 32 << 10;

  /** A low rate is an application's or a link's limit, and says nothing about the server's. */
  private static final double MIN_BATCHES_PER_SECOND = 6000;

  /** The rate that needs no proof. */
  private static final double INITIAL_RATE = 4 << 20;

  private static final double MIN_RATE = 1 << 20;
  private static final double MAX_RATE_TO_USED_RATE = 2;
  private static final double LAGGING_RATE_TO_USED_RATE = 1.25;

  /**
   * Each step of the grant is a burst of 40 ms or more, and a lag of 10 ms is reported. Subscribers
   * with no lag at all are therefore idle for three quarters of the time.
   */
  private static final double IDLE_RATE_TO_USED_RATE = 3;

  private static final double IDLE_GROWTH = 0.7;
  private static final double MIN_GROWTH = 0.04;
  private static final double MAX_GROWTH = 0.25;
  private static final double GROWTH_INCREMENT = 0.01;
  private static final double MAX_DECREASE = 0.3;

  private static final double UNUSED_RATE_SECONDS = 1;

  private double rate = MIN_RATE;
  private double usedRate;
  private double initialRate;
  private double secondsWithoutLag;
  private boolean idle;
  private double growth = MAX_GROWTH;
  private double baselineLag;

  /** The lag above baseline and target, as a multiple of the target. */
  private double excess;

  double computeWorkPerBatch() {
    return Math.min(MAX_WORK_PER_BATCH, rate / MIN_BATCHES_PER_SECOND);
  }

  /** Takes the rate that the streams have lately used, and the longest lag of a live subscriber. */
  void recordSample(
      double newUsedRate, int streamCount, long lag, long feedbackDelay, double seconds) {
    initialRate = Math.max(INITIAL_RATE, MIN_RATE * streamCount);
    usedRate = newUsedRate;
    secondsWithoutLag = lag > 0 ? 0 : secondsWithoutLag + seconds;
    idle = secondsWithoutLag * SECOND > feedbackDelay;
    double targetLag = Math.max(MIN_TARGET_LAG, TARGET_LAG_PER_FEEDBACK_DELAY * feedbackDelay);
    boolean wasLagging = isLagging();
    excess = (lag - baselineLag) / targetLag - 1;
    if (isLagging() && !wasLagging) {
      // The rate has grown while the lag built up, and a decrease would first remove only that
      // excess.
      rate = Math.clamp(LAGGING_RATE_TO_USED_RATE * usedRate, MIN_RATE, rate);
    }
  }

  /**
   * Follows a sample outside a merge. Its lag is the baseline, which a slower merge could not
   * remove.
   */
  void trackLiveTraffic(long lag, double seconds) {
    double change = Math.min(lag, MAX_BASELINE_LAG) - baselineLag;
    baselineLag += change * seconds / (change > 0 ? BASELINE_RISE_SECONDS : BASELINE_FALL_SECONDS);
    rate = Math.max(initialRate, usedRate);
    growth = MAX_GROWTH;
  }

  /** Follows a sample during a merge. */
  void adaptRate(double seconds, double feedbackSeconds) {
    double periods = seconds / feedbackSeconds;

    double ceiling =
        Math.max(initialRate, (idle ? IDLE_RATE_TO_USED_RATE : MAX_RATE_TO_USED_RATE) * usedRate);
    growth = isLagging() ? MIN_GROWTH : Math.min(MAX_GROWTH, growth + GROWTH_INCREMENT * periods);
    if (isLagging()) {
      rate = Math.max(MIN_RATE, rate * Math.exp(-MAX_DECREASE * computeOverload() * periods));
    } else if (rate > ceiling) {
      // An unused rate is unproven, and would cause a burst when another limit is lifted.
      rate += (ceiling - rate) * seconds / UNUSED_RATE_SECONDS;
    } else {
      rate *= Math.exp((idle ? IDLE_GROWTH : growth) * Math.min(1, -excess) * periods);
      // Whole batches exceed a low grant, and show that the subscribers take more.
      rate = isUnderestimated() ? Math.max(rate, usedRate) : rate;
    }
  }

  /** Returns whether no recent lag shows that the subscribers are near their limit. */
  boolean isUnderestimated() {
    return idle || growth >= MAX_GROWTH;
  }

  boolean isLagging() {
    return excess > 0;
  }

  /** Returns the rate, reduced in proportion to the lag so that the subscribers' queues drain. */
  double computeRate() {
    return rate * (1 - computeOverload());
  }

  private double computeOverload() {
    return Math.clamp(excess / MAX_EXCESS, 0, 1);
  }
}
