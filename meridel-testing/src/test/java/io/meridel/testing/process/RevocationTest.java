package io.meridel.testing.process;

import static io.meridel.testing.process.ProcessCluster.TIMEOUT;
import static io.meridel.testing.process.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.MqttWebSocketConfig;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5DisconnectException;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.LocalCluster;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.meridel.server.security.SecurityDirectory;
import io.meridel.wire.client.ClusterTrust;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.eclipse.paho.client.mqttv3.IMqttDeliveryToken;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes to a user, as stock MQTT clients see them over TLS and secure WebSocket. */
@Tag("long")
class RevocationTest {
  private static final int WILL_DELAY_SECONDS = 6;

  @RegisterExtension final ProcessCluster harness = new ProcessCluster();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        harness.start(
            new ClusterSpec(
                1,
                2,
                LinkSettings.UNIMPAIRED,
                false,
                Map.of("logBudget", "64MiB"),
                List.of(),
                Map.of(),
                true));
  }

  @Test
  void pahoStoresAForbiddenHoldAndItsReleaseInOrderOnceItIsPermitted() throws MqttException {
    setPermissions("--publish track/release --subscribe #");
    Credentials app = readCredentials("app");
    MqttConnectOptions options = new MqttConnectOptions();
    options.setSocketFactory(app.createSslContext().getSocketFactory());
    options.setUserName(app.user());
    options.setPassword(app.password().toCharArray());
    options.setCleanSession(false);
    options.setAutomaticReconnect(true);
    List<String> events = new CopyOnWriteArrayList<>();
    String uri = "ssl://" + cluster.describeServer("site1-1").mqtt();
    try (MqttAsyncClient paho = new MqttAsyncClient(uri, "paho", new MemoryPersistence())) {
      paho.connect(options).waitForCompletion();
      paho.subscribe("track/#", 1, (topic, _) -> events.add(topic)).waitForCompletion();
      IMqttDeliveryToken hold = paho.publish("track/hold", new byte[1], 2, false);
      waitUntil("the connection ends", () -> !paho.isConnected());
      waitUntil("Paho has connected again", paho::isConnected);
      IMqttDeliveryToken release = paho.publish("track/release", new byte[1], 2, false);
      paho.subscribe("other", 1).waitForCompletion();
      assertThat(List.of(hold, release))
          .noneMatch(token -> token.isComplete() && token.getException() == null);

      setPermissions("--publish track/# --subscribe #");
      waitUntil("the release is delivered", () -> events.contains("track/release"));
      assertThat(events).containsExactly("track/hold", "track/release");
      paho.disconnect(0).waitForCompletion();
    }
  }

  @Test
  void removalClosesConnectionsAndDropsWills() {
    Credentials app = readCredentials("app");
    List<String> wills = new CopyOnWriteArrayList<>();
    harness
        .connectClient(
            harness
                .createClientOptions("site1-2")
                .setSslContext(app.createSslContext())
                .setCredentials(app.user(), app.password()))
        .subscribe(new SubscriptionOptions(), message -> wills.add(message.getSubject()));
    CompletableFuture<Throwable> disconnection = new CompletableFuture<>();
    connectWithWill("admin", "open", 0, disconnection::complete);
    for (Mqtt5BlockingClient client :
        List.of(
            connectWithWill("admin", "delayed", WILL_DELAY_SECONDS, _ -> {}),
            connectWithWill("app", "permitted", WILL_DELAY_SECONDS + 1, _ -> {}))) {
      client
          .disconnectWith()
          .reasonCode(Mqtt5DisconnectReasonCode.DISCONNECT_WITH_WILL_MESSAGE)
          .send();
    }

    Operator.execute(0, "user remove admin --config " + cluster.getDirectory().getConfigFile());

    assertThat(disconnection)
        .succeedsWithin(TIMEOUT)
        .isInstanceOfSatisfying(
            Mqtt5DisconnectException.class,
            cause ->
                assertThat(cause.getMqttMessage().getReasonCode())
                    .isEqualTo(Mqtt5DisconnectReasonCode.NOT_AUTHORIZED));
    waitUntil("the last will is due", () -> wills.contains("will/permitted"));
    assertThat(wills).containsExactly("will/permitted");
  }

  private Mqtt5BlockingClient connectWithWill(
      String user, String clientId, int delaySeconds, Consumer<Throwable> onDisconnected) {
    Credentials credentials = readCredentials(user);
    URI address = URI.create("mqtts://" + cluster.describeServer("site1-1").mqtt());
    Mqtt5BlockingClient client =
        Mqtt5Client.builder()
            .identifier(clientId)
            .serverHost(address.getHost())
            .serverPort(address.getPort())
            .sslConfig()
            .trustManagerFactory(ClusterTrust.parse(credentials.caCertificate()).trustManagers())
            .applySslConfig()
            .webSocketConfig(clientId.equals("open") ? MqttWebSocketConfig.builder().build() : null)
            .addDisconnectedListener(context -> onDisconnected.accept(context.getCause()))
            .buildBlocking();
    client
        .connectWith()
        .sessionExpiryInterval(600)
        .simpleAuth()
        .username(user)
        .password(credentials.password().getBytes(StandardCharsets.UTF_8))
        .applySimpleAuth()
        .willPublish()
        .topic("will/" + clientId)
        .delayInterval(delaySeconds)
        .applyWillPublish()
        .send();
    return client;
  }

  private void setPermissions(String options) {
    new Operator(cluster)
        .run(
            "site1-1",
            "user set-permissions app "
                + options
                + " --credentials "
                + getCredentialsFile("admin"));
  }

  private Credentials readCredentials(String user) {
    return JsonFiles.read(getCredentialsFile(user), Credentials.class);
  }

  private Path getCredentialsFile(String user) {
    return new SecurityDirectory(cluster.getDirectory().root().resolve("security"))
        .getCredentialsFile(user);
  }
}
