package io.meridel.audit.recorder;

import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An app with a file outbox. Every few seconds, directly after a burst, it abandons its client and
 * starts another at a random server of the cluster.
 */
final class RoamingPublisher extends Publisher implements OutboxListener {
  private static final int MAX_UNCONFIRMED_COUNT = 2000;

  private final NativeSubscriber tokenSource;
  private final Set<MessageKey> unconfirmedKeys = ConcurrentHashMap.newKeySet();
  private final FileOutbox outbox;
  private @Nullable MeridelClient client;
  private int reconnectTime;

  RoamingPublisher(Recording recording, NativeSubscriber tokenSource) {
    super(recording, PublisherKind.ROAMING);
    this.tokenSource = tokenSource;
    try {
      Path directory = Files.createTempDirectory("meridel-audit");
      Path file = directory.resolve("outbox");
      directory.toFile().deleteOnExit();
      file.toFile().deleteOnExit();
      Path.of(file + ".lock").toFile().deleteOnExit();
      outbox = FileOutbox.open(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  void maintainConnection() throws InterruptedException {
    if (client != null && client.isConnected() && recording.getTime() < reconnectTime) {
      return;
    }
    closeConnection();
    int server = random.nextInt(recording.cluster.getServerCount());
    try {
      client =
          MeridelClient.connect(
              recording
                  .cluster
                  .createPinnedOptions(server)
                  .setOutbox(outbox)
                  .setOutboxListener(this));
      reconnectTime = recording.drawReconnectTime(random);
    } catch (MeridelException error) {
      recording.delayRetry(kind + " publisher", error);
    }
  }

  @Override
  void sendBurst() {
    if (client == null || unconfirmedKeys.size() >= MAX_UNCONFIRMED_COUNT) {
      return;
    }
    for (Outgoing outgoing : createBurst(0, null, tokenSource.getLastReceived())) {
      unconfirmedKeys.add(outgoing.key());
      client.publish(
          outgoing.message(),
          outcome -> {
            if (outcome instanceof PublishOutcome.Unknown unknown) {
              var _ = unknown.finalOutcome().thenAccept(last -> recordOnce(outgoing.key(), last));
            } else {
              recordOnce(outgoing.key(), outcome);
            }
          });
    }
  }

  @Override
  public void onOutcome(OutgoingMessage message, PublishOutcome outcome) {
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().get(0, payload);
    MessageKey key = Payloads.parseKey(message.subject(), payload);
    recordOnce(Objects.requireNonNull(key, "the outbox has changed a payload"), outcome);
  }

  @Override
  void closeConnection() {
    if (client != null) {
      client.close(Duration.ofMillis(random.nextInt(3)));
      client = null;
    }
  }

  private void recordOnce(MessageKey key, PublishOutcome outcome) {
    if (unconfirmedKeys.remove(key)) {
      recordFinalOutcome(key, outcome);
    }
  }
}
