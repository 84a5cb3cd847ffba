package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.Polling;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.wire.message.MessageId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The smallest budget, on real processes and files. */
@Tag("long")
class RetentionTest {
  static final long BUDGET_BYTES = 64 << 20;
  private static final int REPEAT_COUNT = Integer.getInteger("meridel.repeats", 1);

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void bothSidesOfSplitRefuseWhenFullAndRecoverUnaided() throws IOException {
    LocalCluster cluster = startCluster(2, 2);
    List<String> senders = List.of("site1-1", "site2-2");
    BulkLoad load = new BulkLoad(harness, senders, 2048);
    cluster.getTopology().getServers().forEach(server -> load.addReader(server, false));
    List<MeridelClient> apps =
        senders.stream()
            .map(server -> harness.connectClient(harness.createClientOptions(server)))
            .toList();
    List<Long> refusalMillis = new ArrayList<>();
    List<Long> recoveryMillis = new ArrayList<>();
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      assertThat(load.publishUntilRefused(4 * BUDGET_BYTES))
          .containsExactly("budget_full", "budget_full");
      for (MeridelClient app : apps) {
        app.resumePublishing();
        long startNanos = System.nanoTime();
        CompletableFuture<PublishOutcome> hold = app.publish("track/1/hold", new byte[1]);
        CompletableFuture<PublishOutcome> release = app.publish("track/1/release", new byte[1]);
        assertThat(List.of(hold.join(), release.join()))
            .hasOnlyElementsOfType(PublishOutcome.Refused.class);
        refusalMillis.add(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      }
      checkDirectorySizes(cluster, cluster.getTopology().getServers());
      long startNanos = System.nanoTime();
      cluster.changeNetwork(network -> network.heal("site1", "site2"));
      waitUntilStable(cluster, load.getStoredCount());
      recoveryMillis.add(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      load.checkHistory();
    }
    if (ProcessCluster.IS_TIMED) {
      System.out.printf(
          "%d repeats, %d messages; refusal ms: %s; recovery ms: %s%n",
          REPEAT_COUNT,
          load.getStoredCount(),
          refusalMillis.stream().mapToLong(Long::longValue).summaryStatistics(),
          recoveryMillis.stream().mapToLong(Long::longValue).summaryStatistics());
      assertThat(refusalMillis).allMatch(millis -> millis < 100);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscribersOfPausedServerFailOverDuringMergeLargerThanBudget(boolean pausesAfterHeal)
      throws IOException {
    LocalCluster cluster = startCluster(2, 4);
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 2048);
    load.addReader("site2-1,site2-2", false);
    load.addReader("site2-1,site2-3", true);
    load.publishBytes(1);
    load.checkHistory();
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    load.publishBytes(BUDGET_BYTES * 11 / 8);

    if (!pausesAfterHeal) {
      cluster.pauseServers("site2-1");
    }
    cluster.changeNetwork(network -> network.heal("site1", "site2"));
    if (pausesAfterHeal) {
      waitUntil(
          "the merge has begun",
          () -> cluster.fetchStatus("site2-1").path("deliveredCount").asLong() > 1);
      cluster.pauseServers("site2-1");
    }
    Polling.sleep(Duration.ofSeconds(5));
    cluster.resumeServers("site2-1");

    load.checkHistory();
  }

  @Test
  void budgetFallsToMinimumWhileSendsGoOn() throws IOException {
    LocalCluster cluster =
        harness.start(createSpec(1, 2).withSettings(Map.of("logBudget", "4GiB")));
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 2048);
    load.addReader("site1-1", true);
    load.publishBytes(2 * BUDGET_BYTES);
    load.checkHistory();
    Operator operator = new Operator(cluster);
    operator.waitForStatus(
        "site1-1",
        "little is pinned",
        status -> status.at("/log/pinnedBytes").asLong() < BUDGET_BYTES / 2);

    operator.run("site1-1", "log set-budget 64MiB");
    waitUntil(
        "the log is within its budget",
        () -> {
          load.publishBytes(64 << 10);
          return cluster.fetchStatus("site1-1").at("/log/usedBytes").asLong() <= BUDGET_BYTES;
        });

    operator.restart("site1-1");
    load.publishBytes(BUDGET_BYTES / 2);
    waitUntilStable(cluster, load.getStoredCount());
    load.checkHistory();
    checkDirectorySizes(cluster, List.of("site1-1"));
  }

  @Test
  void trimmedServerKeepsCursorsAndIdsThroughRestarts(@TempDir Path directory) throws IOException {
    LocalCluster cluster = startCluster(1, 2);
    MeridelClient app = harness.connectClient(harness.createClientOptions("site1-1"));
    Path outbox = directory.resolve("outbox");
    MessageId firstId =
        OutboxFiles.sendAndForgetOutcomes(
                harness.createClientOptions("site1-1"),
                outbox,
                OutgoingMessage.of("first", new byte[1]))
            .getFirst()
            .getId();
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 2048);
    load.publishBytes(2 * BUDGET_BYTES);
    PublishOutcome.Stored last = (PublishOutcome.Stored) app.publish("last", new byte[1]).join();
    for (int restart = 0; restart < 2; restart++) {
      cluster.killServers("site1");
      cluster.startServers("site1");
    }
    waitUntilStable(cluster, load.getStoredCount() + 2);
    assertThat(cluster.fetchStatus("site1-1").at("/log/historyStartsAfter")).isNotEmpty();

    List<String> subjects = new CopyOnWriteArrayList<>();
    MeridelClient restarted = harness.connectClient(harness.createClientOptions("site1-2"));
    restarted.subscribe(
        new SubscriptionOptions().startAfter(last.getToken()),
        message -> subjects.add(message.getSubject()));
    assertThat(OutboxFiles.drainOutbox(harness.createClientOptions("site1-2"), outbox))
        .extracting(PublishOutcome.Stored::getId)
        .containsExactly(firstId);
    assertThat(restarted.publish("new", new byte[1]).join())
        .isInstanceOf(PublishOutcome.Stored.class);
    waitUntil("the new message arrives", () -> subjects.contains("new"));
    assertThat(subjects).containsExactly("new");
  }

  @Test
  void emptyOldAndDamagedDisksCatchUp() throws IOException {
    LocalCluster cluster = startCluster(1, 3);
    Path dataDirectory = Path.of(cluster.describeServer("site1-3").dataDir());
    Path backup = dataDirectory.resolveSibling("backup");
    BulkLoad load = new BulkLoad(harness, List.of("site1-1", "site1-2"), 2048);
    load.addReader("site1-1", false);
    load.publishBytes(BUDGET_BYTES / 4);

    cluster.killServers("site1-3");
    Files.move(dataDirectory, backup);
    cluster.startServers("site1-3");
    load.publishBytes(2 * BUDGET_BYTES);
    waitUntilStable(cluster, load.getStoredCount());

    cluster.killServers("site1-3");
    Files.move(dataDirectory, dataDirectory.resolveSibling("replaced"));
    Files.move(backup, dataDirectory);
    cluster.startServers("site1-3");
    load.publishBytes(BUDGET_BYTES / 4);
    waitUntilStable(cluster, load.getStoredCount());
    assertThat(Files.readString(cluster.getDirectory().getLogFile("site1-3")))
        .contains("after the baseline of");

    cluster.killServers("site1-3");
    List<Path> segments =
        listFiles(dataDirectory).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .toList();
    // Up to eight of the last files are spares, and the damaged one must precede the checkpoint.
    try (RandomAccessFile file =
        new RandomAccessFile(segments.get(segments.size() - 16).toFile(), "rw")) {
      file.setLength(file.length() / 2);
    }
    cluster.startServers("site1-3");
    waitUntil(
        "the damage is repaired",
        () -> cluster.fetchStatus("site1-3").at("/log/repairedCount").asLong() > 0);
    waitUntilStable(cluster, load.getStoredCount());
    load.checkHistory();
    checkDirectorySizes(cluster, cluster.getTopology().getServers());
  }

  /** Waits until every server counts exactly {@code messageCount} as stable and accepts sends. */
  static void waitUntilStable(LocalCluster cluster, long messageCount) {
    assertThat(
            cluster.waitForStatus(
                cluster.getTopology().getServers(),
                TIMEOUT,
                status ->
                    status.path("deliveredCount").asLong() == messageCount
                        && status.path("stableCount").asLong() == messageCount
                        && status.path("acceptingSends").asBoolean()))
        .as("servers that do not have %d stable messages", messageCount)
        .isEmpty();
  }

  static void checkDirectorySizes(LocalCluster cluster, List<String> servers) throws IOException {
    for (String server : servers) {
      List<Path> files = listFiles(Path.of(cluster.describeServer(server).dataDir()));
      assertThat(files.stream().mapToLong(file -> file.toFile().length()).sum())
          .as("bytes of %s", server)
          .isLessThanOrEqualTo(BUDGET_BYTES);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  private LocalCluster startCluster(int siteCount, int serversPerSite) throws IOException {
    return harness.start(createSpec(siteCount, serversPerSite));
  }

  static ClusterSpec createSpec(int siteCount, int serversPerSite) {
    return ClusterSpec.create(siteCount, serversPerSite)
        .withLink(LinkSettings.UNIMPAIRED.withRtt(Duration.ofMillis(20)))
        .withSettings(Map.of("logBudget", "64MiB"));
  }
}
