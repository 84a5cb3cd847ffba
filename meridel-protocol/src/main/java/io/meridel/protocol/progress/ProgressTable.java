package io.meridel.protocol.progress;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.ProgressRow;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Rows by stream, with a version. A delta takes time in proportion to the rows that changed. */
public final class ProgressTable {
  private static final int MIN_RETAINED_TOMBSTONES = 64;

  private record Entry(ProgressRow row, long version, int key, long keyVersion) {
    ProgressDelta.Change toChange(long baseVersion) {
      return new ProgressDelta.Change(
          key, keyVersion > baseVersion ? row : row.withStream(Ids.NONE));
    }
  }

  /** In the order of their versions. An empty row is the tombstone of a removed stream. */
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();

  private long version = ProgressDelta.FULL_STATE + 1;
  private long minBaseVersion = version;
  private int tombstoneCount;
  private long storedCount;
  private @Nullable ProgressDelta cachedDelta;

  /** Returns the row of {@code stream}, which is empty if the table does not list it. */
  public ProgressRow get(long stream) {
    WorkCounter.addVisits(1);
    Entry entry = entries.get(stream);
    return entry == null ? ProgressRow.createEmpty(stream) : entry.row();
  }

  /** Replaces the row of a stream, and returns whether that changed it. */
  public boolean put(ProgressRow row) {
    ProgressRow previous = get(row.stream());
    if (previous.equals(row)) {
      return false;
    }
    Entry replaced = entries.get(row.stream());
    version++;
    // A full state omits tombstones, so a stream that returns must be named again.
    entries.putLast(
        row.stream(),
        new Entry(
            row,
            version,
            replaced == null ? entries.size() : replaced.key(),
            replaced == null || previous.isEmpty() ? version : replaced.keyVersion()));
    if (!previous.isEmpty()) {
      storedCount += Math.max(0, row.getAvailable() - previous.getAvailable());
    } else if (replaced != null) {
      tombstoneCount--;
    }
    if (row.isEmpty() && ++tombstoneCount > MIN_RETAINED_TOMBSTONES + entries.size() / 2) {
      removeTombstones();
    }
    return true;
  }

  public void clear() {
    listRows().forEach(row -> put(ProgressRow.createEmpty(row.stream())));
  }

  public List<ProgressRow> listRows() {
    WorkCounter.addVisits(entries.size());
    return entries.values().stream().map(Entry::row).filter(row -> !row.isEmpty()).toList();
  }

  /** Returns the literal frontier of {@code position} over all rows. */
  public Frontier collect(ToLongFunction<ProgressRow> position) {
    return collect(listRows(), position);
  }

  /** Returns the total by which the available prefixes of listed streams have grown. */
  public long getStoredCount() {
    return storedCount;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the changes after {@code baseVersion}, or the full state if that is too old. */
  public ProgressDelta createDelta(long baseVersion) {
    long base = baseVersion < minBaseVersion ? ProgressDelta.FULL_STATE : baseVersion;
    if (cachedDelta == null
        || cachedDelta.baseVersion() != base
        || cachedDelta.version() != version) {
      cachedDelta = new ProgressDelta(base, version, listChanges(base));
    }
    return cachedDelta;
  }

  static Frontier collect(Collection<ProgressRow> rows, ToLongFunction<ProgressRow> position) {
    Map<Long, Long> sequences = HashMap.newHashMap(rows.size());
    rows.forEach(row -> sequences.put(row.stream(), position.applyAsLong(row)));
    return Frontier.copyOf(sequences);
  }

  /** Also renumbers the keys, so no delta can start from an earlier version. */
  private void removeTombstones() {
    List<ProgressRow> rows = listRows();
    entries.clear();
    rows.forEach(
        row -> entries.put(row.stream(), new Entry(row, version, entries.size(), version)));
    tombstoneCount = 0;
    minBaseVersion = version;
  }

  private List<ProgressDelta.Change> listChanges(long baseVersion) {
    return entries.sequencedValues().reversed().stream()
        .takeWhile(entry -> entry.version() > baseVersion)
        .filter(entry -> baseVersion != ProgressDelta.FULL_STATE || !entry.row().isEmpty())
        .map(entry -> entry.toChange(baseVersion))
        .toList();
  }
}
