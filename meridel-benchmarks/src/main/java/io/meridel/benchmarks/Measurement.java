package io.meridel.benchmarks;

import io.meridel.command.CommandException;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.RateSearch;
import io.meridel.loadgen.report.Report;
import java.io.PrintWriter;
import java.util.Set;

/** The trials of one system at one size: the rate search, and then the latency trial. */
final class Measurement {
  private static final int MIN_DURATION_SECONDS = 2;
  private static final double INITIAL_WARMUP_RATE = 200_000;

  /** At the lower rate of the latency trial, a new JVM takes longer to compile its hot code. */
  private static final int LATENCY_WARMUP_FACTOR = 5;

  private final SystemKind system;
  private final Testbed testbed;
  private final LoadPlan plan;
  private final double writtenBytesPerMessage;
  private final Limits limits;
  private final PrintWriter progress;

  Measurement(
      SystemKind system,
      Testbed testbed,
      LoadPlan plan,
      double compressionRatio,
      Limits limits,
      PrintWriter progress) {
    this.system = system;
    this.testbed = testbed;
    this.plan = plan;
    this.limits = limits;
    this.progress = progress;
    writtenBytesPerMessage =
        system.estimateWriteRatio(compressionRatio)
            * plan.workload().computeMeanSizeBytes()
            * plan.servers().size();
  }

  SystemResult measureSystem(double diskBytesPerSecond) throws Exception {
    RateSearch.Result search = null;
    Report fixedRate = null;
    long violationCount = 0;
    double sustainedRate = 0;
    if (limits.initialWarmupSeconds > 0) {
      Report warmup =
          runTrial(plan.toTrial(~plan.seed(), INITIAL_WARMUP_RATE, 0, limits.initialWarmupSeconds));
      printProgress("warm-up: " + warmup.formatSummary());
      violationCount += warmup.violationCount();
    }
    if (limits.maxTrialCount > 0) {
      search =
          new RateSearch(this::runTrial, this::printProgress)
              .findSustainedRate(plan, limits.maxTrialCount);
      violationCount += search.countViolations();
      sustainedRate = search.getSustainedPerSecond();
    }
    if (limits.latencyRate > 0) {
      fixedRate =
          runTrial(
              plan.toTrial(
                  plan.seed(),
                  (double) limits.latencyRate,
                  LATENCY_WARMUP_FACTOR * plan.warmupSeconds(),
                  plan.durationSeconds()));
      printProgress("latency: " + fixedRate.formatSummary());
      violationCount += fixedRate.violationCount();
    }
    return new SystemResult(
        system.getLabel(),
        system.description,
        plan.servers().size(),
        sustainedRate,
        sustainedRate * writtenBytesPerMessage / diskBytesPerSecond,
        violationCount,
        search,
        fixedRate);
  }

  private Report runTrial(LoadPlan trial) throws Exception {
    // The offered rate of a short overload says nothing about the bytes that it writes.
    LoadPlan bounded =
        trial.ratePerSecond() == RateSearch.OVERLOAD_RATE ? trial : shortenToFit(trial);

    Report report = new Analysis(bounded, testbed.runPlan(bounded), Set.of()).createReport();
    report.violations().forEach(violation -> printProgress("violation: " + violation));
    return report;
  }

  private LoadPlan shortenToFit(LoadPlan trial) {
    double maxSeconds = limits.maxBytes / (trial.ratePerSecond() * writtenBytesPerMessage);
    if (maxSeconds >= trial.computeEndSecond()) {
      return trial;
    }
    int warmupSeconds = Math.min(trial.warmupSeconds(), (int) maxSeconds / 3);
    int durationSeconds = Math.min(trial.durationSeconds(), (int) maxSeconds - warmupSeconds);
    if (durationSeconds < MIN_DURATION_SECONDS) {
      throw new CommandException(
          "a trial at "
              + Math.round(trial.ratePerSecond())
              + " msg/s writes --max-bytes "
              + limits.maxBytes
              + " in under "
              + MIN_DURATION_SECONDS
              + " s; raise it or set --log-budget");
    }
    printProgress("shortened to " + warmupSeconds + " + " + durationSeconds + " s by --max-bytes");
    return trial.toTrial(trial.seed(), trial.ratePerSecond(), warmupSeconds, durationSeconds);
  }

  private void printProgress(String line) {
    progress.println(system.getLabel() + ", " + plan.servers().size() + " servers, " + line);
  }

  /** A count or rate of 0 skips that part. {@code maxBytes} bounds what one trial writes. */
  record Limits(int initialWarmupSeconds, int maxTrialCount, long latencyRate, long maxBytes) {}
}
