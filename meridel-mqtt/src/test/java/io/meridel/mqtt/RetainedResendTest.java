package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.mqtt.StoredSession.PacketIdRange;
import io.meridel.server.session.FakeNode;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedBlocks;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the retransmission of a retained message replaces. */
class RetainedResendTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendDoesNotReplaceASuccessorOfItsFirstCopy(boolean cleanStart) throws IOException {
    RawMqttClient first = connect(false);
    for (int packetId = 1; packetId <= 300; packetId++) {
      publishRetained(first, 1, packetId, false);
    }
    server.deliver("successor");
    RawMqttClient resumed = connect(cleanStart);
    for (int packetId = 1; packetId <= 300; packetId++) {
      assertThat(publishRetained(resumed, 1, packetId, true)).isLessThan(packetId);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resendWithNoCopyReplacesWhatItsFirstTransmissionWould(int qos) throws IOException {
    RawMqttClient first = connect(false);
    server.deliver("hold");
    server.changeNode(node -> node.refusal = RefusalReason.BUDGET_FULL);
    first.send(createRetained(qos, 1, false));
    first.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "budget_full");
    server.changeNode(node -> node.refusal = null);
    server.deliver("later");
    assertThat(publishRetained(connect(false), qos, 1, true)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resendThatNoServerReceivedIsNew(int qos) throws IOException {
    publishRetained(connect(false), qos, 1, false);
    server.deliver("hold");
    assertThat(publishRetained(connect(false), qos, 2, true)).isEqualTo(2);
  }

  @Test
  void resendOfAnAcknowledgedValueIsFollowedByThatOfItsSuccessor() throws IOException {
    RawMqttClient first = connect(false);
    publishRetained(first, 1, 1, false);
    server.changeNode(node -> node.refusal = RefusalReason.BUDGET_FULL);
    first.send(createRetained(1, 2, false));
    first.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "budget_full");
    server.changeNode(node -> node.refusal = null);
    RawMqttClient second = connect(false);
    publishRetained(second, 1, 1, true);
    publishRetained(second, 1, 2, true);

    // Only the next number of the same producer replaces the new copy of the first value.
    List<ProducerRun> runs =
        server.queryNode(node -> node.runs.stream().map(FakeNode.StoredRun::run).toList());
    assertThat(runs.get(2))
        .isEqualTo(new ProducerRun(runs.get(1).producer(), runs.get(1).firstSequence() + 1, 1));
  }

  @Test
  void resendReplacesTheCopyThatAnEarlierConnectionResent() throws IOException {
    RawMqttClient first = connect(false);
    publishRetained(first, 1, 1, false);
    publishRetained(first, 1, 2, false);
    publishRetained(connect(false), 1, 1, true);
    publishRetained(connect(false), 1, 2, true);
    assertThat(getLastContext().clientPredecessors().get(FakeNode.STREAM)).isEqualTo(3);
  }

  @Test
  void resendWithAReusedPacketIdReplacesTheSessionsOwnValue() throws IOException {
    RawMqttClient first = connect(false);
    for (int packetId = 1; packetId <= 20; packetId++) {
      publishRetained(first, 1, packetId, false);
    }
    publishRetained(connect(false), 1, 2, true);
    assertThat(getLastContext().clientPredecessors().get(FakeNode.STREAM)).isEqualTo(20);
  }

  @Test
  void receiptsExpireOnlyWhileTheClientKeepsSending() {
    RetainedReceipts receipts = new RetainedReceipts(_ -> false, 0);
    for (int packetId = 1; packetId <= 1000; packetId++) {
      InboundRun.Packet packet = new InboundRun.Packet(packetId, 1, false, true);
      MessageId id = new MessageId(new ProducerId(1, 2), packetId);
      receipts.recordRun(
          Frontier.EMPTY,
          List.of(new InboundRun.PendingAck(packet, new InboundReceipts.Receipt(id, packetId))));
    }
    receipts.completeRun();
    for (int seconds : List.of(3600, 3601, 3630, 3659)) {
      receipts.expireReceipts(TimeUnit.SECONDS.toNanos(seconds));
    }
    assertThat(listResendableIds(receipts)).hasSize(1000);

    receipts.expireReceipts(TimeUnit.SECONDS.toNanos(3660));
    assertThat(listResendableIds(receipts)).hasSize(64).startsWith(937);
  }

  @Test
  void qos2ResendWithNoCopyIsNewUnderAReusedPacketId() throws IOException {
    RawMqttClient first = connect(false);
    for (int packetId = 1; packetId <= 300; packetId++) {
      publishRetained(first, 1, packetId, false);
    }
    server.changeNode(node -> node.refusal = RefusalReason.BUDGET_FULL);
    // The second packet has a stored receipt, and never gets its first token.
    first.send(createPublish("other", 1, 1, false), createRetained(2, 2, false));
    first.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "budget_full");
    server.changeNode(node -> node.refusal = null);

    assertThat(publishRetained(connect(false), 2, 2, true)).isEqualTo(300);
  }

  @Test
  void resendKeepsTheValueOfAnotherClient() throws IOException {
    publishRetained(connect(false), 1, 1, false);
    server.deliver("track");
    server.changeNode(FakeNode::retainLastRun);
    assertThat(publishRetained(connect(false), 1, 1, true)).isZero();
  }

  @Test
  void resendKeepsTheValueOfAnUnreleasedQos2Message() throws IOException {
    RawMqttClient first = connect(false);
    publishRetained(first, 1, 1, false);
    publishRetained(first, 2, 2, false);
    RawMqttClient resumed = connect(false);
    resumed.send(createRetained(1, 1, true));
    resumed.receiveReply(MqttMessageType.PUBACK, 1);

    assertThat(listRetainFlags()).containsExactly(true, true, false);
  }

  @Test
  void resendWithTheAppsOwnNumberKeepsTheValueOfAnUnreleasedQos2Message() throws IOException {
    RawMqttClient first = connect(false);
    first.send(createPublish("other", 1, 9, false, "producer", "desk", "sequence", "100"));
    first.receiveReply(MqttMessageType.PUBACK, 9);
    first.send(createNumberedHold(false));
    first.receiveReply(MqttMessageType.PUBACK, 1);
    publishRetained(first, 2, 2, false);
    RawMqttClient resumed = connect(false);
    resumed.send(createNumberedHold(true));
    resumed.receiveReply(MqttMessageType.PUBACK, 1);

    assertThat(listRetainFlags()).containsExactly(false, true, true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalNewMessageIsRetainedUnlessTheQos2MessageIsResent(boolean released) throws IOException {
    RawMqttClient first = connect(false);
    publishRetained(first, 1, 1, false);
    publishRetained(first, 2, 2, false);
    RawMqttClient resumed = connect(false);
    resumed.send(createRetained(1, 1, true));
    resumed.receiveReply(MqttMessageType.PUBACK, 1);
    if (released) {
      resumed.send(RawMqttClient.createReply(MqttMessageType.PUBREL, 2));
      resumed.receiveReply(MqttMessageType.PUBCOMP, 2);
    }
    server.waitUntil("the message is stored again", () -> listRetainFlags().size() == 4);

    assertThat(listRetainFlags()).containsExactly(true, true, false, true);
  }

  @Test
  void quotaRefusesNoDeletionBecauseALaterValueSharesItsRun() throws IOException {
    // The fixture's quota takes 17 of these values.
    for (int index = 0; index < 17; index++) {
      server.deliver(List.of(), new byte[60_000], "full/" + index);
      server.changeNode(FakeNode::retainLastRun);
    }
    server.deliver(List.of(), new byte[23_000], "full/last");
    server.changeNode(FakeNode::retainLastRun);
    RawMqttClient client = connect(false);
    client.send(
        createRetained(1, 1, false).replace(Unpooled.EMPTY_BUFFER),
        createRetained(1, 2, false).replace(Unpooled.wrappedBuffer(new byte[900])));
    client.receiveReply(MqttMessageType.PUBACK, 1);
    client.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "retained_quota");
  }

  @Test
  void sessionOfTheEarlierFormatTakesEveryResendForOne() {
    StoredSession.Prefix prefix =
        new StoredSession.Prefix(
            new StoredSession.Position(StoredSession.Origin.CURSOR, Frontier.of(7, 3), List.of()),
            new StoredSession.Window(5, Frontier.EMPTY, false, List.of()),
            new StoredSession.Receipts(new MessageId(new ProducerId(1, 2), 3), false, List.of()),
            Frontier.of(7, 2));
    StoredSession migrated =
        StoredSession.decode(Codec.derive(StoredSession.Prefix.class).encode(prefix));
    assertThat(migrated.position()).isEqualTo(prefix.position());
    assertThat(StoredSession.decode(migrated.encode())).isEqualTo(migrated);
    RetainedReceipts receipts = new RetainedReceipts(_ -> false, 0);
    receipts.restore(migrated.retained());
    assertThat(receipts.findFirstToken(9, 9)).isEqualTo(Frontier.EMPTY);
  }

  @Test
  void rangeKeepsTheRecentIdentifiersOfACountingClient() {
    Random random = new Random(1);
    PacketIdRange range = PacketIdRange.EMPTY;
    for (int count = 1, previous = 1;
        count < 300_000;
        previous = count, count += 1 + random.nextInt(500)) {
      range = range.extendTo(count % 65_535 + 1);
      assertThat(range.contains(count % 65_535 + 1)).isTrue();
      assertThat(range.contains(previous % 65_535 + 1)).isTrue();
      assertThat(range.contains((count + 1000) % 65_535 + 1)).isFalse();
    }
  }

  /** Returns the sequence number of the log up to which the message replaces values. */
  private long publishRetained(RawMqttClient client, int qos, int packetId, boolean duplicate)
      throws IOException {
    client.send(createRetained(qos, packetId, duplicate));
    client.receiveReply(qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC, packetId);
    return server.queryNode(
        node -> {
          RetainedBlocks.Context context =
              RetainedBlocks.decodeContext(node.runs.getLast().block());
          // A real node replaces all that it has delivered, unless the context is fixed.
          return context.resent()
              ? context.predecessors().get(FakeNode.STREAM)
              : node.runs.size() - 1;
        });
  }

  private static MqttPublishMessage createNumberedHold(boolean duplicate) {
    MqttProperties properties = new MqttProperties();
    properties.add(new MqttProperties.UserProperty("producer", "desk"));
    properties.add(new MqttProperties.UserProperty("sequence", "200"));
    return createPublish(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.AT_LEAST_ONCE, true, 0),
        "track",
        1,
        properties);
  }

  private RetainedBlocks.Context getLastContext() {
    return server.queryNode(node -> RetainedBlocks.decodeContext(node.runs.getLast().block()));
  }

  private List<Boolean> listRetainFlags() {
    return server.queryNode(
        node -> node.runs.stream().map(run -> RetainedBlocks.isEnvelope(run.block())).toList());
  }

  /** Lists the packets that count as resends at the next connection, after a close or a crash. */
  private static List<Integer> listResendableIds(RetainedReceipts receipts) {
    List<Integer> afterCrash = listResendableIds(receipts, false);
    assertThat(listResendableIds(receipts, true)).isEqualTo(afterCrash);
    return afterCrash;
  }

  private static List<Integer> listResendableIds(RetainedReceipts receipts, boolean lastWrite) {
    RetainedReceipts restored = new RetainedReceipts(_ -> false, 0);
    restored.restore(receipts.capture(lastWrite));
    return IntStream.rangeClosed(1, 1000)
        .filter(packetId -> restored.findFirstToken(packetId, packetId) != null)
        .boxed()
        .toList();
  }

  private static MqttPublishMessage createRetained(int qos, int packetId, boolean duplicate) {
    return createPublish(
        new MqttFixedHeader(MqttMessageType.PUBLISH, duplicate, MqttQoS.valueOf(qos), true, 0),
        "track",
        packetId,
        MqttProperties.NO_PROPERTIES);
  }

  private RawMqttClient connect(boolean cleanStart) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createConnect("a").cleanSession(cleanStart));
    return client;
  }
}
