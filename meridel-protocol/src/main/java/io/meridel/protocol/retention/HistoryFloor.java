package io.meridel.protocol.retention;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import org.jspecify.annotations.Nullable;

/**
 * The point in the delivery order before which subscriptions cannot read. A batch may be freed only
 * when a durable floor covers it, so that no restart exposes a delivery record without its batch.
 */
public final class HistoryFloor {
  private final Journal journal;
  private final StreamTable streams;
  private Point durable = new Point(0, Frontier.EMPTY);
  private Point appended = durable;

  /** A journal index with the deliveries before it, expanded except for some trimmed entries. */
  record Point(long index, Frontier delivered) {}

  public HistoryFloor(Journal journal, StreamTable streams) {
    this.journal = journal;
    this.streams = streams;
  }

  public void completeRecovery() {
    Point recovered = readPoint(journal.getFirstIndex());
    if (recovered != null) {
      setDurable(recovered);
      appended = recovered;
    }
  }

  /** Returns the compact frontier after which this server's history begins. */
  public Frontier getFrontier() {
    JournalPosition position = journal.readPosition(journal.getFirstIndex());
    return position == null ? streams.compact(appended.delivered()) : position.delivered();
  }

  /** Returns whether no subscription can ask for the message, even after a restart. */
  public boolean covers(long stream, long sequence) {
    return getSequence(stream) >= sequence;
  }

  /** Returns the prefix of {@code stream} that the durable floor covers. */
  public long getSequence(long stream) {
    return streams.get(stream).getTrimmed();
  }

  /** Raises the floor to {@code index}, at most the durable end, whatever the pins say. */
  public void advanceTo(long index) {
    journal.advanceStart(index);
    Point point = readPoint(index);
    if (point != null) {
      advance(point, () -> {});
    }
  }

  /** Returns the journal index of the durable floor. */
  public long getIndex() {
    return durable.index();
  }

  /** Returns null if the record at {@code index} is unreadable. */
  @Nullable Point readPoint(long index) {
    JournalPosition position = journal.readPosition(index);
    return position == null
        ? null
        : new Point(index, streams.expand(position.delivered(), stream -> stream.getTrimmed() > 0));
  }

  /** Runs {@code onDurable}, at once or later, when the durable floor is at least {@code point}. */
  void advance(Point point, Runnable onDurable) {
    if (point.index() <= durable.index()) {
      onDurable.run();
      return;
    }
    appended = point.index() > appended.index() ? point : appended;
    Point target = appended;
    journal.advanceStart(target.index());
    journal.append(
        new JournalRecord.HistoryTrimmed(target.index()),
        () -> {
          setDurable(target);
          onDurable.run();
        });
  }

  private void setDurable(Point point) {
    durable = point;
    point.delivered().forEach((stream, sequence) -> streams.get(stream).advanceTrimmed(sequence));
  }
}
