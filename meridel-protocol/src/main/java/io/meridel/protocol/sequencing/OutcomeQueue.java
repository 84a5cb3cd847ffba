package io.meridel.protocol.sequencing;

import io.meridel.protocol.Publisher;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports a session's stored runs in order, each with the first copies of its resent messages. The
 * position of a resend can be after a successor of its first copy. Each reported token follows the
 * client's previous one.
 */
final class OutcomeQueue {
  /**
   * The longest that consecutive resends wait in all. A first copy can be anywhere in the journal.
   */
  private static final long MAX_WAIT_MICROS = Context.SECOND;

  private record Outcome(Publisher.Stored stored, FirstCopySearch.@Nullable Request request) {}

  private final Context context;
  private final FirstCopySearch search;
  private final Publisher.Listener listener;
  private final ArrayDeque<Outcome> outcomes = new ArrayDeque<>(1);

  /** When the oldest outcome became the oldest. */
  private long waitStartedAt;

  private long previousWaitMicros;
  private Frontier previousToken;

  OutcomeQueue(Context context, FirstCopySearch search, Publisher.Listener listener) {
    this.context = context;
    this.search = search;
    this.listener = listener;
    this.previousToken = listener.getPreviousOutcomeToken();
  }

  /**
   * {@code searchCount} is 0, or the number of the run's messages that this server has delivered.
   */
  void addOutcome(Publisher.Stored stored, int searchCount) {
    if (outcomes.isEmpty()) {
      waitStartedAt = context.getNow();
    }
    outcomes.add(
        new Outcome(stored, searchCount == 0 ? null : search.startRequest(stored, searchCount)));
  }

  /** Reports the outcomes whose searches have ended. Returns whether none remains. */
  boolean reportOutcomes() {
    while (!outcomes.isEmpty()) {
      FirstCopySearch.Request request = outcomes.element().request();
      long waitMicros = previousWaitMicros + context.getAge(waitStartedAt);
      if (request != null && !request.isDone() && waitMicros <= MAX_WAIT_MICROS) {
        return false;
      }
      List<FirstCopy> copies = request == null ? List.of() : request.takeCopies();
      boolean resent = request != null && !(copies.isEmpty() && request.hasFoundAll());
      previousWaitMicros = resent ? waitMicros : 0;
      waitStartedAt = context.getNow();
      Publisher.Stored stored =
          search.attachOrderedCopies(outcomes.remove().stored(), copies, previousToken);
      previousToken = stored.getLastToken();
      listener.onStored(stored);
    }
    return true;
  }

  void discardOutcomes() {
    for (Outcome outcome : outcomes) {
      if (outcome.request() != null) {
        outcome.request().takeCopies();
      }
    }
    outcomes.clear();
  }
}
