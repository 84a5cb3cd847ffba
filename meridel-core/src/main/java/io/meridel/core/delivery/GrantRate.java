package io.meridel.core.delivery;

import static io.meridel.core.runtime.Context.MILLISECOND;

/**
 * Finds the rate, in messages a second of each stream, at which the live subscribers take backlog
 * with a short lag. Only the lag above that of live traffic counts, since slowing a merge cannot
 * remove the rest. The constants are explained in journal/paced-merges.md.
 */
final class GrantRate {
  private static final double INITIAL_RATE = 1000;
  private static final double MIN_RATE = 50;
  private static final double MAX_GROWTH_PER_SECOND = 16;
  private static final double CAUTIOUS_GROWTH_PER_SECOND = 1.5;
  private static final double CAUTION_SECONDS = 3;
  private static final double MAX_RATE_TO_USED_RATE = 4;
  private static final double USED_RATE_SECONDS = 0.25;
  private static final double LIVE_TRAFFIC_SECONDS = 1;
  private static final long TARGET_LAG = 40 * MILLISECOND;

  /** The lag at which the grant stands still. */
  private static final long MAX_LAG = 160 * MILLISECOND;

  private double rate = INITIAL_RATE;
  private double usedRate;
  private double liveRate;
  private double liveLag;
  private double cautionSeconds;

  /** Notes {@code seconds} without a merge. The next merge starts at the live rate. */
  void recordLiveTraffic(long messageCount, long lag, double seconds) {
    liveRate += (messageCount - liveRate * seconds) / LIVE_TRAFFIC_SECONDS;
    liveLag += (Math.min(lag, MAX_LAG) - liveLag) * seconds / LIVE_TRAFFIC_SECONDS;
    rate = Math.max(INITIAL_RATE, liveRate);
  }

  /** A rate that fell on below the one in force would take long to have any effect again. */
  void raiseTo(double minimumRate) {
    rate = Math.max(rate, minimumRate);
  }

  boolean isLagging(long lag) {
    return computeExcess(lag) > 0;
  }

  /** Returns the rate, reduced in proportion to the lag so that the subscribers' queues drain. */
  double computeRate(long lag) {
    return rate * Math.clamp(1 - computeExcess(lag) / (MAX_LAG - TARGET_LAG), 0, 1);
  }

  /**
   * Adapts the rate after {@code seconds} in which the busiest stream delivered {@code
   * messageCount} messages. {@code limited} is whether the grant withholds durable messages.
   */
  void update(long messageCount, long lag, boolean limited, double seconds) {
    usedRate += (messageCount - usedRate * seconds) / USED_RATE_SECONDS;
    cautionSeconds = isLagging(lag) ? CAUTION_SECONDS : Math.max(0, cautionSeconds - seconds);
    if (!limited) {
      return;
    }
    double error = computeExcess(lag) / TARGET_LAG;
    if (error > 0) {
      rate = Math.max(MIN_RATE, rate * Math.pow(0.5, Math.min(error, 3) * seconds));
    } else if (rate < MAX_RATE_TO_USED_RATE * usedRate) {
      // An unused rate is unproven, and would cause a burst when another limit is lifted.
      double growth = cautionSeconds > 0 ? CAUTIOUS_GROWTH_PER_SECOND : MAX_GROWTH_PER_SECOND;
      rate *= Math.pow(growth, Math.min(-error, 1) * seconds);
      // Whole batches exceed a low grant, and show that the subscribers take more.
      rate = cautionSeconds > 0 ? rate : Math.max(rate, usedRate);
    }
  }

  private double computeExcess(long lag) {
    return lag - liveLag - TARGET_LAG;
  }
}
