package io.meridel.protocol.delivery;

/**
 * Limits the rate of a merge by the congestion of live traffic. It is a PI controller on the
 * logarithm of the limit, with admission's signal and a lower target, so backlog yields before a
 * publisher is throttled. Unlike admission it follows the mean of that signal, since its peaks
 * occur at any rate. See journal/pacing-under-noise.md.
 */
final class MergeRateLimit {
  /** The part of the delay at which admission throttles. */
  private static final double TARGET_CONGESTION_RATIO = 0.6;

  /** At this ratio the minimum rate has yielded in full. Higher samples count as this. */
  private static final double MAX_CONGESTION_RATIO = 1.5;

  private static final double INTEGRAL_GAIN_PER_SECOND = 0.45;
  private static final double PROPORTIONAL_GAIN = 1.2;

  /** A large cluster shows a congestion only after seconds, so its limit grows slowly. */
  private static final int SMALL_CLUSTER_SIZE = 16;

  private static final double SMALL_IDLE_GAIN_PER_SECOND = 8;
  private static final double LARGE_IDLE_GAIN_PER_SECOND = 0.3;
  private static final double INITIAL_WORK_PER_SECOND = 48 << 20;
  private static final double UNLIMITED_WORK_PER_SECOND = 1e11;

  /** Live traffic may be congested because it waits for the merge. */
  private static final double MIN_WORK_PER_SECOND = 3 << 20;

  /** A limit that is further above the recent peak rate would have no effect when it falls. */
  private static final double HEADROOM = 1.3;

  private static final double PEAK_RATE_SECONDS = 4;
  private static final double MEAN_CONGESTION_SECONDS = 0.4;

  private boolean smallCluster = true;
  private double integratedLimit = UNLIMITED_WORK_PER_SECOND;
  private double peakWorkPerSecond;
  private double meanCongestionRatio;

  /** Prepares the next merge of a cluster of {@code serverCount} servers. */
  void reset(int serverCount) {
    smallCluster = serverCount <= SMALL_CLUSTER_SIZE;
    integratedLimit = smallCluster ? UNLIMITED_WORK_PER_SECOND : INITIAL_WORK_PER_SECOND;
  }

  /** {@code congestionRatio} is 1 where admission throttles. */
  void update(double congestionRatio, double workPerSecond, double seconds) {
    peakWorkPerSecond =
        Math.max(workPerSecond, peakWorkPerSecond * (1 - seconds / PEAK_RATE_SECONDS));
    meanCongestionRatio +=
        (Math.clamp(congestionRatio, 0, MAX_CONGESTION_RATIO) - meanCongestionRatio)
            * seconds
            / MEAN_CONGESTION_SECONDS;
    double error = TARGET_CONGESTION_RATIO - meanCongestionRatio;
    double idleShare = Math.pow(Math.max(0, error) / TARGET_CONGESTION_RATIO, 2);
    double idleGain =
        idleShare * (smallCluster ? SMALL_IDLE_GAIN_PER_SECOND : LARGE_IDLE_GAIN_PER_SECOND);
    double recentRate = meanCongestionRatio > 1 ? workPerSecond : peakWorkPerSecond;
    double maxLimit =
        smallCluster && error > 0
            ? UNLIMITED_WORK_PER_SECOND
            : Math.max(INITIAL_WORK_PER_SECOND, (HEADROOM + idleShare) * recentRate);
    integratedLimit =
        Math.clamp(
            integratedLimit * Math.exp((INTEGRAL_GAIN_PER_SECOND * error + idleGain) * seconds),
            MIN_WORK_PER_SECOND,
            maxLimit);
  }

  double getWorkPerSecond() {
    return Math.max(
        MIN_WORK_PER_SECOND, integratedLimit * Math.exp(-PROPORTIONAL_GAIN * computeExcessRatio()));
  }

  /**
   * Returns the part of the minimum rate that applies. In an overload admission holds the ratio at
   * 1, and the merge then still gains on its streams' growth.
   */
  double computeMinimumRateShare() {
    double excess = computeExcessRatio() / (MAX_CONGESTION_RATIO - TARGET_CONGESTION_RATIO);
    return 1 - excess * excess;
  }

  @Override
  public String toString() {
    return "a limit of %d KiB/s at a congestion of %d%%"
        .formatted((long) getWorkPerSecond() >> 10, (long) (100 * meanCongestionRatio));
  }

  private double computeExcessRatio() {
    return Math.max(0, meanCongestionRatio - TARGET_CONGESTION_RATIO);
  }
}
