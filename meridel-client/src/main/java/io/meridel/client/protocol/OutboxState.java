package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The relay's record in an outbox, whose messages have consecutive positions from 1. Those up to
 * {@code progress} have outcomes, those up to the last assignment have an id and a fixed past, and
 * the rest have never been transmitted.
 *
 * @param producer the producer of all assigned messages
 * @param assignments ascending, and all above {@code progress}
 */
public record OutboxState(Progress progress, Producer producer, List<Assignment> assignments) {
  private static final int MAX_ASSIGNMENT_COUNT = 4;

  public static final OutboxState EMPTY =
      new OutboxState(
          new Progress(0, Frontier.EMPTY, Frontier.EMPTY, OutboxEntryMarks.EMPTY),
          new Producer(new ProducerId(0, 0), "", 0, Frontier.EMPTY),
          List.of());

  /**
   * The outcomes up to {@code position}.
   *
   * @param token the token of the last stored message
   * @param retainedToken the token of the last stored run with a retained message
   */
  public record Progress(
      long position, Frontier token, Frontier retainedToken, OutboxEntryMarks entryMarks) {
    public Progress withPosition(long newPosition) {
      return new Progress(newPosition, token, retainedToken, entryMarks);
    }
  }

  /**
   * One producer id, before its binding to {@code user}.
   *
   * @param basePosition a message's position less its sequence number
   * @param replacedToken covers the retained messages of the outbox's earlier ids. Numbers order
   *     only the messages of one id.
   */
  public record Producer(ProducerId id, String user, long basePosition, Frontier replacedToken) {}

  /**
   * The messages after the previous assignment follow {@code dependency}, and replace none of it.
   */
  public record Assignment(long lastPosition, Frontier dependency) {}

  public long getAssignedPosition() {
    return assignments.isEmpty()
        ? progress.position
        : assignments.get(assignments.size() - 1).lastPosition;
  }

  /** Servers bind an id to its user, so another user's resends would not count as duplicates. */
  void checkUser(String user) throws IOException {
    if (!assignments.isEmpty() && !producer.user.equals(user)) {
      throw new IOException(
          "the outbox has unconfirmed messages of user '%s'; connect as that user, not as '%s', until they are stored"
              .formatted(producer.user, user));
    }
  }

  Frontier getDependency(long position) {
    return assignments.stream()
        .filter(assignment -> assignment.lastPosition >= position)
        .findFirst()
        .orElseThrow()
        .dependency;
  }

  OutboxState withProgress(Progress newProgress) {
    return new OutboxState(
        newProgress,
        producer,
        assignments.stream().filter(open -> open.lastPosition > newProgress.position).toList());
  }

  /**
   * Passes over the message at the position of {@code newProgress}. An assignment omits what the
   * earlier ones depend on, and no outcome implies this one's dependency, so the next one takes it.
   */
  OutboxState withDiscard(Progress newProgress) {
    List<Assignment> remaining = new ArrayList<>(withProgress(newProgress).assignments);
    if (!remaining.isEmpty()) {
      Assignment next = remaining.get(0);
      remaining.set(
          0,
          new Assignment(
              next.lastPosition, next.dependency.join(getDependency(newProgress.position))));
    }
    return new OutboxState(newProgress, producer, List.copyOf(remaining));
  }

  /** Numbers the messages without an outcome from 1, under {@code id}. */
  OutboxState withProducer(ProducerId id, String user) {
    return new OutboxState(
        progress, new Producer(id, user, progress.position, progress.retainedToken), assignments);
  }

  /** At the limit the last assignment grows. A resend may follow more than its first copy did. */
  OutboxState withAssignment(long lastPosition, Frontier dependency) {
    List<Assignment> extended = new ArrayList<>(assignments);
    Frontier merged =
        extended.size() < MAX_ASSIGNMENT_COUNT
            ? Frontier.EMPTY
            : extended.remove(extended.size() - 1).dependency;
    extended.add(new Assignment(lastPosition, dependency.join(merged)));
    return new OutboxState(progress, producer, List.copyOf(extended));
  }
}
