package io.meridel.core.session;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.Tag;
import java.util.Comparator;
import java.util.List;

/** One element of a {@link io.meridel.wire.ControlRecord.SessionUpdates} record. */
sealed interface SessionUpdate {
  Codec<SessionUpdate> CODEC = Codec.derive(SessionUpdate.class);

  /**
   * A client has connected to {@code server}, which revokes each lease with a lower epoch.
   *
   * @param resume whether the owner must hand the session over
   * @param owner the owner in the table of {@code server}, or {@code Ids.NONE}. It answers even if
   *     the session has expired in its own table.
   */
  @Tag(1)
  record Claim(SessionKey key, long epoch, long server, boolean resume, long owner)
      implements SessionUpdate {}

  /**
   * The stored state of a session.
   *
   * @param version orders the writes of one epoch, and is unique among all writes of the owner
   * @param acknowledged the last reported cursor of an interrupted session, or empty
   */
  @Tag(2)
  record State(
      SessionKey key,
      long epoch,
      long version,
      long owner,
      SessionStatus status,
      long writtenAtMillis,
      SessionContent content,
      Frontier acknowledged)
      implements SessionUpdate {
    /** The greatest state of a key applies, whatever the delivery order. */
    static final Comparator<State> PRECEDENCE =
        Comparator.comparingLong(State::epoch)
            .thenComparingLong(State::version)
            .thenComparing(State::status);

    /** A server uses each epoch for one session. */
    static long computeLeaseId(long owner, long epoch) {
      return Ids.mix(owner, epoch);
    }

    long computeExpiryMillis() {
      return status == SessionStatus.ATTACHED
          ? Long.MAX_VALUE
          : writtenAtMillis + 1000 * content.expirySeconds();
    }

    State withContent(SessionContent merged) {
      return new State(key, epoch, version, owner, status, writtenAtMillis, merged, acknowledged);
    }

    State withExchanges(long newVersion, byte[] exchanges) {
      SessionContent changed =
          new SessionContent(content.expirySeconds(), content.subscriptions(), exchanges);
      return new State(
          key,
          epoch,
          newVersion,
          owner,
          SessionStatus.ATTACHED,
          writtenAtMillis,
          changed,
          Frontier.EMPTY);
    }

    State markInterrupted(long wallMillis, Frontier cursor) {
      return new State(
          key, epoch, version, owner, SessionStatus.INTERRUPTED, wallMillis, content, cursor);
    }

    State markEnded(long wallMillis) {
      SessionContent empty = SessionContent.createEmpty(content.expirySeconds());
      return new State(
          key, epoch, version, owner, SessionStatus.ENDED, wallMillis, empty, Frontier.EMPTY);
    }

    State transferTo(Claim claim) {
      return new State(
          key, claim.epoch(), 0, claim.server(), status, writtenAtMillis, content, acknowledged);
    }
  }

  /**
   * A later write of an attached session, in which only the exchanges differ. Every server applies
   * up to four for each QoS 2 message, so it names the session by {@link State#computeLeaseId}.
   */
  @Tag(5)
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  record Exchanges(long leaseId, long version, byte[] exchanges) implements SessionUpdate {}

  /** Replaces the previous {@link CursorReport} of {@code server}. */
  @Tag(3)
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  record Cursors(long server, byte[] report) implements SessionUpdate {}

  /** The hashes of clients that were connected at {@code site}; see {@link ClientPresence}. */
  @Tag(4)
  record Presence(String site, List<Long> clients) implements SessionUpdate {}
}
