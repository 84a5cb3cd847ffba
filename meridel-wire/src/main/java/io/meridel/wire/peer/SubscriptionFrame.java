package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame about the copies of a durable subscription. */
public sealed interface SubscriptionFrame extends PeerFrame {
  /**
   * The client that is attached to a server's copy.
   *
   * @param number is higher for a newer client, and 0 for none
   * @param starting whether the client attaches for the first time, and does not read yet
   */
  record AttachedClient(long number, boolean starting) {
    public static final AttachedClient NONE = new AttachedClient(0, false);
  }

  /**
   * Reports the sender's {@code copy}, and asks what the receiver knows of its subscription. A
   * receiver with a copy answers once it has stored the cursor.
   *
   * @param handsOver asks a receiver without a copy to create one, if it has all the messages
   */
  @Tag(58)
  record CursorQuery(
      long queryId, ControlRecord.DurableCopy copy, boolean handsOver, AttachedClient client)
      implements SubscriptionFrame {
    /** A query that leaves the receiver's client attached. */
    public CursorQuery(long queryId, ControlRecord.DurableCopy copy, boolean handsOver) {
      this(queryId, copy, handsOver, AttachedClient.NONE);
    }
  }

  /**
   * The copy {@code id} is {@code deleted}, or other copies have acknowledged {@code ranges}.
   *
   * @param stored whether the sender has a copy, and has synced the cursor of the query
   * @param complete whether the sender has a copy with all unacknowledged messages
   * @param deletions the deletion that covers the copy, if there is one
   * @param limits the last change of the subscription's limit, if there is one
   */
  @Tag(59)
  record CursorAnswer(
      long queryId,
      String name,
      long id,
      List<DurableRange> ranges,
      boolean deleted,
      boolean stored,
      boolean complete,
      List<ControlRecord.DurableDeletion> deletions,
      List<ControlRecord.DurableLimit> limits,
      AttachedClient client)
      implements SubscriptionFrame {}

  /**
   * Asks for the next matches of {@code copy} that {@code limit} covers and {@code cursor} does
   * not.
   *
   * @param previousQueryId the query whose whole answer the sender has read, or none
   */
  @Tag(60)
  record MatchQuery(
      long queryId,
      long previousQueryId,
      ControlRecord.DurableCopy copy,
      Frontier cursor,
      Frontier limit)
      implements SubscriptionFrame {}

  /**
   * Answers a {@link MatchQuery}.
   *
   * @param entries encoded entries of a spill file, in causal order
   * @param cursor the cursor after them, which the query's limit covers
   */
  @Tag(61)
  record MatchPage(long queryId, MatchStatus status, List<byte[]> entries, Frontier cursor)
      implements SubscriptionFrame {
    public static MatchPage createFailure(long queryId, MatchStatus status) {
      return new MatchPage(queryId, status, List.of(), Frontier.EMPTY);
    }
  }

  /** The result of a {@link MatchQuery}. */
  enum MatchStatus {
    READ,
    /** A later query may succeed. */
    UNAVAILABLE,
    /**
     * The sender has a needed message only as a resend outside the limit, or its copy has filled
     * the log before the limit was delivered.
     */
    INCOMPLETE
  }
}
