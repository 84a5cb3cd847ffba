package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createReply;
import static io.meridel.mqtt.RawMqttClient.getUserProperties;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.FakeNode;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Positions, cursors and retransmissions across the connections of a session. */
class MqttResumptionTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @Test
  void subscriptionAtLatestHasItsPositionWhileResendsWait() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.subscribe("old", 1);
    for (int count = 0; count < 3; count++) {
      server.deliver("old");
      first.receivePublish("old");
    }
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 600));
    properties.add(new IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    properties.add(new MqttProperties.UserProperty(MeridelProperties.ENABLE, "true"));
    RawMqttClient resumed = connect(createConnect("a").properties(properties));
    resumed.receivePublish("old");
    resumed.subscribe("new/#", 1, "meridel-from", "latest");
    server.deliver("new/1");
    for (int packetId = 1; packetId < 3; packetId++) {
      resumed.send(createReply(PUBACK, packetId));
      resumed.receivePublish("old");
    }
    resumed.send(createReply(PUBACK, 3));
    server.deliver("new/2");
    resumed.receivePublish("new/1");
  }

  @Test
  void cursorOfAResentMessageCoversOnlyWhatTheClientHas() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.subscribe("a/#", 1);
    server.deliver("a/1");
    server.deliver("a/2");
    first.receivePublish("a/1");
    first.receivePublish("a/2");
    RawMqttClient sameOrder = connect(createEnabledConnect("a"));
    assertThat(receiveCursor(sameOrder, "a/1")).isEqualTo(1);
    assertThat(receiveCursor(sameOrder, "a/2")).isEqualTo(2);

    // The next server has the two messages in the opposite order.
    server.changeNode(FakeNode::swapFirstRuns);
    RawMqttClient otherOrder = connect(createEnabledConnect("a"));
    assertThat(receiveCursor(otherOrder, "a/1")).isZero();
  }

  @Test
  void subscriberThatAsksForProgressGetsItsFirstCursorAtOnce() throws IOException {
    server.deliver("a/1", "a/2");
    RawMqttClient client = connect(createEnabledConnect("a"));
    client.subscribe("a/#", 1, "meridel-from", "latest", "meridel-progress", "true");
    assertThat(receiveCursor(client, "$meridel/cursor")).isEqualTo(2);
  }

  @Test
  void qos2RetransmissionWithoutDupKeepsItsId() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.send(createPublish("hold", 2, 1, false));
    String id = first.receiveReply(PUBREC, 1).get("meridel-id");
    RawMqttClient resumed = connect(createEnabledConnect("a"));
    resumed.send(createPublish("hold", 2, 1, false));
    assertThat(resumed.receiveReply(PUBREC, 1)).containsEntry("meridel-id", id);
  }

  @Test
  void qos2ResendKeepsItsIdIfItsServerFailedAfterStoringIt() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.send(createPublish("hold", 2, 1, false, "producer", "desk", "sequence", "1"));
    first.receiveReply(PUBREC, 1);
    // The message is stored, and the connection never learns of that.
    server.changeNode(node -> node.refusalAfterStoring = RefusalReason.BUDGET_FULL);
    first.send(createPublish("release", 2, 2, false, "producer", "desk", "sequence", "3"));
    first.expectDisconnect(Disconnect.QUOTA_EXCEEDED, "budget_full");
    server.changeNode(node -> node.refusalAfterStoring = null);

    RawMqttClient resumed = connect(createEnabledConnect("a"));
    resumed.send(createPublish("release", 2, 2, true, "producer", "desk", "sequence", "3"));
    resumed.receiveReply(PUBREC, 2);
    resumed.send(createPublish("release", 2, 3, true, "producer", "desk", "sequence", "3"));
    resumed.receiveReply(PUBREC, 3);

    // Delivery removes a copy with the same id. The equal message under another packet is new.
    List<ProducerRun> runs =
        server.queryNode(node -> node.runs.stream().map(FakeNode.StoredRun::run).toList());
    assertThat(runs.get(2)).isEqualTo(runs.get(1)).isNotEqualTo(runs.get(3));
  }

  @Test
  void stagedQos1MessageWaitsForTheReleaseOfItsPredecessorAfterAReconnect() throws IOException {
    RawMqttClient first = connect(createEnabledConnect("a"));
    first.subscribe("#", 2);
    server.deliver("hold");
    server.deliver(List.of(new Header("mqtt-qos", "1")), new byte[1], "release");
    first.receivePublish("hold");
    first.expectNoPacket();

    RawMqttClient resumed = connect(createEnabledConnect("a"));
    int packetId = resumed.receivePublish("hold").variableHeader().packetId();
    resumed.expectNoPacket();
    resumed.send(RawMqttClient.createReply(PUBREC, packetId));
    resumed.receiveReply(MqttMessageType.PUBREL, packetId);

    // DUP shows that the first connection had stored the identifier ahead.
    assertThat(resumed.receivePublish("release").fixedHeader().isDup()).isTrue();
  }

  @Test
  void noLocalCoversTheMessagesOfAnEarlierConnection() throws IOException {
    MqttProperties properties = new MqttProperties();
    properties.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 600));
    properties.add(new IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    RawMqttClient first = connect(createConnect("a").properties(properties));
    first.subscribeNoLocal("#");
    server.deliver("first", "second");
    first.receivePublish("first");
    first.send(createPublish("own", 1, 1, false, "producer", "desk", "sequence", "1"));
    first.receiveReply(PUBACK, 1);
    server.deliver("third");

    RawMqttClient resumed = connect(createEnabledConnect("a"));
    for (String topic : List.of("first", "second", "third")) {
      resumed.receivePublish(topic);
    }
  }

  @Test
  void declaredLossEndsASessionThatGetsNoPropertyForIt() throws IOException {
    RawMqttClient client = connect(createConnect("a"));
    client.subscribe("#", 1);
    server.changeNode(FakeNode::declareLost);
    server.deliver("release");
    client.expectDisconnect(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, "message_lost");
    assertThat(new RawMqttClient(server).connect(createConnect("a")).isSessionPresent()).isFalse();
  }

  @Test
  void declaredLossEndsASessionOfVersion3() throws IOException {
    MqttMessageBuilders.ConnectBuilder connect =
        createConnect("a").protocolVersion(MqttVersion.MQTT_3_1_1);
    RawMqttClient client = connect(connect);
    client.subscribe("#", 1);
    server.changeNode(FakeNode::declareLost);
    server.deliver("release");
    client.expectEnd();
    assertThat(new RawMqttClient(server).connect(connect).isSessionPresent()).isFalse();
  }

  @Test
  void onlyAClientThatAskedForItIsSentAwayAndItsSessionContinues() throws IOException {
    RawMqttClient staying = connect(createEnabledConnect("a"));
    RawMqttClient moving = connect(createEnabledConnect("b", MeridelProperties.MOVE, "true"));
    staying.subscribe("#", 1);
    moving.subscribe("#", 1);

    server.changeNode(node -> node.moveReason = "the server lags");

    moving.expectDisconnect(Disconnect.USE_ANOTHER_SERVER, "the server lags");
    server.deliver("hold");
    staying.receivePublish("hold");
    connect(createEnabledConnect("b")).receivePublish("hold");
  }

  private static long receiveCursor(RawMqttClient client, String topic) throws IOException {
    MqttProperties properties = client.receivePublish(topic).variableHeader().properties();
    return Token.parse(getUserProperties(properties).get("meridel-cursor"))
        .frontier()
        .get(FakeNode.STREAM);
  }

  private RawMqttClient connect(MqttMessageBuilders.ConnectBuilder connect) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(connect);
    return client;
  }
}
