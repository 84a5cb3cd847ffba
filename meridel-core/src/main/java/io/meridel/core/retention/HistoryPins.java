package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.MILLISECOND;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalPosition;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Named cursors that the history floor must not pass. */
public final class HistoryPins {
  private static final long REFRESH_INTERVAL = 100 * MILLISECOND;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final Map<String, Frontier> cursorsByName = new TreeMap<>();
  private long limitIndex;
  private List<String> limitingNames = List.of();
  private long refreshedAt;

  public HistoryPins(Context context, Journal journal, StreamTable streams) {
    this.context = context;
    this.journal = journal;
    this.streams = streams;
  }

  /** Keeps every message after {@code cursor}. The cursor of an existing pin must only advance. */
  public void setPin(String name, Frontier cursor) {
    if (cursorsByName.put(name, cursor) == null) {
      refreshedAt = 0;
    }
  }

  public void removePin(String name) {
    cursorsByName.remove(name);
    refreshedAt = 0;
  }

  /** Returns the pins that lack the journal record at {@link #getLimitIndex}. */
  public List<String> listLimiting() {
    refresh();
    return limitingNames;
  }

  /** Returns the highest journal index before which every pin covers all deliveries. */
  long getLimitIndex() {
    refresh();
    return limitIndex;
  }

  private void refresh() {
    if (!cursorsByName.isEmpty() && context.getAge(refreshedAt) < REFRESH_INTERVAL) {
      return;
    }
    refreshedAt = context.getNow();
    long end = journal.getDurableEnd();
    long start = journal.getFirstIndex();
    Map<String, Frontier> expandedByName = new TreeMap<>();
    cursorsByName.forEach(
        (name, cursor) -> {
          Frontier expanded =
              streams.expand(cursor, stream -> stream.getFirstJournalIndex() < start);
          // A cursor that is trimmed already has no use for the later history.
          if (!streams.covers(StreamState::getLogged, cursor) || !hasPassed(start, expanded)) {
            expandedByName.put(name, expanded);
          }
        });
    limitIndex =
        expandedByName.values().stream()
            .reduce(Frontier::meet)
            .map(
                lowest ->
                    journal.findLastIndex(start, position -> lowest.covers(position.delivered())))
            .orElse(end);
    expandedByName
        .values()
        .removeIf(cursor -> limitIndex == end || !hasPassed(limitIndex + 1, cursor));
    limitingNames = List.copyOf(expandedByName.keySet());
  }

  private boolean hasPassed(long index, Frontier expandedCursor) {
    JournalPosition position = journal.readPosition(index);
    return position != null && !expandedCursor.covers(position.delivered());
  }
}
