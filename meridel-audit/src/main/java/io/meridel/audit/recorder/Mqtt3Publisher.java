package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import io.meridel.audit.record.Event.Outcome;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Publishes over MQTT 3.1.1 with a clean session for each connection, and never resends. */
final class Mqtt3Publisher extends Publisher {
  private final DeliveryLog contextLog;
  private @Nullable Mqtt3AsyncClient client;
  private Future<?> connectAttempt = CompletableFuture.completedFuture(true);
  private int session;

  Mqtt3Publisher(Recording recording, DeliveryLog contextLog) {
    super(recording, PublisherKind.MQTT3);
    this.contextLog = contextLog;
  }

  @Override
  void maintainConnection() {
    if (client == null || (connectAttempt.isDone() && !client.getState().isConnected())) {
      session++;
      client =
          recording.cluster.createMqtt3Client(
              recording.server, recording.createName("publisher-" + session));
      connectAttempt = client.connectWith().keepAlive(Cluster.TIMEOUT_SECONDS).send();
    }
  }

  @Override
  void sendBurst() {
    for (Outgoing outgoing : createBurst(session, contextLog.getContext(), null)) {
      if (client == null || !client.getState().isConnected()) {
        recordOutcome(outgoing.key(), Result.REFUSED, Outcome.NOT_CONNECTED, List.of());
      } else {
        var _ =
            client
                .publishWith()
                .topic(outgoing.message().subject())
                .payload(outgoing.message().payload())
                .qos(outgoing.getQos())
                .send()
                .whenComplete(
                    (_, error) ->
                        recordOutcome(
                            outgoing.key(),
                            error == null ? Result.STORED : Result.UNKNOWN,
                            "",
                            List.of()));
      }
    }
  }

  @Override
  void closeConnection() {
    if (client != null) {
      var _ = client.disconnect();
    }
  }
}
