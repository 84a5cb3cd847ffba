package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createSubscribe;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.FakeNode;
import io.meridel.wire.RefusalReason;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connection may do before it is certain that it owns its session. */
class MqttOwnershipTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgementWaitsUntilTheNextServerWouldKnowTheMessage(boolean held) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createConnect("a"));
    server.changeNode(node -> node.setWritesPaused(true));
    client.send(createPublish("track/1", 1, 1, false));
    server.waitUntil(
        "the run is accepted", () -> server.queryNode(FakeNode::countPausedWrites) == 1);
    server.changeNode(
        node -> {
          node.held = held;
          node.setConfirmationsPaused(true);
          node.setWritesPaused(false);
        });
    server.waitUntil(
        "the message is stored", () -> server.queryNode(node -> node.runs.size() == 1));
    client.expectNoPacket();

    server.changeNode(node -> node.setConfirmationsPaused(false));
    client.receiveReply(MqttMessageType.PUBACK, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deliveryWaitsUntilTheNextServerWouldHaveTheMessage(int qos) throws IOException {
    RawMqttClient persistent = new RawMqttClient(server);
    persistent.connect(createConnect("a"));
    persistent.subscribe("track/#", qos);
    RawMqttClient clean = new RawMqttClient(server);
    clean.connect(createConnect("b").properties(MqttProperties.NO_PROPERTIES));
    clean.subscribe("track/#", qos);
    server.changeNode(node -> node.setConfirmationsPaused(true));
    server.deliver("track/1");
    clean.receivePublish("track/1");
    persistent.expectNoPacket();

    server.changeNode(node -> node.setConfirmationsPaused(false));
    persistent.receivePublish("track/1");
  }

  @Test
  void refusedWillIsPublishedOnceTheServerAcceptsSends() throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createConnect("a").willFlag(true).willTopic("will").willMessage(new byte[1]));
    server.changeNode(node -> node.refusal = RefusalReason.BUDGET_FULL);
    client.socket.close();
    server.waitUntil("the will is refused", () -> server.queryNode(node -> node.refusedCount > 0));

    server.changeNode(node -> node.refusal = null);
    server.waitUntil("the will is stored", () -> server.queryNode(node -> node.runs.size() == 1));
  }

  @Test
  void backlogWaitsForOneConfirmation() throws IOException {
    server.deliver("track/1");
    server.deliver("track/2");
    MqttProperties properties = new MqttProperties();
    properties.add(new MqttProperties.IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 600));
    properties.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, 1));
    properties.add(new MqttProperties.UserProperty(MeridelProperties.ENABLE, "true"));
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createConnect("a").properties(properties));
    client.subscribe("track/#", 1, "meridel-from", "earliest");
    client.receivePublish("track/1");
    server.changeNode(node -> node.setConfirmationsPaused(true));
    client.send(RawMqttClient.createReply(MqttMessageType.PUBACK, 1));

    client.receivePublish("track/2");
  }

  @Test
  void abandonedCleanStartLeavesTheSessionAndItsConnection() throws IOException {
    RawMqttClient live = new RawMqttClient(server);
    live.connect(createConnect("a"));
    live.subscribe("track/#", 1);
    Semaphore resumed = new Semaphore(0);
    server.getServices().getLoop().execute(resumed::acquireUninterruptibly);
    try {
      RawMqttClient abandoned = new RawMqttClient(server);
      abandoned.send(
          createConnect("a").cleanSession(true).build(),
          createSubscribe("other/#", 1),
          createPublish("track/1", 1, 1, false));
      abandoned.socket.shutdownOutput();
      abandoned.expectEnd();
    } finally {
      resumed.release();
    }
    live.expectNoPacket();

    assertThat(server.<Integer>queryNode(node -> node.runs.size())).isZero();
    server.deliver("track/2");
    live.receivePublish("track/2");
  }
}
