package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.RateController;

/**
 * Limits the rate of a merge by the congestion of live traffic. It is admission's controller on
 * admission's signal with a lower target, so backlog yields before a publisher is throttled. See
 * journal/pacing-under-noise.md.
 */
final class MergeRateLimit {
  /** The part of the delay at which admission throttles. */
  private static final double TARGET_CONGESTION_RATIO = 0.6;

  /** The excess over the target at which the minimum rate has yielded in full. */
  private static final double MAX_EXCESS_RATIO = 0.9;

  private static final double MAX_CONGESTION_RATIO = 2;

  /** A large cluster shows a congestion only after seconds, so its merge starts at this rate. */
  private static final double INITIAL_WORK_PER_SECOND = 32 << 20;

  private static final double UNLIMITED_WORK_PER_SECOND = 1e11;
  private static final int SMALL_CLUSTER_SIZE = 16;

  /** Live traffic may be congested because it waits for the merge. */
  private static final double MIN_WORK_PER_SECOND = 3 << 20;

  /** The controller allows twice the rate that it is given, and so 1.2 times the recent rate. */
  private static final double USED_SHARE = 0.6;

  private static final double MEAN_RATE_SECONDS = 0.7;
  private static final double MEAN_CONGESTION_SECONDS = 0.4;

  private RateController controller = new RateController();
  private double initialWorkPerSecond = UNLIMITED_WORK_PER_SECOND;
  private double meanWorkPerSecond;
  private double meanCongestionRatio;

  /** Prepares the next merge of a cluster of {@code serverCount} servers. */
  void reset(int serverCount) {
    controller = new RateController();
    initialWorkPerSecond =
        serverCount > SMALL_CLUSTER_SIZE ? INITIAL_WORK_PER_SECOND : UNLIMITED_WORK_PER_SECOND;
  }

  /** {@code congestionRatio} is 1 where admission throttles. */
  void update(double congestionRatio, double workPerSecond, long feedbackMicros, double seconds) {
    meanWorkPerSecond += (workPerSecond - meanWorkPerSecond) * seconds / MEAN_RATE_SECONDS;
    meanCongestionRatio +=
        (Math.clamp(congestionRatio, 0, MAX_CONGESTION_RATIO) - meanCongestionRatio)
            * seconds
            / MEAN_CONGESTION_SECONDS;
    // While admission throttles, the integral term alone would lower the limit too slowly.
    double usedRate =
        USED_SHARE
            * Math.max(INITIAL_WORK_PER_SECOND / 2, Math.max(workPerSecond, meanWorkPerSecond))
            / Math.max(1, meanCongestionRatio * meanCongestionRatio);
    // One pause of an idle process is no congestion.
    double ratio = Math.min(congestionRatio, 2 * meanCongestionRatio);
    controller.update(
        new RateController.Sample(
            (long) (ratio / TARGET_CONGESTION_RATIO * RateController.TARGET_DELAY_MICROS),
            feedbackMicros,
            usedRate,
            initialWorkPerSecond),
        (long) (seconds * SECOND));
  }

  double getWorkPerSecond() {
    return Math.max(MIN_WORK_PER_SECOND, controller.getLimit());
  }

  /**
   * Returns the part of the minimum rate that applies. In an overload admission holds the ratio at
   * 1, and the merge then still gains on its streams' growth.
   */
  double computeMinimumRateShare() {
    double excess =
        Math.clamp((meanCongestionRatio - TARGET_CONGESTION_RATIO) / MAX_EXCESS_RATIO, 0, 1);
    return 1 - excess * excess;
  }

  @Override
  public String toString() {
    return "a limit of %d KiB/s at a congestion of %d%%"
        .formatted((long) getWorkPerSecond() >> 10, (long) (100 * meanCongestionRatio));
  }
}
