package io.meridel.loadgen.workload;

import java.util.List;
import java.util.SplittableRandom;

/**
 * The send times of one open-loop publisher, which depend on nothing that the system under test
 * does.
 *
 * <p>With bursts, a tenth of each second runs at three times the mean rate and the rest
 * correspondingly slower. The burst's offset depends only on the seed and the second, so all
 * publishers of a run burst together.
 */
public final class Schedule {
  private static final double BURST_SECONDS = 0.1;
  private static final double BURST_FACTOR = 3;
  private static final double BURST_SHARE = BURST_SECONDS * BURST_FACTOR;
  private static final double BASE_FACTOR = (1 - BURST_SHARE) / (1 - BURST_SECONDS);

  private final double ratePerSecond;
  private final double phase;
  private final boolean hasBursts;
  private final long seed;
  private final int rampSeconds;
  private final List<RateStep> steps;
  private long currentSecond;
  private long cachedSecond = -1;
  private double shareBeforeBurst;

  /**
   * {@code phase}, in [0, 1), is the fraction of one period before the first send. The rate rises
   * from 0 in steps during the first {@code rampSeconds}.
   */
  public Schedule(
      double ratePerSecond,
      double phase,
      boolean hasBursts,
      long seed,
      int rampSeconds,
      List<RateStep> steps) {
    this.steps = steps;
    this.rampSeconds = rampSeconds;
    this.ratePerSecond = ratePerSecond;
    this.phase = phase;
    this.hasBursts = hasBursts;
    this.seed = seed;
  }

  /** Creates a schedule of evenly spaced messages. */
  public static Schedule createUniform(double ratePerSecond, double phase) {
    return new Schedule(ratePerSecond, phase, false, 0, 0, List.of());
  }

  /** Counts the messages that are scheduled before the start of {@code second}. */
  public long countBefore(long second) {
    return (long) Math.ceil(computeFullRateSeconds(second) * ratePerSecond - phase);
  }

  /** Computes the send time of the message at {@code index}, from the start of the run. */
  public long computeMicros(long index) {
    double evenSeconds = (index + phase) / ratePerSecond;
    // Consecutive calls have consecutive indexes, so the search starts at the last result.
    while (index >= countBefore(currentSecond + 1)) {
      currentSecond++;
    }
    while (index < countBefore(currentSecond)) {
      currentSecond--;
    }
    long second = currentSecond;
    double start = computeFullRateSeconds(second);
    double share = (evenSeconds - start) / (computeFullRateSeconds(second + 1) - start);
    double fraction = hasBursts ? applyBurst(second, share) : share;
    return second * 1_000_000 + Math.clamp((long) (fraction * 1e6), 0, 999_999);
  }

  /**
   * Returns how long the messages before {@code second} would take without the ramp and the steps.
   */
  private double computeFullRateSeconds(long second) {
    double seconds =
        second < rampSeconds ? second * second / (2.0 * rampSeconds) : second - rampSeconds / 2.0;
    for (int index = 0; index < steps.size(); index++) {
      seconds += steps.get(index).computeExtraSeconds(second);
    }
    return seconds;
  }

  /** Maps a share of the second's messages to the fraction of the second in which they are sent. */
  private double applyBurst(long second, double share) {
    if (second != cachedSecond) {
      cachedSecond = second;
      shareBeforeBurst = new SplittableRandom(seed + second).nextDouble(1 - BURST_SHARE);
    }
    double burstShare = Math.clamp(share - shareBeforeBurst, 0, BURST_SHARE);
    return (share - burstShare) / BASE_FACTOR + burstShare / BURST_FACTOR;
  }
}
