package io.meridel.protocol.subscription;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Finds a cursor in this server's delivery order. */
public record CursorLocator(Journal journal, StreamTable streams) {
  /**
   * Where a reader of a cursor starts.
   *
   * @param index the last journal index before which the cursor covers all deliveries
   * @param covered the cursor, expanded as far as the deliveries from {@code index} on require
   */
  public record Location(long index, Frontier covered) {}

  /**
   * Returns null if the cursor lacks a delivery before {@code minIndex}. Most cursors are close to
   * a prefix of the order, so the first search starts after the cursor's newest stream, and needs
   * no expansion.
   */
  public @Nullable Location locateCursor(Frontier cursor, long minIndex) {
    return locateCursor(cursor, minIndex, _ -> true);
  }

  /**
   * The search reads only the records that {@code isLoaded} accepts. After it rejects one, the
   * result has no meaning.
   */
  @Nullable Location locateCursor(Frontier cursor, long minIndex, LongPredicate isLoaded) {
    long startIndex = minIndex;
    for (int entry = 0; entry < cursor.size(); entry++) {
      StreamState stream = streams.find(cursor.getStreamAt(entry));
      if (stream != null && stream.getFirstJournalIndex() < journal.getDurableEnd()) {
        startIndex = Math.max(startIndex, stream.getFirstJournalIndex() + 1);
      }
    }
    Location location = searchFrom(cursor, startIndex, isLoaded);
    return location != null || startIndex == minIndex
        ? location
        : searchFrom(cursor, minIndex, isLoaded);
  }

  public boolean isDelivered(Frontier cursor) {
    return streams.covers(StreamState::getDelivered, cursor);
  }

  private @Nullable Location searchFrom(Frontier cursor, long startIndex, LongPredicate isLoaded) {
    if (!isLoaded.test(startIndex)) {
      return null;
    }
    Frontier covered = streams.expand(cursor, stream -> stream.getFirstJournalIndex() < startIndex);
    LongPredicate isCovered =
        index -> {
          JournalPosition position = isLoaded.test(index) ? journal.readPosition(index) : null;
          return position != null && covered.covers(position.delivered());
        };
    return isCovered.test(startIndex)
        ? new Location(journal.findLastAccepted(startIndex, isCovered), covered)
        : null;
  }

  /**
   * Returns a journal index from which on {@code location} covers nothing. That is nearly always
   * close to its own.
   */
  long findCoveredEnd(Location location) {
    for (long index = location.index();
        index < journal.getDurableEnd();
        index += 1 + index - location.index()) {
      JournalPosition position = journal.readPosition(index);
      if (position != null && streams.implies(position.delivered(), location.covered())) {
        return index;
      }
    }
    return journal.getDurableEnd();
  }

  /**
   * Raises each producer's entry in {@code marks} to its last message of which {@code location}
   * covers a duplicate from its index on. Returns false if a journal record is unreadable.
   */
  public boolean collectCoveredDuplicates(Location location, Map<ProducerId, Long> marks) {
    if (journal.getDurableHead().duplicateEnd() <= location.index()) {
      return true;
    }
    JournalPosition end = journal.readPosition(findCoveredEnd(location));
    long duplicateEnd = Objects.requireNonNullElse(end, journal.getDurableHead()).duplicateEnd();
    while (duplicateEnd > location.index()) {
      JournalRecord record = journal.read(duplicateEnd - 1);
      if (record == null) {
        return false;
      }
      for (DeliveredBatch batch : JournalSubscription.getBatches(record)) {
        long coveredSequence = location.covered().get(batch.stream());
        batch.forEachRun(
            (run, sequence, duplicateCount) -> {
              long count = Math.min(duplicateCount, coveredSequence - sequence + 1);
              if (count > 0) {
                marks.merge(run.producer(), run.firstSequence() + count - 1, Math::max);
              }
            });
      }
      duplicateEnd = record.before().duplicateEnd();
    }
    return true;
  }
}
