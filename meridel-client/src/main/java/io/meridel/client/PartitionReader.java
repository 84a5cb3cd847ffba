package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.SubjectLevels;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads those partitions of a member that are at one cursor, as one ordinary subscription. The
 * monitor of the {@link ExchangeTable} guards its position.
 */
final class PartitionReader implements SubscriptionListener {
  final List<Assignment> assignments;
  final boolean hasOwnCursor;
  private final ConsumerMember member;
  private final @Nullable Assignment[] assignmentsByPartition;
  private final SubjectLevels levels = new SubjectLevels();
  private final ClientSubscription subscription;

  /** Covers the messages that the listener has got, the present one included. */
  private Supplier<Frontier> position;

  /** The subscription's cursor, which advances by frames, when {@link #position} was set. */
  private Frontier frameCursor = Frontier.EMPTY;

  /** Set by the first event, which shows that the server has delivered the start. */
  private volatile boolean advanced;

  PartitionReader(
      ConsumerMember member,
      List<Assignment> assignments,
      Frontier start,
      boolean hasOwnCursor,
      Function<SubscriptionListener, ClientSubscription> subscriptionFactory) {
    this.member = member;
    this.assignments = assignments;
    this.hasOwnCursor = hasOwnCursor;
    position = () -> start;
    assignmentsByPartition = new Assignment[member.partitioning.partitionCount()];
    assignments.forEach(
        assignment -> assignmentsByPartition[assignment.getPartition()] = assignment);
    subscription = subscriptionFactory.apply(this);
  }

  void takeAssignments() {
    for (Assignment assignment : assignments) {
      assignment.detachReader();
      assignment.reader = this;
      assignment.ownCursor = null;
    }
  }

  void start() {
    subscription.startInBackground();
  }

  void close() {
    subscription.close();
  }

  /** Returns whether it reads exactly {@code expected}. */
  boolean isReading(List<Assignment> expected) {
    return expected.size() == assignments.size()
        && new HashSet<>(expected).containsAll(assignments)
        && assignments.stream().allMatch(assignment -> equals(assignment.reader));
  }

  boolean hasAdvanced() {
    return advanced;
  }

  @SuppressWarnings("ReferenceEquality")
  Supplier<Frontier> getPosition() {
    Frontier processed = advanced ? subscription.getProcessedCursor() : frameCursor;
    if (processed != frameCursor) {
      frameCursor = processed;
      position = () -> processed;
    }
    return position;
  }

  @Override
  public void onMessage(Message message) {
    advanced = true;
    Assignment assignment =
        assignmentsByPartition[message.readLevels(levels).computePartition(member.partitioning)];
    if (assignment != null) {
      if (!member.borrowMessages) {
        message.copyContent();
      }
      member.callbacks.run(() -> deliverMessage(message, assignment));
    }
  }

  @Override
  public void onLost(LostRange range, Token cursor) {
    member.callbacks.reportLoss(range, cursor);
  }

  @Override
  public void onWaiting(String reason) {
    member.callbacks.run(() -> member.listener.onWaiting(reason));
  }

  @Override
  public void onDrained() {
    advanced = true;
    member.callbacks.reportDrained();
  }

  @Override
  public void onError(MeridelException error) {
    member.onReaderFailed(error);
  }

  private void deliverMessage(Message message, Assignment assignment) {
    synchronized (member.table) {
      if (!member.awaitValidLease(() -> equals(assignment.reader))) {
        return;
      }
      assignment.markDelivered(message);
      frameCursor = subscription.getProcessedCursor();
      position = () -> message.getCursor().frontier();
    }
    member.callbacks.deliverMessage(message, assignment);
    member.acknowledgeIfAutomatic(message, assignment);
  }
}
