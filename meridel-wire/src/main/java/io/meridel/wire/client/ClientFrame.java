package io.meridel.wire.client;

import io.meridel.wire.Codec;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.Partitioning;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.UnknownPast;
import java.util.List;

/**
 * A frame from a client to a server; see {@link ClientProtocol} for the framing.
 *
 * <p>An {@code id} is positive and unique in the connection among requests, subscriptions and group
 * memberships. Any of them may be answered, and is then ended, by a {@link ServerFrame.Failure}
 * with that id. Replies to different ids come in any order. Frames that name an ended id are
 * ignored on both sides. Closing the connection ends everything in it.
 */
public sealed interface ClientFrame {
  Codec<ClientFrame> CODEC = Codec.derive(ClientFrame.class);

  /**
   * The first frame. The client sends nothing more until {@link ServerFrame.Welcome}.
   *
   * @param clusterId the expected cluster, or 0 for any. A mismatch is {@code WRONG_CLUSTER}.
   * @param producer the producer of all runs in this connection, before {@link
   *     ProducerId#bindToUser}
   * @param user empty, like {@code password}, without credentials
   */
  @Tag(1)
  record Hello(int version, long clusterId, ProducerId producer, String user, String password)
      implements ClientFrame {
    @Override
    public String toString() {
      return "Hello[version=" + version + ", producer=" + producer + ", user=" + user + "]";
    }
  }

  /**
   * Asks for a {@link ServerFrame.Pong}. Clients probe when they hear nothing; servers never do.
   */
  @Tag(2)
  record Ping() implements ClientFrame {}

  /**
   * One run, answered by {@link ServerFrame.Stored} or covered by a {@link ServerFrame.Refused}.
   *
   * <p>The client sends a run only if no other run of the session lacks an outcome, or if the
   * blocks of all such runs and this one total at most {@code Welcome.publishWindowBytes}. So an
   * outcome returns credit, and the server can always keep reading the connection.
   *
   * @param session positive, and never decreasing in a connection. A higher value ends the previous
   *     session, whose outcomes are no longer needed, and opens a new one at any sequence number.
   *     Within a session each run continues the previous one.
   * @param block an unvalidated message block. The server refuses an invalid subject or size, and
   *     closes the connection with {@code MALFORMED_FRAME} for a malformed block.
   */
  @Tag(3)
  record Publish(long session, long firstSequence, int count, Frontier token, SharedBuffer block)
      implements ClientFrame {
    public Publish {
      checkRun(session, firstSequence, count);
    }
  }

  /**
   * May precede the first run of {@code session}. It states that the run's token includes the token
   * of the producer's previous message, so a held run needs no side stream of its own.
   */
  @Tag(45)
  record ContinueProducer(long session) implements ClientFrame {}

  /** Precedes the first run of {@code session}, unless {@link UnknownPast#DEFAULT} applies. */
  @Tag(46)
  record DeclareUnknownPast(long session, UnknownPast past) implements ClientFrame {}

  /**
   * Precedes the first run of {@code session} if the client has had an outcome. The session's
   * outcomes name only first copies that follow {@code token}, which the app got in the last one.
   */
  @Tag(71)
  record DeclarePreviousOutcome(long session, Frontier token) implements ClientFrame {}

  /**
   * Asks for the {@link ServerFrame.SessionFrontier} that a client joins into the tokens of its
   * runs before their first transmission. A session has one such query at a time.
   *
   * @param subjectHashes ignored since release 0.4.0
   * @param previousServers the other servers at which the app published those runs
   */
  @Tag(62)
  record GetFrontier(long session, List<Long> subjectHashes, PreviousServers previousServers)
      implements ClientFrame {}

  /**
   * Asks for the same frontier outside a session. {@link ServerFrame.CurrentFrontier} follows.
   *
   * @param firstServer the client's server at the app's call
   */
  @Tag(63)
  record GetCurrentFrontier(long id, List<Long> subjectHashes, PreviousServers firstServer)
      implements ClientFrame {}

  /**
   * States that the retained messages of the next run of {@code session} replace only the values
   * that {@code firstToken} covers and their producer's earlier ones. It precedes every
   * transmission of such a run from version 3 on, and only a resend in version 2.
   *
   * @param firstToken the client's token from before the run's first transmission. The token of the
   *     run covers each of its entries.
   */
  @Tag(61)
  record ResendRetained(long session, Frontier firstToken) implements ClientFrame {}

  /**
   * Follows {@link ResendRetained}. The run also replaces the earlier entries of its outbox, under
   * any producer id. It needs {@link ClientProtocol#SERVER_VERSION} 4.
   *
   * @param marks the last number of each writer of entry ids, up to the run's last message
   */
  @Tag(90)
  record DeclareEntryMarks(long session, Frontier marks) implements ClientFrame {}

  /** A run of a named producer, from a client of release 0.2.0 or 0.3.0. It ends the connection. */
  @Tag(40)
  record PublishNamed(
      long session, long firstSequence, int count, int history, Frontier token, SharedBuffer block)
      implements ClientFrame {}

  /** A request of the same clients, which fails. */
  @Tag(41)
  record GetLastSequence(long id, ProducerId name) implements ClientFrame {}

  /**
   * Opens a subscription. The server answers at once with {@link ServerFrame.Subscribed}, and then
   * sends {@link ServerFrame.SubscriptionEvent}s in order while the credit is positive. Each event
   * lowers the credit by its cost, possibly below zero.
   *
   * @param filters a message is sent once if any filter matches; empty matches everything
   * @param cursor used only with {@link StartPosition#AFTER_CURSOR}
   * @param durableName empty, or the durable subscription to attach to. If it does not exist, it is
   *     created at {@code start}. If it does, its acknowledged cursor replaces every start but
   *     {@code AFTER_CURSOR}, and other filters are a {@code CONFLICT}. A new attachment ends an
   *     older one with {@code CONFLICT}.
   * @param acknowledgedCursor with {@code AFTER_CURSOR}, where a durable subscription that does not
   *     exist is created: after a failover the app may not have processed all that precedes {@code
   *     cursor}
   * @param creditBytes the initial credit, which may be zero or negative
   */
  @Tag(4)
  record Subscribe(
      long id,
      List<String> filters,
      StartPosition start,
      Frontier cursor,
      boolean withViews,
      String durableName,
      Frontier acknowledgedCursor,
      long creditBytes)
      implements ClientFrame {}

  /**
   * Opens a durable subscription again, after {@link ServerFrame.DurableAttached}. The result is
   * {@code NOT_FOUND} if {@code identity} was deleted, and {@code CONFLICT} if a newer client is
   * attached or the subscription needs messages of {@code skipped}. From version 3 on.
   *
   * @param acknowledged false if the request's {@code acknowledgedCursor} is only the app's start
   */
  @Tag(52)
  record ResumeDurable(
      Subscribe request,
      DurableIdentity identity,
      long attachmentNumber,
      Frontier skipped,
      boolean acknowledged)
      implements ClientFrame {}

  /**
   * Joins the consumer group {@code request.durableName}, which {@code request} creates if it does
   * not exist. {@link ServerFrame.DurableAttached} and {@link ServerFrame.Subscribed} follow, and
   * then assignments and revocations. Each assignment ends with the membership, and that with the
   * connection. It needs {@link ClientProtocol#CONSUMER_GROUPS_VERSION}.
   *
   * @param previous empty at the first join. Otherwise it has the subscription that the client
   *     means, and {@code request.acknowledgedCursor} is the cursor of its last join.
   */
  @Tag(100)
  record JoinConsumers(Subscribe request, Partitioning partitioning, List<PreviousJoin> previous)
      implements ClientFrame {}

  /** Fields of the last {@link ServerFrame.DurableAttached}. */
  record PreviousJoin(DurableIdentity identity, Frontier skipped) {}

  /**
   * Opens a subscription to the messages of {@code partitions} after {@code cursor}, which ends
   * with the membership. Its whole batches also have messages of other partitions.
   *
   * @param ownCursor whether the app has given the cursor, so that no message of it may repeat
   */
  @Tag(101)
  record ReadPartitions(
      long id,
      long membershipId,
      List<Integer> partitions,
      Frontier cursor,
      boolean ownCursor,
      long creditBytes)
      implements ClientFrame {}

  /**
   * Acknowledges {@code cursors}, except those whose epoch is not the member's, and then ends its
   * claim on {@code releasedPartitions}. {@link ServerFrame.PartitionsAcknowledged} follows, in the
   * order of the requests.
   */
  @Tag(102)
  record AcknowledgePartitions(
      long membershipId, List<PartitionCursor> cursors, List<Integer> releasedPartitions)
      implements ClientFrame {}

  /**
   * Renews a membership for {@link ClientProtocol#MEMBER_TIMEOUT_MILLIS}. {@link
   * ServerFrame.MembershipRenewed} follows, with the same {@code clientTime}.
   */
  @Tag(103)
  record RenewMembership(long membershipId, long clientTime) implements ClientFrame {}

  /**
   * Asks for the retained messages that match any of {@code filters}, or for all if that is empty.
   * {@link ServerFrame.RetainedValues} frames follow.
   */
  @Tag(60)
  record GetRetained(long id, List<String> filters) implements ClientFrame {}

  /**
   * Repeats {@code request} in another connection. The state also covers what the reachable ones of
   * {@code viewMembers}, from the first {@link ServerFrame.RetainedView}, have acknowledged.
   */
  @Tag(68)
  record RepeatRetained(GetRetained request, List<Long> viewMembers) implements ClientFrame {}

  /**
   * Lets the connection's later retained pages have users. It needs {@link
   * ClientProtocol#INVESTIGATION_VERSION}.
   */
  @Tag(110)
  record AcceptRetainedUsers() implements ClientFrame {}

  /**
   * Adds to the credit of subscription {@code id}. On a stripe, with {@link
   * ClientProtocol#CONNECTION_ID}, it is a {@link io.meridel.wire.BatchReceipts receipt}.
   */
  @Tag(5)
  record Credit(long id, int bytes) implements ClientFrame {}

  /** An event of subscription {@code id} waited {@code millis} for the app, which paces merges. */
  @Tag(15)
  record Lag(long id, int millis) implements ClientFrame {}

  /** The queued events will probably wait {@code millis}. That paces merges, and is no status. */
  @Tag(16)
  record PredictedLag(long id, int millis) implements ClientFrame {}

  /** Ends subscription {@code id}, leaves a group or drops a pending request. There is no reply. */
  @Tag(6)
  record Cancel(long id) implements ClientFrame {}

  /**
   * Joins {@code cursor} into the cursor of the durable subscription {@code identity}. {@code Done}
   * follows once that is durable, or {@code NOT_FOUND} if it was deleted, or {@code CONFLICT} if
   * the server's subscription has other filters or needs messages of {@code skipped}. From version
   * 3 on.
   */
  @Tag(53)
  record AcknowledgeDurable(
      long id,
      String durableName,
      DurableIdentity identity,
      long filtersHash,
      Frontier skipped,
      Frontier cursor)
      implements ClientFrame {}

  /**
   * The same for the subscription to which the connection is attached. Without an attachment, a
   * name that was ever deleted gets {@code NOT_FOUND}.
   */
  @Tag(7)
  record Acknowledge(long id, String durableName, Frontier cursor) implements ClientFrame {}

  /** {@link ServerFrame.DurableFound} or {@code NOT_FOUND} follows. From version 3 on. */
  @Tag(54)
  record FindDurable(long id, String durableName) implements ClientFrame {}

  /**
   * Deletes a durable subscription, unless {@code identity} is deleted already, so that a late
   * request spares its successor. {@code Done} follows. From version 3 on.
   */
  @Tag(55)
  record DeleteGeneration(long id, String durableName, DurableIdentity identity)
      implements ClientFrame {}

  /** Deletes a durable subscription: {@code Done} or {@code NOT_FOUND}. */
  @Tag(8)
  record DeleteDurable(long id, String durableName) implements ClientFrame {}

  /** Joins a group. {@link ServerFrame.Members} follows at first and after each change. */
  @Tag(9)
  record JoinGroup(long id, String group, String name) implements ClientFrame {}

  /** {@code Done} follows when {@code token} is stable, however long that takes. */
  @Tag(10)
  record AwaitStable(long id, Frontier token) implements ClientFrame {}

  /** {@link ServerFrame.Compared} follows as soon as the server can decide. */
  @Tag(11)
  record Compare(long id, Frontier first, Frontier second) implements ClientFrame {}

  /**
   * Asks for the cursor before the messages that were accepted from {@code timeMillis} on. {@link
   * ServerFrame.CurrentFrontier} follows. It needs {@link ClientProtocol#INVESTIGATION_VERSION}.
   */
  @Tag(111)
  record FindCursor(long id, long timeMillis) implements ClientFrame {}

  /** {@link ServerFrame.Compacted} follows at once. */
  @Tag(12)
  record Compact(long id, Frontier token) implements ClientFrame {}

  /** {@link ServerFrame.Json} follows, with the server's status. */
  @Tag(13)
  record GetStatus(long id) implements ClientFrame {}

  /**
   * An administrative command, which needs administrator credentials. {@link ServerFrame.Json}
   * follows.
   */
  @Tag(14)
  record Admin(long id, String requestJson) implements ClientFrame {}

  /**
   * Accepts a {@link ServerFrame.StripeOffer}, as the only frame after the handshake of a new
   * connection. From then on the server closes both connections when either ends.
   */
  @Tag(30)
  record JoinStripe(String key) implements ClientFrame {}

  private static void checkRun(long session, long firstSequence, int count) {
    if (session < 1
        || firstSequence < 1
        || count < 1
        || firstSequence > Frontier.MAX_SEQUENCE - count) {
      throw new IllegalArgumentException(
          "session %d, firstSequence %d and count %d must be in 1..2^61"
              .formatted(session, firstSequence, count));
    }
  }

  /**
   * Asks whether a client of {@code currentServer} can move here without harm: this server accepts
   * sends, does not lag, has that one in its view or as a live site peer, and has the history after
   * {@code cursors}. {@code Done} or {@code UNAVAILABLE} follows.
   *
   * @param waiting whether {@code currentServer} has not delivered a cursor. This server must then
   *     have delivered {@code cursors}, and may lag or refuse sends.
   */
  @Tag(50)
  record CheckMove(long id, String currentServer, List<Frontier> cursors, boolean waiting)
      implements ClientFrame {
    /** A frame has space for only one cursor of the largest size. */
    public static final int MAX_CURSOR_COUNT = 1;
  }

  /** Where a subscription starts. The ordinal is the wire value. */
  enum StartPosition {
    /** At the cluster's first message. If that is trimmed, the result is {@code CURSOR_TRIMMED}. */
    BEGINNING,
    LATEST,
    AFTER_CURSOR,
    /** At the oldest retained message. */
    EARLIEST
  }
}
