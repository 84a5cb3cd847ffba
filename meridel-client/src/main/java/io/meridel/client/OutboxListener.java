package io.meridel.client;

import java.io.IOException;

/**
 * Follows the work on an outbox. It runs on the client's callback thread. By default refusals and
 * errors are logged.
 */
public interface OutboxListener {
  /**
   * Receives the outcome of a message that was enqueued, or published by an earlier client: {@link
   * PublishOutcome.Stored}, or {@link PublishOutcome.Refused} if it was discarded. After a crash an
   * outcome can come again.
   */
  default void onOutcome(OutgoingMessage message, PublishOutcome outcome) {}

  /** Runs after outcomes were reported, and before the outbox forgets their messages. */
  default void flushOutcomes() {}

  /**
   * A server refuses the oldest message, and all later ones wait. The client retries until it is
   * stored or {@link MeridelClient#discardEntry} names {@code entryId}.
   */
  default void onRefused(String entryId, OutgoingMessage message, String reason) {
    System.getLogger(Outbox.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "outbox entry {0} to {1} is refused as {2}; it is retried, and later entries wait",
            entryId,
            message.subject(),
            reason);
  }

  /** The outbox cannot be read or written. The client retries. */
  default void onError(IOException error) {
    System.getLogger(Outbox.class.getName())
        .log(System.Logger.Level.ERROR, "{0}; retrying", error.getMessage());
  }
}
