package io.meridel.audit.recorder;

import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import io.meridel.audit.record.Event.Result;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.OutgoingMessage;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The outbox publisher on MQTT 5, with {@code producer}, {@code sequence} and {@code after}. */
final class Mqtt5Publisher extends OutboxPublisher {
  private @Nullable Mqtt5AsyncClient client;

  Mqtt5Publisher(Recording recording, NativeSubscriber tokenSource) {
    super(recording, PublisherKind.MQTT5, tokenSource);
  }

  @Override
  void openConnection(int server, int firstSequence)
      throws InterruptedException, ExecutionException {
    client = recording.cluster.createMqtt5Client(server, _ -> {});
    client
        .connectWith()
        .keepAlive(Cluster.TIMEOUT_SECONDS)
        .userProperties()
        .add("producer", recording.createName(kind))
        .applyUserProperties()
        .send()
        .get();
  }

  @Override
  boolean isConnected() {
    return client != null && client.getState().isConnected();
  }

  @Override
  void sendMessage(Outgoing outgoing) {
    OutgoingMessage message = outgoing.message();
    var _ =
        Objects.requireNonNull(client)
            .publishWith()
            .topic(message.subject())
            .payload(message.payload())
            .qos(outgoing.getQos())
            .userProperties()
            .add("sequence", Integer.toString(outgoing.key().serial()))
            .add("after", Objects.toString(message.after(), ""))
            .applyUserProperties()
            .send()
            .thenAccept(
                result -> {
                  if (result.getError().isEmpty() && confirmMessage(outgoing.key())) {
                    recordOutcome(outgoing.key(), Result.STORED, "", List.of());
                  }
                });
  }

  @Override
  void closeConnection() {
    if (client != null) {
      var _ = client.disconnect();
      client = null;
    }
  }
}
