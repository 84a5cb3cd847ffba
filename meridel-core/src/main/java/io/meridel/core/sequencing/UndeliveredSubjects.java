package io.meridel.core.sequencing;

import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The retained messages that this server has acknowledged and not delivered, by the hash of their
 * subject. A later message of the subject follows them, and no other message waits for them.
 */
final class UndeliveredSubjects {
  private record Run(long lastSequence, List<Long> subjectHashes) {}

  private final StreamTable streams;
  private final Map<Long, Frontier> tokensBySubject = new HashMap<>();
  private final Map<Long, ArrayDeque<Run>> runsByStream = new HashMap<>();

  UndeliveredSubjects(StreamTable streams) {
    this.streams = streams;
  }

  /** Adds a run of {@code stream}, whose last message has {@code token}. */
  void addRun(long stream, Frontier token, List<Long> subjectHashes) {
    runsByStream
        .computeIfAbsent(stream, _ -> new ArrayDeque<>())
        .add(new Run(token.get(stream), subjectHashes));
    for (Long hash : subjectHashes) {
      tokensBySubject.merge(hash, token, (earlier, _) -> selectUndelivered(earlier).join(token));
    }
  }

  /** Returns what a frontier of this server's deliveries lacks of the messages of the subjects. */
  Frontier findTokens(Collection<Long> subjectHashes) {
    Frontier tokens = Frontier.EMPTY;
    for (Long hash : subjectHashes) {
      tokens = tokens.join(tokensBySubject.getOrDefault(hash, Frontier.EMPTY));
    }
    return selectUndelivered(tokens);
  }

  void removeDelivered() {
    runsByStream.forEach(
        (stream, runs) -> {
          long delivered = streams.get(stream).getDelivered();
          while (!runs.isEmpty() && runs.element().lastSequence() <= delivered) {
            runs.remove().subjectHashes().forEach(this::removeIfDelivered);
          }
        });
    runsByStream.values().removeIf(ArrayDeque::isEmpty);
  }

  private void removeIfDelivered(Long hash) {
    tokensBySubject.computeIfPresent(
        hash, (_, token) -> streams.covers(StreamState::getDelivered, token) ? null : token);
  }

  private Frontier selectUndelivered(Frontier token) {
    return streams.selectAbove(StreamState::getDelivered, token);
  }
}
