package io.meridel.protocol.subscription;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The messages that a subscriber has seen: those with any copy at or below its cursor.
 *
 * <p>Normally that is a prefix of this server's delivery order, and the journal's duplicate counts
 * say what to show. It is more while the subscriber resumes a cursor of another server or crosses a
 * view's cut. Then {@code covered} and the producer marks say what to skip.
 */
final class ShownSet {
  /** Consecutive unshown messages, with the cursor before them. */
  record Range(long firstSequence, int count, Frontier cursorBefore) {}

  private final StreamTable streams;
  private final Map<ProducerId, Long> shownMarks;
  private final NavigableMap<ProducerId, Long> deferredSequences = new TreeMap<>();
  private Frontier cursor;
  private Frontier covered;

  /**
   * {@code covered} and {@code shownMarks} are the results of {@link CursorLocator} for {@code
   * cursor}.
   */
  ShownSet(
      StreamTable streams, Frontier cursor, Frontier covered, Map<ProducerId, Long> shownMarks) {
    this.shownMarks = shownMarks;
    this.streams = streams;
    this.cursor = cursor;
    this.covered = covered;
  }

  Frontier getCursor() {
    return cursor;
  }

  Subscription.Position createPosition(long journalIndex, Frontier prefix, long coveredEndIndex) {
    return new Subscription.Position(
        journalIndex, prefix, cursor, covered, Map.copyOf(shownMarks), coveredEndIndex);
  }

  long getCoveredSequence(long stream) {
    return covered.get(stream);
  }

  boolean covers(DeliveredBatch batch) {
    return covered.get(batch.stream()) >= batch.lastSequence();
  }

  /**
   * Passes over a batch outside a cut. A later copy of its messages inside the cut is then shown.
   */
  void defer(DeliveredBatch batch) {
    long coveredSequence = covered.get(batch.stream());
    batch.forEachRun(
        (run, sequence, duplicateCount) -> {
          long shownCount = Math.max(duplicateCount, coveredSequence - sequence + 1);
          if (shownCount < run.count()) {
            deferredSequences.merge(run.producer(), run.firstSequence() + shownCount, Math::min);
          }
        });
  }

  /** Returns whether {@code batch} follows a deferred, unshown message of its first producer. */
  boolean followsDeferred(DeliveredBatch batch) {
    ProducerRun run = batch.runs().getFirst();
    ProducerId numberingKey = run.producer().getNumberingKey();
    // A named producer has an id for each message, and those sort directly after its key.
    for (var deferred = deferredSequences.ceilingEntry(numberingKey);
        deferred != null && deferred.getKey().getNumberingKey().equals(numberingKey);
        deferred = deferredSequences.higherEntry(deferred.getKey())) {
      if (precedesUnshown(deferred.getKey(), deferred.getValue(), run)) {
        return true;
      }
    }
    return false;
  }

  private boolean precedesUnshown(ProducerId id, long deferredSequence, ProducerRun run) {
    long shownMark = shownMarks.getOrDefault(id, 0L);
    return run.firstSequence() > deferredSequence
        && (NamedIds.isNamed(id) ? shownMark == 0 : run.firstSequence() > shownMark + 1);
  }

  /** Adds {@code batch} to the set, and returns its application messages that were not in it. */
  List<Range> show(DeliveredBatch batch) {
    long coveredSequence = covered.get(batch.stream());
    List<Range> ranges = new ArrayList<>(1);
    if (batch.duplicateCounts().isEmpty() && shownMarks.isEmpty() && deferredSequences.isEmpty()) {
      addRange(
          ranges,
          batch,
          Math.max(batch.firstSequence(), coveredSequence + 1),
          batch.lastSequence());
    } else {
      batch.forEachRun(
          (run, sequence, duplicateCount) -> {
            Long deferred = deferredSequences.get(run.producer());
            long firstUnshown = run.firstSequence() + duplicateCount;
            if (deferred != null) {
              firstUnshown = Math.max(run.firstSequence(), Math.min(firstUnshown, deferred));
            }
            firstUnshown = Math.max(firstUnshown, shownMarks.getOrDefault(run.producer(), 0L) + 1);
            long first =
                Math.max(sequence + firstUnshown - run.firstSequence(), coveredSequence + 1);
            addRange(ranges, batch, first, sequence + run.count() - 1);
            if (deferred != null) {
              shownMarks.merge(run.producer(), run.getLastSequence(), Math::max);
            }
          });
    }
    if (coveredSequence < batch.lastSequence()) {
      cursor = streams.extend(cursor, batch.stream(), batch.firstSequence(), batch.lastSequence());
      covered = covered.advance(batch.stream(), batch.lastSequence());
    }
    return ranges;
  }

  /** Ends a cut. The deferred messages that it did not contain are shown at their first copies. */
  void clearDeferred() {
    deferredSequences.clear();
  }

  /** Notes that the set is exactly the prefix of the local order that ends at {@code delivered}. */
  void resetTo(Frontier delivered) {
    cursor = delivered;
    covered = Frontier.EMPTY;
    shownMarks.clear();
  }

  private void addRange(List<Range> ranges, DeliveredBatch batch, long first, long last) {
    if (first > last || !batch.controlRecords().isEmpty()) {
      return;
    }
    if (!ranges.isEmpty() && ranges.getLast().firstSequence() + ranges.getLast().count() == first) {
      Range previous = ranges.removeLast();
      ranges.add(
          new Range(
              previous.firstSequence(),
              (int) (last - previous.firstSequence() + 1),
              previous.cursorBefore()));
    } else {
      Frontier before =
          first == batch.firstSequence() ? cursor : cursor.advance(batch.stream(), first - 1);
      ranges.add(new Range(first, (int) (last - first + 1), before));
    }
  }
}
