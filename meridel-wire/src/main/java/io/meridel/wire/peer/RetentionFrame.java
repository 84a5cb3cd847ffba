package io.meridel.wire.peer;

import io.meridel.wire.Tag;
import java.util.List;

/** A frame with which site peers keep history for each other's subscribers. */
public sealed interface RetentionFrame extends PeerFrame {
  /**
   * The ids of the subscribers that are attached to the sender.
   *
   * @param holder whether the receiver is one of the two that keep their history the longest
   */
  @Tag(90)
  record SubscriberList(boolean holder, List<Long> subscribers) implements RetentionFrame {}

  /** Asks for a current {@link SubscriberList}. */
  @Tag(91)
  record SubscriberQuery() implements RetentionFrame {}
}
