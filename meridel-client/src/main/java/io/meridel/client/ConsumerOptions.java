package io.meridel.client;

import io.meridel.wire.Partitioning;
import java.time.Duration;

/**
 * The settings of a member of a consumer group. All members must give the same partitions and
 * filters. A start applies only if this member creates the group.
 */
public final class ConsumerOptions {
  final SubscriptionOptions subscription;
  final Partitioning partitioning;
  boolean manualAcknowledgement;
  Duration processingTimeout = Duration.ofSeconds(60);

  /**
   * @param subscription has the group's durable name, its filters and its start
   * @param partitionCount 1 to 1,024. It is fixed, and limits the members that get messages.
   * @param keyLevel the level of the subject whose messages stay in order and with one member,
   *     counted from 1. It is 2 for the key {@code 17} of {@code track/17/hold}.
   */
  public ConsumerOptions(SubscriptionOptions subscription, int partitionCount, int keyLevel) {
    if (subscription.durableName.isEmpty() || subscription.withViews || subscription.fromState) {
      throw new IllegalArgumentException(
          "a consumer group needs a durable name, and excludes views and startAtState");
    }
    this.subscription = subscription;
    partitioning = new Partitioning(partitionCount, keyLevel);
  }

  /**
   * Leaves each message unacknowledged until {@link Assignment#acknowledge}. By default it is
   * acknowledged when {@link ConsumerListener#onMessage} returns.
   */
  public ConsumerOptions setManualAcknowledgement(boolean manualAcknowledgement) {
    this.manualAcknowledgement = manualAcknowledgement;
    return this;
  }

  /**
   * A member whose callback runs for longer loses its partitions, and joins again once that
   * returns. A revoked partition waits as long for its manual acknowledgements. Default 60 s.
   */
  public ConsumerOptions setProcessingTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("processingTimeout " + timeout + " must be positive");
    }
    processingTimeout = timeout;
    return this;
  }
}
