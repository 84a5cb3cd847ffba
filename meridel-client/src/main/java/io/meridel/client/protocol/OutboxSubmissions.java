package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The published entries that the store does not have yet. They wait for the server's frontier, so
 * that one write stores them with their ids, unless the caller releases them first. Like a message
 * without an outbox, a retained one replaces the values in that frontier.
 */
final class OutboxSubmissions {
  private final Deque<Submission> submissions = new ArrayDeque<>();

  private static final class Submission {
    OutboxEntry entry;
    boolean answered;
    boolean released;
    OutboxDependencies.@Nullable Query query;

    Submission(OutboxEntry entry) {
      this.entry = entry;
    }

    boolean needsAnswer() {
      return !answered && !released;
    }

    void includeReplacedValues(Frontier frontier) {
      if (needsAnswer() && entry.hasRetained()) {
        entry = entry.joinToken(frontier);
      }
    }
  }

  void addEntry(OutboxEntry entry) {
    submissions.add(new Submission(entry));
  }

  boolean isEmpty() {
    return submissions.isEmpty();
  }

  boolean needsAnswer() {
    return submissions.stream().anyMatch(Submission::needsAnswer);
  }

  void onQuery(OutboxDependencies.Query query) {
    submissions.forEach(submission -> submission.query = query);
  }

  void onAnswer(OutboxDependencies.Query query, Frontier answer) {
    for (Submission submission : submissions) {
      if (query.equals(submission.query)) {
        submission.includeReplacedValues(answer);
        submission.answered = true;
      }
    }
  }

  /** Releases all, or only those before the first retained entry that has no answer. */
  void releaseEntries(boolean all, Frontier lastFrontier) {
    for (Submission submission : submissions) {
      if (!all && submission.needsAnswer() && submission.entry.hasRetained()) {
        return;
      }
      submission.includeReplacedValues(lastFrontier);
      submission.released = true;
    }
  }

  List<OutboxEntry> listAnsweredEntries() {
    return listPrefix(submission -> submission.answered);
  }

  List<OutboxEntry> listReleasedEntries() {
    return listPrefix(submission -> submission.released);
  }

  OutboxEntry removeOldest() {
    return submissions.remove().entry;
  }

  void clear() {
    submissions.clear();
  }

  private List<OutboxEntry> listPrefix(Predicate<Submission> condition) {
    return submissions.stream().takeWhile(condition).map(submission -> submission.entry).toList();
  }
}
