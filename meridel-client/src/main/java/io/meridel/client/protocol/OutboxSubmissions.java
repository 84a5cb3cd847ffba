package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
  /** A short write lets its runs reach the server while the next one proceeds. */
  private static final int MAX_WRITE_BYTES = 4 << 20;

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
    List<OutboxEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (Submission submission : submissions) {
      if (byteCount >= MAX_WRITE_BYTES || !condition.test(submission)) {
        break;
      }
      entries.add(submission.entry);
      byteCount += submission.entry.block().size();
    }
    return entries;
  }
}
