package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** A query or an answer about the client sessions of another server. */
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

  /** Asks whether the receiver has all that a session matches after {@code cursor}. */
  @Tag(175)
  record HistoryQuery(long queryId, String user, String clientId, long generation, Frontier cursor)
      implements SessionFrame {}

  /** Answers a {@link HistoryQuery} for {@code server}. */
  @Tag(176)
  record HistoryAnswer(long queryId, long server, HistoryStatus status) implements SessionFrame {}

  /** Asks for the sessions whose messages the receiver lacks, if it has {@code delivered}. */
  @Tag(177)
  record MissingSessionsQuery(Frontier delivered) implements SessionFrame {}

  /** Answers a {@link MissingSessionsQuery} with the first of those sessions, by user and name. */
  @Tag(178)
  record MissingSessionsAnswer(long server, List<SessionName> sessions) implements SessionFrame {}

  /** Identifies a session. */
  record SessionName(String user, String clientId) {}

  /** Whether a server has the unacknowledged messages of a session. */
  enum HistoryStatus {
    KEPT,
    MISSING,
    /** The server has deleted them, since they exceeded the quota that all servers apply. */
    OVER_QUOTA
  }
}
