package io.meridel.server.mqtt;

import static io.meridel.server.mqtt.RawMqttClient.createConnect;
import static io.meridel.server.mqtt.RawMqttClient.createPublish;
import static io.meridel.server.mqtt.RawMqttClient.createSubscribe;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.SessionFixture;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a connection may do before it is certain that it owns its session. */
class MqttOwnershipTest {
  @RegisterExtension final SessionFixture server = new SessionFixture();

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
