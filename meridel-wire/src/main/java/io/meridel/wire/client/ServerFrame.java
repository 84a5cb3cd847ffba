package io.meridel.wire.client;

import io.meridel.wire.Batch;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Codec;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.message.MessageLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A frame from a server to a client; see {@link ClientFrame} for the rules about ids. */
public sealed interface ServerFrame {
  Codec<ServerFrame> CODEC = Codec.derive(ServerFrame.class);

  /** Returns the bytes that follow the encoded fields, which a queue must retain, or null. */
  default @Nullable SharedBuffer getAttachment() {
    return null;
  }

  /** A frame that concerns one request, subscription or membership. */
  interface Reply {
    long id();
  }

  /** A frame that consumes a subscription's credit. */
  interface SubscriptionEvent extends Reply {
    /** The cost of an event apart from its attachment. */
    int BASE_COST_BYTES = 512;

    @Nullable SharedBuffer getAttachment();

    /** Returns the subscription's cursor after this event. */
    Frontier computeCursorAfter();

    default int computeCostBytes() {
      SharedBuffer attachment = getAttachment();
      return BASE_COST_BYTES + (attachment == null ? 0 : attachment.size());
    }
  }

  /** Accepts a {@link ClientFrame.Hello}. A server that is still catching up accepts too. */
  @Tag(1)
  record Welcome(
      int version,
      long clusterId,
      String server,
      String site,
      MessageLimits limits,
      int publishWindowBytes)
      implements ServerFrame {}

  /** Answers a ping. It passes through the protocol thread, so it proves that thread is live. */
  @Tag(2)
  record Pong() implements ServerFrame {}

  /**
   * Ends {@code id}. With {@link ClientProtocol#CONNECTION_ID}, the server then closes the
   * connection.
   */
  @Tag(3)
  record Failure(long id, ErrorCode code, String message) implements ServerFrame, Reply {}

  /**
   * The oldest run of {@code session} that had no outcome is on two disks. Its message at index
   * {@code i} has the token {@code dependencies.advance(stream, streamSequence + i)}, which implies
   * the token that the run was sent with.
   */
  @Tag(4)
  record Stored(
      long session,
      long firstSequence,
      int count,
      long stream,
      long streamSequence,
      Frontier dependencies,
      List<String> storedOn,
      boolean held)
      implements ServerFrame {}

  /**
   * {@code session} appended nothing from the run at {@code firstSequence} on, and ignores further
   * runs. Earlier runs still get their outcomes, and one of them may be refused too.
   */
  @Tag(5)
  record Refused(long session, long firstSequence, RefusalReason reason) implements ServerFrame {}

  /**
   * Precedes the outcome of a resent run. The app gets the tokens of {@code copy} for those
   * messages, and the outcome's own position still orders the producer's next run.
   */
  @Tag(71)
  record FirstCopyFound(FirstCopy copy) implements ServerFrame {}

  /**
   * The server is working on the connection's runs. It repeats this while their outcomes are late.
   *
   * @param windowBytes a lower publish window while runs wait for admission, else 0. Each stored
   *     run raises it by the run's size.
   */
  @Tag(42)
  record PublishWaiting(int windowBytes) implements ServerFrame {}

  /**
   * What the server had delivered after it received {@link ClientFrame.GetFrontier}.
   *
   * @param complete whether the server is ready and in the roster, and {@code frontier} also
   *     follows the query's previous servers. Otherwise the session must name those in its {@link
   *     ClientFrame.DeclareUnknownPast}.
   */
  @Tag(62)
  record SessionFrontier(long session, Frontier frontier, boolean complete)
      implements ServerFrame {}

  /** Answers {@link ClientFrame.GetCurrentFrontier} in the same way. */
  @Tag(63)
  record CurrentFrontier(long id, Frontier frontier) implements ServerFrame, Reply {}

  /**
   * Precedes the other replies to a durable subscription. From version 3 on.
   *
   * @param attachmentNumber is higher for a client that first attached later
   * @param filtersHash identifies the filters in {@link ClientFrame.AcknowledgeDurable}
   * @param skipped the messages that the client's acknowledgements do not cover
   */
  @Tag(52)
  record DurableAttached(
      long id, DurableIdentity identity, long attachmentNumber, long filtersHash, Frontier skipped)
      implements ServerFrame, Reply {}

  /** The member owns some partitions from now on, and reads them after their cursor. */
  @Tag(100)
  record PartitionsAssigned(long id, PartitionCursor assignment) implements ServerFrame, Reply {}

  /** Asks the member to stop reading {@code partitions}, and to release them. */
  @Tag(101)
  record PartitionsRevoked(long id, List<Integer> partitions) implements ServerFrame, Reply {}

  /** The cursors of the oldest unanswered {@link ClientFrame.AcknowledgePartitions} are stored. */
  @Tag(102)
  record PartitionsAcknowledged(long id) implements ServerFrame, Reply {}

  /** Answers {@link ClientFrame.RenewMembership}. */
  @Tag(103)
  record MembershipRenewed(long id, long clientTime) implements ServerFrame, Reply {}

  /** Answers {@link ClientFrame.FindDurable}. */
  @Tag(53)
  record DurableFound(long id, DurableIdentity identity) implements ServerFrame, Reply {}

  /** Accepts a subscription, which starts after {@code cursor}. */
  @Tag(6)
  record Subscribed(long id, Frontier cursor) implements ServerFrame, Reply {}

  /**
   * Replaces {@link Subscribed} for {@code EARLIEST}, if the messages up to {@code cursor} were
   * trimmed.
   */
  @Tag(50)
  record SubscribedAfterGap(long id, Frontier cursor) implements ServerFrame, Reply {}

  /**
   * Says why the server has not delivered all of a subscription's cursor: before {@link
   * Subscribed}, after each change, and with an empty {@code reason} at the end. From version 2 on.
   */
  @Tag(51)
  record Waiting(long id, String reason) implements ServerFrame, Reply {}

  /**
   * Consecutive messages, all of which match, with the whole batch that holds them as it is stored.
   * The cursor after stream sequence {@code s} is {@code cursorBefore.advance(stream, s)}.
   *
   * @param viewId the view in which they are delivered. They are recovered if the batch's view is
   *     neither this nor {@code nextViewId}.
   */
  @Tag(7)
  record BatchDelivery(
      long id,
      long stream,
      long firstSequence,
      int count,
      Frontier cursorBefore,
      long viewId,
      long nextViewId,
      Batch batch)
      implements ServerFrame, SubscriptionEvent {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public Frontier computeCursorAfter() {
      return cursorBefore.advance(stream, firstSequence + count - 1);
    }
  }

  /**
   * The matching messages among consecutive messages of one batch. Tokens and cursors follow as for
   * {@link BatchDelivery}; {@code site} and {@code dependencies} are from the batch's header.
   *
   * @param lastSequence the stream sequence of the last message examined, matching or not
   * @param messages one or more, ascending
   * @param block an uncompressed message block of exactly those messages. Since release 0.4.0, the
   *     batch's timestamp (64 bits) and their {@code MessageUsers} follow the last payload.
   */
  @Tag(8)
  record FilteredDelivery(
      long id,
      long stream,
      long lastSequence,
      Frontier cursorBefore,
      long viewId,
      boolean recovered,
      String site,
      Frontier dependencies,
      List<SelectedMessage> messages,
      SharedBuffer block)
      implements ServerFrame, SubscriptionEvent {
    @Override
    public SharedBuffer getAttachment() {
      return block;
    }

    @Override
    public Frontier computeCursorAfter() {
      return cursorBefore.advance(stream, lastSequence);
    }
  }

  /**
   * A view, for a subscription that asked for views. {@code partial}: it started within the view.
   */
  @Tag(9)
  record ViewChange(
      long id,
      boolean transitional,
      long viewId,
      List<String> members,
      boolean partial,
      Frontier cursor)
      implements ServerFrame, SubscriptionEvent {
    @Override
    public @Nullable SharedBuffer getAttachment() {
      return null;
    }

    @Override
    public Frontier computeCursorAfter() {
      return cursor;
    }
  }

  /**
   * The cursor passed messages that do not match. Sent about once a second while that is all that
   * happens, so that the client does not later resume from a trimmed cursor.
   */
  @Tag(10)
  record Progress(long id, Frontier cursor) implements ServerFrame, SubscriptionEvent {
    @Override
    public @Nullable SharedBuffer getAttachment() {
      return null;
    }

    @Override
    public Frontier computeCursorAfter() {
      return cursor;
    }
  }

  /** The ids of the view's members at a state request. It precedes the other replies. */
  @Tag(68)
  record RetainedView(long id, List<Long> members) implements ServerFrame, Reply {}

  /**
   * An encoded {@code RetainedPage}. The pages up to the {@code last} one are the retained state
   * after exactly the messages that {@code cursor} covers. Only that page has the cursor.
   */
  @Tag(60)
  @SuppressWarnings("ArrayRecordComponent")
  record RetainedValues(long id, boolean last, Frontier cursor, byte[] page)
      implements ServerFrame, Reply {}

  /** The sorted members of a group that are in the server's view. */
  @Tag(11)
  record Members(long id, List<GroupMember> members) implements ServerFrame, Reply {}

  /** Completes a request that has no result. */
  @Tag(12)
  record Done(long id) implements ServerFrame, Reply {}

  /** How the first token relates to the second. */
  @Tag(13)
  record Compared(long id, CausalOrder order) implements ServerFrame, Reply {}

  /** A token with the same meaning and no more entries. */
  @Tag(14)
  record Compacted(long id, Frontier token) implements ServerFrame, Reply {}

  /** Completes a status or administrative request. */
  @Tag(15)
  record Json(long id, String text) implements ServerFrame, Reply {}

  /** Messages that an operator declared lost. It is sent whatever the subscription's filters. */
  @Tag(20)
  record Lost(long id, LostRange range, Frontier cursor) implements ServerFrame, SubscriptionEvent {
    @Override
    public @Nullable SharedBuffer getAttachment() {
      return null;
    }

    @Override
    public Frontier computeCursorAfter() {
      return cursor;
    }
  }

  /**
   * Invites a fast client to open one more connection and send {@link ClientFrame.JoinStripe} with
   * {@code key} on it. A client may ignore this.
   */
  @Tag(30)
  record StripeOffer(int index, String key) implements ServerFrame {}

  /** Stands for the next frame on the stripe with {@code index}. */
  @Tag(31)
  record Striped(int index) implements ServerFrame {}

  /** The position and name of one message in a {@link FilteredDelivery}. */
  record SelectedMessage(long streamSequence, ProducerId producer, long producerSequence) {}
}
