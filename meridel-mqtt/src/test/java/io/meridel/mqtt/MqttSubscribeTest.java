package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createReply;
import static io.meridel.mqtt.RawMqttClient.getUserProperties;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBCOMP;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.server.session.FakeNode;
import io.meridel.server.session.SessionFixture;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Order, flow control, sessions and wills on the receiving side. */
class MqttSubscribeTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @Test
  void lowerQosDoesNotOvertakeAnUnreleasedQos2Message() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.subscribe("hold", 2);
    client.subscribe("release", 0);
    server.deliver("hold", "release");
    int packetId = client.receivePublish("hold").variableHeader().packetId();
    client.expectNoPacket();
    client.send(createReply(PUBREC, packetId));
    client.receiveReply(PUBREL, packetId);
    client.receivePublish("release");
  }

  @Test
  void eachChangeOfQosInABacklogTakesOneSessionWrite() throws Exception {
    RawMqttClient client = connect(createConnect("a").cleanSession(false));
    client.subscribe("#", 2);
    int pairCount = 60;
    for (int count = 0; count < pairCount; count++) {
      server.deliver("hold");
      server.deliver(List.of(new Header("mqtt-qos", "0")), new byte[1], "release");
    }
    int recordCount = 0;
    for (int count = 0; count < pairCount; count++) {
      int packetId = client.receivePublish("hold").variableHeader().packetId();
      // Any write for the following identifiers has begun once the ping is answered.
      client.expectNoPacket();
      recordCount = count == 0 ? server.queryNode(FakeNode::getSessionRecordCount) : recordCount;
      client.send(createReply(PUBREC, packetId));
      client.receiveReply(PUBREL, packetId);
      client.receivePublish("release");
      client.send(createReply(PUBCOMP, packetId));
    }

    // Reports of the cursor are records too.
    assertThat(server.queryNode(FakeNode::getSessionRecordCount) - recordCount)
        .isBetween(pairCount, pairCount * 3 / 2);
  }

  /** A message that waited for the periodic write would take over 1 s in each round. */
  @Test
  @Timeout(20)
  void qos2MessageThatArrivesDuringAnUnrelatedWriteGetsTheNextWrite() throws Exception {
    RawMqttClient client = connect(createConnect("a").cleanSession(false));
    client.subscribe("hold", 2);
    for (int round = 1; round <= 40; round++) {
      client.send(createPublish("other", 2, round, false));
      client.receiveReply(PUBREC, round);
      int recordCount = server.queryNode(FakeNode::getSessionRecordCount);
      server.changeNode(node -> node.setConfirmationsPaused(true));
      client.send(createReply(PUBREL, round));
      server.waitUntil(
          "the write is in flight",
          () -> server.queryNode(FakeNode::getSessionRecordCount) > recordCount);
      server.deliver("hold");
      client.expectNoPacket();
      server.changeNode(node -> node.setConfirmationsPaused(false));

      client.receiveReply(PUBCOMP, round);
      int packetId = client.receivePublish("hold").variableHeader().packetId();
      client.send(createReply(PUBREC, packetId));
      client.receiveReply(PUBREL, packetId);
      client.send(createReply(PUBCOMP, packetId));
    }
  }

  @Test
  void alternatingQosIsNeverRaised() throws Exception {
    RawMqttClient client = connect(createConnect("a").cleanSession(false));
    client.subscribe("#", 2);
    for (int count = 0; count < 30; count++) {
      server.deliver("hold");
      server.deliver(List.of(new Header("mqtt-qos", "1")), new byte[1], "release");
    }
    List<Integer> releaseLevels = new ArrayList<>();
    while (releaseLevels.size() < 30 && !releaseLevels.contains(2)) {
      MqttMessage next = client.receiveAny();
      if (next instanceof MqttPublishMessage packet) {
        packet.release();
        int packetId = packet.variableHeader().packetId();
        int qos = packet.fixedHeader().qosLevel().value();
        if (packet.variableHeader().topicName().equals("release")) {
          releaseLevels.add(qos);
        } else {
          Thread.sleep(50);
        }
        client.send(createReply(qos == 1 ? PUBACK : PUBREC, packetId));
      } else {
        client.send(
            createReply(
                PUBCOMP, ((MqttMessageIdVariableHeader) next.variableHeader()).messageId()));
      }
    }
    assertThat(releaseLevels).containsOnly(1);
  }

  @Test
  void bridgeHasAtMost20UnfinishedQos2Exchanges() throws IOException {
    RawMqttClient bridge =
        connect(
            createConnect("a")
                .protocolVersion(MqttVersion.MQTT_3_1_1)
                .willFlag(true)
                .willTopic("$SYS/broker/connection/a/state")
                .willMessage(new byte[1]));
    bridge.subscribe("#", 2);
    server.deliver(Collections.nCopies(21, "hold").toArray(String[]::new));
    for (int count = 0; count < 20; count++) {
      bridge.receivePublish("hold");
    }
    bridge.send(createReply(PUBREC, 1));
    bridge.receive(PUBREL);
    bridge.send(createReply(PUBCOMP, 1));
    bridge.receivePublish("hold");
  }

  @Test
  void filterThatIsAddedBehindStartsAtThePosition() throws IOException {
    MqttProperties limits = new MqttProperties();
    limits.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    RawMqttClient client = connect(createConnect("a").properties(limits));
    client.subscribe("release/#", 1);
    server.deliver("release/0", "release/1", "hold/2", "release/2");
    client.receivePublish("release/0");
    client.subscribe("hold/#", 1);
    client.send(createReply(PUBACK, 1));
    client.receivePublish("release/1");
    client.send(createReply(PUBACK, 2));
    client.receivePublish("hold/2");
  }

  @Test
  void propertyHasNoByteOrderMark() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.subscribe("#", 0);
    server.deliver(List.of(new Header("source", "\ufeffroster")), new byte[1], "a");
    assertThat(receiveProperties(client, "a")).containsEntry("source", "?roster");
  }

  @Test
  void resumedSessionFinishesItsExchangesAndThenGetsWhatItMissed() throws IOException {
    RawMqttClient first = connect(createConnect("a"));
    first.subscribe("+", 2);
    server.deliver("released", "unanswered");
    first.receivePublish("released");
    first.receivePublish("unanswered");
    first.send(createReply(PUBREC, 1));
    first.receiveReply(PUBREL, 1);
    first.socket.close();
    server.waitUntil("the session is offline", () -> server.getUsage().subscriptionCount() == 0);
    server.deliver("missed");
    // Successive connections start on different event loops, and move to that of the session.
    for (int count = 0; count < 4; count++) {
      RawMqttClient resumed = new RawMqttClient(server);
      assertThat(resumed.connect(createConnect("a")).isSessionPresent()).isTrue();
      resumed.receiveReply(PUBREL, 1);
      assertThat(resumed.receivePublish("unanswered").fixedHeader().isDup()).isTrue();
      assertThat(resumed.receivePublish("missed").fixedHeader().isDup()).isEqualTo(count > 0);
      resumed.expectNoPacket();
    }
    RawMqttClient clean = new RawMqttClient(server);
    assertThat(clean.connect(createConnect("a").cleanSession(true)).isSessionPresent()).isFalse();
    clean.send(createReply(PUBCOMP, 1));
    clean.expectNoPacket();
  }

  @Test
  void subscriptionStartsEvenIfTheClientLeavesBeforeItsAcknowledgement() throws IOException {
    RawMqttClient first = connect(createConnect("a"));
    first.send(RawMqttClient.createSubscribe("a", 1), MqttMessage.DISCONNECT);
    first.expectEnd();
    server.deliver("a");
    connect(createConnect("a")).receivePublish("a");
  }

  @Test
  void sessionWithATrimmedCursorIsReportedAndEnds() throws IOException {
    RawMqttClient first = connect(createConnect("a"));
    first.subscribe("a", 1);
    first.socket.close();
    server.waitUntil("the session is offline", () -> server.getUsage().subscriptionCount() == 0);
    server.deliver("a");
    server.changeNode(FakeNode::trimAll);
    connect(createConnect("a"))
        .expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, "cursor_trimmed");
    assertThat(new RawMqttClient(server).connect(createConnect("a")).isSessionPresent()).isFalse();
  }

  @Test
  void cursorResumesAfterItsMessageAndBecomesADependency() throws IOException {
    server.deliver("a/1", "a/2", "a/3");
    RawMqttClient first = connect(createEnabledConnect("a", "meridel-from", "earliest"));
    first.subscribe("a/#", 0);
    String cursor =
        getUserProperties(first.receivePublish("a/1").variableHeader().properties())
            .get("meridel-cursor");
    RawMqttClient second = connect(createEnabledConnect("b"));
    second.subscribe("a/#", 0, "meridel-from", cursor);
    second.receivePublish("a/2");
    second.receivePublish("a/3");
    second.send(createPublish("b", 1, 1, false));
    second.receiveReply(PUBACK, 1);
    assertThat(server.<Frontier>queryNode(node -> node.runs.getLast().token()))
        .isEqualTo(Token.parse(cursor).frontier());
  }

  @Test
  void receiveMaximumAndMaximumPacketSizeHoldWithoutSkippingAMessage() throws IOException {
    MqttProperties limits = new MqttProperties();
    limits.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    limits.add(new MqttProperties.IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, 2000));
    RawMqttClient client = connect(createConnect("a").properties(limits));
    client.subscribe("#", 1);
    server.deliver("first", "second");
    server.deliver(List.of(), new byte[2000], "large");
    server.deliver("last");
    client.receivePublish("first");
    client.expectNoPacket();
    client.send(createReply(PUBACK, 1));
    client.receivePublish("second");
    client.send(createReply(PUBACK, 2));
    client.expectDisconnect(Disconnect.PACKET_TOO_LARGE, "Maximum Packet Size 2000");
  }

  @Test
  void nativeHeadersCannotForgeServerPropertiesOrMalformAPacket() throws IOException {
    RawMqttClient client = connect(createEnabledConnect("a"));
    client.subscribe("#", 0);
    server.deliver(
        List.of(
            new Header("meridel-cursor", "forged"),
            new Header("note", "a\0b"),
            new Header("mqtt-response-topic", "#")),
        new byte[1],
        "a\nb");
    assertThat(getUserProperties(client.receivePublish("a?b").variableHeader().properties()))
        .containsOnlyKeys(
            "meridel-id",
            "meridel-token",
            "meridel-cursor",
            "meridel-accepted-at",
            "app-meridel-cursor",
            "note",
            "mqtt-response-topic")
        .containsEntry("note", "a?b");
  }

  @Test
  void storedHeaderThatIsNotUtf8FitsItsProperty() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.subscribe("#", 0);
    byte[] headers = Header.encodeAll(List.of(new Header("image", "x".repeat(30_000))));
    Arrays.fill(headers, headers.length - 30_000, headers.length, (byte) 0xFF);
    MessageBlockBuilder builder = new MessageBlockBuilder();
    builder.add(new byte[] {'a'}, headers, ByteBuffer.allocate(1));
    SharedBuffer block = builder.build();
    server.changeNode(
        node -> node.append(new ProducerRun(new ProducerId(1, 1), 1, 1), Frontier.EMPTY, block));

    assertThat(receiveProperties(client, "a")).containsEntry("image", "?".repeat(30_000));
    assertThatThrownBy(() -> MessageBlock.validate(block, 1, MessageLimits.DEFAULT))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining("UTF-8");
  }

  @Test
  void noLocalPassesTheMessagesOfAnotherClientWithTheSameOwnProperties() throws IOException {
    RawMqttClient first = connect(createConnect("first"));
    first.subscribeNoLocal("#");
    first.send(createPublish("own", 1, 1, false, "producer", "app", "sequence", "1"));
    first.receiveReply(PUBACK, 1);
    RawMqttClient second = connect(createConnect("second"));
    second.send(createPublish("other", 1, 1, false, "producer", "app", "sequence", "2"));
    second.receiveReply(PUBACK, 1);
    server.deliver("marker");
    first.receivePublish("other");
  }

  @Test
  void nextMessageReportsALostRange() throws IOException {
    RawMqttClient client = connect(createEnabledConnect("a"));
    client.subscribe("a/#", 0);
    server.changeNode(FakeNode::declareLost);
    server.deliver("a/1", "a/2");

    assertThat(getUserProperties(client.receivePublish("a/1").variableHeader().properties()))
        .containsEntry("meridel-lost", "stream 7:1..1");
    assertThat(getUserProperties(client.receivePublish("a/2").variableHeader().properties()))
        .doesNotContainKey("meridel-lost");
  }

  @Test
  void lossIsReportedAgainUntilAnAcknowledgedMessageHasIt() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.subscribe("unreliable", 0);
    first.subscribe("reliable", 1, "meridel-progress", "true");
    server.changeNode(FakeNode::declareLost);
    server.deliver("unmatched");
    Map<String, String> properties;
    do {
      properties = receiveProperties(first, "$meridel/cursor");
    } while (!properties.containsKey("meridel-lost"));
    first.send(MqttMessage.DISCONNECT);
    server.waitUntil("the session is offline", () -> server.getUsage().subscriptionCount() == 0);

    server.deliver("unreliable", "reliable", "reliable");
    RawMqttClient second = connect(createEnabledConnect("a"));
    assertThat(receiveProperties(second, "unreliable"))
        .containsEntry("meridel-lost", "stream 7:1..1");
    assertThat(receiveProperties(second, "reliable"))
        .containsEntry("meridel-lost", "stream 7:1..1");
    assertThat(receiveProperties(second, "reliable")).doesNotContainKey("meridel-lost");
  }

  private static Map<String, String> receiveProperties(RawMqttClient client, String topic)
      throws IOException {
    return getUserProperties(client.receivePublish(topic).variableHeader().properties());
  }

  @Test
  void firstMessageFromEarliestReportsTrimmedHistory() throws IOException {
    server.deliver("hold");
    server.changeNode(FakeNode::trimAll);
    server.deliver("release");
    RawMqttClient client = connect(createEnabledConnect("a"));
    client.subscribe("#", 0, "meridel-from", "earliest");

    assertThat(getUserProperties(client.receivePublish("release").variableHeader().properties()))
        .containsEntry("meridel-lost", "trimmed history");
  }

  @Test
  void unfinishedExchangeIsResentAfterItsFilterIsRemoved() throws IOException {
    RawMqttClient first = connect(createConnect("a"));
    first.subscribe("old", 2);
    server.deliver("old");
    first.receivePublish("old");
    first.send(MqttMessageBuilders.unsubscribe().messageId(2).addTopicFilter("old").build());
    first.receive(MqttMessageType.UNSUBACK);
    first.subscribe("new", 2);
    server.deliver("old", "new");

    RawMqttClient resumed = connect(createConnect("a"));
    assertThat(resumed.receivePublish("old").fixedHeader().isDup()).isTrue();
    resumed.send(createReply(PUBREC, 1));
    resumed.receiveReply(PUBREL, 1);
    resumed.receivePublish("new");
  }

  @Test
  void subscribersThatStopReadingDifferentMessagesStayWithinTheQuota() throws IOException {
    String[] topics = IntStream.range(0, 40).mapToObj(index -> "t/" + index).toArray(String[]::new);
    for (String topic : topics) {
      RawMqttClient stalled = connect(createConnect(topic));
      stalled.socket.setReceiveBufferSize(4096);
      stalled.subscribe(topic, 0);
    }
    for (int count = 0; count < 100; count++) {
      server.deliver(List.of(), new byte[60_000], topics);
    }

    server.waitUntil(
        "some are disconnected",
        () -> {
          assertThat(server.getUnsentMqttBytes()).isLessThan(3L * SessionFixture.BUFFER_BYTES / 2);
          return server.getUsage().connectionCount() < topics.length;
        });
    RawMqttClient reading = connect(createEnabledConnect("reading"));
    reading.subscribe("t/0", 0, "meridel-from", "earliest");
    for (int count = 0; count < 100; count++) {
      reading.receivePublish("t/0");
    }
    reading.expectNoPacket();
  }

  @Test
  void payloadIsIntactAroundTheChunkSize() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.subscribe("a", 1);
    for (int length : List.of(0, 8191, 8192, 8193, 16_384, 60_000)) {
      byte[] payload = new byte[length];
      new Random(length).nextBytes(payload);
      server.deliver(List.of(), payload, "a");
      ByteBuf received = (ByteBuf) client.receive(MqttMessageType.PUBLISH).payload();
      assertThat(ByteBufUtil.getBytes(received)).isEqualTo(payload);
      received.release();
    }
  }

  @Test
  void overlappingFiltersGiveOneMessageAndUnsubscribeEndsThem() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    assertThat(client.subscribe("$share/group/a", 1)).isEqualTo(0x9E);
    assertThat(client.subscribe("a/#/b", 1)).isEqualTo(0x8F);
    client.subscribe("a/#", 0);
    client.subscribe("a/+", 1);
    server.deliver("a/1");
    assertThat(client.receivePublish("a/1").fixedHeader().qosLevel())
        .isEqualTo(MqttQoS.AT_LEAST_ONCE);
    client.send(
        MqttMessageBuilders.unsubscribe()
            .messageId(2)
            .addTopicFilter("a/#")
            .addTopicFilter("a/+")
            .build());
    client.receive(MqttMessageType.UNSUBACK);
    server.deliver("a/2", "b/1");
    client.subscribe("b/+", 2);
    client.send(createPublish("b/2", 0, 0, false));
    assertThat(client.receivePublish("b/2").fixedHeader().qosLevel())
        .isEqualTo(MqttQoS.AT_MOST_ONCE);
  }

  @Test
  void willFollowsTheLastMessageUnlessTheClientDisconnectsNormally() throws IOException {
    RawMqttClient observer = connect(createConnect("observer"));
    observer.subscribe("#", 0);
    RawMqttClient normal =
        connect(createConnect("a").willFlag(true).willTopic("will/a").willMessage(new byte[1]));
    normal.send(createPublish("last/a", 0, 0, false), MqttMessage.DISCONNECT);
    normal.expectEnd();
    observer.receivePublish("last/a");
    RawMqttClient silent =
        connect(
            createConnect("b")
                .keepAlive(1)
                .willFlag(true)
                .willTopic("will/b")
                .willMessage(new byte[1]));
    silent.send(createPublish("last/b", 0, 0, false));
    silent.expectDisconnect(Disconnect.KEEP_ALIVE_TIMEOUT, "Keep Alive");
    observer.receivePublish("last/b");
    observer.receivePublish("will/b");
  }

  @Test
  void delayedWillIsCancelledByAReconnectAndOtherwisePublished() throws IOException {
    RawMqttClient observer = connect(createConnect("observer"));
    observer.subscribe("#", 0);
    connect(createDelayedWill("will/cancelled", 300)).socket.close();
    server.waitUntil("the session is offline", () -> server.getUsage().connectionCount() == 1);
    connect(createDelayedWill("will/published", 1)).socket.close();
    observer.receivePublish("will/published");
  }

  private static MqttMessageBuilders.ConnectBuilder createDelayedWill(
      String topic, int delaySeconds) {
    MqttProperties properties = new MqttProperties();
    properties.add(
        new MqttProperties.IntegerProperty(MqttProperties.WILL_DELAY_INTERVAL, delaySeconds));
    return createConnect("a")
        .willFlag(true)
        .willTopic(topic)
        .willMessage(new byte[1])
        .willProperties(properties);
  }

  private RawMqttClient connect(MqttMessageBuilders.ConnectBuilder connect) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    assertThat(client.connect(connect).connectReturnCode())
        .isEqualTo(MqttConnectReturnCode.CONNECTION_ACCEPTED);
    return client;
  }
}
