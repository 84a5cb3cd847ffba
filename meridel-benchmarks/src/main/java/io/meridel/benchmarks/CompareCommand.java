package io.meridel.benchmarks;

import io.meridel.benchmarks.clients.ClientsCommand;
import io.meridel.benchmarks.consumers.ConsumersCommand;
import io.meridel.benchmarks.http.HttpCommand;
import io.meridel.benchmarks.merge.MergeCommand;
import io.meridel.benchmarks.merge.ReplayCommand;
import io.meridel.benchmarks.subscribers.SubscribersCommand;
import io.meridel.command.CommandException;
import io.meridel.command.CommandLines;
import io.meridel.loadgen.WorkloadOptions;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.loadgen.workload.Workload;
import io.meridel.server.config.ByteSize;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/benchmark}: the same load on each system in turn. Exits with 1 after a violation. */
@Command(
    name = "benchmark",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    subcommands = {
      MergeCommand.class,
      ReplayCommand.class,
      ClientsCommand.class,
      SubscribersCommand.class,
      ConsumersCommand.class,
      RetainedCommand.class,
      HttpCommand.class,
      RoundTripCommand.class,
      CopiesCommand.class,
      CompressionCommand.class
    },
    description =
        "Measure the sustained rate, CPU time and latency of Meridel and its peers on this machine.")
public final class CompareCommand implements Callable<Integer> {
  private static final int DRAIN_SECONDS = 60;
  private static final long DEFAULT_PROBE_BYTES = 3L << 30;
  private static final double DEFAULT_SPACE_SHARE = 0.4;

  @Spec CommandSpec command;
  @Mixin CommonOptions common;
  @Mixin WorkloadOptions workloadOptions;

  @Option(
      names = "--system",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "meridel",
      description =
          "meridel (default), meridel-client-zstd, meridel-tls[-jdk], kafka[-fsync][-zstd|-lz4|-no-linger], jgroups, or generator for the load generator alone.")
  List<SystemKind> systems;

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "N",
      defaultValue = "3",
      description = "Cluster sizes. Default: 3.")
  List<Integer> serverCounts;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Measured time of a trial. Default: 10s.")
  Duration duration = Duration.ofSeconds(10);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description =
          "Unmeasured time before it; 5 times as long for the latency trial. Default: 3s.")
  Duration warmup = Duration.ofSeconds(3);

  @Option(
      names = "--initial-warmup",
      paramLabel = "DURATION",
      description =
          "With --log-budget, unmeasured load of 200,000 msg/s before each system's first trial, which compiles its code and fills its logs. Default: 0s.")
  Duration initialWarmup = Duration.ZERO;

  @Option(
      names = "--probe-duration",
      paramLabel = "DURATION",
      description = "Measured time of the disk probe in each write mode. Default: 6s.")
  Duration probeDuration = Duration.ofSeconds(6);

  @Option(
      names = "--trials",
      paramLabel = "N",
      description = "Most trials of the rate search; 0 skips it. Default: ${DEFAULT-VALUE}.")
  int maxTrialCount = 8;

  @Option(
      names = "--latency-rate",
      paramLabel = "N",
      description = "Rate of the latency trial; 0 skips it. Default: ${DEFAULT-VALUE}.")
  long latencyRate = 50_000;

  @Option(
      names = "--publishers",
      paramLabel = "N",
      description = "Publishers at each server. Default: ${DEFAULT-VALUE}.")
  int publishersPerServer = 4;

  @Option(
      names = "--log-budget",
      paramLabel = "SIZE",
      description =
          "Bytes that each server retains. Without it every trial gets new logs, and Meridel new processes.")
  @Nullable ByteSize logBudget;

  @Option(
      names = "--max-bytes",
      paramLabel = "SIZE",
      description =
          "Without --log-budget, a trial is shortened to write no more. Default: 40%% of the free space.")
  @Nullable ByteSize maxBytes;

  public static void main(String[] arguments) {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    System.exit(
        CommandLines.createCommandLine(new CompareCommand())
            .registerConverter(SystemKind.class, SystemKind::parseLabel)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (Collections.min(serverCounts) < 2) {
      throw new CommandException("--servers " + serverCounts + " must each be at least 2");
    }
    if (logBudget == null && !initialWarmup.isZero()) {
      throw new CommandException("--initial-warmup requires --log-budget");
    }
    long seed = workloadOptions.chooseSeed();
    List<LoadPlan> plans = serverCounts.stream().map(count -> createPlan(count, seed)).toList();
    Workload workload = workloadOptions.createWorkload();
    double compressionRatio = PayloadWriter.measureCompressionRatio(workload, seed);
    Path directory = common.createRunDirectory();
    List<SystemResult> results = new ArrayList<>();
    PrintWriter output = command.commandLine().getOut();
    try (var _ = new Cleanup(() -> Cleanup.deleteDirectory(directory))) {
      long byteLimit =
          maxBytes != null
              ? maxBytes.bytes()
              : (long) (DEFAULT_SPACE_SHARE * Files.getFileStore(directory).getUsableSpace());
      // A device's cache would flatter a probe whose files are smaller than the logs.
      long probeBytes =
          logBudget == null
              ? DEFAULT_PROBE_BYTES
              : logBudget.bytes() * Collections.min(serverCounts);
      DiskProbe.Result disk =
          DiskProbe.measureBandwidth(directory, Math.min(probeBytes, byteLimit), probeDuration);
      output.printf(
          Locale.ROOT,
          "%s, synced: %.0f MB/s buffered, %.0f MB/s direct; %d cores; %s payloads of %d bytes on average, compression ratio %.2f; seed %d%n",
          disk.fileSystem(),
          disk.bufferedBytesPerSecond() / 1e6,
          disk.directBytesPerSecond() / 1e6,
          Runtime.getRuntime().availableProcessors(),
          workload.payload().name().toLowerCase(Locale.ROOT),
          workload.computeMeanSizeBytes(),
          compressionRatio,
          seed);
      Measurement.Limits limits =
          new Measurement.Limits(
              WorkloadOptions.convertToSeconds("--initial-warmup", initialWarmup),
              maxTrialCount,
              latencyRate,
              logBudget == null ? byteLimit : Long.MAX_VALUE);
      for (LoadPlan plan : plans) {
        for (SystemKind system : systems) {
          Path systemDirectory = Files.createDirectory(directory.resolve(system.getLabel()));
          TestbedSpec spec =
              new TestbedSpec(
                  systemDirectory,
                  plan.servers().size(),
                  logBudget,
                  common.settings,
                  common.jvmOptions);
          try (Testbed testbed = system.startTestbed(spec)) {
            results.add(
                new Measurement(
                        system,
                        testbed,
                        plan,
                        compressionRatio,
                        limits,
                        command.commandLine().getErr())
                    .measureSystem(disk.computeBestBytesPerSecond()));
          }
          Cleanup.deleteDirectory(systemDirectory);
          common.writeJson(
              Map.of(
                  "disk",
                  disk,
                  "workload",
                  workload,
                  "compressionRatio",
                  compressionRatio,
                  "results",
                  results));
        }
      }
    }
    output.print(SystemResult.formatTable(results, latencyRate));
    if (results.size() == 1 && maxTrialCount > 0) {
      // Scripts that compare versions read this line: keep it last and unchanged.
      output.printf(
          Locale.ROOT, "sustained rate: %.0f msg/s%n", results.getFirst().sustainedPerSecond());
    }
    output.flush();
    return results.stream().allMatch(result -> result.violationCount() == 0) ? 0 : 1;
  }

  private LoadPlan createPlan(int serverCount, long seed) {
    return new LoadPlan(
        seed,
        workloadOptions.createWorkload(),
        Math.max(1, latencyRate),
        WorkloadOptions.convertToSeconds("--warmup", warmup),
        WorkloadOptions.convertToSeconds("--duration", duration),
        DRAIN_SECONDS,
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(number -> new LoadPlan.Server("site1-" + number, "site1", ""))
            .toList(),
        publishersPerServer,
        false,
        1,
        List.of());
  }
}
