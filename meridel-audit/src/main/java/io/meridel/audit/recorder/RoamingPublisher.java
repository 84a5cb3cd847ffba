package io.meridel.audit.recorder;

import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outbox publisher on the Java client. */
final class RoamingPublisher extends OutboxPublisher {
  private @Nullable MeridelClient client;

  RoamingPublisher(Recording recording, NativeSubscriber tokenSource) {
    super(recording, PublisherKind.ROAMING, tokenSource);
  }

  @Override
  void openConnection(int server, int firstSequence) {
    client =
        MeridelClient.connect(
            recording
                .cluster
                .createPinnedOptions(server)
                .setProducer(recording.createName(kind), firstSequence));
  }

  @Override
  boolean isConnected() {
    return client != null && client.isConnected();
  }

  @Override
  void sendMessage(Outgoing outgoing) {
    Objects.requireNonNull(client)
        .publish(
            outgoing.message(),
            outcome -> {
              if (outcome instanceof PublishOutcome.Stored stored
                  && confirmMessage(outgoing.key())) {
                recordStored(outgoing.key(), stored);
              }
            });
  }

  @Override
  void closeConnection() {
    if (client != null) {
      client.close(Duration.ofMillis(random.nextInt(3)));
      client = null;
    }
  }
}
