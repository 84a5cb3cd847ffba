package io.meridel.wire.peer;

import io.meridel.wire.Tag;

/** A frame by which a server admits a client during a merge. */
public sealed interface SessionFrame extends RoutedMessage {
  /** Asks whether a client has been at the receiver's site since the two sites shared a view. */
  @Tag(160)
  record PresenceQuery(long queryId, long clientHash) implements SessionFrame {}

  /** {@code present} is also true if the sender cannot tell. */
  @Tag(161)
  record PresenceAnswer(long queryId, boolean present) implements SessionFrame {}
}
