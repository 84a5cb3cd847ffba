package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5DisconnectException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.meridel.audit.record.Event.Closed;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Resumes with the user property {@code meridel-from} at a random server every few seconds. */
final class Mqtt5Subscriber {
  private final Recording recording;
  private final DeliveryLog log;
  private String cursor = "earliest";
  private int connectionIndex;

  Mqtt5Subscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
  }

  void runReconnectLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("MQTT 5 subscriber");
    while (!recording.isStopped()) {
      int index = connectionIndex;
      String from = cursor;
      Mqtt5AsyncClient client =
          recording.cluster.createMqtt5Client(
              random.nextInt(recording.cluster.getServerCount()),
              context -> handleError(index, context.getCause()));
      client.publishes(MqttGlobalPublishFilter.ALL, publish -> handlePublish(index, publish));
      try {
        client
            .connectWith()
            .keepAlive(Cluster.TIMEOUT_SECONDS)
            .userProperties()
            .add("meridel-enable", "true")
            .applyUserProperties()
            .send()
            .get();
        client
            .subscribeWith()
            .topicFilter(recording.getFilters(log.kind).getFirst())
            .qos(MqttQos.AT_LEAST_ONCE)
            .userProperties()
            .add("meridel-from", from)
            .applyUserProperties()
            .send()
            .get(Cluster.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        recording.waitUntil(
            recording.drawReconnectTime(random),
            () -> recording.isStopped() || !client.getState().isConnected());
      } catch (ExecutionException | TimeoutException error) {
        handleError(index, error.getCause());
        recording.delayRetry("MQTT 5 subscriber", error);
      }
      synchronized (this) {
        connectionIndex++;
      }
      var _ = client.disconnect();
    }
  }

  private synchronized void handlePublish(int index, Mqtt5Publish publish) {
    if (index != connectionIndex) {
      return;
    }
    log.addMessage(publish.getTopic().toString(), publish.getPayloadAsBytes(), "");
    publish.getUserProperties().asList().stream()
        .filter(property -> property.getName().toString().equals("meridel-cursor"))
        .findFirst()
        .ifPresentOrElse(
            property -> cursor = property.getValue().toString(),
            () -> log.addAnomaly("PUBLISH lacks the user property meridel-cursor"));
  }

  private synchronized void handleError(int index, @Nullable Throwable error) {
    Optional<?> reason =
        switch (error) {
          case Mqtt5DisconnectException disconnect -> disconnect.getMqttMessage().getReasonString();
          case Mqtt5SubAckException refusal -> refusal.getMqttMessage().getReasonString();
          case null, default -> Optional.empty();
        };
    if (index == connectionIndex
        && reason.map(Object::toString).orElse("").startsWith(Closed.CURSOR_TRIMMED)) {
      connectionIndex++;
      cursor = "earliest";
      log.restartSubscription(Closed.CURSOR_TRIMMED);
    }
  }
}
