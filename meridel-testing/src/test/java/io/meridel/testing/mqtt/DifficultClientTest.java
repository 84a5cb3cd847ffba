package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.cli.Main;
import io.meridel.client.MeridelClient;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.PortReservations;
import io.meridel.server.config.Address;
import io.meridel.testing.mqtt.StockClients.Program;
import io.meridel.testing.process.ProcessCluster;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Bridges, unacceptable messages, stalled subscribers and a drain, on one small cluster. */
class DifficultClientTest {
  private static final int STALLED_COUNT = Integer.getInteger("meridel.stalled-subscribers", 400);
  private static final int PAYLOAD_BYTES = Integer.getInteger("meridel.payload-bytes", 1 << 20);

  /** An MQTT 3.1.1 CONNECT, and a SUBSCRIBE to "big" at QoS 1. */
  private static final byte[] SUBSCRIBE_PACKETS =
      HexFormat.of().parseHex("100c00044d515454040200000000" + "82080001000362696701");

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();

  private LocalCluster cluster;

  @TestFactory
  List<DynamicTest> createTests(@TempDir Path directory) throws IOException {
    cluster =
        harness.start(
            ClusterSpec.create(1, 3)
                .addJvmOptions(
                    List.of(
                        "-Xmx256m", "-XX:MaxDirectMemorySize=256m", "-XX:ActiveProcessorCount=2")));
    return List.of(
        DynamicTest.dynamicTest("Paho Python after an oversized message", this::checkPahoPython),
        DynamicTest.dynamicTest("an app's own properties", this::checkOwnProperties),
        DynamicTest.dynamicTest("cursor of a quiet filter", this::checkQuietCursor),
        DynamicTest.dynamicTest("default Mosquitto bridge", () -> checkBridge(directory)),
        DynamicTest.dynamicTest("web pages without security", this::checkOrigins),
        DynamicTest.dynamicTest("subscribers that stop reading", this::checkStalledSubscribers),
        DynamicTest.dynamicTest("draining server", this::checkDrain));
  }

  private void checkPahoPython() throws IOException {
    try (StockClients clients = new StockClients(cluster)) {
      for (String version : List.of("311", "5")) {
        String topic = "python/" + version;
        Program paho =
            clients.startPahoSession(
                List.of("site1-1"),
                version,
                1,
                topic,
                topic,
                topic + "=oversized",
                topic + "=valid");
        paho.waitForLines("disconnected", 1);
        // The first marker shows that Paho has resent both, and the second follows their outcomes.
        for (String marker : List.of("first", "second")) {
          clients.startMosquittoPub("site1-1", "5", 1, topic, marker).waitForSuccess();
          paho.waitForLines("> " + marker, 1);
        }
        assertThat(paho.listLines(">")).containsExactly("> first", "> second");
        assertThat(paho.listLines("published")).isEmpty();
        assertThat(paho.listLines("disconnected")).hasSize(1);

        paho.process().destroyForcibly().onExit().join();
        clients
            .startPahoSession(List.of("site1-1"), version, 1, topic, topic, topic + "=valid")
            .waitForLines("published valid", 1);
      }
    }
  }

  private void checkOwnProperties() throws IOException {
    List<String> payloads = harness.collectPayloads("site1-2", "sensor");
    List<String> expected = List.of("first 1", "reused 1", "skipped 900", "text x");
    try (StockClients clients = new StockClients(cluster)) {
      for (String payload : expected) {
        List<Object> options = new ArrayList<>(List.of("-c", "-i", "sensor", "-m", payload));
        Map.of("producer", "acme", "sequence", payload.split(" ", -1)[1], "after", "lunch")
            .forEach(
                (key, value) ->
                    options.addAll(List.of("-D", "publish", "user-property", key, value)));
        clients
            .startMosquitto("mosquitto_pub", "site1-1", "5", 2, "sensor", options.toArray())
            .waitForSuccess();
      }
    }
    waitUntil("the last message is delivered", () -> payloads.contains(expected.getLast()));
    assertThat(payloads).isEqualTo(expected);
  }

  private void checkQuietCursor() throws IOException {
    try (StockClients clients = new StockClients(cluster)) {
      Program quiet = startSubscriber(clients, "quiet", "meridel-progress", "true", "> %t %P");
      Program busy = startSubscriber(clients, "busy", "meridel-from", "latest", "> %P");
      clients.startMosquittoPub("site1-1", "5", 1, "busy", "before").waitForSuccess();
      busy.waitForLines(">", 1);
      Token published = parseLastCursor(busy);
      quiet.waitForLines("> $meridel/cursor", 1);
      waitUntil(
          "the cursor has passed the unmatched message",
          () -> parseLastCursor(quiet).frontier().covers(published.frontier()));

      Program resumed =
          startSubscriber(
              clients, "busy", "meridel-from", parseLastCursor(quiet).toString(), "> %p");
      clients.startMosquittoPub("site1-1", "5", 1, "busy", "after").waitForSuccess();
      resumed.waitForLines(">", 1);
      assertThat(resumed.listLines(">")).containsExactly("> after");
    }
  }

  private static Token parseLastCursor(Program subscriber) {
    return Token.parse(subscriber.listLines(">").getLast().replaceAll(".*cursor:(\\S+).*", "$1"));
  }

  private static Program startSubscriber(
      StockClients clients, String topic, String key, String value, String format)
      throws IOException {
    Object[] options = {
      "-d",
      "-F",
      format,
      "-D",
      "connect",
      "user-property",
      "meridel-enable",
      "true",
      "-D",
      "subscribe",
      "user-property",
      key,
      value
    };
    Program subscriber = clients.startMosquitto("mosquitto_sub", "site1-1", "5", 1, topic, options);
    subscriber.waitForLines("Subscribed", 1);
    return subscriber;
  }

  private void checkBridge(Path directory) throws IOException {
    List<String> payloads = harness.collectPayloads("site1-2", "yard/#");
    try (StockClients clients = new StockClients(cluster)) {
      Address local;
      try (PortReservations ports = new PortReservations()) {
        local = ports.reserveFreePort();
      }
      Path configFile =
          Files.write(
              directory.resolve("mosquitto.conf"),
              List.of(
                  "listener " + local.port() + " " + local.host(),
                  "allow_anonymous true",
                  "log_type all",
                  "connection meridel",
                  "address " + clients.getAddress("site1-1"),
                  "topic yard/# both 1"));
      Program broker = clients.start("/usr/sbin/mosquitto", "-c", configFile);
      waitUntil(
          "the bridge has subscribed",
          () -> broker.lines().stream().anyMatch(line -> line.contains("Received SUBACK")));
      Program subscriber = startLocal(clients, "mosquitto_sub", local, "-d", "-F", "> %p");
      subscriber.waitForLines("Subscribed", 1);
      startLocal(clients, "mosquitto_pub", local, "-r", "-m", "outbound").waitForSuccess();
      waitUntil("the bridge has forwarded a message", () -> !payloads.isEmpty());
      assertThat(payloads).containsExactly("outbound");
      assertThat(
              harness
                  .connectClient(harness.createClientOptions("site1-2"))
                  .getRetainedState("yard/#")
                  .messages())
          .hasSize(1);
      clients.startMosquittoPub("site1-2", "5", 1, "yard/1", "inbound").waitForSuccess();
      subscriber.waitForLines(">", 2);
      assertThat(subscriber.listLines(">")).containsExactly("> outbound", "> inbound");

      Path oversized = Files.writeString(directory.resolve("hold"), "h".repeat((1 << 20) + 1));
      startLocal(clients, "mosquitto_pub", local, "-f", oversized).waitForSuccess();
      startLocal(clients, "mosquitto_pub", local, "-m", "release").waitForSuccess();
      subscriber.waitForLines("> release", 1);
      for (String marker : List.of("first", "second")) {
        clients.startMosquittoPub("site1-1", "5", 1, "yard/1", marker).waitForSuccess();
        subscriber.waitForLines("> " + marker, 1);
      }
      waitUntil("the last marker is delivered", () -> payloads.contains("second"));
      assertThat(payloads).containsExactly("outbound", "inbound", "first", "second");
      assertThat(broker.lines())
          .filteredOn(line -> line.contains("Received PUBACK from local."))
          .hasSize(1);
      assertThat(broker.lines()).filteredOn(line -> line.contains("Received CONNACK")).hasSize(1);
    }
  }

  private void checkOrigins() {
    try (StockClients clients = new StockClients(cluster)) {
      Address address = clients.getAddress("site1-1");
      for (String origin : List.of("http://localhost:3000", "http://[::1]", "https://" + address)) {
        assertThat(upgradeToWebSocket(address, origin)).as(origin).isEqualTo(101);
      }
      for (String origin :
          List.of("https://pages.example", "http://127.0.0.1.example", "null", "http://a b")) {
        assertThat(upgradeToWebSocket(address, origin)).as(origin).isEqualTo(403);
      }
    }
  }

  private static int upgradeToWebSocket(Address address, String origin) {
    try (HttpClient http = HttpClient.newHttpClient()) {
      http.newWebSocketBuilder()
          .header("Origin", origin)
          .subprotocols("mqtt")
          .buildAsync(URI.create("ws://" + address + "/mqtt"), new WebSocket.Listener() {})
          .join()
          .abort();
      return 101;
    } catch (CompletionException e) {
      return ((WebSocketHandshakeException) e.getCause()).getResponse().statusCode();
    }
  }

  /** A client library cannot be made to stop reading its socket, so these are plain sockets. */
  private void checkStalledSubscribers() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (StockClients clients = new StockClients(cluster)) {
      Address address = clients.getAddress("site1-1");
      for (int index = 0; index < STALLED_COUNT; index++) {
        sockets.add(new Socket());
        sockets.getLast().setReceiveBufferSize(4096);
        sockets.getLast().setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
        sockets.getLast().connect(new InetSocketAddress(address.host(), address.port()));
        sockets.getLast().getOutputStream().write(SUBSCRIBE_PACKETS);
      }
      for (Socket socket : sockets) {
        assertThat(socket.getInputStream().readNBytes(9))
            .asHexString()
            .isEqualTo("200200009003000101");
      }
      Program reader =
          clients.startMosquitto("mosquitto_sub", "site1-1", "5", 1, "big", "-d", "-F", "> %l");
      reader.waitForLines("Subscribed", 1);
      MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-2"));
      for (int count = 1; count <= 20; count++) {
        publisher.publish("big", new byte[PAYLOAD_BYTES]).join();
      }
      reader.waitForLines("> " + PAYLOAD_BYTES, 20);
      // A subscriber that reads again gets all that it missed.
      sockets.getFirst().setReceiveBufferSize(1 << 20);
      sockets.getFirst().getInputStream().skipNBytes(20L * PAYLOAD_BYTES);
      assertThat(cluster.isRunning("site1-1")).isTrue();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void checkDrain() throws IOException, MqttException {
    String drained = "site1-3";
    assertThat(fetchReadyStatus(drained)).isEqualTo(200);
    assertThat(
            Main.createCommandLine()
                .execute("drain", "--server", cluster.describeServer(drained).client()))
        .isZero();
    assertThat(fetchReadyStatus(drained)).isEqualTo(503);
    try (StockClients clients = new StockClients(cluster);
        FailoverClients apps = new FailoverClients(clients, List.of(drained, "site1-2"))) {
      FailoverClients.App paho = apps.startPaho("paho", 1);
      assertThat(paho.publisher().test("hold")).isTrue();
      waitUntil("Paho has published at the next server", () -> paho.received().contains("hold"));
    }
  }

  private int fetchReadyStatus(String server) throws IOException {
    URI uri = URI.create("http://" + cluster.describeServer(server).http() + "/ready");
    return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
  }

  private static Program startLocal(
      StockClients clients, String executable, Address broker, Object... options)
      throws IOException {
    return clients.startMosquitto(executable, broker, "311", 1, "yard/1", options);
  }
}
