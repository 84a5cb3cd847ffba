package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** A message by which a server admits a client during a merge. */
public sealed interface SessionFrame extends RoutedMessage {
  /**
   * Asks whether a client has been at the receiver's site since the two sites shared a view.
   *
   * @param askedSites all sites that get this query
   */
  @Tag(160)
  record PresenceQuery(
      long queryId, long clientHash, String user, String clientId, List<String> askedSites)
      implements SessionFrame {}

  /**
   * What the sender's site knows of the client.
   *
   * @param present also true if the sender cannot tell
   * @param unchecked the messages that the sender has and {@code present} says nothing about: those
   *     from before the split, and those of sites that were not asked
   * @param sessionEpoch the epoch of the client's session in the sender's table, or 0 if it has
   *     none
   */
  @Tag(161)
  record PresenceAnswer(long queryId, boolean present, Frontier unchecked, long sessionEpoch)
      implements SessionFrame {}
}
