package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.Token;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One period in which a member of a consumer group owns one partition. It is thread-safe: the
 * monitor of the client's {@link ExchangeTable} guards it.
 */
public final class Assignment {
  /** The states in their order. Each of them may lead to {@link #LOST}. */
  enum State {
    /** Until {@link ConsumerListener#onAssigned} has returned. */
    STARTING,
    READING,
    /** Until {@link ConsumerListener#onRevoked} has returned. */
    REVOKING,
    /** Until its messages are acknowledged. */
    RELEASING,
    RELEASED,
    LOST
  }

  private final ConsumerMember member;
  private final int partition;
  private final long epoch;
  private final boolean contested;

  State state = State.STARTING;
  long releaseDeadlineNanos;

  /** The last cursor that the server was sent, or has given. */
  Frontier reportedCursor;

  /** Whether the listener knows that it is contested, and the server has not been told that. */
  boolean confirmsContest;

  /** Null while no reader passes its messages on. */
  @Nullable PartitionReader reader;

  /** The app's cursor, until a reader starts after it. */
  @Nullable Frontier ownCursor;

  /** Covers no unacknowledged message of the partition. */
  private Supplier<Frontier> acknowledgedCursor;

  /** The last message that the listener got, until that is acknowledged. */
  private @Nullable Message unacknowledged;

  Assignment(ConsumerMember member, int partition, PartitionCursor start) {
    this.member = member;
    this.partition = partition;
    epoch = start.epoch();
    contested = start.isContested();
    reportedCursor = start.cursor();
    acknowledgedCursor = start::cursor;
  }

  /** Returns the partition, counted from 0. */
  public int getPartition() {
    return partition;
  }

  /**
   * Returns a number that is above those of the partition's earlier assignments. Across a split,
   * both sides' epochs are valid at once, and the one after the heal is above both.
   */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns whether the partition had two owners before this assignment, as across a split. Each of
   * them may have acted without the other's messages.
   */
  public boolean isContested() {
    return contested;
  }

  /**
   * Returns whether it has ended without a handover: the connection failed, or the member was too
   * slow. Another member may already have the partition.
   */
  public boolean isLost() {
    synchronized (member.table) {
      return state == State.LOST;
    }
  }

  /**
   * Acknowledges {@code message} and the earlier messages of this partition. The future completes
   * once that is stored. It fails with {@code CONFLICT} if the assignment ends first.
   *
   * @throws IllegalArgumentException if the message came with another assignment
   */
  public CompletableFuture<@Nullable Void> acknowledge(Message message) {
    if (!equals(message.assignment)) {
      throw new IllegalArgumentException(message + " did not come with " + this);
    }
    synchronized (member.table) {
      if (state == State.RELEASED || state == State.LOST) {
        return CompletableFuture.failedFuture(createEndedError());
      }
      markAcknowledged(message);
      return member.awaitNextReport(this);
    }
  }

  /**
   * Delivers again the unacknowledged messages, the present one included, except those that {@code
   * cursor} covers. An app that commits cursors with its own data calls this in {@link
   * ConsumerListener#onAssigned}, and when its compare-and-set finds another cursor. The partition
   * then waits until the server has delivered that cursor.
   */
  public void resumeAfter(Token cursor) {
    Frontier frontier = cursor.requireCluster(member.clusterId);
    synchronized (member.table) {
      if (state == State.STARTING || state == State.READING) {
        ownCursor = ownCursor == null ? frontier : ownCursor.join(frontier);
      }
      detachReader();
      unacknowledged = null;
      member.regroupReaders();
    }
  }

  @Override
  public String toString() {
    return "Assignment[partition=" + partition + ", epoch=" + epoch + "]";
  }

  static MeridelException createEndedError() {
    return new MeridelException(
        ErrorCode.CONFLICT,
        "the assignment has ended, and the partition's next owner gets the message again");
  }

  /** Returns false if it has ended before the listener could be told of it. */
  boolean awaitStart() {
    synchronized (member.table) {
      return member.awaitValidLease(() -> state == State.STARTING);
    }
  }

  boolean isIdle() {
    return unacknowledged == null;
  }

  /** An idle partition also passes the messages of its reader's other partitions. */
  Supplier<Frontier> getAcknowledgedCursor() {
    if (unacknowledged == null && reader != null && reader.hasAdvanced()) {
      acknowledgedCursor = reader.getPosition();
    }
    return acknowledgedCursor;
  }

  /** Precedes the move of the reader's position to {@code message}. */
  void markDelivered(Message message) {
    acknowledgedCursor = getAcknowledgedCursor();
    unacknowledged = message;
    message.assignment = this;
  }

  void markAcknowledged(Message message) {
    if (unacknowledged != null) {
      acknowledgedCursor = () -> message.getCursor().frontier();
      unacknowledged = message.equals(unacknowledged) ? null : unacknowledged;
    }
  }

  void detachReader() {
    acknowledgedCursor = getAcknowledgedCursor();
    reader = null;
  }
}
