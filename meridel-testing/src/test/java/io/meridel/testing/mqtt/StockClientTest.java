package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt3.Mqtt3BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.datatypes.Mqtt5UserProperties;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult.Mqtt5Qos1Result;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.mqtt.StockClients.Program;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified MQTT clients against real servers, through a split, a failover and a full budget. */
class StockClientTest {
  private static final List<String> VERSIONS = List.of("311", "5");

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  @Test
  void everyClientVersionAndQosIsDeliveredInOrderAcrossASplit() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    try (StockClients clients = new StockClients(cluster)) {
      List<Program> remoteSubscribers =
          List.of(
              clients.startMosquittoSub("site2-1", "311", 2, "track/+"),
              clients.startMosquittoSub("site2-2", "5", 2, "track/#"));
      Program localSubscriber = clients.startMosquittoSub("site1-1", "5", 2, "#");
      List<String> nativePayloads = harness.collectPayloads("site2-1", "track/1");
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      cluster.waitForView("site1", ProcessCluster.TIMEOUT);
      List<String> expected = new ArrayList<>();
      // Each client uses the other server and has no token, so only its CONNECT orders its
      // messages.
      for (String version : VERSIONS) {
        for (int qos = 0; qos <= 2; qos++) {
          String suffix = "-" + version;
          clients
              .startMosquittoPub("site1-1", version, qos, "track/1", "mosquitto" + suffix)
              .waitForSuccess();
          expected.add("> " + qos + " mosquitto" + suffix);
          waitIfUnacknowledged(qos, localSubscriber, expected);
          assertThat(
                  clients.publishWithPaho(
                      "site1-2", version, qos, "track/1", "hold" + suffix, "release" + suffix))
              .hasSize(2);
          expected.addAll(List.of("> " + qos + " hold" + suffix, "> " + qos + " release" + suffix));
          waitIfUnacknowledged(qos, localSubscriber, expected);
          publishWithHiveMq(clients, "site1-1", version, qos, "hivemq" + suffix);
          expected.add("> " + qos + " hivemq" + suffix);
          waitIfUnacknowledged(qos, localSubscriber, expected);
        }
      }
      assertThat(nativePayloads).isEmpty();
      cluster.changeNetwork(NetworkFaults::healAll);
      for (Program subscriber :
          List.of(localSubscriber, remoteSubscribers.get(0), remoteSubscribers.get(1))) {
        subscriber.waitForLines(">", expected.size());
        assertThat(subscriber.listLines(">")).isEqualTo(expected);
      }
      waitUntil(
          "the native subscriber has all messages", () -> nativePayloads.size() == expected.size());
    }
  }

  @Test
  void tokenFromTheOtherSideOfASplitHoldsTheRelease() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    try (StockClients clients = new StockClients(cluster)) {
      Program subscriber = clients.startMosquittoSub("site2-2", "5", 1, "track/1");
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      Map<String, String> hold = publishAfter(clients, "site1-1", "hold", "");
      assertThat(publishAfter(clients, "site2-1", "release", hold.get("meridel-token")))
          .containsEntry("meridel-held", "true");
      assertThat(publishAfter(clients, "site2-1", "unrelated", ""))
          .containsEntry("meridel-held", "false");
      subscriber.waitForLines(">", 1);
      cluster.changeNetwork(NetworkFaults::healAll);
      subscriber.waitForLines(">", 3);
      assertThat(subscriber.listLines(">"))
          .containsExactly("> 1 unrelated", "> 1 hold", "> 1 release");
    }
  }

  @Test
  void crewAppAppliesEachAssignmentOnceThroughFailoversAndItsOwnCrash(@TempDir Path directory)
      throws IOException {
    LocalCluster cluster = harness.start(1, 3);
    List<String> servers = List.of("site1-1", "site1-2", "site1-3");
    Path stateFile = directory.resolve("board.json");
    try (StockClients clients = new StockClients(cluster)) {
      Program board = clients.startCrewApp(servers, "board", "--state", stateFile);
      assignDriver(clients, directory, servers, 1);
      board.waitForLines("train", 1);
      Program invalid =
          clients.startCrewApp(
              servers, "assign", "--record", directory.resolve("1.json"), "other", "driver");
      assertThat(invalid.waitForExit()).isNotZero();
      assertThat(invalid.lines()).anyMatch(line -> line.contains("another assignment"));
      cluster.killServers("site1-1");
      assignDriver(clients, directory, servers, 1);
      assignDriver(clients, directory, servers, 2);
      board.waitForLines("train", 2);
      board.process().destroyForcibly().onExit().join();
      assertThat(board.listLines("train")).containsExactly("train1 driver1", "train2 driver2");
      assignDriver(clients, directory, servers.reversed(), 2);
      assignDriver(clients, directory, servers.reversed(), 3);
      assertThat(
              clients
                  .startCrewApp(servers.reversed(), "board", "--state", stateFile, "--count", 3)
                  .waitForSuccess())
          .containsExactly("train3 driver3");
    }
  }

  @Test
  void noClientReportsARefusedHoldAsStored() throws IOException {
    LocalCluster cluster =
        harness.start(ClusterSpec.create(2, 2).withSettings(Map.of("logBudget", "64MiB")));
    List<String> payloads = harness.collectPayloads("site1-1", "track/1");
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    fillBudget(harness.connectClient(harness.createClientOptions("site1-1")));
    try (StockClients clients = new StockClients(cluster)) {
      for (String version : VERSIONS) {
        for (int qos : List.of(1, 2)) {
          Program mosquitto = clients.startMosquittoPub("site1-1", version, qos, "track/1", "hold");
          assertThat(mosquitto.waitForExit())
              .as("exit code after %s", mosquitto.lines())
              .isNotZero();
          assertThat(mosquitto.lines()).noneMatch(line -> line.contains("received PUB"));
          assertThat(clients.publishWithPaho("site1-1", version, qos, "track/1", "hold", "release"))
              .isEmpty();
          assertThatThrownBy(() -> publishWithHiveMq(clients, "site1-1", version, qos, "hold"))
              .hasStackTraceContaining(version.equals("5") ? "DISCONNECT" : "closed");
        }
      }
      cluster.changeNetwork(NetworkFaults::healAll);
      waitUntil(
          "the server accepts sends",
          () -> cluster.fetchStatus("site1-1").path("acceptingSends").asBoolean());
      clients.startMosquittoPub("site1-1", "5", 1, "track/1", "accepted").waitForSuccess();
      waitUntil("the accepted message is delivered", () -> payloads.contains("accepted"));
      assertThat(payloads).containsExactly("accepted");
    }
  }

  /** The end of a connection at QoS 0 does not mean that the component has the message. */
  private static void waitIfUnacknowledged(int qos, Program subscriber, List<String> expected) {
    if (qos == 0) {
      subscriber.waitForLines(">", expected.size());
    }
  }

  private static void fillBudget(MeridelClient client) {
    Random random = new Random(1);
    byte[] payload = new byte[256 << 10];
    PublishOutcome outcome;
    int count = 0;
    do {
      assertThat(count++).as("messages accepted into a budget of 64 MiB").isLessThan(512);
      random.nextBytes(payload);
      outcome = client.publish("filler", payload).join();
    } while (outcome instanceof PublishOutcome.Stored);
    assertThat(outcome)
        .isInstanceOfSatisfying(
            PublishOutcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo("budget_full"));
  }

  private static void assignDriver(
      StockClients clients, Path directory, List<String> servers, int sequence) throws IOException {
    assertThat(
            clients
                .startCrewApp(
                    servers,
                    "assign",
                    "--record",
                    directory.resolve(sequence + ".json"),
                    "train" + sequence,
                    "driver" + sequence)
                .waitForSuccess())
        .endsWith("stored");
  }

  private static void publishWithHiveMq(
      StockClients clients, String server, String version, int qos, String payload) {
    if (version.equals("5")) {
      Mqtt5BlockingClient client =
          clients.createHiveMqBuilder(server).useMqttVersion5().buildBlocking();
      assertThat(client.connect().getRestrictions().isRetainAvailable()).isTrue();
      client
          .publishWith()
          .topic("track/1")
          .qos(MqttQos.fromCode(qos))
          .payload(payload.getBytes(UTF_8))
          .send();
      client.disconnect();
    } else {
      Mqtt3BlockingClient client =
          clients.createHiveMqBuilder(server).useMqttVersion3().buildBlocking();
      client.connect();
      client
          .publishWith()
          .topic("track/1")
          .qos(MqttQos.fromCode(qos))
          .payload(payload.getBytes(UTF_8))
          .send();
      client.disconnect();
    }
  }

  /** Returns the user properties of the PUBACK. */
  private static Map<String, String> publishAfter(
      StockClients clients, String server, String payload, String token) {
    Mqtt5BlockingClient client =
        clients.createHiveMqBuilder(server).useMqttVersion5().buildBlocking();
    client
        .connectWith()
        .userProperties()
        .add("meridel-enable", "true")
        .applyUserProperties()
        .send();
    Mqtt5Qos1Result result =
        (Mqtt5Qos1Result)
            client
                .publishWith()
                .topic("track/1")
                .qos(MqttQos.AT_LEAST_ONCE)
                .payload(payload.getBytes(UTF_8))
                .userProperties(Mqtt5UserProperties.builder().add("meridel-after", token).build())
                .send();
    client.disconnect();
    return result.getPubAck().getUserProperties().asList().stream()
        .collect(
            Collectors.toMap(
                property -> property.getName().toString(),
                property -> property.getValue().toString()));
  }
}
