package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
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

  /**
   * A slow subscriber has filled the sender's log, and its live subscribers need another server.
   * The sender repeats it while that holds.
   *
   * @param delivered the sender's delivered frontier, which those subscribers reach
   */
  @Tag(92)
  record StallNotice(Frontier delivered) implements RetentionFrame {}
}
