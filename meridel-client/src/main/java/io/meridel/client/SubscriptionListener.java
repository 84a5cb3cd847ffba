package io.meridel.client;

import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;

/**
 * Receives a subscription's events, one at a time and in order. A callback may block, which slows
 * only its own subscription. One that throws ends the subscription.
 */
@FunctionalInterface
public interface SubscriptionListener {
  /** The message is already in the client's causal context. */
  void onMessage(Message message);

  /**
   * The first event after {@link SubscriptionOptions#startAtState}. The default passes each message
   * to {@link #onMessage}.
   */
  default void onState(RetainedState state) {
    state.messages().forEach(this::onMessage);
  }

  default void onView(View view) {}

  /**
   * An operator declared {@code range} lost, and later messages may depend on it. Its subjects are
   * unknown, so every subscription is told. The default logs a warning.
   */
  default void onLost(LostRange range, Token cursor) {
    System.getLogger(SubscriptionListener.class.getName())
        .log(System.Logger.Level.WARNING, "messages are declared lost: " + range);
  }

  /**
   * The first event after {@link SubscriptionOptions#startAtEarliest}, if the messages up to {@code
   * cursor} were trimmed. Later messages may depend on them. The default logs a warning.
   */
  default void onGap(Token cursor) {
    System.getLogger(SubscriptionListener.class.getName())
        .log(System.Logger.Level.WARNING, "the subscription starts after trimmed messages");
  }

  /**
   * The cursor has passed messages that do not match; at most about once a second. An app that
   * stores its own cursor must store this one too, or trimming passes that cursor in a quiet
   * period.
   */
  default void onProgress(Token cursor) {}

  /**
   * For a second or more, the server has lacked messages that the cursor covers. No event comes
   * until it has them. The default logs a warning.
   */
  default void onWaiting(String reason) {
    System.getLogger(SubscriptionListener.class.getName())
        .log(System.Logger.Level.WARNING, "the subscription waits: " + reason);
  }

  /** Every event received so far has been passed on: the time to flush or to commit a cursor. */
  default void onDrained() {}

  /** The last callback of a subscription that failed. The default logs the error. */
  default void onError(MeridelException error) {
    System.getLogger(SubscriptionListener.class.getName())
        .log(System.Logger.Level.ERROR, "subscription ended", error);
  }
}
