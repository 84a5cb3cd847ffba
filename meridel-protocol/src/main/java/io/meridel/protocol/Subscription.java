package io.meridel.protocol;

import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what a server has delivered, once and in causal order. The caller filters by subject. */
public interface Subscription {
  /**
   * Returns the next event, or null until {@link NodeListener#onDelivered} is next called. Null
   * means that all events of the records before {@link #getJournalIndex} have been returned.
   */
  @Nullable Event poll();

  /**
   * Reads the batch of {@code messages}, which {@link #poll} has returned. Only the last event's is
   * kept from being freed. {@code callback} runs at once or later and borrows the batch. It gets
   * null if the batch was freed or is being repaired.
   */
  void readBatch(Messages messages, Consumer<@Nullable Batch> callback);

  /**
   * Lends the batch of {@code messages} until the next call to the node, if one lookup finds it in
   * memory. After null the caller uses {@link #readBatch}.
   */
  default @Nullable Batch findCachedBatch(Messages messages) {
    return null;
  }

  /** Returns whether the batch of {@code messages} is damaged here, and no other server has it. */
  default boolean isUnobtainable(Messages messages) {
    return false;
  }

  /** Returns whether its batches come from spill files, and so are shared with no other reader. */
  default boolean isReadingSpillFiles() {
    return false;
  }

  /**
   * Returns whether {@link #poll} has no event until a read of spill files ends. {@code callback}
   * then runs once after that read, in place of any earlier one.
   */
  default boolean awaitSpillRead(Runnable callback) {
    return false;
  }

  /** Returns an upper bound of the size of the batch that {@link #readBatch} would pass. */
  default int estimateBatchBytes(Messages messages) {
    return MessageLimits.MAX_BATCH_BYTES;
  }

  /** Returns whether the events so far amount to exactly what the server has delivered. */
  boolean isAtHead();

  /** Returns the cursor after the events so far. */
  Frontier getCursor();

  /** Returns why the last {@link #poll} could not start after the cursor, or null if it could. */
  default @Nullable Wait getWait() {
    return null;
  }

  /**
   * Returns the index of the next journal record to read. The last event came from an earlier one.
   */
  long getJournalIndex();

  /**
   * Returns where another reader can take over, or null inside a journal record, before the start,
   * and with views.
   */
  @Nullable Position findPosition();

  /** Notes that the subscriber's events wait {@code lagMicros} in queues after they are polled. */
  void reportLag(long lagMicros);

  /** Sets how many subscribers share the events, which weighs the lag in the pacing of merges. */
  default void setSubscriberCount(int count) {}

  /** Lets the history floor pass this subscription although it reads, as spill files back it. */
  default void allowTrimming() {}

  void close();

  /**
   * The server has not delivered all of the start cursor.
   *
   * @param permanent whether no server has the missing messages, so that the subscription must fail
   */
  record Wait(String reason, boolean permanent) {}

  /**
   * A subscriber's state between two journal records. Its next events are those of a subscription
   * after {@code prefix}, less what it covers.
   *
   * @param prefix the deliveries before {@code journalIndex}
   * @param cursor the subscriber's cursor, which covers {@code prefix}
   * @param coveredEndIndex a journal index from which on the subscriber covers nothing
   */
  record Position(
      long journalIndex,
      Frontier prefix,
      Frontier cursor,
      Frontier covered,
      Map<ProducerId, Long> coveredMarks,
      long coveredEndIndex) {
    /**
     * Returns whether the subscriber has the message {@code id}, by the copy at this position or by
     * another.
     */
    public boolean coversMessage(long stream, long sequence, MessageId id) {
      return covered.get(stream) >= sequence
          || coveredMarks.getOrDefault(id.producer(), 0L) >= id.sequence();
    }
  }

  /** Where a subscription starts. */
  sealed interface Start {
    /** The error for a subscriber that asked for all messages. */
    String GAP_MESSAGE =
        "the oldest messages were trimmed from this server's log, so a subscription cannot start at the beginning; choose earliest (startAtEarliest: the oldest retained message, after a gap event), latest (startAtLatest) or a cursor (startAfter)";

    /** Returns whether trimming moved this start to {@code cursor}. */
    default boolean isGap(Frontier cursor) {
      return this instanceof Earliest && !cursor.isEmpty();
    }

    /** At the oldest retained message. */
    record Earliest() implements Start {}

    /** After what the server has delivered. */
    record Latest() implements Start {}

    /** After a cursor from any server. No event comes until this server has delivered all of it. */
    record After(Frontier cursor) implements Start {}
  }

  /** One step of a subscription. */
  sealed interface Event {}

  /**
   * Consecutive messages of the batch that {@link #readBatch} returns. The cursor after the message
   * at stream sequence {@code s} is {@code cursorBefore.advance(stream, s)}.
   *
   * @param viewId the view in which they are delivered. If the batch's view differs from both this
   *     and {@code nextViewId}, the messages are recovered.
   * @param nextViewId the view that the server was changing to, or {@code viewId}
   * @param deliveredAtMillis a wall-clock time at which this server had delivered them
   */
  record Messages(
      long stream,
      long firstSequence,
      int count,
      Frontier cursorBefore,
      long viewId,
      long nextViewId,
      long deliveredAtMillis)
      implements Event {}

  /**
   * A view. A transitional view has the id of the regular view that follows it.
   *
   * @param members sorted server names
   * @param partial whether the subscription started after some message of this regular view
   */
  record ViewChange(
      boolean transitional, long viewId, List<String> members, boolean partial, Frontier cursor)
      implements Event {}

  /**
   * Messages that an operator declared lost. Their successors follow without them. The message
   * {@code position} reports the loss.
   */
  record Lost(LostRange range, Frontier position, Frontier cursor) implements Event {}

  /** The last event: messages after the cursor are no longer on this server. */
  record Trimmed(Frontier earliestCursor) implements Event {}
}
