package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Sends and resends messages through file outboxes. */
final class OutboxFiles {
  private OutboxFiles() {}

  /** Stores {@code messages}, and leaves {@code file} as if the app had got no outcome. */
  static List<PublishOutcome.Stored> sendAndForgetOutcomes(
      ClientOptions options, Path file, OutgoingMessage... messages) {
    Path original = file.resolveSibling(file.getFileName() + ".original");
    return sendMessages(options, original, List.of(messages), file);
  }

  /** Enqueues {@code messages}, and returns the outcomes of all that {@code file} then has. */
  static List<PublishOutcome.Stored> drainOutbox(
      ClientOptions options, Path file, OutgoingMessage... messages) {
    return sendMessages(options, file, List.of(messages), null);
  }

  private static List<PublishOutcome.Stored> sendMessages(
      ClientOptions options, Path file, List<OutgoingMessage> messages, Path backup) {
    List<PublishOutcome.Stored> outcomes = new CopyOnWriteArrayList<>();
    OutboxListener listener =
        new OutboxListener() {
          @Override
          public void onOutcome(OutgoingMessage message, PublishOutcome outcome) {
            try {
              if (backup != null && outcomes.isEmpty()) {
                Files.copy(file, backup);
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            outcomes.add((PublishOutcome.Stored) outcome);
          }
        };
    try (FileOutbox outbox = FileOutbox.open(file)) {
      for (OutgoingMessage message : messages) {
        outbox.enqueue(message);
      }
      try (MeridelClient client =
          MeridelClient.connect(options.setOutbox(outbox).setOutboxListener(listener))) {
        assertThat(client.awaitOutcomes(ProcessCluster.TIMEOUT)).as("%s drains", file).isTrue();
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot use " + file, e);
    }
    return outcomes;
  }
}
