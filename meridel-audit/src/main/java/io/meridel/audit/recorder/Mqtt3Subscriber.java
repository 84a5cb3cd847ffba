package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.exceptions.ConnectionFailedException;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.exceptions.Mqtt3ConnAckException;
import io.meridel.audit.record.Event.Closed;
import io.meridel.audit.record.Event.ConnectResult;
import io.meridel.audit.record.Event.MqttConnect;
import io.meridel.audit.record.SubscriberKind;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Disconnects from a persistent MQTT 3.1.1 session every few seconds, and resumes it. */
final class Mqtt3Subscriber {
  private Mqtt3Subscriber() {}

  static void runSessions(Recording recording, DeliveryLog log) throws InterruptedException {
    SplittableRandom random = recording.createRandom("MQTT 3 subscriber");
    for (int session = 0; !recording.isStopped(); session++) {
      Mqtt3AsyncClient client =
          recording.cluster.createMqtt3Client(
              recording.server, recording.createName("subscriber-" + session));
      // A callback that is still queued when the session ends belongs to that session.
      DeliveryEncoder encoder = log.getEncoder();
      client.publishes(
          MqttGlobalPublishFilter.ALL,
          publish ->
              log.addMessage(
                  encoder, publish.getTopic().toString(), publish.getPayloadAsBytes(), ""));
      String reason = followSession(recording, log, client, random);
      if (!recording.isStopped()) {
        log.restartSubscription(reason);
      }
      // A connection with Clean Session 1 deletes the session at the server.
      var _ =
          client
              .disconnect()
              .exceptionally(_ -> null)
              .thenCompose(_ -> client.connect())
              .thenCompose(_ -> client.disconnect());
    }
  }

  /** Returns why the session ended, or an empty string once the recording stops. */
  private static String followSession(
      Recording recording, DeliveryLog log, Mqtt3AsyncClient client, SplittableRandom random)
      throws InterruptedException {
    boolean connectedBefore = false;
    boolean subscribed = false;
    while (!recording.isStopped()) {
      if (!client.getState().isConnected()) {
        int requestTime = recording.getTime();
        try {
          boolean present =
              client
                  .connectWith()
                  .cleanSession(false)
                  .keepAlive(Cluster.TIMEOUT_SECONDS)
                  .send()
                  .get()
                  .isSessionPresent();
          if (connectedBefore && !present) {
            return Closed.SESSION_LOST;
          }
          connectedBefore = true;
        } catch (ExecutionException error) {
          boolean refused = error.getCause() instanceof Mqtt3ConnAckException;
          if (refused) {
            String name = log.getEncoder().subscription;
            recording.writeEvent(
                new MqttConnect(
                    requestTime,
                    recording.getTime(),
                    name,
                    name,
                    recording.server,
                    ConnectResult.FAILED));
          }
          recording.delayRetry("MQTT 3 subscriber", error);
          // A CONNECT without its CONNACK may have created an empty session in place of a lost one.
          if (!refused && !(error.getCause() instanceof ConnectionFailedException)) {
            return Closed.CONNACK_MISSING;
          }
          continue;
        }
      }
      try {
        if (!subscribed) {
          client
              .subscribeWith()
              .topicFilter(recording.getFilters(SubscriberKind.MQTT3).getFirst())
              .qos(MqttQos.EXACTLY_ONCE)
              .send()
              .get(Cluster.TIMEOUT_SECONDS, TimeUnit.SECONDS);
          subscribed = true;
          log.addSubscribed();
        }
        recording.waitUntil(
            recording.drawReconnectTime(random),
            () -> recording.isStopped() || !client.getState().isConnected());
        client.disconnect().get(Cluster.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        Thread.sleep(Recording.RETRY_MILLIS);
      } catch (ExecutionException | TimeoutException error) {
        recording.delayRetry("MQTT 3 subscriber", error);
      }
    }
    return "";
  }
}
