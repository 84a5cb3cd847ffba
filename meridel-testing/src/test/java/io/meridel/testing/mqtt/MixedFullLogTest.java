package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.testing.process.ProcessCluster;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retained and held messages, a session and a group share the logs of an isolated site. */
@Tag("long")
class MixedFullLogTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private final Random random = new Random(1);
  private LocalCluster cluster;
  private long storedCount;

  @Test
  void fullSiteNamesTheCauseAfterARestartAndRecoversUnaided() throws IOException {
    cluster = harness.start(ClusterSpec.create(2, 2).withSettings(Map.of("logBudget", "64MiB")));
    MeridelClient app = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient held = harness.connectClient(harness.createClientOptions("site1"));
    MeridelClient remote = harness.connectClient(harness.createClientOptions("site2"));
    AtomicInteger memberCount = new AtomicInteger();
    remote.joinGroup("crew", "remote", members -> memberCount.set(members.size()));
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    try (StockClients clients = new StockClients(cluster)) {
      clients
          .startMosquitto(
              "mosquitto_sub", "site1-1", "mqttv5", 1, "crew/#", "-c", "-i", "board", "-E")
          .waitForSuccess();
      app.joinGroup("crew", "yard", _ -> {});
      assertThat(publish(app, OutgoingMessage.of("crew/1", "assigned".getBytes(UTF_8))))
          .isInstanceOf(PublishOutcome.Stored.class);
      Token hold = ((PublishOutcome.Stored) publish(remote, createMessage("hold", 1))).getToken();
      for (int index = 0; index < 100; index++) {
        assertThat(publish(app, createMessage("track/" + index, 20_000).withRetain()))
            .isInstanceOf(PublishOutcome.Stored.class);
        assertThat(publish(held, createMessage("release", 50_000).withAfter(hold)))
            .isInstanceOf(PublishOutcome.Stored.class);
      }
      publishUntilRefused(app);
      cluster.killServers("site1");
      cluster.startServers("site1");
      cluster.waitForView("site1", TIMEOUT);
      // Sends resume 4 segments below the limit, and a restart can leave the log anywhere between.
      long countBeforeRestart = storedCount;
      publishUntilRefused(harness.connectClient(harness.createClientOptions("site1")));
      assertThat(storedCount - countBeforeRestart)
          .as("messages of 128 KiB")
          .isLessThanOrEqualTo(32);
      waitForStatus(
          "site1",
          status ->
              status.path("refusalReason").asText().equals("budget_full")
                  && status.at("/log/pinnedBy").toString().contains("site2"));

      cluster.changeNetwork(network -> network.heal("site1", "site2"));

      waitForStatus(
          "site1,site2",
          status ->
              status.path("acceptingSends").asBoolean()
                  && status.path("stableCount").asLong() == storedCount
                  && status.at("/retained/messageCount").asLong() == 100);
      ProcessCluster.waitUntil("the group has both members", () -> memberCount.get() == 2);
      assertThat(
              clients
                  .startMosquitto(
                      "mosquitto_sub",
                      "site1-1",
                      "mqttv5",
                      1,
                      "crew/#",
                      "-c",
                      "-i",
                      "board",
                      "-C",
                      1,
                      "-W",
                      30)
                  .waitForSuccess())
          .containsExactly("assigned");
    }
  }

  /**
   * The other side's matches arrive when the log is full, and each server then needs 6 of 8 MiB.
   */
  @Test
  void offlineSessionBelowItsQuotaKeepsItsMessagesThroughTheMergeOfFullSides() throws IOException {
    cluster = harness.start(ClusterSpec.create(2, 2).withSettings(Map.of("logBudget", "64MiB")));
    String address = cluster.describeServer("site1-1").mqtt();
    new SessionClient(address, "board", 3600, "track/#").close();
    List<MeridelClient> clients =
        Stream.of("site1", "site2")
            .map(site -> harness.connectClient(harness.createClientOptions(site)))
            .toList();
    publish(clients.getFirst(), createMessage("bulk", 1));
    waitForStatus("site1,site2", status -> status.path("stableCount").asLong() == storedCount);
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    for (MeridelClient client : clients) {
      for (int count = 0; count < 24; count++) {
        publish(client, createMessage("track/7", 128 << 10));
      }
      publishUntilRefused(client);
    }

    cluster.changeNetwork(network -> network.heal("site1", "site2"));

    waitForStatus(
        "site1,site2",
        status ->
            status.path("acceptingSends").asBoolean()
                && status.path("stableCount").asLong() == storedCount);
    publish(
        harness.connectClient(harness.createClientOptions("site1")),
        OutgoingMessage.of("track/7", "last".getBytes(UTF_8)));
    try (SessionClient board = new SessionClient(address, "board", 3600)) {
      board.enableAcknowledgements();
      assertThat(board.receivePayloads("last").size()).isEqualTo(2 * 24 + 1);
    }
  }

  private void publishUntilRefused(MeridelClient client) {
    PublishOutcome outcome;
    do {
      outcome = publish(client, createMessage("bulk", 128 << 10));
    } while (outcome instanceof PublishOutcome.Stored);
    assertThat(outcome).isInstanceOf(PublishOutcome.Refused.class);
  }

  private OutgoingMessage createMessage(String subject, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    return OutgoingMessage.of(subject, payload);
  }

  private PublishOutcome publish(MeridelClient client, OutgoingMessage message) {
    PublishOutcome outcome = client.publish(message).join();
    storedCount += outcome instanceof PublishOutcome.Stored ? 1 : 0;
    return outcome;
  }

  private void waitForStatus(String names, Predicate<JsonNode> condition) {
    assertThat(
            cluster
                .waitForStatus(cluster.getTopology().resolveServers(names), TIMEOUT, condition)
                .stream()
                .map(cluster::fetchStatus))
        .isEmpty();
  }
}
