package io.meridel.loadgen;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.command.ConnectionOptions;
import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.RateSearch;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.report.ReportOptions;
import io.meridel.loadgen.report.Timeline;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel bench}. Exits with 1 if a promise was violated or nothing was delivered. */
@Command(
    name = "bench",
    description =
        "Publish open-loop load to the listed servers, subscribe at each, and check what arrives.")
public final class BenchCommand implements Callable<Integer> {
  private static final String MAX_RATE = "max";

  @Spec CommandSpec command;
  @Mixin ConnectionOptions connection;
  @Mixin WorkloadOptions workloadOptions;

  @Option(
      names = "--rate",
      paramLabel = "N|max",
      description =
          "Messages a second in all, or max to search for the highest with p99 under 1 s. Default: ${DEFAULT-VALUE}.")
  String rate = "10000";

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Measured time of a trial. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description = "Checked but unmeasured time before it. Default: 2s.")
  Duration warmup = Duration.ofSeconds(2);

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description = "Time without a delivery after which the rest is missing. Default: 30s.")
  Duration drainTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--trials",
      paramLabel = "N",
      description = "Most trials of --rate max. Default: ${DEFAULT-VALUE}.")
  int maxTrialCount = 6;

  @Option(
      names = "--publishers",
      paramLabel = "N",
      description = "Publishers at each server. Default: ${DEFAULT-VALUE}.")
  int publishersPerServer = 2;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Use at least N connections that each publish on one subject and subscribe to another.")
  @Nullable Integer connectionCount;

  @Mixin ReportOptions reportOptions = new ReportOptions();

  private final Map<Long, Timeline> timelinesBySeed = new HashMap<>();

  @Override
  public Integer call() throws Exception {
    LoadPlan plan = createPlan();
    Report report;
    ObjectNode json;
    long violationCount;
    try (MeridelDriver driver =
        new MeridelDriver(
            plan.servers(), connection::createClientOptions, MeridelDriver.Mode.selectFor(plan))) {
      if (rate.equals(MAX_RATE)) {
        RateSearch.Result result =
            new RateSearch(
                    trial -> runTrial(trial, driver), command.commandLine().getErr()::println)
                .findSustainedRate(plan, maxTrialCount);
        report = result.best();
        violationCount = result.countViolations();
        json = StateFiles.MAPPER.valueToTree(report);
        json.put("sustainedPerSecond", result.getSustainedPerSecond())
            .put("hasUpperBound", result.hasUpperBound())
            .put("violationCount", violationCount)
            .set("trials", StateFiles.MAPPER.valueToTree(result.trials()));
      } else {
        report = runTrial(plan, driver);
        violationCount = report.violationCount();
        json = StateFiles.MAPPER.valueToTree(report);
      }
    }
    double compressionRatio = PayloadWriter.measureCompressionRatio(plan.workload(), plan.seed());
    json.put("compressionRatio", compressionRatio).putPOJO("workload", plan.workload());
    printResult(report, json, compressionRatio);
    if (reportOptions.timelineFile != null) {
      Objects.requireNonNull(timelinesBySeed.get(report.seed()))
          .writeCsv(reportOptions.timelineFile);
    }
    return violationCount == 0 && report.deliveredPerSecond() > 0 ? 0 : 1;
  }

  private LoadPlan createPlan() throws InterruptedException, ExecutionException, IOException {
    if (!rate.equals(MAX_RATE) && !rate.matches("\\d{1,10}")) {
      throw new CommandLine.ParameterException(
          command.commandLine(),
          "--rate '" + rate + "' must be a number of messages a second, or max");
    }
    Workload workload = workloadOptions.createWorkload();
    List<LoadPlan.Server> servers =
        MeridelDriver.describeServers(connection.getServers(), connection::createClientOptions);
    return new LoadPlan(
        workloadOptions.chooseSeed(),
        workload,
        rate.equals(MAX_RATE) ? 1 : Long.parseLong(rate),
        WorkloadOptions.convertToSeconds("--warmup", warmup),
        WorkloadOptions.convertToSeconds("--duration", duration),
        WorkloadOptions.convertToSeconds("--drain-timeout", drainTimeout),
        servers,
        connectionCount == null
            ? publishersPerServer
            : Math.ceilDiv(connectionCount, servers.size()),
        connectionCount != null,
        1,
        List.of());
  }

  private Report runTrial(LoadPlan plan, Driver driver)
      throws InterruptedException, ExecutionException {
    Analysis analysis = new Analysis(plan, LoadRun.runPlan(plan, driver), Set.of());
    if (reportOptions.timelineFile != null) {
      timelinesBySeed.put(plan.seed(), analysis.createTimeline());
    }
    return analysis.createReport();
  }

  private void printResult(Report report, ObjectNode json, double compressionRatio)
      throws IOException {
    PrintWriter output = command.commandLine().getOut();
    if (reportOptions.isJson) {
      output.println(StateFiles.MAPPER.writeValueAsString(json));
    } else {
      output.println(report.formatText());
      output.printf(
          Locale.ROOT,
          "payload compression ratio %.2f (zstd level 1, 64 KiB batches)%n",
          compressionRatio);
      if (json.has("sustainedPerSecond")) {
        output.printf(
            Locale.ROOT,
            "sustained rate: %s%.0f msg/s%n",
            json.path("hasUpperBound").asBoolean() ? "" : "at least ",
            json.path("sustainedPerSecond").asDouble());
      }
    }
    output.flush();
  }
}
