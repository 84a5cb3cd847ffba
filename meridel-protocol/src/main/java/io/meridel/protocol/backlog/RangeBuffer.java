package io.meridel.protocol.backlog;

import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batches;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one stream that have arrived and are not in the log. A sequence number is
 * <b>covered</b> if the batch that starts there is in this buffer, or if no batch starts there.
 */
final class RangeBuffer {
  /** Live traffic waits for {@code urgent} batches. */
  record Entry(Batches batches, boolean urgent) {}

  private final long stream;

  /** Disjoint entries by their first sequence number. */
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  private final RangeSet covered = new RangeSet();
  private long byteCount;

  RangeBuffer(long stream) {
    this.stream = stream;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Retains those of {@code batches} that are new and start above {@code received}. */
  void add(long fromSequence, Batches batches, long received, boolean urgent) {
    for (int index = batches.countStartingUpTo(received); index < batches.size(); ) {
      long firstSequence = batches.getFirstSequence(index);
      Entry present = findContaining(firstSequence);
      if (present != null) {
        index = batches.countStartingUpTo(present.batches().getLastSequence());
      } else {
        int endIndex = batches.countStartingUpTo(findNextStart(firstSequence) - 1);
        addEntry(new Entry(batches.slice(index, endIndex), urgent));
        index = endIndex;
      }
    }
    cover(Math.max(fromSequence, received + 1), batches.getLastSequence());
  }

  /** Notes that the buffer has every batch that starts in {@code first..last}. */
  void cover(long first, long last) {
    if (first <= last) {
      covered.add(new StreamRange(stream, first, last));
    }
  }

  /** Returns the first sequence number from {@code sequence} on that is not covered. */
  long findUncovered(long sequence) {
    return covered.findFirstAbsent(stream, sequence);
  }

  /** Returns the start of the first batch above {@code sequence}, or {@link Long#MAX_VALUE}. */
  long findNextStart(long sequence) {
    Entry entry = findFrom(sequence + 1);
    return entry == null ? Long.MAX_VALUE : entry.batches().getFirstSequence();
  }

  /** Returns the batch that starts at {@code firstSequence}, with those that arrived behind it. */
  @Nullable Entry find(long firstSequence) {
    Entry entry = findFrom(firstSequence);
    return entry != null && entry.batches().getFirstSequence() == firstSequence ? entry : null;
  }

  /** Lends the first batches that start in the covered {@code first..last}, or returns null. */
  @Nullable Batches findBatches(long first, long last, long maxBytes) {
    Entry entry = findFrom(first);
    int count = entry == null ? 0 : entry.batches().countStartingUpTo(last);
    return entry == null || count == 0
        ? null
        : entry.batches().slice(0, count).limitBytes(maxBytes);
  }

  /** Releases the batches that start at or before {@code sequence}. */
  void dropPrefix(long sequence) {
    while (!entries.isEmpty() && entries.firstKey() <= sequence) {
      Entry entry = entries.pollFirstEntry().getValue();
      Entry remainder = sliceAfter(entry, sequence);
      if (remainder != null) {
        addEntry(remainder);
      }
      byteCount -= entry.batches().sumBytes();
      entry.batches().release();
    }
    covered.remove(new StreamRange(stream, 1, sequence));
  }

  private void addEntry(Entry entry) {
    entry.batches().retain();
    byteCount += entry.batches().sumBytes();
    entries.put(entry.batches().getFirstSequence(), entry);
  }

  private @Nullable Entry findContaining(long sequence) {
    Map.Entry<Long, Entry> floor = entries.floorEntry(sequence);
    return floor != null && floor.getValue().batches().getLastSequence() >= sequence
        ? floor.getValue()
        : null;
  }

  /**
   * Returns the first batch that starts at or after {@code sequence}, and the rest of its entry.
   */
  private @Nullable Entry findFrom(long sequence) {
    Entry containing = findContaining(sequence);
    Entry remainder = containing == null ? null : sliceAfter(containing, sequence - 1);
    Map.Entry<Long, Entry> higher = remainder == null ? entries.higherEntry(sequence) : null;
    return higher == null ? remainder : higher.getValue();
  }

  private static @Nullable Entry sliceAfter(Entry entry, long sequence) {
    Batches batches = entry.batches();
    int index = batches.countStartingUpTo(sequence);
    return index == batches.size()
        ? null
        : new Entry(batches.slice(index, batches.size()), entry.urgent());
  }
}
