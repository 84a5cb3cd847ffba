package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.testing.mqtt.FailoverClients.App;
import io.meridel.testing.mqtt.StockClients.Program;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Persistent sessions of stock clients that use no custom property, while servers fail. */
class PersistentSessionTest {
  private static final List<String> SERVERS = List.of("site1-1", "site1-2", "site1-3");

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  /** Publishes "name 1", "name 2", ... and checks what subscribers receive of them. */
  private record Counter(String name, App app, AtomicInteger count) {
    void publishNext() {
      if (app.publisher().test(name + " " + (count.get() + 1))) {
        count.incrementAndGet();
      }
    }

    /** Waits for a message that is not yet published, and checks all up to it. */
    void checkReceived(String subscriber, Supplier<List<String>> received) {
      List<String> expected =
          IntStream.rangeClosed(1, count.get() + 2).mapToObj(index -> name + " " + index).toList();
      waitUntil(
          subscriber + " has " + expected.getLast(),
          () -> received.get().contains(expected.getLast()));
      assertThat(received.get().stream().filter(payload -> payload.startsWith(name)))
          .as(subscriber)
          .startsWith(expected.toArray(String[]::new));
    }
  }

  @Test
  void qos2IsExactlyOnceThroughCrashesPausesAndRestarts() throws IOException, MqttException {
    LocalCluster cluster = harness.start(1, 3);
    try (StockClients clients = new StockClients(cluster);
        FailoverClients apps = new FailoverClients(clients, SERVERS);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      App paho = apps.startPaho("paho", 2);
      App hiveMq = apps.startHiveMq("hivemq", MqttQos.EXACTLY_ONCE);
      App atLeastOnce = apps.startHiveMq("qos1", MqttQos.AT_LEAST_ONCE);
      Program python = clients.startPahoSession(SERVERS, "5", 2, "python", FailoverClients.TOPIC);
      python.waitForLines("Subscribed", 1);
      Map<String, Supplier<List<String>>> subscribers =
          Map.of(
              "Paho Java", () -> List.copyOf(paho.received()),
              "HiveMQ", () -> List.copyOf(hiveMq.received()),
              "QoS 1", () -> List.copyOf(atLeastOnce.received()).stream().distinct().toList(),
              "Paho Python",
                  () -> python.listLines(">").stream().map(line -> line.substring(2)).toList());
      List<Counter> counters =
          List.of(
              new Counter("paho", paho, new AtomicInteger()),
              new Counter("hivemq", hiveMq, new AtomicInteger()));
      var _ =
          timer.scheduleWithFixedDelay(
              () -> counters.forEach(Counter::publishNext), 0, 10, TimeUnit.MILLISECONDS);
      List<Runnable> faults =
          List.of(
              () -> {},
              () -> cluster.killServers("site1-1"),
              () -> cluster.startServers("site1-1"),
              () -> cluster.pauseServers("site1-2"),
              () -> cluster.resumeServers("site1-2"),
              () -> SERVERS.forEach(server -> restartGracefully(cluster, server)),
              () -> {
                cluster.killServers("site1");
                cluster.startServers("site1");
              });
      for (Runnable fault : faults) {
        fault.run();
        counters.forEach(counter -> subscribers.forEach(counter::checkReceived));
      }
    }
  }

  @Test
  @Tag("long")
  void sessionMovesWithinAComponentAndIsRefusedAcrossASplit() throws IOException {
    LocalCluster cluster = harness.start(2, 2);
    try (StockClients clients = new StockClients(cluster)) {
      resumeMosquittoSub(clients, "site1-1", "-E").waitForSuccess();
      publish(clients, "site1-2", "hold 1");
      restartGracefully(cluster, "site1-1");
      publish(clients, "site2-1", "release 1");
      assertThat(resumeMosquittoSub(clients, "site2-2", "-C", 2).waitForSuccess())
          .containsExactly("hold 1", "release 1");

      checkTakeover(cluster, clients);

      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      cluster.waitForView("site1", TIMEOUT);
      publish(clients, "site1-1", "hold 2");
      Program refused = resumeMosquittoSub(clients, "site1-1", "-C", 1);
      assertThat(refused.waitForExit()).isNotZero();
      assertThat(refused.lines()).containsExactly("Connection error: Server unavailable");

      cluster.changeNetwork(NetworkFaults::healAll);
      cluster.waitForView(harness.getAllSites(), TIMEOUT);
      assertThat(resumeMosquittoSub(clients, "site1-1", "-C", 1).waitForSuccess())
          .containsExactly("hold 2");

      checkMergeAdmitsLocalClients(cluster, clients);
      checkLaggingServerRefuses(cluster, clients);
    }
  }

  private void checkTakeover(LocalCluster cluster, StockClients clients) throws IOException {
    List<String> wills = harness.collectPayloads("site1-2", "will");
    // The paused server finds the socket closed before it hears of the next connection.
    Program paused =
        clients.startMosquitto(
            "mosquitto_sub",
            "site1-1",
            "311",
            0,
            "a",
            "-d",
            "-i",
            "train",
            "--will-topic",
            "will",
            "--will-payload",
            "paused");
    paused.waitForLines("Subscribed", 1);
    cluster.pauseServers("site1-1");
    cluster.waitForView("site1-2,site2", TIMEOUT);
    connectWithWill(clients, "site1-2", "disconnected").disconnect();
    paused.process().destroyForcibly().onExit().join();
    cluster.resumeServers("site1-1");
    cluster.waitForView(harness.getAllSites(), TIMEOUT);

    Mqtt5BlockingClient first = connectWithWill(clients, "site1-1", "moved");
    Mqtt5BlockingClient second = connectWithWill(clients, "site2-1", "gone");
    waitUntil("the first connection has ended", () -> !first.getState().isConnected());
    second
        .disconnectWith()
        .reasonCode(Mqtt5DisconnectReasonCode.DISCONNECT_WITH_WILL_MESSAGE)
        .send();
    waitUntil("a will is delivered", () -> !wills.isEmpty());
    assertThat(wills).containsExactly("gone");
  }

  private void checkMergeAdmitsLocalClients(LocalCluster cluster, StockClients clients)
      throws IOException {
    cluster.changeNetwork(network -> network.cut("site1", "site2"));
    cluster.waitForView("site1", TIMEOUT);
    cluster.waitForView("site2", TIMEOUT);
    publishFiller();
    publishAs(clients, "site1-1", "traveller", "hold").waitForSuccess();
    List<String> payloads = harness.collectPayloads("site2-2", "merge");
    cluster.changeNetwork(
        network -> {
          network.healAll();
          network.changeLinks("site1", "site2", link -> link.withBandwidth(200_000));
        });
    waitUntil(
        "the merge refuses a client from the other side",
        () -> isRefused(clients, "site2-1", "traveller"));

    waitUntil("a local client is admitted", () -> !isRefused(clients, "site2-1", "local"));
    publishAs(clients, "site2-1", "local", "local").waitForSuccess();
    waitUntil("the local message is delivered", () -> payloads.contains("local"));
    assertThat(publishAs(clients, "site2-1", "traveller", "release").waitForExit()).isNotZero();
    assertThat(payloads).containsExactly("local");

    cluster.changeNetwork(
        network -> network.changeLinks("site1", "site2", _ -> LinkSettings.UNIMPAIRED));
    cluster.waitForView(harness.getAllSites(), TIMEOUT);
    publishAs(clients, "site2-1", "traveller", "release").waitForSuccess();
    waitUntil("the release is delivered", () -> payloads.contains("release"));
    assertThat(payloads).containsExactly("local", "hold", "release");
  }

  private static Program publishAs(
      StockClients clients, String server, String clientId, String payload) throws IOException {
    return clients.startMosquitto(
        "mosquitto_pub", server, "311", 1, "merge", "-i", clientId, "-m", payload);
  }

  private static boolean isRefused(StockClients clients, String server, String clientId) {
    try {
      return clients
              .startMosquitto("mosquitto_sub", server, "5", 1, "a", "-i", clientId, "-E")
              .waitForExit()
          != 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes a minute to cross a link of 200,000 bytes a second. */
  private void publishFiller() {
    MeridelClient client = harness.connectClient(harness.createClientOptions("site1-1"));
    byte[] payload = new byte[1 << 20];
    new Random(1).nextBytes(payload);
    IntStream.range(0, 12).forEach(_ -> client.publish("filler", payload).join());
  }

  private void checkLaggingServerRefuses(LocalCluster cluster, StockClients clients)
      throws IOException {
    cluster.changeNetwork(
        network -> network.changeLinks("site1", "site2", link -> link.withBandwidth(200_000)));
    publishFiller();
    publish(clients, "site1-1", "hold 3");
    Program release = clients.startMosquittoPub("site2-1", "5", 2, "track/1", "release 3");
    assertThat(release.waitForExit()).isNotZero();
    assertThat(release.lines()).contains("Connection error: Server busy");

    Program release311 = clients.startMosquittoPub("site2-1", "311", 2, "track/1", "release 3");
    assertThat(release311.waitForExit()).isNotZero();
    assertThat(release311.lines()).anyMatch(line -> line.contains("broker unavailable"));
  }

  private static Mqtt5BlockingClient connectWithWill(
      StockClients clients, String server, String payload) {
    Mqtt5BlockingClient client =
        clients.createHiveMqBuilder(server).identifier("train").useMqttVersion5().buildBlocking();
    client
        .connectWith()
        .willPublish()
        .topic("will")
        .payload(payload.getBytes(UTF_8))
        .applyWillPublish()
        .send();
    return client;
  }

  private static void publish(StockClients clients, String server, String payload)
      throws IOException {
    clients.startMosquittoPub(server, "5", 2, "track/1", payload).waitForSuccess();
  }

  private static Program resumeMosquittoSub(StockClients clients, String server, Object... options)
      throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("-c", "-i", "board", "-x", 3600));
    arguments.addAll(List.of(options));
    return clients.startMosquitto("mosquitto_sub", server, "5", 2, "track/#", arguments.toArray());
  }

  private static void restartGracefully(LocalCluster cluster, String server) {
    ProcessCluster.terminateServer(cluster, server);
    cluster.startServers(server);
  }
}
