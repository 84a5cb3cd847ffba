package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createProperties;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.getUserProperties;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect.IMPLEMENTATION_SPECIFIC_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.FakeNode;
import io.meridel.server.session.SessionFixture;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.RetainedBlocks;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that their client numbers under the producer id of a CONNACK. */
class NumberedMessageTest {
  private static final Frontier REMOTE = Frontier.of(99, 5);

  @RegisterExtension final MqttFixture server = new MqttFixture();

  private record Connection(RawMqttClient client, String producer, String token) {
    /** The packet identifier is {@code sequence}. */
    MqttPublishMessage createMessage(int sequence, boolean resend) {
      return createPublish("crew/1", 1, sequence, false, listProperties(sequence, resend));
    }

    String[] listProperties(int sequence, boolean resend) {
      return new String[] {
        "meridel-producer", producer, "meridel-sequence", Integer.toString(sequence),
        "meridel-first-token", token, "meridel-resend", Boolean.toString(resend)
      };
    }

    String receiveId(int packetId) throws IOException {
      return client.receiveReply(PUBACK, packetId).get("meridel-id");
    }
  }

  @Test
  void resendsKeepTheirIdsAndPrecedeTheNewMessages() throws IOException {
    Connection first = connect("a", "");
    first.client.send(first.createMessage(1, false), first.createMessage(2, false));
    first.receiveId(1);
    String secondId = first.receiveId(2);
    server.changeNode(
        node -> node.firstCopies = List.of(new FirstCopy(2, 2, 99, 5, Frontier.EMPTY)));

    Connection next = connect("b", "");
    next.client.send(
        first.createMessage(2, true), first.createMessage(3, true), next.createMessage(1, false));

    assertThat(next.client.receiveReply(PUBACK, 2))
        .containsEntry("meridel-id", secondId)
        .containsEntry("meridel-token", formatToken(REMOTE));
    assertThat(next.receiveId(3)).isEqualTo(secondId.replace(":2", ":3"));
    next.receiveId(1);
    assertThat(listRuns()).extracting(stored -> stored.run().count()).containsExactly(2, 2, 1);
    assertThat(listRuns().getLast().run().producer())
        .isNotEqualTo(listRuns().getFirst().run().producer());
    assertThat(listRuns().getLast().token()).isEqualTo(Frontier.of(FakeNode.STREAM, 4));
    assertThat(server.<Frontier>queryNode(node -> node.previousOutcomeTokens.getLast()))
        .isEqualTo(REMOTE.advance(99, 6));
  }

  /** A stock client sets DUP when it repeats a refused packet, so that flag marks no resend. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idOfAnEarlierConnectionTakesNoNewMessage(boolean duplicate) throws IOException {
    Connection first = connect("a", "");
    Connection next = connect("a", "");
    next.client.send(createPublish("crew/1", 1, 1, duplicate, first.listProperties(1, false)));
    next.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "earlier connection");
    assertThat(listRuns()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, false, sequence_conflict", "3, false, sequence_gap", "3, true, sequence_gap"})
  void usedOrSkippedNumberIsRefused(int sequence, boolean resend, String reason)
      throws IOException {
    Connection own = connect("a", "");
    own.client.send(own.createMessage(1, false), own.createMessage(sequence, resend));
    own.receiveId(1);
    own.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, reason);
    assertThat(listRuns()).hasSize(1);
  }

  @Test
  void markedResendIsAcceptedInItsOwnConnection() throws IOException {
    Connection own = connect("a", "");
    own.client.send(
        own.createMessage(1, true), own.createMessage(1, true), own.createMessage(2, false));
    assertThat(own.receiveId(1)).isEqualTo(own.receiveId(1));
    assertThat(own.receiveId(2)).endsWith(":2");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void resendsMustAscendWithoutAGap(int sequence) throws IOException {
    Connection first = connect("a", "");
    Connection next = connect("a", "");
    next.client.send(first.createMessage(3, true), first.createMessage(sequence, true));
    next.receiveId(3);
    next.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "sequence_gap");
  }

  @Test
  void resendBehindAMissingNumberNamesTheRemedy() throws IOException {
    Connection first = connect("a", "");
    Connection next = connect("a", "");
    server.changeNode(node -> node.refusal = RefusalReason.SEQUENCE_GAP);
    next.client.send(first.createMessage(3, true));
    next.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "lacks sequence 2");
  }

  @Test
  void idMustHaveBeenIssuedToTheSameUser() throws IOException {
    Connection other = connect("a", "");
    for (String producer : List.of(other.producer, "desk", "0".repeat(40))) {
      Connection own = connect("a", SessionFixture.RESTRICTED_USER);
      own.client.send(new Connection(own.client, producer, own.token).createMessage(1, true));
      own.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "issued to this user");
    }
  }

  @Test
  void numberingNeedsAnAcknowledgementAndASessionThatIsNotPersistent() throws IOException {
    Connection own = connect("a", "");
    own.client.send(createPublish("crew/1", 0, 0, false, own.listProperties(1, false)));
    own.client.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "QoS 1 or 2");

    RawMqttClient persistent = new RawMqttClient(server);
    assertThat(getUserProperties(persistent.connect(createEnabledConnect("b")).properties()))
        .containsOnlyKeys("meridel-token");
    persistent.send(own.createMessage(1, true));
    persistent.expectDisconnect(IMPLEMENTATION_SPECIFIC_ERROR, "Session Expiry Interval");
  }

  @Test
  void firstTokensAloneFixWhatAMessageReplaces() throws IOException {
    server.deliver("earlier");
    Connection own = connect("a", "");
    server.deliver("later");
    MqttProperties properties = createProperties(own.listProperties(1, false));
    properties.add(new MqttProperties.UserProperty("meridel-first-token", formatToken(REMOTE)));
    properties.add(
        new MqttProperties.UserProperty(
            "meridel-after", formatToken(Frontier.of(FakeNode.STREAM, 2))));
    own.client.send(
        createPublish(
            new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_LEAST_ONCE, true, 0),
            "crew/1",
            1,
            properties));
    own.receiveId(1);

    FakeNode.StoredRun stored = listRuns().getLast();
    assertThat(RetainedBlocks.decodeContext(stored.block()))
        .isEqualTo(RetainedBlocks.Context.createForResend(REMOTE.advance(FakeNode.STREAM, 1)));
    assertThat(stored.token()).isEqualTo(REMOTE.advance(FakeNode.STREAM, 2));
  }

  @Test
  void noLocalCoversTheNumberedMessagesOfEarlierConnections() throws IOException {
    Connection first = connect("a", "");
    Connection next = connect("a", "");
    next.client.subscribeNoLocal("#");
    next.client.send(first.createMessage(1, true), next.createMessage(1, false));
    next.receiveId(1);
    next.receiveId(1);
    Connection other = connect("b", "");
    other.client.send(createPublish("other", 1, 1, false, other.listProperties(1, false)));
    next.client.receivePublish("other");
  }

  private Connection connect(String clientId, String user) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    Map<String, String> properties =
        getUserProperties(
            client
                .connect(
                    createConnect(clientId)
                        .username(user)
                        .properties(createProperties("meridel-enable", "true")))
                .properties());
    return new Connection(
        client, properties.get("meridel-producer"), properties.get("meridel-token"));
  }

  private List<FakeNode.StoredRun> listRuns() {
    return server.queryNode(node -> List.copyOf(node.runs));
  }

  private static String formatToken(Frontier frontier) {
    return new Token(SessionFixture.CLUSTER_ID, frontier).toString();
  }
}
