package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import io.meridel.cli.Main;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Wills whose server stops. */
class WillTest {
  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void willOutlastsItsServerUnlessTheClientHasReturned() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    List<String> wills = harness.collectPayloads("site1-2", "will/#");
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "disconnected", 0).disconnect();
      connect(clients, "site1-1", "stopped", 0);
      connect(clients, "site1-1", "delayed", 2);
      ProcessCluster.terminateServer(cluster, "site1-1");
      waitUntil("the will without a delay is delivered", () -> wills.contains("stopped"));
      cluster.startServers("site1-1");
      waitUntil("the delayed will is delivered", () -> wills.contains("delayed"));

      cluster.waitForView("site1", TIMEOUT);
      connect(clients, "site1-1", "moved", 0);
      connect(clients, "site1-1", "crashed", 1);
      cluster.killServers("site1-1");
      cluster.waitForView("site1-2,site1-3", TIMEOUT);
      Mqtt5BlockingClient moved = connect(clients, "site1-2", "moved", 0);
      cluster.startServers("site1-1");
      waitUntil("the will is delivered after the crash", () -> wills.contains("crashed"));
      assertThat(wills).containsExactly("stopped", "delayed", "crashed");
      moved.disconnect();
    }
  }

  @Test
  void willThatWasWithdrawnWithoutASecondServerStaysWithdrawn() throws IOException {
    LocalCluster cluster = harness.start(1, 2);
    try (StockClients clients = new StockClients(cluster)) {
      Mqtt5BlockingClient withdrawn = connect(clients, "site1-1", "withdrawn", 0);
      connect(clients, "site1-1", "lost", 1);
      cluster.killServers("site1-2");
      cluster.waitForView("site1-1", TIMEOUT);
      withdrawn.disconnect();
      ProcessCluster.terminateServer(cluster, "site1-1");
      cluster.startServers("site1");

      List<String> wills = harness.collectPayloads("site1-2", "will/#");
      waitUntil("the other will is delivered", () -> wills.contains("lost"));
      assertThat(wills).containsExactly("lost");
    }
  }

  @Test
  void withdrawalWithoutASecondServerKeepsAnOlderWill() throws IOException {
    LocalCluster cluster = harness.start(1, 2);
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "older", 0);
      Mqtt5BlockingClient withdrawn = connect(clients, "site1-1", "withdrawn", 0);
      connect(clients, "site1-1", "later", 2);
      cluster.killServers("site1-2");
      cluster.waitForView("site1-1", TIMEOUT);
      withdrawn.disconnect();
      ProcessCluster.terminateServer(cluster, "site1-1");
      cluster.startServers("site1");

      List<String> wills = harness.collectPayloads("site1-2", "will/#");
      waitUntil("the delayed will is delivered", () -> wills.contains("later"));
      assertThat(wills).containsExactly("older", "later");
    }
  }

  @Test
  void willOfAClientOfALoneServerIsStoredOnceASecondReturns() throws IOException {
    LocalCluster cluster = harness.start(1, 2);
    cluster.killServers("site1-2");
    cluster.waitForView("site1-1", TIMEOUT);
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "alone", 0);
      cluster.startServers("site1-2");
      cluster.waitForView("site1", TIMEOUT);
      // The server retries once a second, and stores its wills in order.
      ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
      connect(clients, "site1-1", "later", 2);
      cluster.killServers("site1-1");
      cluster.startServers("site1-1");

      List<String> wills = harness.collectPayloads("site1-2", "will/#");
      waitUntil("the delayed will is delivered", () -> wills.contains("later"));
      assertThat(wills).containsExactly("alone", "later");
    }
  }

  @Test
  void restartedSitePublishesNoWillOfAClientThatIsAtAnUnreachableSite() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "moved", 0);
      connect(clients, "site1-1", "lost", 1);
      cluster.killServers("site1");
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      cluster.waitForView("site2", TIMEOUT);
      Mqtt5BlockingClient moved = connect(clients, "site2-1", "moved", 0);
      cluster.startServers("site1");
      cluster.waitForView("site1", TIMEOUT);
      ProcessCluster.keepFaultFor(Duration.ofSeconds(2));
      cluster.changeNetwork(NetworkFaults::healAll);

      List<String> wills = harness.collectPayloads("site1-2", "will/#");
      waitUntil("the other will is delivered", () -> wills.contains("lost"));
      assertThat(wills).containsExactly("lost");
      moved.disconnect();
    }
  }

  @Test
  void refusedConnectDropsNoWill() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "refused", 1);
      connect(clients, "site1-1", "lost", 3);
      connect(clients, "site2-1", "barrier", 0).disconnect();
      cluster.killServers("site1");
      cluster.waitForView("site2", TIMEOUT);
      Mqtt5BlockingClient moved =
          clients
              .createHiveMqBuilder("site2-1")
              .identifier("refused")
              .useMqttVersion5()
              .buildBlocking();
      assertThatThrownBy(() -> moved.connectWith().cleanStart(false).send())
          .isInstanceOf(Mqtt5ConnAckException.class);
      cluster.startServers("site1");
      List<String> wills = harness.collectPayloads("site2-2", "will/#");
      waitUntil("the other will is delivered", () -> wills.contains("lost"));
      assertThat(wills).as("wills after the refused CONNECT").contains("refused");
    }
  }

  @Test
  void retirementWaitsForTheWillsOfItsServer() throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    List<String> wills = harness.collectPayloads("site1-2", "will/#");
    String address = cluster.describeServer("site1-1").client();
    try (StockClients clients = new StockClients(cluster)) {
      Mqtt5BlockingClient draining = connect(clients, "site1-1", "draining", 0);
      connect(clients, "site1-1", "connected", 0);
      connect(clients, "site1-1", "delayed", 3);
      assertThat(Main.createCommandLine().execute("drain", "--server", address)).isZero();
      draining
          .disconnectWith()
          .reasonCode(Mqtt5DisconnectReasonCode.DISCONNECT_WITH_WILL_MESSAGE)
          .send();
      waitUntil("the will is delivered during the drain", () -> wills.contains("draining"));

      String other = cluster.describeServer("site1-2").client();
      assertThat(Main.createCommandLine().execute("roster", "retire", "--server", other, "site1-1"))
          .isZero();
      cluster.killServers("site1-1");
      waitUntil("the delayed will is delivered", () -> wills.contains("delayed"));
      assertThat(wills).containsExactly("draining", "connected", "delayed");
    }
  }

  @Test
  void retirementNamesAWillThatTheRetainedQuotaRefuses() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(1, 3).withSettings(Map.of("retainedQuota", "1MiB")));
    List<String> wills = harness.collectPayloads("site1-2", "will/#");
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    int valueCount = 0;
    for (int size = 1 << 18; size > 0; size /= 4) {
      while (client
              .publish(OutgoingMessage.of("full/" + valueCount++, new byte[size]).withRetain())
              .join()
          instanceof PublishOutcome.Stored) {
        assertThat(valueCount).isLessThan(1000);
      }
      client.resumePublishing();
    }
    StringWriter progress = new StringWriter();
    String address = cluster.describeServer("site1-2").client();
    try (StockClients clients = new StockClients(cluster)) {
      connect(clients, "site1-1", "connected", 0);
      CompletableFuture<Integer> exitCode =
          CompletableFuture.supplyAsync(
              () ->
                  Main.createCommandLine()
                      .setErr(new PrintWriter(progress))
                      .execute("roster", "retire", "--server", address, "site1-1"));
      waitUntil(
          "the command names the refusal",
          () -> progress.toString().contains("connected is refused with retained_quota"));

      MeridelClient other = harness.connectClient(harness.createClientOptions("site1-2"));
      other.publish(OutgoingMessage.of("full/0", new byte[0]).withRetain()).join();
      assertThat(exitCode).succeedsWithin(ProcessCluster.TIMEOUT).isEqualTo(0);
      waitUntil("the will is delivered", () -> wills.contains("connected"));
    }
  }

  /** Only a persistent session can delay its will. */
  private static Mqtt5BlockingClient connect(
      StockClients clients, String server, String clientId, int delaySeconds) {
    Mqtt5BlockingClient client =
        clients.createHiveMqBuilder(server).identifier(clientId).useMqttVersion5().buildBlocking();
    client
        .connectWith()
        .sessionExpiryInterval(delaySeconds)
        .willPublish()
        .topic("will/" + clientId)
        .payload(clientId.getBytes(UTF_8))
        .retain(true)
        .delayInterval(delaySeconds)
        .applyWillPublish()
        .send();
    return client;
  }
}
