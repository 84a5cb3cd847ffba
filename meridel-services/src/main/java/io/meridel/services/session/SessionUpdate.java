package io.meridel.services.session;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.Tag;
import java.util.Comparator;
import java.util.List;

/** One element of a {@link io.meridel.wire.ControlRecord.SessionUpdates} record. */
sealed interface SessionUpdate {
  Codec<SessionUpdate> CODEC = Codec.derive(SessionUpdate.class);

  /** A client is connecting. The wills of its earlier connections wait for the {@link Outcome}. */
  @Tag(21)
  record Attempt(SessionKey key, long epoch) implements SessionUpdate {}

  /** Ends an {@link Attempt}. An accepted one ends the leases and wills that have a lower epoch. */
  @Tag(22)
  record Outcome(SessionKey key, long epoch, boolean accepted) implements SessionUpdate {}

  /** A session is about to move. Each lease of {@code key} with a lower epoch must finish. */
  @Tag(11)
  record Revocation(SessionKey key, long epoch) implements SessionUpdate {}

  /** Like a {@link Revocation}, and those leases can confirm nothing more. */
  @Tag(7)
  record Claim(SessionKey key, long epoch) implements SessionUpdate {}

  /**
   * The stored state of a session.
   *
   * @param version orders the writes of one epoch, and is unique among all writes of the owner
   * @param quorums all that must confirm a claim. Those of earlier owners remain until they have
   *     confirmed the first write, since another claim may have overtaken it.
   * @param acknowledged the last reported cursor of an interrupted session, or empty
   */
  @Tag(6)
  record State(
      SessionKey key,
      long epoch,
      long version,
      long owner,
      List<Quorum> quorums,
      SessionStatus status,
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

    State withContent(SessionContent merged) {
      return new State(key, epoch, version, owner, quorums, status, merged, acknowledged);
    }

    State withQuorums(List<Quorum> changed) {
      return new State(key, epoch, version, owner, changed, status, content, acknowledged);
    }

    State withExchanges(long newVersion, byte[] exchanges) {
      SessionContent changed =
          new SessionContent(content.expirySeconds(), content.subscriptions(), exchanges);
      return new State(
          key, epoch, newVersion, owner, quorums, SessionStatus.ATTACHED, changed, Frontier.EMPTY);
    }

    State markInterrupted(Frontier cursor) {
      return new State(
          key, epoch, version, owner, quorums, SessionStatus.INTERRUPTED, content, cursor);
    }

    /** Returns a tombstone that each server keeps for {@code expirySeconds}. */
    State markEnded(long expirySeconds) {
      SessionContent empty = SessionContent.createEmpty(expirySeconds);
      return new State(
          key, epoch, version, owner, quorums, SessionStatus.ENDED, empty, Frontier.EMPTY);
    }
  }

  /** Replaces {@link State#quorums} of the session that has {@code leaseId}. */
  @Tag(8)
  record Quorums(long leaseId, List<Quorum> quorums) implements SessionUpdate {}

  /** The witnesses of {@code owner}. They are changing if {@code next} differs. */
  @Tag(9)
  record Witnesses(long owner, long version, List<Long> current, List<Long> next)
      implements SessionUpdate {}

  /**
   * The quorum of {@code successor} joins that of the retired {@code owner}, and replaces it once
   * {@code complete}.
   */
  @Tag(23)
  record Successor(long owner, long successor, boolean complete) implements SessionUpdate {}

  /**
   * Ends the updates of a checkpoint, with what its states do not show.
   *
   * @param highestEpoch is at least that of each claim so far
   */
  @Tag(10)
  record Checkpoint(long highestEpoch, List<Age> ages) implements SessionUpdate {}

  /** A server has had one state of a session without a connection for {@code seconds}. */
  record Age(long leaseId, long version, long seconds) {}

  /**
   * The will of the connection that has {@code epoch}, or its removal if {@code content} is empty.
   * Only {@code owner} keeps it.
   */
  @Tag(20)
  @SuppressWarnings("ArrayRecordComponent") // The array is never modified or compared.
  record Will(SessionKey key, long epoch, long owner, long startId, byte[] content)
      implements SessionUpdate {
    Will createRemoval() {
      return new Will(key, epoch, owner, startId, new byte[0]);
    }
  }

  /** A {@link Claim} that 0.2.0 stored. */
  @Tag(1)
  record HandoverClaim(SessionKey key, long epoch, long server, boolean resume, long owner)
      implements SessionUpdate {}

  /** A {@link State} that 0.2.0 stored. */
  @Tag(2)
  record WallClockState(
      SessionKey key,
      long epoch,
      long version,
      long owner,
      SessionStatus status,
      long writtenAtMillis,
      SessionContent content,
      Frontier acknowledged)
      implements SessionUpdate {
    State toState() {
      List<Quorum> quorums = List.of(new Quorum(owner, true));
      return new State(key, epoch, version, owner, quorums, status, content, acknowledged);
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
