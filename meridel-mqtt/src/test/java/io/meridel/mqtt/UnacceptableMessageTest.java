package io.meridel.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.SessionFixture;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.eclipse.paho.client.mqttv3.IMqttDeliveryToken;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Paho resends an unacknowledged message at every reconnect. */
class UnacceptableMessageTest {
  private static final long TIMEOUT_MILLIS = 30_000;

  @RegisterExtension final MqttFixture server = new MqttFixture();

  @ParameterizedTest
  @CsvSource({"track/forbidden, 1", "crew/large-payload, 70000", "crew/large-packet, 4000000"})
  void pahoStaysConnectedAndPublishesAgainOnceTheAppRemovesTheMessage(
      String topic, int payloadBytes) throws MqttException {
    MqttConnectOptions options = new MqttConnectOptions();
    options.setCleanSession(false);
    options.setUserName(SessionFixture.RESTRICTED_USER);
    try (MqttAsyncClient client =
        new MqttAsyncClient(server.getMqttUri(), "paho", new MemoryPersistence())) {
      client.connect(options).waitForCompletion(TIMEOUT_MILLIS);
      IMqttDeliveryToken hold = client.publish(topic, new byte[payloadBytes], 1, false);
      server.waitUntil("the connection has ended", () -> server.getUsage().connectionCount() == 0);
      server.waitUntil("Paho has connected again", () -> tryConnect(client, options));

      List<String> topics = new CopyOnWriteArrayList<>();
      client
          .subscribe("crew/#", 1, (name, _) -> topics.add(name))
          .waitForCompletion(TIMEOUT_MILLIS);
      IMqttDeliveryToken release = client.publish("crew/release", new byte[1], 1, false);
      // The server reads packets in order, so SUBACK shows that it has seen the release.
      client.subscribe("crew/other", 1).waitForCompletion(TIMEOUT_MILLIS);
      server.deliver("crew/marker");
      server.waitUntil("the marker is delivered", () -> !topics.isEmpty());
      assertThat(topics).containsExactly("crew/marker");
      assertThat(release.isComplete()).isFalse();
      assertThat(client.getPendingDeliveryTokens()).hasSize(2);

      client.removeMessage(hold);
      client.removeMessage(release);
      client.disconnect(0).waitForCompletion(TIMEOUT_MILLIS);
      server.waitUntil("Paho has connected again", () -> tryConnect(client, options));
      client.publish("crew/valid", new byte[1], 1, false).waitForCompletion(TIMEOUT_MILLIS);
      assertThat(server.<Integer>queryNode(node -> node.runs.size())).isEqualTo(2);
      client.disconnect(0).waitForCompletion(TIMEOUT_MILLIS);
    }
  }

  private static boolean tryConnect(MqttAsyncClient client, MqttConnectOptions options) {
    try {
      client.connect(options).waitForCompletion(TIMEOUT_MILLIS);
      return true;
    } catch (MqttException e) {
      // The client has not finished closing its previous connection.
      return false;
    }
  }
}
