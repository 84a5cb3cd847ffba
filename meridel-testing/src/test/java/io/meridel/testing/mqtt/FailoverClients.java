package io.meridel.testing.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import io.meridel.testing.process.ProcessCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;

/** Stock Java clients with persistent sessions, which move between servers and subscribe once. */
final class FailoverClients implements AutoCloseable {
  static final String TOPIC = "track/1";

  private static final int KEEP_ALIVE_SECONDS = 2;

  /** {@code publisher} returns whether the client has queued a payload. */
  record App(List<String> received, Predicate<String> publisher) {}

  private final StockClients clients;
  private final List<String> servers;
  private final List<MqttAsyncClient> pahoClients = new ArrayList<>();
  private volatile boolean closed;

  FailoverClients(StockClients clients, List<String> servers) {
    this.clients = clients;
    this.servers = servers;
  }

  App startHiveMq(String clientId, MqttQos qos) {
    AtomicInteger serverIndex = new AtomicInteger();
    Mqtt5AsyncClient client =
        clients
            .createHiveMqBuilder(servers.getFirst())
            .identifier(clientId)
            .addDisconnectedListener(
                context -> {
                  String next = servers.get(serverIndex.incrementAndGet() % servers.size());
                  context
                      .getReconnector()
                      .reconnect(!closed)
                      .resubscribeIfSessionExpired(false)
                      .delay(100, TimeUnit.MILLISECONDS)
                      .transportConfig()
                      .serverPort(clients.getAddress(next).port())
                      .applyTransportConfig();
                })
            .useMqttVersion5()
            .buildAsync();
    List<String> received = Collections.synchronizedList(new ArrayList<>());
    client.publishes(
        MqttGlobalPublishFilter.ALL,
        message -> received.add(new String(message.getPayloadAsBytes(), UTF_8)));
    client
        .connectWith()
        .cleanStart(false)
        .sessionExpiryInterval(3600)
        .keepAlive(KEEP_ALIVE_SECONDS)
        .send()
        .thenCompose(_ -> client.subscribeWith().topicFilter(TOPIC).qos(qos).send())
        .orTimeout(ProcessCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
    return new App(
        received,
        payload -> {
          var _ =
              client.publishWith().topic(TOPIC).qos(qos).payload(payload.getBytes(UTF_8)).send();
          return true;
        });
  }

  App startPaho(String clientId, int qos) throws MqttException {
    MqttConnectOptions options = new MqttConnectOptions();
    options.setServerURIs(
        servers.stream().map(name -> "tcp://" + clients.getAddress(name)).toArray(String[]::new));
    options.setCleanSession(false);
    options.setAutomaticReconnect(true);
    options.setMaxReconnectDelay(1000);
    options.setKeepAliveInterval(KEEP_ALIVE_SECONDS);
    MqttAsyncClient client =
        new MqttAsyncClient(options.getServerURIs()[0], clientId, new MemoryPersistence());
    pahoClients.add(client);
    List<String> received = Collections.synchronizedList(new ArrayList<>());
    client.connect(options).waitForCompletion();
    client
        .subscribe(
            TOPIC, qos, (_, message) -> received.add(new String(message.getPayload(), UTF_8)))
        .waitForCompletion();
    return new App(received, payload -> tryPublish(client, payload, qos));
  }

  @Override
  public void close() throws MqttException {
    closed = true;
    for (MqttAsyncClient client : pahoClients) {
      client.disconnectForcibly(0, 1);
      client.close(true);
    }
  }

  private static boolean tryPublish(MqttAsyncClient client, String payload, int qos) {
    try {
      client.publish(TOPIC, payload.getBytes(UTF_8), qos, false);
      return true;
    } catch (MqttException e) {
      // The client is not connected, or its window is full.
      return false;
    }
  }
}
