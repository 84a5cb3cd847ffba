package io.meridel.core.log;

import io.meridel.wire.Batch;
import io.meridel.wire.ProducerRuns;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cache of the last appended batches. It is also the index through which delivery, relays and
 * subscribers find them, however many checkpoints have passed them.
 *
 * <p>Backlog waits for its delivery far longer than live traffic, so a batch of a bulk segment
 * counts only in part, and the cache grows during a merge.
 */
final class RecentBatches {
  static final int BULK_DISCOUNT_FACTOR = 2;

  private static final int HEADER_HEAP_BYTES = 512;

  private long maxBytes;

  /** Payloads are outside the heap, and the headers of small batches can outweigh them. */
  private final long maxHeapBytes;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final RangeIndex<Entry> index = new RangeIndex<>();
  private final Map<Long, int[]> countsBySegment = new HashMap<>();
  private long addedCount;
  private long byteCount;
  private long heapBytes;

  private record Entry(
      BatchLocation location, Batch batch, long position, long priority, int heapBytes) {}

  RecentBatches(long maxBytes) {
    this.maxBytes = maxBytes;
    maxHeapBytes = maxBytes / 8;
  }

  /** Changes the bound on the bytes from the next eviction on, but not that on the heap. */
  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static int estimateHeapBytes(Batch batch) {
    return HEADER_HEAP_BYTES + ProducerRuns.HEAP_BYTES_PER_RUN * batch.header().runs().size();
  }

  /** Caches a batch that is in its file once the log is written up to {@code position}. */
  void add(BatchLocation location, Batch batch, long position) {
    batch.bytes().retain();
    Entry entry = new Entry(location, batch, position, addedCount++, estimateHeapBytes(batch));
    entries.add(entry);
    index.add(
        location.stream(),
        location.firstSequence(),
        location.lastSequence(),
        entry.priority(),
        entry);
    countsBySegment.computeIfAbsent(location.segment(), _ -> new int[1])[0]++;
    addWeight(entry, 1);
  }

  /** Shrinks the cache to its bounds, except for batches that are not in their files yet. */
  void evict(long writtenPosition) {
    while ((byteCount > maxBytes || heapBytes > maxHeapBytes)
        && entries.element().position() <= writtenPosition) {
      discard(entries.remove());
    }
  }

  /** Returns the newest location that contains {@code sequence} and that {@code filter} accepts. */
  @Nullable BatchLocation findLocation(
      long stream, long sequence, Predicate<BatchLocation> filter) {
    return index.find(
        stream, sequence, entry -> filter.test(entry.location()) ? entry.location() : null);
  }

  @Nullable Batch findBatch(long stream, long sequence) {
    return index.find(stream, sequence, Entry::batch);
  }

  @Nullable Batch findBatch(BatchLocation location) {
    return index.find(
        location.stream(),
        location.firstSequence(),
        entry ->
            entry.location().segment() == location.segment()
                    && entry.location().offset() == location.offset()
                ? entry.batch()
                : null);
  }

  /** Drops the batches of a segment whose file is replaced or freed. */
  void removeSegment(long segment) {
    if (countsBySegment.containsKey(segment)) {
      Predicate<Entry> inSegment = entry -> entry.location().segment() == segment;
      entries.stream().filter(inSegment).forEach(this::discard);
      entries.removeIf(inSegment);
    }
  }

  void clear() {
    entries.forEach(this::discard);
    entries.clear();
  }

  private void discard(Entry entry) {
    BatchLocation location = entry.location();
    index.remove(location.stream(), location.firstSequence(), entry.priority());
    countsBySegment.computeIfPresent(
        location.segment(), (_, count) -> --count[0] == 0 ? null : count);
    addWeight(entry, -1);
    entry.batch().bytes().release();
  }

  private void addWeight(Entry entry, long sign) {
    int divisor = entry.location().isInBulkSegment() ? BULK_DISCOUNT_FACTOR : 1;
    byteCount += sign * ((entry.location().length() + entry.heapBytes()) / divisor);
    heapBytes += sign * (entry.heapBytes() / divisor);
  }
}
