package io.meridel.mqtt;

import static io.meridel.mqtt.RawMqttClient.createConnect;
import static io.meridel.mqtt.RawMqttClient.createEnabledConnect;
import static io.meridel.mqtt.RawMqttClient.createPublish;
import static io.meridel.mqtt.RawMqttClient.createReply;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREL;

import io.meridel.server.session.FakeNode;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The values of the retained state in a session's order. */
class RetainedReplayTest {
  @RegisterExtension final MqttFixture server = new MqttFixture();

  @Test
  void noLocalWithholdsOwnValuesAndThoseThatTheClientHasReplaced() throws IOException {
    RawMqttClient first = connect(false);
    first.send(createRetained("own", 1));
    first.receiveReply(PUBACK, 1);
    server.changeNode(FakeNode::retainLastRun);
    deliverValue("replaced");
    deliverValue("other");

    RawMqttClient bridge = connect(true);
    bridge.send(RawMqttClient.createNoLocalSubscribe("#"), createRetained("replaced", 0));
    bridge.receive(MqttMessageType.SUBACK);
    bridge.receivePublish("other");
  }

  @Test
  void resumedSessionGetsAValueBeforeItsSuccessor() throws IOException {
    deliverValue("hold");
    RawMqttClient first = connect(false);
    first.subscribe("#", 1);
    first.receivePublish("hold");
    server.deliver("departure");
    // The session's reader has had its turn once a later one has the successor.
    RawMqttClient observer = new RawMqttClient(server);
    observer.connect(createEnabledConnect("observer", "meridel-from", "earliest"));
    observer.subscribe("departure", 0);
    observer.receivePublish("departure");

    RawMqttClient resumed = connect(false);
    resumed.send(createReply(PUBACK, resumed.receivePublish("hold").variableHeader().packetId()));
    resumed.receivePublish("departure");
  }

  @Test
  void resumedSessionReleasesAValueAfterEarlierMessages() throws IOException {
    RawMqttClient first = connect(false);
    first.subscribe("#", 2);
    server.deliver("hold");
    deliverValue("release");
    first.receivePublish("hold");
    first.receivePublish("release");
    first.subscribe("#", 2);
    first.receivePublish("release");

    RawMqttClient resumed = connect(false);
    resumed.receivePublish("hold");
    resumed.receivePublish("release");
    resumed.send(createReply(PUBREC, 1), createReply(PUBREC, 2));
    for (int packetId = 1; packetId <= 3; packetId++) {
      resumed.receiveReply(PUBREL, packetId);
    }
  }

  private void deliverValue(String subject) {
    server.deliver(subject);
    server.changeNode(FakeNode::retainLastRun);
  }

  private static MqttMessage createRetained(String topic, int qos) {
    return createPublish(
        new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.valueOf(qos), true, 0),
        topic,
        qos,
        MqttProperties.NO_PROPERTIES);
  }

  private RawMqttClient connect(boolean cleanStart) throws IOException {
    RawMqttClient client = new RawMqttClient(server);
    client.connect(createConnect("a").cleanSession(cleanStart));
    return client;
  }
}
