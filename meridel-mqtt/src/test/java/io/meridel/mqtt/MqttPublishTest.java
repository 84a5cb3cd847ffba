package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createReply;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBCOMP;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBLISH;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREL;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.FakeNode;
import io.meridel.server.session.SessionFixture;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.Token;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an acknowledgement, a refusal and a retransmission mean. */
class MqttPublishTest {
  private static final Frontier REMOTE = Frontier.of(99, 5);

  @RegisterExtension final MqttFixture server = new MqttFixture();

  @Test
  void consecutivePacketsBecomeOneRunAndAreAcknowledgedOnlyWhenStored() throws IOException {
    server.changeNode(node -> node.setWritesPaused(true));
    RawMqttClient client = new RawMqttClient(server);
    client.send(
        createEnabledConnect("a").build(),
        createPublish("a", 1, 1, false),
        createPublish("b", 0, 0, false),
        createPublish("c", 1, 2, false));
    client.receive(MqttMessageType.CONNACK);
    client.expectNoPacket();
    server.changeNode(node -> node.setWritesPaused(false));
    assertThat(client.receiveReply(PUBACK, 1))
        .containsEntry("meridel-token", formatToken(Frontier.of(FakeNode.STREAM, 1)))
        .containsEntry("meridel-held", "false");
    assertThat(client.receiveReply(PUBACK, 2).get("meridel-id")).endsWith(":3");
    assertThat(listRuns()).hasSize(1);
  }

  @Test
  void acknowledgementOfAResendHasTheTokenOfItsFirstCopy() throws IOException {
    server.changeNode(
        node -> node.firstCopies = List.of(new FirstCopy(1, 1, 99, 5, Frontier.EMPTY)));
    RawMqttClient client = new RawMqttClient(server);
    client.send(
        createEnabledConnect("a").build(),
        createPublish("a", 1, 1, false),
        createPublish("b", 1, 2, false));
    client.receive(MqttMessageType.CONNACK);
    assertThat(client.receiveReply(PUBACK, 1)).containsEntry("meridel-token", formatToken(REMOTE));
    assertThat(client.receiveReply(PUBACK, 2))
        .containsEntry("meridel-token", formatToken(Frontier.of(FakeNode.STREAM, 2)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusalDisconnectsAfterEarlierAcknowledgementsAndStoresNothingBehindIt(boolean version5)
      throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(
        createConnect("a").protocolVersion(version5 ? MqttVersion.MQTT_5 : MqttVersion.MQTT_3_1_1));
    server.changeNode(node -> node.setWritesPaused(true));
    client.send(createPublish("earlier", 2, 1, false));
    client.expectNoPacket();
    server.waitUntil(
        "the first run is accepted", () -> server.queryNode(FakeNode::countPausedWrites) == 1);
    server.changeNode(node -> node.refusal = RefusalReason.BUDGET_FULL);
    long earlierBytes = server.getUsage().publishBytes();
    client.send(createPublish("hold", 2, 2, false), MqttMessage.PINGREQ);
    client.receive(MqttMessageType.PINGRESP);
    server.waitUntil(
        "the hold is refused",
        () ->
            server.queryNode(node -> node.refusedCount) == 1
                && server.getUsage().publishBytes() == earlierBytes);
    server.changeNode(node -> node.refusal = null);
    client.send(createPublish("release", 1, 3, false));
    server.changeNode(node -> node.setWritesPaused(false));
    assertThat(client.receiveReply(PUBREC, 1)).isEmpty();
    if (version5) {
      client.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "budget_full");
    } else {
      client.expectEnd();
    }
    assertThat(listRuns()).hasSize(1);

    RawMqttClient resumed = connect("a");
    resumed.send(createPublish("hold", 2, 2, true));
    assertThat(resumed.receiveReply(PUBREC, 2).get("meridel-id")).endsWith(":2");
    assertThat(listRuns().getLast().token()).isEqualTo(Frontier.of(FakeNode.STREAM, 1));
  }

  @Test
  void qos2RetransmissionIsStoredOnceButAReusedIdentifierIsANewMessage() throws IOException {
    server.changeNode(node -> node.setWritesPaused(true));
    RawMqttClient first = connect("a");
    first.send(createPublish("a", 2, 1, false));
    first.expectNoPacket();
    RawMqttClient second = new RawMqttClient(server);
    second.send(createEnabledConnect("a").build(), createPublish("a", 2, 1, true));
    first.expectDisconnect(Disconnect.SESSION_TAKEN_OVER, "identifier");
    server.changeNode(node -> node.setWritesPaused(false));
    second.receive(MqttMessageType.CONNACK);
    String id = second.receiveReply(PUBREC, 1).get("meridel-id");
    second.send(createPublish("a", 2, 1, true));
    assertThat(second.receiveReply(PUBREC, 1)).containsEntry("meridel-id", id);
    // Each connection stores one copy, and delivery removes the second because its id is the same.
    assertThat(listRuns())
        .extracting(stored -> stored.run().producer() + ":" + stored.run().getLastSequence())
        .containsExactly(id, id);

    second.send(createPublish("other", 2, 1, true));
    assertThat(second.receiveReply(PUBREC, 1).get("meridel-id")).isNotEqualTo(id);
    second.send(createReply(PUBREL, 1));
    second.receiveReply(PUBCOMP, 1);
  }

  @Test
  void packetsBeyondTheTotalOfPartialFramesWaitAndAreStored() throws IOException {
    List<RawMqttClient> clients = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      clients.add(connect("client" + index));
    }
    byte[] packet =
        clients
            .getFirst()
            .encode(
                createPublish("a", 1, 1, false).replace(Unpooled.wrappedBuffer(new byte[60_000])));
    for (RawMqttClient client : clients) {
      client.socket.getOutputStream().write(packet, 0, 100);
    }
    server.waitUntil(
        "the total is used",
        () -> server.getUsage().partialFrameBytes() > SessionFixture.BUFFER_BYTES - packet.length);
    assertThat(server.getUsage().partialFrameBytes())
        .isLessThanOrEqualTo(SessionFixture.BUFFER_BYTES);
    for (RawMqttClient client : clients) {
      client.socket.getOutputStream().write(packet, 100, packet.length - 100);
    }
    for (RawMqttClient client : clients) {
      client.receiveReply(PUBACK, 1);
    }
  }

  @Test
  void overloadDelaysMessagesAndKeepsTheConnection() throws IOException {
    RawMqttClient client = connect("a");
    server.changeNode(node -> node.refusal = RefusalReason.OVERLOADED);
    client.send(createPublish("hold", 1, 1, false), createPublish("release", 1, 2, false));
    server.waitUntil(
        "the run is refused twice", () -> server.queryNode(node -> node.refusedCount) > 1);
    server.changeNode(node -> node.refusal = null);

    assertThat(client.receiveReply(PUBACK, 1).get("meridel-id")).endsWith(":1");
    assertThat(client.receiveReply(PUBACK, 2).get("meridel-id")).endsWith(":2");
  }

  @Test
  void fieldThatExceedsItsPacketIsMalformed() throws IOException {
    RawMqttClient client = connect("a");
    // A PUBLISH of 2 bytes, which declare a topic of 32,512 bytes.
    client.socket.getOutputStream().write(new byte[] {0x30, 2, 0x7F, 0});
    client.expectDisconnect(Disconnect.MALFORMED_PACKET, "Remaining Length");
  }

  @Test
  void topicAliasLastsForOneConnection() throws IOException {
    RawMqttClient subscriber = connect("subscriber");
    subscriber.subscribe("#", 0);
    RawMqttClient client = connect("a");
    client.send(
        createAliasedPublish("x", 1),
        createAliasedPublish("", 1),
        createAliasedPublish("y", 1),
        createAliasedPublish("", 1),
        createAliasedPublish("z", TopicAliases.MAX_ALIAS + 1));
    for (String expectedTopic : List.of("x", "x", "y", "y")) {
      subscriber.receivePublish(expectedTopic);
    }
    client.expectDisconnect(Disconnect.TOPIC_ALIAS_INVALID, "outside 1..");
    RawMqttClient resumed = connect("a");
    resumed.send(createAliasedPublish("", 1));
    resumed.expectDisconnect(Disconnect.PROTOCOL_ERROR, "has no topic");
  }

  private static MqttPublishMessage createAliasedPublish(String topic, int alias) {
    MqttPublishMessage packet = createPublish(topic, 0, 0, false);
    packet
        .variableHeader()
        .properties()
        .add(new MqttProperties.IntegerProperty(MqttProperties.TOPIC_ALIAS, alias));
    return packet;
  }

  @Test
  void messageOfAClientThatClosesBeforeConnackIsStored() throws IOException {
    for (int count = 1; count <= 20; count++) {
      RawMqttClient client = new RawMqttClient(server);
      client.send(
          createConnect("a").build(), createPublish("a", 0, 0, false), MqttMessage.DISCONNECT);
      client.socket.close();
      int expectedCount = count;
      server.waitUntil("the message is stored", () -> listRuns().size() == expectedCount);
    }
  }

  @Test
  void unavailableFeaturesAndBadPropertiesAreRejectedWithTheCause() throws IOException {
    MqttProperties expiry = new MqttProperties();
    expiry.add(new MqttProperties.IntegerProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, 5));
    MqttFixedHeader plain = new MqttFixedHeader(PUBLISH, false, MqttQoS.AT_LEAST_ONCE, false, 0);
    Disconnect rejected = Disconnect.IMPLEMENTATION_SPECIFIC_ERROR;
    expectRejection(createPublish(plain, "a", 1, expiry), rejected, "expiry");
    expectRejection(
        createPublish("$SYS/a", 1, 1, false), Disconnect.TOPIC_NAME_INVALID, "reserved");
    expectRejection(
        createPublish("a", 1, 1, false, "meridel-after", new Token(1, REMOTE).toString()),
        rejected,
        "another cluster");

    for (int payloadBytes : List.of(SessionFixture.MAX_PAYLOAD_BYTES + 1, 4 << 20)) {
      expectRejection(
          new MqttPublishMessage(
              plain,
              new MqttPublishVariableHeader("a", 1),
              Unpooled.wrappedBuffer(new byte[payloadBytes])),
          Disconnect.PACKET_TOO_LARGE,
          "too_large");
    }
    assertThat(listRuns()).isEmpty();
  }

  @Test
  void oversizedQos0PacketOfABridgeKeepsItsConnection() throws IOException {
    RawMqttClient bridge = new RawMqttClient(server);
    bridge.connect(
        createConnect("a")
            .willFlag(true)
            .willTopic("$SYS/broker/connection/a/state")
            .willMessage(new byte[1]));
    bridge.send(
        createPublish("map", 0, 0, false).replace(Unpooled.wrappedBuffer(new byte[4 << 20])),
        createPublish("position", 0, 0, false),
        createPublish("position", 1, 1, false));
    bridge.receiveReply(PUBACK, 1);
  }

  @Test
  void credentialsAndPermissionsAreEnforced() throws IOException {
    assertThat(
            new RawMqttClient(server)
                .connect(createConnect("a").username("unknown"))
                .connectReturnCode())
        .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD);
    assertThat(
            new RawMqttClient(server)
                .connect(
                    createConnect("a").protocolVersion(MqttVersion.MQTT_3_1_1).username("unknown"))
                .connectReturnCode())
        .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD);
    assertThat(
            new RawMqttClient(server)
                .connect(
                    createConnect("a")
                        .username(SessionFixture.RESTRICTED_USER)
                        .willFlag(true)
                        .willTopic("track")
                        .willMessage(new byte[1]))
                .connectReturnCode())
        .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5);
    RawMqttClient otherUser = connect("a");
    RawMqttClient client = new RawMqttClient(server);
    assertThat(
            client
                .connect(createConnect("a").username(SessionFixture.RESTRICTED_USER))
                .isSessionPresent())
        .isFalse();
    otherUser.expectNoPacket();
    assertThat(client.subscribe("#", 1)).isEqualTo(0x87);
    client.send(createPublish("crew/1", 1, 1, false), createPublish("track/1", 1, 2, false));
    client.receiveReply(PUBACK, 1);
    client.expectDisconnect(Disconnect.NOT_AUTHORIZED, "track/1");
  }

  @Test
  void mutatedPacketsHarmNoOtherClient() throws IOException {
    RawMqttClient otherClient = connect("otherClient");
    byte[] valid =
        otherClient.encode(
            createConnect("a", "from", "earliest")
                .willFlag(true)
                .willTopic("will")
                .willMessage(new byte[2])
                .build(),
            RawMqttClient.createSubscribe("a/+", 2),
            createPublish("a/b", 2, 1, false, "producer", "p", "sequence", "1"),
            createReply(PUBREL, 1),
            createReply(PUBREC, 1),
            createPublish("a/c", 0, 0, false),
            MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter("a/+").build(),
            MqttMessage.PINGREQ,
            MqttMessage.DISCONNECT);
    Random random = new Random(1);
    for (int round = 1; round <= 1000; round++) {
      try (Socket socket = server.connectMqtt()) {
        socket.getOutputStream().write(SessionFixture.mutate(valid, random));
        // The connection stays open for a round trip, so that it gets past the handshake.
        otherClient.send(createPublish("b", 1, round, false));
        otherClient.receiveReply(PUBACK, round);
        otherClient.expectNoPacket();
      }
    }
    assertThat(listRuns().size()).isGreaterThan(1000);
  }

  private RawMqttClient connect(String clientId) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createEnabledConnect(clientId));
    return client;
  }

  private void expectRejection(MqttMessage packet, Disconnect reason, String text)
      throws IOException {
    RawMqttClient client = connect("");
    client.send(packet);
    client.expectDisconnect(reason, text);
  }

  private List<FakeNode.StoredRun> listRuns() {
    return server.queryNode(node -> List.copyOf(node.runs));
  }

  private static String formatToken(Frontier frontier) {
    return new Token(SessionFixture.CLUSTER_ID, frontier).toString();
  }
}
