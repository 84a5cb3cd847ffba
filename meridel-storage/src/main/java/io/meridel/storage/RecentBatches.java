package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.Batches;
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
      BatchExtent extent,
      Batches batches,
      long segment,
      long position,
      long priority,
      long heapBytes) {
    int findIndex(long sequence) {
      return batches.countStartingUpTo(sequence) - 1;
    }

    BatchLocation findLocation(long sequence) {
      return extent.locations().get(findIndex(sequence));
    }
  }

  RecentBatches(long maxBytes) {
    this.maxBytes = maxBytes;
    maxHeapBytes = maxBytes / 8;
  }

  /** Changes the bound on the bytes from the next eviction on, but not that on the heap. */
  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long estimateHeapBytes(int batchCount, long runCount) {
    return (long) HEADER_HEAP_BYTES * batchCount + ProducerRuns.HEAP_BYTES_PER_RUN * runCount;
  }

  /** Caches batches that are in their file once the log is written up to {@code position}. */
  void add(BatchExtent extent, Batches batches, long position) {
    batches.retain();
    long entryHeapBytes = estimateHeapBytes(batches.size(), batches.estimateRunCount());
    Entry entry =
        new Entry(
            extent, batches, extent.getFirst().segment(), position, addedCount++, entryHeapBytes);
    entries.add(entry);
    index.add(
        batches.getStream(),
        batches.getFirstSequence(),
        batches.getLastSequence(),
        entry.priority(),
        entry);
    countsBySegment.computeIfAbsent(entry.segment(), _ -> new int[1])[0]++;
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
        stream,
        sequence,
        entry -> {
          BatchLocation location = entry.findLocation(sequence);
          return filter.test(location) ? location : null;
        });
  }

  @Nullable Batch findBatch(long stream, long sequence) {
    return index.find(stream, sequence, entry -> entry.batches().get(entry.findIndex(sequence)));
  }

  /** See {@link Log#findCachedBacklog}. */
  @Nullable Batches findBacklog(StreamRange range) {
    return index.find(
        range.stream(),
        range.firstSequence(),
        entry ->
            entry.batches().size() == 1
                ? null
                : entry
                    .batches()
                    .slice(
                        entry.findIndex(range.firstSequence()),
                        entry.findIndex(range.lastSequence()) + 1));
  }

  @Nullable Batch findBatch(BatchLocation location) {
    return index.find(
        location.stream(),
        location.firstSequence(),
        entry ->
            entry.segment() == location.segment()
                    && entry.findLocation(location.firstSequence()).offset() == location.offset()
                ? entry.batches().get(entry.findIndex(location.firstSequence()))
                : null);
  }

  /** Drops the batches of a segment whose file is replaced or freed. */
  void removeSegment(long segment) {
    if (countsBySegment.containsKey(segment)) {
      Predicate<Entry> inSegment = entry -> entry.segment() == segment;
      entries.stream().filter(inSegment).forEach(this::discard);
      entries.removeIf(inSegment);
    }
  }

  void clear() {
    entries.forEach(this::discard);
    entries.clear();
  }

  private void discard(Entry entry) {
    Batches batches = entry.batches();
    index.remove(batches.getStream(), batches.getFirstSequence(), entry.priority());
    countsBySegment.computeIfPresent(entry.segment(), (_, count) -> --count[0] == 0 ? null : count);
    addWeight(entry, -1);
    batches.release();
  }

  private void addWeight(Entry entry, long sign) {
    int divisor = FileNames.isBulk(entry.segment()) ? BULK_DISCOUNT_FACTOR : 1;
    byteCount += sign * ((entry.batches().sumBytes() + entry.heapBytes()) / divisor);
    heapBytes += sign * (entry.heapBytes() / divisor);
  }
}
