package io.meridel.benchmarks.merge;

import io.meridel.benchmarks.Cleanup;
import io.meridel.benchmarks.CommonOptions;
import io.meridel.benchmarks.RunningCluster;
import io.meridel.client.ClientOptions;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.workload.Workload;
import io.meridel.wire.message.Compression;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/benchmark replay}. Fails after a wrong or missing message. */
@Command(
    name = "replay",
    description =
        "Replay a railway's history at one server, with filters that each match 1 in 10,000 messages.")
public final class ReplayCommand implements Callable<Integer> {
  private static final Workload WORKLOAD =
      new Workload(Workload.PayloadKind.JSON, 0, 0, false, BatchBodies.KEY_COUNT);
  private static final int PRODUCER_COUNT = 10_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  @Spec CommandSpec command;
  @Mixin CommonOptions common;

  @Option(names = "--messages", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long messageCount = 8_000_000;

  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "Subscribers that start together. Default: ${DEFAULT-VALUE}.")
  int subscriberCount = 1;

  @Option(
      names = "--trials",
      paramLabel = "N",
      description = "Replays, each with new filters. Default: ${DEFAULT-VALUE}.")
  int trialCount = 5;

  private final SplittableRandom random = new SplittableRandom();

  /** {@code scannedPerSecond} is the history divided by the time to the last match. */
  record Trial(double scannedPerSecond, CpuUsage server) {}

  @Override
  public Integer call() throws Exception {
    if (messageCount < BatchBodies.KEY_COUNT
        || subscriberCount < 1
        || subscriberCount > BatchBodies.KEY_COUNT) {
      throw new CommandException(
          "--messages %d must be at least %d, and --subscribers %d in 1..%d"
              .formatted(
                  messageCount, BatchBodies.KEY_COUNT, subscriberCount, BatchBodies.KEY_COUNT));
    }
    Map<String, Object> settings = new HashMap<>(Map.of("logBudget", "1GiB"));
    settings.putAll(common.settings);
    ClusterSpec spec =
        ClusterSpec.create(1, 2).withSettings(settings).addJvmOptions(common.jvmOptions);
    Path directory = common.createRunDirectory();
    List<Trial> trials = new ArrayList<>();
    try (var _ = new Cleanup(() -> Cleanup.deleteDirectory(directory));
        RunningCluster cluster = new RunningCluster(directory.resolve("cluster"), spec);
        MeridelDriver driver =
            new MeridelDriver(
                cluster.listServers(), ClientOptions::new, MeridelDriver.Mode.THROUGHPUT)) {
      Backlog history = createHistory(cluster);
      BacklogInstaller.installBacklog(cluster.getCluster(), history, Map.of());
      String server = cluster.listServers().getFirst().id();
      long pid = cluster.getCluster().describeServer(server).pid();
      while (trials.size() < trialCount) {
        trials.add(runTrial(driver, history, server, pid));
        double rate = trials.getLast().scannedPerSecond();
        command
            .commandLine()
            .getOut()
            .printf(
                Locale.ROOT,
                "scanned %.0f msg/s; cores per million msg/s: %s%n",
                rate,
                trials.getLast().server().formatCoresPerMillion(rate));
      }
    }
    common.writeJson(Map.of("trials", trials));
    return 0;
  }

  private Backlog createHistory(RunningCluster cluster) {
    int batchBytes = MergeCommand.RAILWAY_BATCH_KIB << 10;
    MergeScenario.BacklogShape shape =
        new MergeScenario.BacklogShape(
            messageCount, PRODUCER_COUNT, MergeCommand.RAILWAY_STREAM_COUNT, batchBytes, 0, false);
    return new Backlog(
        new Backlog.Spec(
            WORKLOAD,
            random.nextLong(),
            Compression.ZSTD,
            true,
            shape,
            cluster.listServers(),
            System.currentTimeMillis()));
  }

  private Trial runTrial(MeridelDriver driver, Backlog history, String server, long pid)
      throws IOException {
    Map<Integer, BacklogChecker> checkers = new HashMap<>();
    for (int key : BatchBodies.drawKeys(subscriberCount, random)) {
      checkers.put(key, BacklogChecker.createForKey(history, key));
    }
    ThreadCpuSample start = ThreadCpuSample.read(pid);
    List<Driver.Resource> subscriptions =
        checkers.entrySet().parallelStream()
            .map(
                entry ->
                    driver.subscribeWith(
                        0,
                        new SubscriptionOptions()
                            .startAtEarliest()
                            .addFilter(BatchBodies.formatFilter(entry.getKey())),
                        entry.getValue().createReceiver()))
            .toList();
    try {
      boolean isComplete =
          Polling.waitUntil(
              TIMEOUT,
              POLL_INTERVAL,
              () ->
                  checkers.values().stream()
                      .allMatch(checker -> checker.getRemainingFraction() == 0));
      double seconds = (System.nanoTime() - start.nanos()) / 1e9;
      checkers.values().forEach(checker -> checker.requireNoViolation(server));
      if (!isComplete) {
        throw new CommandException("matches are missing after " + TIMEOUT);
      }
      return new Trial(history.countMessages() / seconds, start.measureUsageSince());
    } finally {
      subscriptions.forEach(Driver.Resource::close);
    }
  }
}
