package io.meridel.protocol.subscription;

import io.meridel.wire.Frontier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Named cursors, ordered by a lower bound on the first journal index that each needs. Only the
 * lowest are ever located, and only after they changed, so idle cursors cost nothing.
 */
public final class CursorQueue {
  private static final int MAX_SEARCHES_PER_REFRESH = 32;
  private static final int MAX_LISTED_NAMES = 64;

  /** {@code exact}: a search cannot raise {@code index} until the cursor changes. */
  private record Entry(String name, Frontier cursor, long index, boolean exact) {}

  private final CursorLocator locator;
  private final boolean ignoresTrimmed;
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final TreeSet<Entry> entries =
      new TreeSet<>(
          Comparator.comparingLong(Entry::index)
              .thenComparing(Entry::exact)
              .thenComparing(Entry::name));

  /**
   * @param ignoresTrimmed whether a cursor below the {@code minIndex} of a refresh needs no index
   *     at all, instead of that one
   */
  public CursorQueue(CursorLocator locator, boolean ignoresTrimmed) {
    this.locator = locator;
    this.ignoresTrimmed = ignoresTrimmed;
  }

  /** Adds or advances a cursor, which needs nothing before {@code minIndex}. */
  public void putCursor(String name, Frontier cursor, long minIndex) {
    putEntry(new Entry(name, cursor, Math.max(minIndex, getLowerBound(name)), false));
  }

  public void removeCursor(String name) {
    Entry entry = entriesByName.remove(name);
    if (entry != null) {
      entries.remove(entry);
    }
  }

  /** Returns an index before which the cursor needs nothing, however it advances. */
  public long getLowerBound(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null || entry.index() == Long.MAX_VALUE ? 0 : entry.index();
  }

  /** Returns an index before which no cursor needs anything, or the maximum. */
  public long getLowestIndex() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.first().index();
  }

  /** Returns the first names at {@link #getLowestIndex}. */
  public List<String> listLowest() {
    long lowestIndex = getLowestIndex();
    return entries.stream()
        .takeWhile(entry -> entry.index() == lowestIndex && lowestIndex != Long.MAX_VALUE)
        .limit(MAX_LISTED_NAMES)
        .map(Entry::name)
        .toList();
  }

  /** Raises {@link #getLowestIndex}, with a bounded number of searches from {@code minIndex} on. */
  public void refreshLowest(long minIndex) {
    for (int count = 0; count < MAX_SEARCHES_PER_REFRESH && !entries.isEmpty(); count++) {
      Entry lowest = entries.first();
      if (lowest.exact() && lowest.index() >= minIndex) {
        return;
      }
      locateIndex(lowest.name(), minIndex);
      if (entries.first().equals(lowest)) {
        return;
      }
    }
  }

  /** Returns the first index from {@code minIndex} on that the cursor needs, or the maximum. */
  public long locateIndex(String name, long minIndex) {
    Frontier cursor = Objects.requireNonNull(entriesByName.get(name)).cursor();
    long end = locator.journal().getDurableEnd();
    long startIndex = Math.clamp(getLowerBound(name), minIndex, end);
    CursorLocator.Location location = locator.locateCursor(cursor, startIndex);
    // An undelivered cursor may rely on opening frontiers that this server lacks.
    boolean delivered = locator.isDelivered(cursor);
    long index =
        location != null
            ? location.index()
            : delivered && ignoresTrimmed ? Long.MAX_VALUE : startIndex;
    putEntry(new Entry(name, cursor, index, delivered && index != end));
    return index;
  }

  private void putEntry(Entry entry) {
    removeCursor(entry.name());
    entriesByName.put(entry.name(), entry);
    entries.add(entry);
  }
}
