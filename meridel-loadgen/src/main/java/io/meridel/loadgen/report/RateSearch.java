package io.meridel.loadgen.report;

import io.meridel.loadgen.load.LoadPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Finds the sustained rate: the highest at which p99 stays under 1 s. Short overloads estimate the
 * capacity, and full trials then bracket the rate to within 5%.
 */
public final class RateSearch {
  /** The offered rate of the overload trials, which no system reaches. */
  public static final double OVERLOAD_RATE = 20_000_000;

  /** The first overload mostly measures JVMs that have not compiled their code yet. */
  private static final int OVERLOAD_COUNT = 2;

  private static final int OVERLOAD_SECONDS = 2;
  private static final double PRECISION = 1.05;
  private static final double GROWTH_FACTOR = 1.3;

  private final TrialRunner runner;
  private final Consumer<String> progress;
  private final List<Report> trials = new ArrayList<>();

  public RateSearch(TrialRunner runner, Consumer<String> progress) {
    this.runner = runner;
    this.progress = progress;
  }

  /** Runs at most {@code maxTrialCount} trials of {@code plan}, each with its own seed. */
  public Result findSustainedRate(LoadPlan plan, int maxTrialCount) throws Exception {
    SplittableRandom seeds = new SplittableRandom(plan.seed());
    double rate = 0;
    for (int count = 0; count < OVERLOAD_COUNT; count++) {
      rate =
          Math.max(
              rate,
              runTrial(plan.toTrial(seeds.nextLong(), OVERLOAD_RATE, 0, OVERLOAD_SECONDS))
                  .deliveredPerSecond());
    }
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    for (int count = 0;
        count < maxTrialCount && rate >= 1 && failedRate > passedRate * PRECISION;
        count++) {
      Report report =
          runTrial(
              plan.toTrial(
                  seeds.nextLong(), Math.rint(rate), plan.warmupSeconds(), plan.durationSeconds()));
      if (report.isSustained()) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate = chooseNextRate(passedRate, failedRate, report.arrivedPerSecond());
    }
    Report best =
        trials.stream()
            .skip(OVERLOAD_COUNT)
            .filter(Report::isSustained)
            .max(Comparator.comparingDouble(Report::deliveredPerSecond))
            .orElse(trials.getLast());
    return new Result(best, List.copyOf(trials), Double.isFinite(failedRate));
  }

  private static double chooseNextRate(double passedRate, double failedRate, double arrivalRate) {
    if (Double.isInfinite(failedRate)) {
      return passedRate * GROWTH_FACTOR;
    }
    // The throughput of an overloaded trial is near the capacity, which beats a blind reduction.
    return passedRate == 0
        ? Math.clamp(arrivalRate * 0.95, failedRate * 0.5, failedRate * 0.85)
        : Math.sqrt(passedRate * failedRate);
  }

  private Report runTrial(LoadPlan plan) throws Exception {
    Report report = runner.runTrial(plan);
    progress.accept(
        (trials.size() < OVERLOAD_COUNT ? "overload: " : "trial: ") + report.formatSummary());
    trials.add(report);
    return report;
  }

  /** Runs one plan against the system under test. */
  public interface TrialRunner {
    Report runTrial(LoadPlan plan) throws Exception;
  }

  /**
   * The outcome of a search.
   *
   * @param best the fastest sustained trial, or the last trial if none was sustained
   * @param trials all trials, starting with the overloads
   * @param hasUpperBound false if every trial was sustained, so that the rate is only a lower bound
   */
  public record Result(Report best, List<Report> trials, boolean hasUpperBound) {
    /**
     * Returns what the best trial delivered, which a backlog built during the trial cannot inflate.
     */
    public double getSustainedPerSecond() {
      return best.isSustained() ? best.deliveredPerSecond() : 0;
    }

    public long countViolations() {
      return trials.stream().mapToLong(Report::violationCount).sum();
    }
  }
}
