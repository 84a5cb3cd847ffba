package io.meridel.core.backlog;

import io.meridel.core.stream.RangeSet;
import io.meridel.core.stream.StreamRange;
import io.meridel.wire.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one stream that have arrived and are not in the log. A sequence number is
 * <b>covered</b> if the batch that starts there is in this buffer, or if no batch starts there.
 */
final class RangeBuffer {
  /** Live traffic waits for an {@code urgent} batch. */
  record Entry(Batch batch, long lastSequence, boolean urgent) {}

  private final long stream;
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private final RangeSet covered = new RangeSet();
  private long byteCount;

  RangeBuffer(long stream) {
    this.stream = stream;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Retains those of the consecutive {@code batches} that are new and above {@code received}. */
  void add(long fromSequence, List<Batch> batches, long received, boolean urgent) {
    for (Batch batch : batches) {
      long firstSequence = batch.header().firstSequence();
      Entry entry = new Entry(batch, batch.header().computeLastSequence(), urgent);
      if (firstSequence > received && entries.putIfAbsent(firstSequence, entry) == null) {
        batch.bytes().retain();
        byteCount += batch.bytes().size();
      }
    }
    cover(Math.max(fromSequence, received + 1), batches.getLast().header().computeLastSequence());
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
    Long start = entries.higherKey(sequence);
    return start == null ? Long.MAX_VALUE : start;
  }

  @Nullable Entry find(long firstSequence) {
    return entries.get(firstSequence);
  }

  /** Returns the borrowed batches that start in the covered {@code first..last}. */
  List<Batch> listBatches(long first, long last, long maxBytes) {
    List<Batch> batches = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (Entry entry : entries.subMap(first, true, last, true).values()) {
      if (!batches.isEmpty() && remainingBytes < entry.batch().bytes().size()) {
        break;
      }
      batches.add(entry.batch());
      remainingBytes -= entry.batch().bytes().size();
    }
    return batches;
  }

  /** Releases the batches that start at or before {@code sequence}. */
  void dropPrefix(long sequence) {
    while (!entries.isEmpty() && entries.firstKey() <= sequence) {
      Batch batch = entries.pollFirstEntry().getValue().batch();
      byteCount -= batch.bytes().size();
      batch.bytes().release();
    }
    covered.remove(new StreamRange(stream, 1, sequence));
  }
}
