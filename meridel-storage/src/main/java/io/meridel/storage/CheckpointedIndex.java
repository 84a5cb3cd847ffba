package io.meridel.storage;

import io.meridel.storage.IndexFiles.BlockReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the batches and journal records that precede the newest checkpoint. Only the segments'
 * summaries stay in memory. Directories and blocks enter a bounded cache when they are written or
 * prefetched. A lookup reads any other synchronously.
 */
final class CheckpointedIndex {
  /** Decoded entries occupy about this many times their size on disk. */
  private static final int BATCH_EXPANSION = 4;

  private static final int MAX_REBUILT_SEGMENTS = 2;

  /** A smaller cache drops a directory for its own block, so each lookup would load both twice. */
  private static final long MIN_PREFETCH_CACHE_BYTES = 256 << 10;

  private static final long MAX_READ_AHEAD_BYTES = 512 << 10;
  private static final int READ_AHEAD_CACHE_DIVISOR = 32;

  private final IndexFiles files;
  private final boolean prefetches;
  private final long readAheadBytes;
  private final LongConsumer damagedIndexListener;
  private final NavigableMap<Long, SegmentSummary> summaries = new TreeMap<>();
  private final RangeIndex<SegmentSummary> segmentsByRange = new RangeIndex<>();
  private final LruCache<BlockKey, Block> blockCache;

  /** Journal records are many times larger than the locations, which they must not evict. */
  private final LruCache<BlockKey, Block> journalCache;

  /** Serves lookups for damaged indexes until they are rewritten. */
  private final LruCache<BlockKey, Block> rebuiltCache =
      new LruCache<>(MAX_REBUILT_SEGMENTS, _ -> 1);

  private final Map<BlockKey, List<Runnable>> prefetchCallbacks = new HashMap<>();

  /**
   * A block that is not cached, or a directory if {@code reference} is null. {@code reader} blocks,
   * and returns nothing after damage.
   */
  private record Miss(
      BlockKey key, @Nullable BlockReference reference, Supplier<Optional<Block>> reader) {}

  private record BlockKey(long indexId, long offset, boolean isJournal) {}

  /** A decoded directory, which has only {@code children}, or decoded content. */
  private record Block(
      RangeIndex<BlockReference> children,
      RangeIndex<BatchLocation> batches,
      Map<Long, byte[]> journal,
      long weight,
      boolean isRebuilt) {}

  CheckpointedIndex(IndexFiles files, long cacheBytes, LongConsumer damagedIndexListener) {
    this.files = files;
    this.prefetches = cacheBytes >= MIN_PREFETCH_CACHE_BYTES;
    this.readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, cacheBytes / READ_AHEAD_CACHE_DIVISOR);
    this.damagedIndexListener = damagedIndexListener;
    blockCache = new LruCache<>(cacheBytes, Block::weight);
    journalCache = new LruCache<>(cacheBytes, Block::weight);
  }

  void update(List<SegmentSummary> removed, List<SegmentSummary> added) {
    for (SegmentSummary summary : removed) {
      summaries.remove(summary.id());
      summary
          .listRanges()
          .forEach(
              range -> segmentsByRange.remove(range.stream(), range.firstSequence(), summary.id()));
    }
    for (SegmentSummary summary : added) {
      summaries.put(summary.id(), summary);
      summary
          .listRanges()
          .forEach(range -> addRange(segmentsByRange, range, summary.id(), summary));
    }
  }

  @Nullable SegmentSummary getSummary(long segment) {
    return summaries.get(segment);
  }

  /** Returns the first segment from {@code segment} on, or null. */
  @Nullable SegmentSummary findSummaryFrom(long segment) {
    Map.Entry<Long, SegmentSummary> entry = summaries.ceilingEntry(segment);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the newest batch that contains {@code sequence} and that {@code filter} accepts. */
  @Nullable BatchLocation findBatch(
      long stream, long sequence, RangeIndex.Resolver<BatchLocation, BatchLocation> filter) {
    return find(stream, sequence, block -> block.batches().find(stream, sequence, filter));
  }

  void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    segmentsByRange.forEachIntersecting(
        range,
        summary -> {
          Block directory = getDirectory(summary);
          List<Block> blocks = new ArrayList<>(List.of(directory));
          directory
              .children()
              .forEachIntersecting(range, child -> blocks.add(getBlock(summary, child)));
          // Each damaged block stands for the whole rebuilt index, so locations can repeat.
          Set<BatchLocation> visited =
              blocks.stream().anyMatch(Block::isRebuilt) ? new HashSet<>() : null;
          Consumer<BatchLocation> distinctVisitor =
              location -> {
                if (visited == null || visited.add(location)) {
                  visitor.accept(location);
                }
              };
          blocks.forEach(block -> block.batches().forEachIntersecting(range, distinctVisitor));
        });
  }

  byte @Nullable [] readJournal(long index) {
    return find(IndexFiles.JOURNAL_STREAM, index, block -> block.journal().get(index));
  }

  List<BatchLocation> listBatches(SegmentSummary summary) {
    return load(summary).batches();
  }

  /**
   * Returns whether a lookup in {@code range} would read from disk, and then runs {@code callback}
   * once its blocks were loaded.
   */
  boolean prefetchBlocks(Disk disk, StreamRange range, Runnable callback) {
    List<Miss> misses =
        prefetches && range.firstSequence() <= range.lastSequence() ? listMisses(range) : List.of();
    if (misses.isEmpty()) {
      return false;
    }
    boolean lacksDirectory = misses.stream().anyMatch(miss -> miss.reference() == null);
    loadMisses(
        disk,
        misses,
        () -> loadMisses(disk, lacksDirectory ? listMisses(range) : List.of(), callback));
    BlockReference last = misses.getLast().reference();
    if (last != null
        && range.stream() == IndexFiles.JOURNAL_STREAM
        && range.firstSequence() == last.range().firstSequence()) {
      readJournalAhead(disk, last);
    }
    return true;
  }

  /**
   * Loads the blocks after {@code missed} if the one before it is cached. A sequential reader would
   * otherwise get one block in each cycle.
   */
  private void readJournalAhead(Disk disk, BlockReference missed) {
    long firstIndex = missed.range().firstSequence();
    if (firstIndex > 0 && findJournalMiss(firstIndex - 1) != null) {
      return;
    }
    long byteCount = missed.length();
    for (BlockReference block = missed; block != null && byteCount < readAheadBytes; ) {
      Miss next = findJournalMiss(block.range().lastSequence() + 1);
      if (next == null) {
        return;
      }
      loadMiss(disk, next, () -> {});
      block = next.reference();
      byteCount += block == null ? 0 : block.length();
    }
  }

  private @Nullable Miss findJournalMiss(long index) {
    List<Miss> misses = listMisses(new StreamRange(IndexFiles.JOURNAL_STREAM, index, index));
    return misses.isEmpty() ? null : misses.getFirst();
  }

  /**
   * Builds the blocks of {@code content}, which end the index of {@code summary}, on any thread.
   * The result caches them on the node's thread, since the newest entries are looked up most.
   */
  Runnable createNewBlocks(SegmentSummary summary, SegmentContent content) {
    IndexFiles.Directory directory = prefetches ? files.readDirectory(summary) : null;
    if (directory == null) {
      return () -> {};
    }
    List<SegmentContent> parts = IndexFiles.splitIntoBlocks(content);
    int firstIndex = directory.blocks().size() - parts.size();
    Map<BlockKey, Block> blocks = new LinkedHashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      BlockReference child = directory.blocks().get(firstIndex + index);
      blocks.put(getKey(summary, child), toBlock(parts.get(index), child.length(), false));
    }
    blocks.put(getDirectoryKey(summary), toBlock(directory, summary));
    return () -> blocks.forEach((key, block) -> selectCache(key).put(key, block));
  }

  private List<Miss> listMisses(StreamRange range) {
    List<Miss> misses = new ArrayList<>();
    segmentsByRange.forEachIntersecting(
        range,
        summary -> {
          BlockKey directoryKey = getDirectoryKey(summary);
          Block directory = blockCache.get(directoryKey);
          if (directory == null) {
            misses.add(new Miss(directoryKey, null, () -> readDirectory(summary)));
            return;
          }
          directory
              .children()
              .forEachIntersecting(
                  range,
                  child -> {
                    BlockKey key = getKey(summary, child);
                    if (selectCache(key).get(key) == null) {
                      misses.add(new Miss(key, child, () -> readBlock(summary, child)));
                    }
                  });
        });
    return misses;
  }

  private void loadMisses(Disk disk, List<Miss> misses, Runnable callback) {
    if (misses.isEmpty()) {
      callback.run();
      return;
    }
    int[] remainingCount = {misses.size()};
    for (Miss miss : misses) {
      loadMiss(
          disk,
          miss,
          () -> {
            if (--remainingCount[0] == 0) {
              callback.run();
            }
          });
    }
  }

  private void loadMiss(Disk disk, Miss miss, Runnable callback) {
    List<Runnable> callbacks =
        prefetchCallbacks.computeIfAbsent(miss.key(), _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      disk.submit(
          Disk.Queue.READ,
          miss.reader(),
          loaded -> {
            loaded.ifPresent(block -> selectCache(miss.key()).put(miss.key(), block));
            prefetchCallbacks.remove(miss.key());
            callbacks.forEach(Runnable::run);
          });
    }
  }

  private <R> @Nullable R find(long stream, long sequence, RangeIndex.Resolver<Block, R> resolver) {
    return segmentsByRange.find(
        stream,
        sequence,
        summary -> {
          Block directory = getDirectory(summary);
          R rebuilt = resolver.resolve(directory);
          return rebuilt != null
              ? rebuilt
              : directory
                  .children()
                  .find(stream, sequence, child -> resolver.resolve(getBlock(summary, child)));
        });
  }

  private Block getDirectory(SegmentSummary summary) {
    return getCached(summary, getDirectoryKey(summary), () -> readDirectory(summary));
  }

  private Block getBlock(SegmentSummary summary, BlockReference reference) {
    return getCached(summary, getKey(summary, reference), () -> readBlock(summary, reference));
  }

  private Block getCached(SegmentSummary summary, BlockKey key, Supplier<Optional<Block>> reader) {
    Block block = selectCache(key).get(key);
    if (block == null) {
      block = reader.get().orElse(null);
      if (block == null) {
        return getRebuilt(summary);
      }
      selectCache(key).put(key, block);
    }
    return block;
  }

  private Optional<Block> readDirectory(SegmentSummary summary) {
    return Optional.ofNullable(files.readDirectory(summary)).map(read -> toBlock(read, summary));
  }

  private Optional<Block> readBlock(SegmentSummary summary, BlockReference reference) {
    return Optional.ofNullable(files.readBlock(summary, reference))
        .map(read -> toBlock(read, reference.length(), false));
  }

  private Block getRebuilt(SegmentSummary summary) {
    BlockKey key = getDirectoryKey(summary);
    Block block = rebuiltCache.get(key);
    if (block == null) {
      block = toBlock(load(summary), 0, true);
      rebuiltCache.put(key, block);
    }
    return block;
  }

  private SegmentContent load(SegmentSummary summary) {
    IndexFiles.Loaded loaded = files.load(summary);
    if (!loaded.indexIntact()) {
      damagedIndexListener.accept(summary.id());
    }
    return loaded.content();
  }

  private LruCache<BlockKey, Block> selectCache(BlockKey key) {
    return key.isJournal() ? journalCache : blockCache;
  }

  private static BlockKey getKey(SegmentSummary summary, BlockReference reference) {
    return new BlockKey(
        summary.index().id(),
        reference.offset(),
        reference.range().stream() == IndexFiles.JOURNAL_STREAM);
  }

  private static BlockKey getDirectoryKey(SegmentSummary summary) {
    SegmentSummary.Index index = summary.index();
    return new BlockKey(index.id(), index.fileBytes() - index.directoryBytes(), false);
  }

  private static Block toBlock(IndexFiles.Directory directory, SegmentSummary summary) {
    RangeIndex<BlockReference> children = new RangeIndex<>();
    directory.blocks().forEach(child -> addRange(children, child.range(), child.offset(), child));
    long weight = (long) BATCH_EXPANSION * summary.index().directoryBytes() + 512;
    return new Block(children, new RangeIndex<>(), Map.of(), weight, false);
  }

  private static Block toBlock(SegmentContent content, int encodedBytes, boolean isRebuilt) {
    RangeIndex<BatchLocation> batches = new RangeIndex<>();
    content.batches().forEach(location -> RangeIndex.addBatch(batches, location));
    Map<Long, byte[]> journal = new HashMap<>();
    content.journal().forEach(record -> journal.put(record.index(), record.bytes()));
    long weight =
        journal.isEmpty()
            ? (long) BATCH_EXPANSION * encodedBytes
            : encodedBytes + 80L * journal.size();
    return new Block(new RangeIndex<>(), batches, journal, weight + 512, isRebuilt);
  }

  private static <T> void addRange(RangeIndex<T> index, StreamRange range, long priority, T value) {
    index.add(range.stream(), range.firstSequence(), range.lastSequence(), priority, value);
  }
}
