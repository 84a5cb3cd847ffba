package io.meridel.audit.recorder;

import io.meridel.audit.record.Event.Overloaded;
import io.meridel.audit.record.MessageKey;
import io.meridel.audit.record.PublisherKind;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.PublishOutcome;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Overloads its server with large messages at the times of {@code --overload-at}. */
final class FloodPublisher extends Publisher {
  private static final int OVERLOAD_MILLIS = 15_000;

  /** Discards the excess, which would otherwise outlast {@link #OVERLOAD_MILLIS}. */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(2);

  /** A full buffer blocks the app, which then gets no {@code overloaded} refusal. */
  private static final long BUFFER_BYTES = 256 << 20;

  private final LoadOptions load;
  private final AtomicBoolean refused = new AtomicBoolean();
  private @Nullable MeridelClient client;
  private int previousTime;

  FloodPublisher(Recording recording, LoadOptions load) {
    super(recording, PublisherKind.FLOOD);
    this.load = load;
    for (Duration start : load.overloadStarts) {
      int time = (int) start.toMillis();
      recording.writeEvent(new Overloaded(time, time + OVERLOAD_MILLIS));
    }
  }

  @Override
  void maintainConnection() throws InterruptedException {
    if (client == null && !load.overloadStarts.isEmpty()) {
      try {
        client =
            MeridelClient.connect(
                recording
                    .cluster
                    .createPinnedOptions(recording.server)
                    .setMaxBufferedBytes(BUFFER_BYTES)
                    .setOverloadTimeout(OVERLOAD_TIMEOUT));
      } catch (MeridelException error) {
        recording.delayRetry(kind + " publisher", error);
      }
    }
  }

  @Override
  void sendBurst() {
    int time = recording.getTime();
    int count = (int) ((long) Math.min(time - previousTime, 1000) * load.overloadRate / 1000);
    previousTime = time;
    if (client == null
        || count <= 0
        || load.overloadStarts.stream()
            .map(Duration::toMillis)
            .noneMatch(start -> start <= time && time < start + OVERLOAD_MILLIS)) {
      return;
    }
    if (refused.getAndSet(false)) {
      client.resumePublishing();
    }
    for (Outgoing outgoing : createMessages(time, count, 0, null, null)) {
      MessageKey key = outgoing.key();
      var _ =
          awaitFinalOutcome(client.publish(outgoing.message()))
              .thenAccept(
                  outcome -> {
                    recordFinalOutcome(key, outcome);
                    if (outcome instanceof PublishOutcome.Refused) {
                      refused.set(true);
                    }
                  });
    }
  }

  @Override
  byte[] createPayload(String subject, MessageKey key, SplittableRandom source) {
    return Payloads.createPayload(subject, key, source, PublisherKind.FLOOD_PAYLOAD_BYTES);
  }

  @Override
  void closeConnection() {
    if (client != null) {
      client.close();
    }
  }
}
