package io.meridel.core.progress;

import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.StreamProgress;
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

  private record Entry(StreamProgress row, long version) {}

  /** In the order of their versions. An empty row is the tombstone of a removed stream. */
  private final LinkedHashMap<Long, Entry> entries = new LinkedHashMap<>();

  private long version = ProgressDelta.FULL_STATE + 1;
  private long minBaseVersion = version;
  private int tombstoneCount;
  private long storedCount;
  private @Nullable ProgressDelta cachedDelta;

  /** Returns the row of {@code stream}, which is empty if the table does not list it. */
  public StreamProgress get(long stream) {
    WorkCounter.addVisits(1);
    Entry entry = entries.get(stream);
    return entry == null ? StreamProgress.createEmpty(stream) : entry.row();
  }

  /** Replaces the row of a stream, and returns whether that changed it. */
  public boolean put(StreamProgress row) {
    StreamProgress previous = get(row.stream());
    if (previous.equals(row)) {
      return false;
    }
    boolean existed = entries.putLast(row.stream(), new Entry(row, ++version)) != null;
    if (!previous.isEmpty()) {
      storedCount += Math.max(0, row.getAvailable() - previous.getAvailable());
    } else if (existed) {
      tombstoneCount--;
    }
    if (row.isEmpty() && ++tombstoneCount > MIN_RETAINED_TOMBSTONES + entries.size() / 2) {
      entries.values().removeIf(entry -> entry.row().isEmpty());
      tombstoneCount = 0;
      minBaseVersion = version;
    }
    return true;
  }

  public List<StreamProgress> listRows() {
    WorkCounter.addVisits(entries.size());
    return entries.values().stream().map(Entry::row).filter(row -> !row.isEmpty()).toList();
  }

  /** Returns the literal frontier of {@code position} over all rows. */
  public Frontier collect(ToLongFunction<StreamProgress> position) {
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
      cachedDelta =
          new ProgressDelta(
              base, version, base == ProgressDelta.FULL_STATE ? listRows() : listChanges(base));
    }
    return cachedDelta;
  }

  static Frontier collect(
      Collection<StreamProgress> rows, ToLongFunction<StreamProgress> position) {
    Map<Long, Long> sequences = HashMap.newHashMap(rows.size());
    rows.forEach(row -> sequences.put(row.stream(), position.applyAsLong(row)));
    return Frontier.copyOf(sequences);
  }

  private List<StreamProgress> listChanges(long baseVersion) {
    return entries.sequencedValues().reversed().stream()
        .takeWhile(entry -> entry.version() > baseVersion)
        .map(Entry::row)
        .toList();
  }
}
