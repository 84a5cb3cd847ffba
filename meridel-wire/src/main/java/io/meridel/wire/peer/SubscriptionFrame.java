package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;

/** A frame about the copies of a durable subscription. */
public sealed interface SubscriptionFrame extends PeerFrame {
  /** Asks for the progress of a durable subscription whose {@code copy} pins a full log. */
  @Tag(58)
  record CursorQuery(ControlRecord.DurableCopy copy) implements SubscriptionFrame {}

  /**
   * The copy {@code id} is {@code deleted}, or some copy has the acknowledged {@code cursor}.
   *
   * @param tombstoneGeneration that of the subscription's last deletion, or 0
   */
  @Tag(59)
  record CursorAnswer(
      String name, long id, Frontier cursor, boolean deleted, long tombstoneGeneration)
      implements SubscriptionFrame {}
}
