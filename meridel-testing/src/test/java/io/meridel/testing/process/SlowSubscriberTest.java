package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static io.meridel.testing.process.RetentionTest.BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Subscribers that change servers while logs of the smallest budget turn over. */
@Tag("long")
class SlowSubscriberTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void onlySubscriberMissesNothingIfItsServerIsKilledInAMergeAtFullRate() throws IOException {
    LocalCluster cluster = startClusterWithLargeSourceLogs();
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 16 << 10);
    load.addReader("site2-1,site2-2", false);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    load.publishBytes(10 * BUDGET_BYTES);

    healAndKillServer(cluster, load, 2);
  }

  @Test
  void subscriberOfServerThatIsKilledInAMergeOfTenBudgetsMissesNothing() throws IOException {
    LocalCluster cluster = startClusterWithLargeSourceLogs();
    BulkLoad load = new BulkLoad(harness, List.of("site1-1"), 16 << 10);
    load.addReader("site2-1,site2-2", false);
    // Its cursor advances only with progress events.
    RecordingSubscriber quiet =
        new RecordingSubscriber(
            harness.connectClient(harness.createClientOptions("site2-1,site2-3")),
            new SubscriptionOptions().addFilter("quiet"));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    load.publishBytes(10 * BUDGET_BYTES);

    // The merge ignores the slower of the two subscribers, which stays live only at a modest rate.
    cluster.changeNetwork(
        network -> network.changeLinks("site1", "site2", link -> link.withBandwidth(80_000_000)));
    healAndKillServer(cluster, load, 6);

    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site2-3"));
    var _ = publisher.publish("quiet", "last".getBytes(StandardCharsets.UTF_8));
    assertThat(quiet.awaitEvents(1)).containsExactly("last");
  }

  @Test
  void otherClientsLeaveTheServerThatAStalledSubscriberFills() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(1, 4));
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    MeridelClient stalled = harness.connectClient(harness.createClientOptions("site1"));
    stalled.subscribe(new SubscriptionOptions(), _ -> resumed.join());
    MeridelClient quietClient = harness.connectClient(harness.createClientOptions("site1"));
    quietClient.subscribe(new SubscriptionOptions().addFilter("quiet"), _ -> {});
    BulkLoad load = new BulkLoad(harness, List.of("site1-2"), 16 << 10);
    load.addReader("site1", false);

    try {
      waitUntil(
          "the log of site1-1 is full",
          () -> {
            load.publishBytes(BUDGET_BYTES / 16);
            load.checkHistory();
            return !cluster.fetchStatus("site1-1").path("acceptingSends").asBoolean();
          });
      load.publishBytes(BUDGET_BYTES / 2);

      load.checkHistory();
      assertThat(countDelivered(cluster, "site1-1")).isLessThan(load.getStoredCount());
      waitUntil("the quiet client has moved", () -> !quietClient.getServerName().equals("site1-1"));
      assertThat(stalled.getServerName()).isEqualTo("site1-1");
    } finally {
      resumed.complete(true);
    }
  }

  private LocalCluster startClusterWithLargeSourceLogs() throws IOException {
    LocalCluster cluster = harness.start(RetentionTest.createSpec(2, 3));
    Operator operator = new Operator(cluster);
    for (String source : List.of("site1-1", "site1-2", "site1-3")) {
      operator.run(source, "log set-budget 1GiB");
    }
    return cluster;
  }

  /**
   * Kills site2-1 after {@code mergedBudgetCount} of ten budgets, and checks the readers of {@code
   * load}.
   */
  private static void healAndKillServer(LocalCluster cluster, BulkLoad load, int mergedBudgetCount)
      throws IOException {
    cluster.changeNetwork(network -> network.heal("site1", "site2"));
    waitUntil(
        mergedBudgetCount + " budgets are merged",
        () -> countDelivered(cluster, "site2-1") > load.getStoredCount() * mergedBudgetCount / 10);
    cluster.killServers("site2-1");

    assertThat(countDelivered(cluster, "site2-2")).isLessThan(load.getStoredCount());
    load.checkHistory();
  }

  private static long countDelivered(LocalCluster cluster, String server) {
    return cluster.fetchStatus(server).path("deliveredCount").asLong();
  }
}
