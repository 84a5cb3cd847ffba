package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The published entries that the store does not have yet. Like a message without an outbox, a
 * retained one replaces what its server has delivered, so it first waits for that answer.
 */
final class OutboxSubmissions {
  private final Deque<Submission> submissions = new ArrayDeque<>();

  private static final class Submission {
    OutboxEntry entry;
    boolean awaitsAnswer;
    OutboxDependencies.@Nullable Query query;

    Submission(OutboxEntry entry) {
      this.entry = entry;
      this.awaitsAnswer = entry.hasRetained();
    }

    void release(Frontier frontier) {
      if (awaitsAnswer) {
        awaitsAnswer = false;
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
    return submissions.stream().anyMatch(submission -> submission.awaitsAnswer);
  }

  void onQuery(OutboxDependencies.Query query) {
    submissions.forEach(submission -> submission.query = query);
  }

  void onAnswer(OutboxDependencies.Query query, Frontier answer) {
    submissions.stream()
        .filter(submission -> query.equals(submission.query))
        .forEach(submission -> submission.release(answer));
  }

  void releaseAll(Frontier frontier) {
    submissions.forEach(submission -> submission.release(frontier));
  }

  List<OutboxEntry> listReadyEntries() {
    return submissions.stream()
        .takeWhile(submission -> !submission.awaitsAnswer)
        .map(submission -> submission.entry)
        .toList();
  }

  OutboxEntry removeOldest() {
    return submissions.remove().entry;
  }

  void clear() {
    submissions.clear();
  }
}
