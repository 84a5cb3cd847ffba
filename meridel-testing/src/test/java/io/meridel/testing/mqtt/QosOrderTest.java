package io.meridel.testing.mqtt;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.NetworkFaults;
import io.meridel.server.config.Address;
import io.meridel.testing.ExpectedFailure;
import io.meridel.testing.process.ProcessCluster;
import io.meridel.wire.message.Header;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps the lower QoS levels in order, at a paused server and behind QoS 2. */
class QosOrderTest {
  private static final int CONNACK = 0x20;
  private static final int PUBACK = 0x40;
  private static final byte PUBREC = 0x50;
  private static final int QOS_2_PUBLISH = 0x34;

  private static final String TWO_SITES = "two-sites";

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(TestInfo test) throws IOException {
    cluster = test.getTags().contains(TWO_SITES) ? harness.start(2, 2) : harness.start(1, 3);
  }

  @Test
  void persistentSessionStoresNoHoldAfterItsRelease() throws IOException {
    assertThat(moveFromPausedServer(false)).containsExactly("hold", "release", "end");
  }

  /** Either an I/O thread or the node's may run first after the pause. */
  @RepeatedTest(3)
  void cleanSessionStoresNoHoldAfterItsRelease() throws IOException {
    assertThat(moveFromPausedServer(true))
        .as("the order after the move")
        .containsExactly("hold", "release", "end");
  }

  @Test
  @ExpectedFailure(bug = "history-1", message = "round trips for 100 messages at QoS 2")
  void alternationWithQos0NeedsNoRoundTripForEachMessage() throws Exception {
    MeridelClient publisher = harness.connectClient(harness.createClientOptions("site1-1"));
    try (Socket socket = connect("site1-1", false)) {
      InputStream input = socket.getInputStream();
      send(
          socket,
          MqttMessageBuilders.subscribe()
              .messageId(1)
              .addSubscription(MqttQoS.EXACTLY_ONCE, "t")
              .build());
      input.skipNBytes(5);
      for (int count = 0; count < 100; count++) {
        var _ = publisher.publish("t", new byte[1]);
        var _ =
            publisher.publish(
                OutgoingMessage.of("t", new byte[1])
                    .withHeaders(List.of(new Header("mqtt-qos", "0"))));
      }
      // The client answers what has arrived once every 20 ms, like one with that round trip.
      ByteArrayOutputStream replies = new ByteArrayOutputStream();
      int roundTripCount = 0;
      for (int messageCount = 0; messageCount < 200; ) {
        int header = input.read();
        byte[] body = input.readNBytes(input.read());
        messageCount += header >> 4 == MqttMessageType.PUBLISH.value() ? 1 : 0;
        if (header == QOS_2_PUBLISH) {
          replies.writeBytes(new byte[] {PUBREC, 2, body[3], body[4]});
        }
        if (input.available() == 0 && replies.size() > 0) {
          Thread.sleep(20);
          replies.writeTo(socket.getOutputStream());
          replies.reset();
          roundTripCount++;
        }
      }
      assertThat(roundTripCount).as("round trips for 100 messages at QoS 2").isLessThan(75);
    }
  }

  @Test
  void cleanSessionThatStaysIsAcknowledgedAfterAPause() throws IOException {
    try (Socket socket = connect("site1-1", true)) {
      cluster.pauseServers("site1-1");
      send(socket, createPublish("hold"));
      cluster.waitForView("site1-2,site1-3", TIMEOUT);
      cluster.resumeServers("site1-1");

      assertThat(socket.getInputStream().readNBytes(4)).startsWith(PUBACK);
    }
  }

  @Test
  @Tag(TWO_SITES)
  @ExpectedFailure(bug = "K13", message = "the order after the heal")
  void cutOffServersStoreNoHoldAfterItsRelease() throws IOException {
    List<String> payloads = harness.collectPayloads("site2-1", "track");
    try (Socket first = connect("site1-1", true)) {
      cluster.changeNetwork(network -> network.cut("site1", "site2"));
      // The client does not read this PUBACK.
      send(first, createPublish("hold"));
      cluster.waitForView("site2", TIMEOUT);
      try (Socket moved = connect("site2-1", true)) {
        for (String payload : List.of("hold", "release")) {
          send(moved, createPublish(payload));
          assertThat(moved.getInputStream().readNBytes(4)).startsWith(PUBACK);
        }
      }
    }
    cluster.changeNetwork(NetworkFaults::healAll);
    harness
        .connectClient(harness.createClientOptions("site1-1"))
        .publish("track", "end".getBytes(UTF_8))
        .join();
    waitUntil("the last message is delivered", () -> payloads.contains("end"));

    assertThat(payloads).as("the order after the heal").containsExactly("hold", "release", "end");
  }

  /** One of the servers is the site's sequencer. The slow links keep the hold in flight. */
  @ParameterizedTest
  @CsvSource({"site1-1, site1-2", "site1-2, site1-3", "site1-3, site1-1"})
  void cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease(String owner, String other)
      throws IOException, InterruptedException {
    List<String> payloads = harness.collectPayloads(other, "track");
    String hold = createLargeHold();
    try (Socket first = connect(owner, false)) {
      setSiteBandwidth(200_000);
      send(first, createPublish(hold));
      Thread.sleep(500);
      cluster.changeNetwork(network -> network.cut(owner, harness.getServersExcept(owner)));
      setSiteBandwidth(0);
      cluster.waitForView(harness.getServersExcept(owner), TIMEOUT);
      try (Socket moved = connect(other, false)) {
        for (String payload : List.of(hold, "release")) {
          send(moved, createPublish(payload));
          assertThat(moved.getInputStream().readNBytes(4)).startsWith(PUBACK);
        }
      }
    }
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView("site1", TIMEOUT);
    // This CONNACK waits for the outcomes of the first connection's messages.
    try (Socket returned = connect(owner, false)) {
      send(returned, createPublish("end"));
      waitUntil("the last message is delivered", () -> payloads.contains("end"));
    }

    assertThat(payloads.stream().map(payload -> payload.substring(0, 3))).endsWith("rel", "end");
  }

  @ParameterizedTest
  @CsvSource({"site1-1, site1-2", "site1-1, site1-3"})
  void persistentSessionsMessageOutlastsAPausedPeerAndIsStoredOnce(String owner, String peer)
      throws IOException {
    List<String> payloads = harness.collectPayloads(owner, "track");
    try (Socket socket = connect(owner, false)) {
      for (String payload : List.of("first", "hold", "release", "end")) {
        if (payload.equals("hold")) {
          cluster.pauseServers(peer);
        } else if (payload.equals("end")) {
          cluster.resumeServers(peer);
          cluster.waitForView("site1", TIMEOUT);
        }
        send(socket, createPublish(payload));
        assertThat(socket.getInputStream().readNBytes(4)).startsWith(PUBACK);
      }
    }
    waitUntil("the last message is delivered", () -> payloads.contains("end"));

    assertThat(payloads).containsExactly("first", "hold", "release", "end");
  }

  @Test
  void resentDeletionUnderAReusedPacketIdDeletesAnotherClientsValue() throws IOException {
    try (Socket first = connect("site1-1", false)) {
      for (int packetId = 1; packetId <= 20; packetId++) {
        publishRetained(first, 1, packetId, false, "old");
      }
    }
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    other.publish(OutgoingMessage.of("track", new byte[1]).withRetain()).join();
    try (Socket resumed = connect("site1-1", false)) {
      publishRetained(resumed, 1, 2, true, "");
    }

    assertThat(other.getRetainedState("track").messages())
        .as("values after the deletion")
        .isEmpty();
  }

  @Test
  void resentQos2DeletionDeletesTheResentQos1Hold() throws IOException {
    for (boolean duplicate : List.of(false, true)) {
      try (Socket socket = connect("site1-1", false)) {
        publishRetained(socket, 1, 1, duplicate, "hold");
        publishRetained(socket, 2, 2, duplicate, "");
      }
    }
    MeridelClient reader = harness.connectClient(harness.createClientOptions("site1-1"));

    assertThat(reader.getRetainedState("track").messages())
        .as("values after the deletion")
        .isEmpty();
  }

  @Test
  void resentDeletionDeletesTheSecondCopyOfItsHoldBesideAnotherClientsValue() throws IOException {
    try (Socket first = connect("site1-1", false)) {
      publishRetained(first, 1, 1, false, "hold");
      publishRetained(first, 1, 2, false, "");
    }
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    other.publish(OutgoingMessage.of("track", "other".getBytes(UTF_8)).withRetain()).join();
    try (Socket second = connect("site1-2", false)) {
      publishRetained(second, 1, 1, true, "hold");
    }
    try (Socket third = connect("site1-3", false)) {
      publishRetained(third, 1, 2, true, "");
    }

    assertThat(listValues(other)).containsExactly("other");
  }

  @Test
  void resendsReplaceTheSessionsEarlierValuesAndNoLaterQos2Value() throws IOException {
    MeridelClient reader = harness.connectClient(harness.createClientOptions("site1-1"));
    try (Socket first = connect("site1-1", false)) {
      for (int packetId = 1; packetId <= 20; packetId++) {
        publishRetained(first, 1, packetId, false, "equal");
      }
    }
    // Each has a receipt, so only the frontier of the client's values lets it replace any.
    for (int packetId = 1; packetId <= 2; packetId++) {
      try (Socket socket = connect("site1-2", false)) {
        publishRetained(socket, 1, packetId, true, "equal");
      }
      assertThat(listValues(reader)).containsExactly("equal");
    }

    for (boolean duplicate : List.of(false, true)) {
      try (Socket socket = connect("site1-1", false)) {
        publishRetained(socket, 1, 21, duplicate, "hold");
        publishRetained(socket, 2, 22, duplicate, "release");
      }
    }
    assertThat(listValues(reader)).containsExactly("release");
  }

  @Test
  void resentDeletionOfACleanSessionDeletesTheClientsOwnHold() throws IOException {
    try (Socket first = connect("site1-1", true)) {
      publishRetained(first, 1, 1, false, "hold");
    }
    try (Socket second = connect("site1-2", true)) {
      publishRetained(second, 1, 2, true, "");
    }
    MeridelClient reader = harness.connectClient(harness.createClientOptions("site1-1"));

    assertThat(reader.getRetainedState("track").messages()).isEmpty();
  }

  @Test
  void resendsInTheRangeOfABurstAreToldFromNewMessages() throws IOException {
    try (Socket first = connect("site1-1", false)) {
      for (int packetId = 1; packetId <= 400; packetId++) {
        send(first, createRetained(1, packetId, false, "old"));
      }
      first.getInputStream().skipNBytes(4 * 400);
    }
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    other.publish(OutgoingMessage.of("track", "other".getBytes(UTF_8)).withRetain()).join();
    try (Socket resumed = connect("site1-2", false)) {
      publishRetained(resumed, 1, 3, true, "old");
    }
    assertThat(listValues(other)).as("values after the resend").contains("other");

    try (Socket resumed = connect("site1-3", false)) {
      publishRetained(resumed, 1, 2, true, "");
    }
    assertThat(listValues(other)).as("values after the deletion").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedMessagesOfManyContentsAndHighPacketIdsAreStored(boolean clean) throws IOException {
    try (Socket first = connect("site1-1", clean)) {
      for (int packetId = 65_000; packetId < 65_400; packetId++) {
        send(first, createRetained(1, packetId, false, "value " + packetId));
      }
      first.getInputStream().skipNBytes(4 * 400);
    }
    try (Socket second = connect("site1-2", clean)) {
      publishRetained(second, 1, 1, false, "last");
    }

    assertThat(listValues(harness.connectClient(harness.createClientOptions("site1-3"))))
        .containsExactly("last");
  }

  @Test
  void cleanSessionsValueAtACutOffServerReplacesNoLaterValue() throws IOException {
    try (Socket first = connect("site1-1", true)) {
      cluster.changeNetwork(network -> network.cut("site1-1", "site1-2,site1-3"));
      send(first, createRetained(1, 1, false, "old"));
      cluster.waitForView("site1-2,site1-3", TIMEOUT);
      try (Socket moved = connect("site1-2", true)) {
        publishRetained(moved, 1, 1, false, "new");
      }
    }
    cluster.changeNetwork(NetworkFaults::healAll);
    cluster.waitForView("site1", TIMEOUT);
    // This CONNACK waits for the outcomes of the first connection's messages.
    connect("site1-1", true).close();

    assertThat(listValues(harness.connectClient(harness.createClientOptions("site1-1"))))
        .contains("new");
  }

  @Test
  @ExpectedFailure(bug = "orderfix-2", message = "values after the deletion")
  void resentDeletionOfACleanSessionDeletesAnotherClientsValue() throws IOException {
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    other.publish(OutgoingMessage.of("track", new byte[1]).withRetain()).join();
    try (Socket socket = connect("site1-1", true)) {
      publishRetained(socket, 1, 1, true, "");
    }

    assertThat(other.getRetainedState("track").messages())
        .as("values after the deletion")
        .isEmpty();
  }

  @Test
  void resendOfTheMessageThatBrokeTheNumberingKeepsItsSuccessor() throws IOException {
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    publishNumbered("track", 200, false);
    other.publish(OutgoingMessage.of("track", "other".getBytes(UTF_8)).withRetain()).join();
    publishNumbered("track", 200, true);

    assertThat(listValues(other)).as("values after the resend").contains("other");
  }

  @Test
  void resendOfAMessageThatPrecedesTheBrokenNumberingKeepsItsSuccessor() throws IOException {
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-1"));
    publishNumbered("track", 1, false);
    publishNumbered("yard", 200, false);
    other.publish(OutgoingMessage.of("track", "other".getBytes(UTF_8)).withRetain()).join();
    publishNumbered("track", 1, true);

    assertThat(listValues(other)).as("values after the resend").contains("other");
  }

  /** Only the last two messages have no first copy. Each resend has a connection of its own. */
  @Test
  void resendsAfterACrashAndAnotherClientsBrokenNumberingKeepOnlyTheirSuccessors()
      throws IOException {
    MeridelClient other = harness.connectClient(harness.createClientOptions("site1-2"));
    List<String> topics = List.of("track", "yard", "depot", "siding");
    try (Socket crashed = connectMqtt5("site1-1", "desk")) {
      publishNumbered(crashed, "track", 1, false);
      publishNumbered(crashed, "yard", 2, false);
      cluster.killServers("site1-1");
    }
    cluster.waitForView("site1-2,site1-3", TIMEOUT);
    try (Socket second = connectMqtt5("site1-2", "second")) {
      publishNumbered(second, "log", 3, false);
      publishNumbered(second, "log", 200, false);
    }
    for (String topic : topics) {
      other.publish(OutgoingMessage.of(topic, "other".getBytes(UTF_8)).withRetain()).join();
    }
    // The second pass finds the name in the session's list of those that have stopped counting.
    for (int pass = 1; pass <= 2; pass++) {
      for (int index = 0; index < topics.size(); index++) {
        try (Socket resumed = connectMqtt5("site1-2", "desk")) {
          publishNumbered(resumed, topics.get(index), index + 1, true);
        }
      }

      assertThat(other.getRetainedState("#").messages())
          .filteredOn(message -> new String(message.getPayload(), UTF_8).equals("other"))
          .extracting(Message::getSubject)
          .as("subjects that keep the other client's value after pass %d", pass)
          .containsExactlyInAnyOrder("track", "yard");
    }
  }

  @Test
  void resendAfterAnotherClientsBrokenNumberingKeepsItsQos2Successor() throws IOException {
    try (Socket first = connectMqtt5("site1-1", "desk")) {
      publishNumbered(first, "track", 1, false);
      sendMqtt5(first, createRetained(2, 2, false, "release"));
      expectReply(first, PUBREC);
    }
    try (Socket second = connectMqtt5("site1-1", "second")) {
      publishNumbered(second, "log", 200, false);
    }
    publishNumbered("track", 1, true);

    assertThat(listValues(harness.connectClient(harness.createClientOptions("site1-1"))))
        .as("values after the resend")
        .containsExactly("release");
  }

  /** Both packets arrive in one read, so the write for the deletion precedes the hold's outcome. */
  @ParameterizedTest
  @CsvSource({"desk, false", "second, false", "second, true"})
  void resentHoldDoesNotUndoANumberedQos2Deletion(String skippingClientId, boolean crash)
      throws IOException {
    try (Socket first = connectMqtt5("site1-1", "desk")) {
      sendMqtt5(
          first,
          createNumbered(1, "track", 1, false, "hold"),
          createNumbered(2, "track", 2, false, ""));
      expectReply(first, PUBACK);
      expectReply(first, PUBREC);
      if (crash) {
        cluster.killServers("site1-1");
        cluster.waitForView("site1-2,site1-3", TIMEOUT);
      }
    }
    try (Socket skipping = connectMqtt5("site1-2", skippingClientId)) {
      publishNumbered(skipping, "log", 200, false);
    }
    try (Socket resumed = connectMqtt5("site1-2", "desk")) {
      sendMqtt5(
          resumed,
          createNumbered(1, "track", 1, true, "hold"),
          createNumbered(2, "track", 2, true, ""));
      expectReply(resumed, PUBACK);
      expectReply(resumed, PUBREC);
    }

    assertThat(listValues(harness.connectClient(harness.createClientOptions("site1-2"))))
        .as("values after the resends")
        .isEmpty();
  }

  @Test
  void newMessageBehindResendsUnderAMarkedNameIsDelivered() throws IOException {
    List<String> payloads = harness.collectPayloads("site1-2", "count");
    try (Socket crashed = connectMqtt5("site1-1", "desk")) {
      publishNumbered(crashed, "track", 1, false);
      sendMqtt5(crashed, createNumbered(2, "yard", 2, false, "start"));
      expectReply(crashed, PUBREC);
      cluster.killServers("site1-1");
    }
    cluster.waitForView("site1-2,site1-3", TIMEOUT);
    try (Socket second = connectMqtt5("site1-2", "second")) {
      publishNumbered(second, "count", 3, false);
      publishNumbered(second, "count", 200, false);
    }
    waitUntil("the skipped number is delivered", () -> payloads.size() == 2);
    try (Socket resumed = connectMqtt5("site1-2", "desk")) {
      publishNumbered(resumed, "track", 1, true);
      sendMqtt5(resumed, createNumbered(2, "yard", 2, true, "start"));
      expectReply(resumed, PUBREC);
      publishNumbered(resumed, "count", 3, false);
      sendMqtt5(resumed, createNumbered(1, "count", 4, false, "end"));
      expectReply(resumed, PUBACK);
    }
    waitUntil("the last message is delivered", () -> payloads.contains("end"));

    assertThat(payloads).containsExactly("hold", "hold", "hold", "end");
  }

  @Test
  void resendDoesNotUndoAQos2MessageWithTheAppsOwnNumber() throws IOException {
    for (boolean duplicate : List.of(false, true)) {
      MqttProperties properties = new MqttProperties();
      properties.add(new MqttProperties.UserProperty("producer", "desk"));
      properties.add(new MqttProperties.UserProperty("sequence", "1"));

      try (Socket socket = connectMqtt5("site1-1", "desk")) {
        sendMqtt5(
            socket,
            createRetained(1, 1, duplicate, "hold"),
            new MqttPublishMessage(
                new MqttFixedHeader(
                    MqttMessageType.PUBLISH, duplicate, MqttQoS.EXACTLY_ONCE, true, 0),
                new MqttPublishVariableHeader("track", 2, properties),
                Unpooled.copiedBuffer("release", UTF_8)));
        expectReply(socket, PUBACK);
        expectReply(socket, PUBREC);
      }
    }

    assertThat(listValues(harness.connectClient(harness.createClientOptions("site1-1"))))
        .as("values after the resends")
        .containsExactly("release");
  }

  /** Uses one connection of a persistent MQTT 5 session. */
  private void publishNumbered(String topic, int sequence, boolean duplicate) throws IOException {
    try (Socket socket = connectMqtt5("site1-1", "desk")) {
      publishNumbered(socket, topic, sequence, duplicate);
    }
  }

  private static void publishNumbered(Socket socket, String topic, int sequence, boolean duplicate)
      throws IOException {
    sendMqtt5(socket, createNumbered(1, topic, sequence, duplicate, "hold"));
    expectReply(socket, PUBACK);
  }

  /** {@code sequence} is also the packet identifier. */
  private static MqttMessage createNumbered(
      int qos, String topic, int sequence, boolean duplicate, String payload) {
    MqttProperties headers = new MqttProperties();
    headers.add(new MqttProperties.UserProperty("producer", "desk"));
    headers.add(new MqttProperties.UserProperty("sequence", Integer.toString(sequence)));
    return new MqttPublishMessage(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(qos), true, 0),
        new MqttPublishVariableHeader(topic, sequence, headers),
        Unpooled.copiedBuffer(payload, UTF_8));
  }

  private static void expectReply(Socket socket, int header) throws IOException {
    InputStream input = socket.getInputStream();
    assertThat(input.read()).isEqualTo(header);
    input.skipNBytes(input.read());
  }

  /** Opens a persistent session. */
  private Socket connectMqtt5(String server, String clientId) throws IOException {
    MqttProperties session = new MqttProperties();
    session.add(new MqttProperties.IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 600));
    Address address = Address.parse(cluster.describeServer(server).mqtt());
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    send(
        socket,
        MqttMessageBuilders.connect()
            .protocolVersion(MqttVersion.MQTT_5)
            .clientId(clientId)
            .properties(session)
            .build());
    InputStream input = socket.getInputStream();
    assertThat(input.read()).isEqualTo(CONNACK);
    assertThat(input.readNBytes(input.read())[1]).as("the reason code of CONNACK").isZero();
    return socket;
  }

  private static void sendMqtt5(Socket socket, MqttMessage... packets) throws IOException {
    // An encoder keeps the protocol version of its CONNECT.
    EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
    encoder.writeOutbound(
        MqttMessageBuilders.connect().protocolVersion(MqttVersion.MQTT_5).clientId("").build());
    encoder.releaseOutbound();
    send(socket, encoder, packets);
  }

  private static String createLargeHold() {
    byte[] noise = new byte[600_000];
    new Random(1).nextBytes(noise);
    return "hold" + Base64.getEncoder().encodeToString(noise);
  }

  /** 0 is no limit. */
  private void setSiteBandwidth(long bytesPerSecond) throws IOException {
    cluster.changeNetwork(
        network ->
            network.changeLinks("site1", "site1", link -> link.withBandwidth(bytesPerSecond)));
  }

  private static List<String> listValues(MeridelClient client) {
    return client.getRetainedState("track").messages().stream()
        .map(message -> new String(message.getPayload(), UTF_8))
        .toList();
  }

  private static void publishRetained(
      Socket socket, int qos, int packetId, boolean duplicate, String payload) throws IOException {
    send(socket, createRetained(qos, packetId, duplicate, payload));
    assertThat(socket.getInputStream().readNBytes(4)).startsWith(qos == 1 ? PUBACK : PUBREC);
  }

  private static MqttMessage createRetained(
      int qos, int packetId, boolean duplicate, String payload) {
    return new MqttPublishMessage(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(qos), true, 0),
        new MqttPublishVariableHeader("track", packetId),
        Unpooled.copiedBuffer(payload, UTF_8));
  }

  private List<String> moveFromPausedServer(boolean clean) throws IOException {
    List<String> payloads = harness.collectPayloads("site1-2", "track");
    try (Socket paused = connect("site1-1", clean)) {
      cluster.pauseServers("site1-1");
      send(paused, createPublish("hold"));
      cluster.waitForView("site1-2,site1-3", TIMEOUT);
      try (Socket moved = connect("site1-2", clean)) {
        for (String payload : List.of("hold", "release")) {
          send(moved, createPublish(payload));
          assertThat(moved.getInputStream().readNBytes(4)[0]).isEqualTo((byte) PUBACK);
        }
      }
      cluster.resumeServers("site1-1");
      cluster.waitForView("site1", TIMEOUT);
      paused.getInputStream().readAllBytes();
    }
    harness
        .connectClient(harness.createClientOptions("site1-1"))
        .publish("track", "end".getBytes(UTF_8))
        .join();
    waitUntil("the last message is delivered", () -> payloads.contains("end"));
    return payloads;
  }

  private Socket connect(String server, boolean clean) throws IOException {
    Address address = Address.parse(cluster.describeServer(server).mqtt());
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    send(socket, MqttMessageBuilders.connect().clientId("desk").cleanSession(clean).build());
    assertThat(socket.getInputStream().readNBytes(4)).startsWith(CONNACK).endsWith(0);
    return socket;
  }

  private static MqttMessage createPublish(String payload) {
    return MqttMessageBuilders.publish()
        .topicName("track")
        .qos(MqttQoS.AT_LEAST_ONCE)
        .messageId(1)
        .payload(Unpooled.copiedBuffer(payload, UTF_8))
        .build();
  }

  private static void send(Socket socket, MqttMessage packet) throws IOException {
    send(socket, new EmbeddedChannel(MqttEncoder.INSTANCE), packet);
  }

  private static void send(Socket socket, EmbeddedChannel encoder, MqttMessage... packets)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (MqttMessage packet : packets) {
      encoder.writeOutbound(packet);
      ByteBuf bytes = encoder.readOutbound();
      output.writeBytes(ByteBufUtil.getBytes(bytes));
      bytes.release();
    }
    output.writeTo(socket.getOutputStream());
  }
}
