package io.meridel.protocol.delivery;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.wire.peer.MergeLoad;
import java.util.ArrayDeque;

/**
 * The work a second at which a view delivers backlog. Lag is the integral of the excess rate, so
 * this is a PI controller on the logarithm of the rate. Its proportional term is a window on the
 * work that the subscribers have not reached, which holds although the lag is reported late. All
 * members run it on the same {@link MergeLoad}. See journal/one-rate-for-a-view.md.
 */
final class MergeRate {
  private static final double MIN_TARGET_SECONDS = 0.05;

  /**
   * A large view follows the highest of several noisy lags, so each doubling of its members above
   * {@link #SMALL_VIEW_SIZE} adds this to the target.
   */
  private static final double TARGET_SECONDS_PER_DOUBLING = 0.045;

  static final int SMALL_VIEW_SIZE = 8;

  /** This congestion counts as the target lag, so backlog yields before admission throttles. */
  private static final double TARGET_CONGESTION_PERCENT = 60;

  /** At this congestion the streams' growth no longer sets a minimum rate. */
  private static final double MAX_CONGESTION_PERCENT = 150;

  private static final double INTEGRAL_GAIN = 0.6;

  /** The logarithm of a small view's growth in one feedback delay, while it has no lag. */
  private static final double SLOW_START_GAIN = 0.9;

  /** A shorter lag above the target is a pause of a host, which occurs at any rate. */
  private static final double FEEDBACK_DELAYS_TO_END_SLOW_START = 3;

  /** After a lag the slow start returns gradually, since it would oscillate near the capacity. */
  private static final double FEEDBACK_DELAYS_TO_SLOW_START = 20;

  /**
   * The rate exceeds what the subscribers have processed only while they have no lag, and by at
   * most this part. That bounds the overshoot of the slow start, and the burst after another limit.
   */
  private static final double MAX_UNPROVEN_SHARE = 1;

  /** The same part after the slow start. */
  private static final double MIN_UNPROVEN_SHARE = 0.4;

  /** A shorter pause of the merge keeps most of the rate. */
  private static final double PEAK_SECONDS = 5;

  /** What a view with no live traffic delivers before the first feedback. */
  private static final double INITIAL_WORK = 256 << 10;

  private static final double MIN_WORK_PER_SECOND = 64 << 10;

  private record Delivery(double timeSeconds, double work) {}

  /** The deliveries that the subscribers have not reached. */
  private final ArrayDeque<Delivery> queuedDeliveries = new ArrayDeque<>();

  private double feedbackSeconds = 1;
  private double targetSeconds = MIN_TARGET_SECONDS;

  /** The rate that applies with no lag. */
  private double integratedRate = MIN_WORK_PER_SECOND;

  private double initialRate = MIN_WORK_PER_SECOND;
  private double workPerSecond = MIN_WORK_PER_SECOND;
  private double queuedWork;
  private double processedRate;
  private double nowSeconds;
  private double peakRate;
  private double slowStartShare;

  /** Returns the part of the streams' growth that the minimum rate covers. */
  static double computeGrowthShare(double congestionPercent) {
    double excess =
        (congestionPercent - TARGET_CONGESTION_PERCENT)
            / (MAX_CONGESTION_PERCENT - TARGET_CONGESTION_PERCENT);
    return 1 - Math.pow(Math.clamp(excess, 0, 1), 2);
  }

  /** {@code feedbackMicros} is the time until a change of the rate shows in the view's load. */
  void setView(int memberCount, long feedbackMicros) {
    feedbackSeconds = (double) feedbackMicros / SECOND;
    double doublingCount = Math.log((double) memberCount / SMALL_VIEW_SIZE) / Math.log(2);
    targetSeconds = MIN_TARGET_SECONDS + TARGET_SECONDS_PER_DOUBLING * Math.max(0, doublingCount);
  }

  /** Prepares the next merge, which starts at the rate that the subscribers take already. */
  void reset(double liveWorkPerSecond) {
    initialRate = Math.max(INITIAL_WORK / feedbackSeconds, liveWorkPerSecond);
    integratedRate = initialRate;
    workPerSecond = initialRate;
    queuedDeliveries.clear();
    queuedWork = 0;
    processedRate = 0;
    peakRate = initialRate / 2;
    slowStartShare = 1;
  }

  /** Takes the {@code deliveredWork} of the last {@code seconds}. */
  void update(MergeLoad load, double deliveredWork, double minimumRate, double seconds) {
    double measuredLagSeconds = (double) load.lagMillis() * MILLISECOND / SECOND;
    updatePeakRate(deliveredWork, measuredLagSeconds, seconds);
    double congestionSeconds = targetSeconds * load.congestionPercent() / TARGET_CONGESTION_PERCENT;
    double lagSeconds = Math.max(measuredLagSeconds, congestionSeconds);
    double idleShare = Math.max(0, 1 - lagSeconds / targetSeconds);
    double shareChange =
        idleShare > 0 ? 1 / FEEDBACK_DELAYS_TO_SLOW_START : -1 / FEEDBACK_DELAYS_TO_END_SLOW_START;
    slowStartShare = Math.clamp(slowStartShare + shareChange * seconds / feedbackSeconds, 0, 1);
    double loopSeconds = feedbackSeconds + targetSeconds;
    // A lag up to the target divides the integrated rate by this.
    double queueFactor = 1 + Math.min(lagSeconds, targetSeconds) / loopSeconds;
    double gain = computeSlowStartGain(idleShare) + computeIntegralGain(lagSeconds, loopSeconds);
    integratedRate =
        Math.min(integratedRate * Math.exp(gain * seconds), computeMaxRate(idleShare, queueFactor));
    integratedRate =
        Math.max(integratedRate, Math.max(MIN_WORK_PER_SECOND, minimumRate * queueFactor));
    double windowWork = integratedRate * loopSeconds;
    workPerSecond =
        Math.max(
            minimumRate,
            Math.min(
                (windowWork - queuedWork) / (loopSeconds - feedbackSeconds / 2),
                windowWork / (loopSeconds + congestionSeconds)));
  }

  double getWorkPerSecond() {
    return workPerSecond;
  }

  long getTargetLagMicros() {
    return (long) (targetSeconds * SECOND);
  }

  /** A large view shows an overload only after seconds, so its slow start is slower. */
  private double computeSlowStartGain(double idleShare) {
    return SLOW_START_GAIN
        * Math.pow(slowStartShare * idleShare * MIN_TARGET_SECONDS / targetSeconds, 2)
        / feedbackSeconds;
  }

  /**
   * A fall is proportional to the processed work. The window alone stops a merge whose subscribers
   * pause, and a pause shows no capacity.
   */
  private double computeIntegralGain(double lagSeconds, double loopSeconds) {
    double gain =
        INTEGRAL_GAIN * (targetSeconds - lagSeconds) / (loopSeconds * (loopSeconds + lagSeconds));
    return gain >= 0
        ? gain
        : gain
            * Math.min(
                1, processedRate * (loopSeconds + lagSeconds) / (integratedRate * loopSeconds));
  }

  private double computeMaxRate(double idleShare, double queueFactor) {
    double provenRatio =
        1
            + MAX_UNPROVEN_SHARE * idleShare * slowStartShare
            + MIN_UNPROVEN_SHARE * idleShare * (1 - slowStartShare);
    return Math.max(initialRate * idleShare * slowStartShare, peakRate * queueFactor * provenRatio);
  }

  private void updatePeakRate(double deliveredWork, double lagSeconds, double seconds) {
    nowSeconds += seconds;
    if (deliveredWork > 0) {
      queuedDeliveries.add(new Delivery(nowSeconds, deliveredWork));
    }
    double processedUntil = nowSeconds - lagSeconds - feedbackSeconds / 2;
    double processedWork = 0;
    while (!queuedDeliveries.isEmpty()
        && queuedDeliveries.element().timeSeconds() < processedUntil) {
      processedWork += queuedDeliveries.remove().work();
    }
    queuedWork += deliveredWork - processedWork;
    processedRate +=
        (processedWork / seconds - processedRate) * -Math.expm1(-2 * seconds / feedbackSeconds);
    peakRate = Math.max(processedRate, peakRate * (1 - seconds / PEAK_SECONDS));
  }
}
