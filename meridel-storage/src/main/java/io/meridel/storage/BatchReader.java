package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches from two caches or from disk. Batches read from disk have their own cache, so that
 * serving a backlog does not evict live traffic.
 */
final class BatchReader {
  private static final int MAX_READ_AHEAD_BYTES = 128 << 10;
  private static final int MAX_READ_AHEAD_BATCHES = 64;

  /** Keeps the read-ahead of many readers in the cache until it is used. */
  private static final int READ_AHEAD_CACHE_DIVISOR = 64;

  private final Disk disk;
  private final Catalog catalog;
  private final RecentBatches recent;
  private final long readAheadBytes;
  private final LruCache<BatchLocation, Batch> loaded;
  private final Map<BatchLocation, List<Consumer<@Nullable Batch>>> waiting = new HashMap<>();

  /** Owns a reference to {@code batch}, which is null until it is read. */
  private static final class BatchRead {
    final BatchLocation location;
    final String fileName;
    @Nullable Batch batch;

    BatchRead(BatchLocation location, String fileName, @Nullable Batch cached) {
      this.location = location;
      this.fileName = fileName;
      this.batch = cached;
    }

    /** Returns false if the batch is unreadable. */
    boolean run(DiskReader reader) {
      if (batch == null) {
        batch = StoredBatches.readBatch(reader, fileName, location);
      }
      return batch != null;
    }
  }

  BatchReader(Disk disk, Catalog catalog, RecentBatches recent, LogConfig config) {
    this.disk = disk;
    this.catalog = catalog;
    this.recent = recent;
    readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, config.cacheBytes() / READ_AHEAD_CACHE_DIVISOR);
    loaded =
        new LruCache<>(
            config.computeReadCacheBytes(), BatchReader::weigh, batch -> batch.bytes().release());
  }

  void releaseCaches() {
    recent.clear();
    loaded.clear();
  }

  void readBatch(BatchLocation requested, Consumer<@Nullable Batch> callback) {
    BatchLocation location = resolve(requested);
    Batch cached = location == null ? null : getCached(location);
    if (location == null) {
      callback.accept(null);
    } else if (cached != null) {
      // The callback may append, which evicts.
      cached.bytes().retain();
      callback.accept(cached);
      cached.bytes().release();
    } else {
      if (!waiting.containsKey(location)) {
        startRead(location);
      }
      Objects.requireNonNull(waiting.get(location)).add(callback);
    }
  }

  void readBatches(StreamRange range, int maxBytes, Consumer<List<Batch>> callback) {
    List<BatchRead> reads = new ArrayList<>();
    long remainingBytes = maxBytes;
    for (long sequence = range.firstSequence(); sequence <= range.lastSequence(); ) {
      BatchLocation location = catalog.findBatch(range.stream(), sequence);
      if (location == null || (location.length() > remainingBytes && !reads.isEmpty())) {
        break;
      }
      reads.add(prepareBatchRead(location, reads.isEmpty() ? null : reads.getLast()));
      remainingBytes -= location.length();
      sequence = location.lastSequence() + 1;
    }
    Consumer<Boolean> finish = _ -> finishReads(reads, range, maxBytes, callback);
    if (reads.stream().allMatch(read -> read.batch != null)) {
      finish.accept(true);
    } else {
      disk.submit(
          Disk.Queue.READ,
          () -> disk.readRepeatedly(reader -> reads.stream().allMatch(read -> read.run(reader))),
          finish);
    }
  }

  private BatchRead prepareBatchRead(BatchLocation location, @Nullable BatchRead previous) {
    Batch cached = getCached(location);
    if (cached != null) {
      cached.bytes().retain();
    }
    String fileName =
        previous != null && previous.location.segment() == location.segment()
            ? previous.fileName
            : catalog.getFileName(location.segment());
    return new BatchRead(location, fileName, cached);
  }

  private void finishReads(
      List<BatchRead> reads, StreamRange range, int maxBytes, Consumer<List<Batch>> callback) {
    List<Batch> batches = new ArrayList<>(reads.size());
    for (BatchRead read : reads) {
      if (read.batch == null) {
        reportUnreadable(read.location, read.fileName);
        break;
      }
      batches.add(read.batch);
    }
    if (batches.isEmpty() && !reads.isEmpty()) {
      // The first batch has moved or is hidden now, and the log may have another copy.
      readBatches(range, maxBytes, callback);
    } else {
      callback.accept(batches);
    }
    for (BatchRead read : reads) {
      if (read.batch != null) {
        read.batch.bytes().release();
      }
    }
  }

  @Nullable BatchHeader readHeader(BatchLocation requested) {
    for (BatchLocation location = resolve(requested);
        location != null;
        location = catalog.findBatch(requested.stream(), requested.firstSequence())) {
      Batch cached = getCached(location);
      BatchHeader header =
          cached != null
              ? cached.header()
              : StoredBatches.readHeader(disk, catalog.getFileName(location.segment()), location);
      if (header != null) {
        return header;
      }
      catalog.markDamaged(location);
      // The listener does not expect a call from inside a lookup.
      disk.schedule(0, catalog::reportFindings);
    }
    return null;
  }

  void readHeaders(List<BatchLocation> locations, Consumer<List<BatchHeader>> callback) {
    List<Supplier<@Nullable BatchHeader>> reads =
        locations.stream().map(this::prepareHeaderRead).toList();
    BatchLocation first = locations.getFirst();
    String firstFileName = catalog.getFileName(first.segment());
    disk.submit(
        Disk.Queue.READ,
        () ->
            reads.stream()
                .map(Supplier::get)
                .takeWhile(Objects::nonNull)
                .map(Objects::requireNonNull)
                .toList(),
        headers -> {
          if (headers.isEmpty()) {
            reportUnreadable(first, firstFileName);
          }
          callback.accept(headers);
        });
  }

  /**
   * Returns a read that may run on a disk thread. A batch that is not in its file yet is cached.
   */
  private Supplier<@Nullable BatchHeader> prepareHeaderRead(BatchLocation location) {
    Batch cached = getCached(location);
    String fileName = catalog.getFileName(location.segment());
    return () ->
        cached != null ? cached.header() : StoredBatches.readHeader(disk, fileName, location);
  }

  /** Reports damage, unless the segment has been rewritten since {@code fileName} was looked up. */
  private void reportUnreadable(BatchLocation location, String fileName) {
    if (catalog.isCurrent(location.segment(), fileName)) {
      catalog.markDamaged(location);
      catalog.reportFindings();
    }
  }

  /** Returns where the batch is now: since it was looked up, it may have been moved or freed. */
  private @Nullable BatchLocation resolve(BatchLocation requested) {
    return catalog.findBatch(requested.stream(), requested.firstSequence());
  }

  private @Nullable Batch getCached(BatchLocation location) {
    Batch appended = recent.findBatch(location);
    return appended != null ? appended : loaded.get(location);
  }

  private void startRead(BatchLocation first) {
    List<BatchLocation> locations = selectReadAhead(first);
    locations.forEach(location -> waiting.put(location, new ArrayList<>()));
    String fileName = catalog.getFileName(first.segment());
    disk.submit(
        Disk.Queue.READ,
        () ->
            disk.readRepeatedly(
                reader ->
                    locations.stream()
                        .map(
                            location ->
                                Optional.ofNullable(
                                    StoredBatches.readBatch(reader, fileName, location)))
                        .toList()),
        batches -> {
          for (int index = 0; index < locations.size(); index++) {
            finishRead(locations.get(index), fileName, batches.get(index).orElse(null));
          }
        });
  }

  /**
   * Returns {@code first} and the next small batches of its stream, for each of which a task would
   * cost more than the read. A batch that is not in its file yet is cached, and so ends the list.
   */
  private List<BatchLocation> selectReadAhead(BatchLocation first) {
    List<BatchLocation> locations = new ArrayList<>();
    long remainingBytes = readAheadBytes;
    BatchLocation next = first;
    do {
      locations.add(next);
      remainingBytes -= next.length();
      next = remainingBytes > 0 ? catalog.findBatch(first.stream(), next.lastSequence() + 1) : null;
    } while (next != null
        && locations.size() < MAX_READ_AHEAD_BATCHES
        && next.length() <= remainingBytes
        && next.segment() == first.segment()
        && !waiting.containsKey(next)
        && getCached(next) == null);
    return locations;
  }

  private void finishRead(BatchLocation location, String fileName, @Nullable Batch batch) {
    List<Consumer<@Nullable Batch>> callbacks = Objects.requireNonNull(waiting.remove(location));
    if (batch != null) {
      loaded.put(location, batch);
      callbacks.forEach(callback -> callback.accept(batch));
      return;
    }
    reportUnreadable(location, fileName);
    callbacks.forEach(callback -> readBatch(location, callback));
  }

  private static long weigh(Batch batch) {
    return (long) batch.bytes().size()
        + RecentBatches.estimateHeapBytes(1, batch.header().runs().size());
  }
}
