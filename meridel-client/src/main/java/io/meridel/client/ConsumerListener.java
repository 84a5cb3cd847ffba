package io.meridel.client;

import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;

/**
 * Receives the events of a member of a consumer group, one at a time. The messages of one partition
 * are in causal order. A callback that throws ends the membership, and its message is repeated.
 */
@FunctionalInterface
public interface ConsumerListener {
  /** {@code assignment} is that of the message's partition. */
  void onMessage(Message message, Assignment assignment);

  /** Precedes the messages of {@code assignment}. */
  default void onAssigned(Assignment assignment) {}

  /**
   * Follows the last message of {@code assignment}. Unless that {@link Assignment#isLost is lost},
   * its successor starts only after this call, and after its messages are acknowledged.
   */
  default void onRevoked(Assignment assignment) {}

  /** Some partitions have no further message yet: the time to flush and to acknowledge. */
  default void onDrained() {}

  /** See {@link SubscriptionListener#onLost}. The default logs a warning. */
  default void onLost(LostRange range, Token cursor) {
    System.getLogger(ConsumerListener.class.getName())
        .log(System.Logger.Level.WARNING, "messages are declared lost: " + range);
  }

  /** See {@link SubscriptionListener#onGap}. The default logs a warning. */
  default void onGap(Token cursor) {
    System.getLogger(ConsumerListener.class.getName())
        .log(System.Logger.Level.WARNING, "the consumer group starts after trimmed messages");
  }

  /** Some partitions wait until the server has delivered their cursor. The default logs that. */
  default void onWaiting(String reason) {
    System.getLogger(ConsumerListener.class.getName())
        .log(System.Logger.Level.WARNING, "partitions wait: " + reason);
  }

  /** The last callback of a membership that failed. The default logs the error. */
  default void onError(MeridelException error) {
    System.getLogger(ConsumerListener.class.getName())
        .log(System.Logger.Level.ERROR, "the membership of a consumer group ended", error);
  }
}
