package io.meridel.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.session.SessionFixture;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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

  @RegisterExtension final SessionFixture server = new SessionFixture();

  @ParameterizedTest
  @CsvSource({
    "track/forbidden, 1, false",
    "crew/retained, 1, true",
    "crew/large-payload, 70000, false",
    "crew/large-packet, 4000000, false"
  })
  void pahoContinuesAndNeverReportsTheMessageAsDelivered(
      String topic, int payloadBytes, boolean retained) throws MqttException {
    MqttConnectOptions options = new MqttConnectOptions();
    options.setCleanSession(false);
    options.setUserName(SessionFixture.RESTRICTED_USER);
    try (MqttAsyncClient client =
        new MqttAsyncClient(server.getMqttUri(), "paho", new MemoryPersistence())) {
      client.connect(options).waitForCompletion(TIMEOUT_MILLIS);
      int packetId = client.publish(topic, new byte[payloadBytes], 1, retained).getMessageId();
      server.waitUntil("the connection has ended", () -> server.getUsage().connectionCount() == 0);
      server.waitUntil("Paho has connected again", () -> tryConnect(client, options));

      List<String> topics = new CopyOnWriteArrayList<>();
      client
          .subscribe("crew/#", 1, (name, _) -> topics.add(name))
          .waitForCompletion(TIMEOUT_MILLIS);
      client.publish("crew/valid", new byte[1], 1, false).waitForCompletion(TIMEOUT_MILLIS);
      server.waitUntil(
          "the valid message is delivered",
          () -> !topics.isEmpty() && client.getPendingDeliveryTokens().length <= 1);

      assertThat(topics).containsExactly("crew/valid");
      assertThat(client.getPendingDeliveryTokens())
          .singleElement()
          .satisfies(token -> assertThat(token.getMessageId()).isEqualTo(packetId));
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
