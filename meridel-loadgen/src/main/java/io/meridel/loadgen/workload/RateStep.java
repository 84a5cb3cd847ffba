package io.meridel.loadgen.workload;

/**
 * From {@code startSecond} to {@code endSecond}, the rate is {@code factor} times that of the run.
 */
public record RateStep(int startSecond, int endSecond, double factor) {
  /** Returns the seconds of traffic at the run's rate that the step adds before {@code second}. */
  double computeExtraSeconds(long second) {
    return (Math.clamp(second, startSecond, endSecond) - startSecond) * (factor - 1);
  }
}
