package io.meridel.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares segment files ahead of the writer, reusing freed ones. A file gets its segment's name
 * only when it is allocated and synced, so an append never fails for lack of space.
 */
final class SegmentAllocator {
  /** A deletion takes time, so it also makes space for the next copies. */
  private static final int DELETION_LEAD_FILES = 1;

  private static final int MAX_DOUBLINGS = 5;

  /** Below this size, one spare would not hold the appends that are in flight at a full disk. */
  private static final int SMALL_SEGMENT_BYTES = 8 << 20;

  private static final int MIN_SMALL_SPARE_COUNT = 2;

  private final Disk disk;
  private final long diskId;
  private final LogConfig config;
  private final Runnable readyListener;
  private final DeletionQueue deletions;
  private final Deque<OpenSegment> spares = new ArrayDeque<>();
  private final NavigableMap<Long, OpenSegment> unprepared = new TreeMap<>();
  private final Deque<String> freeFiles = new ArrayDeque<>();
  private long budgetBytes;
  private int segmentBytes;
  private long lastSegment;
  private @Nullable OpenSegment preparing;
  private boolean diskFull;

  /** Whether the budget, with all that is reserved in it, has space for all spares. */
  private boolean sparesFit = true;

  private long deletingSpareBytes;

  SegmentAllocator(Disk disk, long diskId, LogConfig config, Runnable readyListener) {
    this.disk = disk;
    this.diskId = diskId;
    this.config = config;
    this.budgetBytes = config.budgetBytes();
    this.segmentBytes = config.computeSegmentBytes(budgetBytes);
    this.readyListener = readyListener;
    this.deletions = new DeletionQueue(disk, this::onFilesDeleted);
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  void setBudgetBytes(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    int bytes = config.computeSegmentBytes(budgetBytes);
    if (bytes != segmentBytes) {
      deleteFreeFiles(0);
      segmentBytes = bytes;
    }
  }

  boolean isDiskFull() {
    return diskFull;
  }

  /** Returns the size of the spares, or of only those whose files exist. */
  long sumSpareBytes(boolean readyOnly) {
    long total = 0;
    for (OpenSegment spare : spares) {
      total += !readyOnly || spare.isReady() ? spare.capacity : 0;
    }
    return total;
  }

  /** Creates the file of segment 1 synchronously. */
  void createFirstSegment() {
    createFile(SegmentFile.of(diskId, 1, 0), computeCapacity(1), null, 0).close();
  }

  /** Continues after segment {@code last}, keeping the intact spares among {@code files}. */
  void start(long last, Map<String, Long> files) {
    lastSegment = last;
    boolean intact = true;
    for (Map.Entry<String, Long> entry : files.entrySet()) {
      long id = FileNames.parseMainSegment(entry.getKey());
      if (id > last) {
        SegmentFile file = SegmentFile.of(diskId, id, 0);
        int capacity = SegmentScanner.readCapacity(disk, file);
        intact &= id == lastSegment + 1 && capacity > 0 && capacity == entry.getValue();
        if (intact) {
          OpenSegment spare = new OpenSegment(file, capacity);
          spare.allocatedBytes = capacity;
          spare.output = disk.open(file.name());
          spares.add(spare);
          lastSegment = id;
        } else {
          disk.delete(file.name());
        }
      }
    }
    addSpares();
  }

  /** Returns the next segment, whose file may not be ready yet. */
  OpenSegment takeSpare() {
    OpenSegment segment = spares.remove();
    addSpares();
    return segment;
  }

  /** Creates or extends the file of {@code segment} in the background, unless it is ready. */
  void prepare(OpenSegment segment) {
    if (!segment.isReady()) {
      unprepared.put(segment.getId(), segment);
      prepareNext();
    }
  }

  /** Reuses or deletes a file that the durable manifest no longer refers to. */
  void releaseFile(String name, long size) {
    if (FileNames.parseAppendedSegment(name) != 0 && size == segmentBytes) {
      freeFiles.add(name);
    } else {
      deletions.addFile(name, size);
    }
  }

  /**
   * Deletes the free files that do not fit into {@code unreservedBytes}. A busy log deletes no
   * others, because discards and new allocations take much of a disk's time (journal/overload.md).
   */
  void limitFreeFiles(long unreservedBytes) {
    sparesFit = fitsSpares(budgetBytes - unreservedBytes - sumSpareBytes(false));
    deleteSurplusSpares();
    // A queued deletion counts as done, or each one would cause the next.
    long fileCount = (unreservedBytes + deletions.getPendingBytes()) / segmentBytes;

    deleteFreeFiles(Math.max(0, fileCount - 1) + countSegmentsAwaitingFile());
  }

  /** Hands over a free file of {@link #getSegmentBytes} that no main segment awaits, or null. */
  @Nullable String takeFreeFile() {
    return sumIdleFreeBytes() > 0 ? freeFiles.remove() : null;
  }

  /** Returns the size of the free files that no segment is about to reuse. */
  long sumIdleFreeBytes() {
    return Math.max(0, freeFiles.size() - countSegmentsAwaitingFile()) * segmentBytes;
  }

  /** Deletes free files for a copy of {@code byteCount}, which cannot reuse one. */
  void deleteIdleFreeFiles(long byteCount) {
    long fileCount = Math.ceilDiv(byteCount - deletions.getPendingBytes(), segmentBytes);
    if (fileCount > 0) {
      deleteFreeFiles(
          Math.max(
              countSegmentsAwaitingFile(), freeFiles.size() - fileCount - DELETION_LEAD_FILES));
    }
  }

  /**
   * Deletes the free files that occupy the space of other files of {@code byteCount}, or the
   * segment that is kept back for a copy. Returns whether those must wait for a deletion, after
   * which the ready listener runs.
   */
  boolean awaitSpace(long byteCount) {
    long missingBytes = computeMissingBytes(byteCount);
    deleteIdleFreeFiles(missingBytes);
    return missingBytes > 0 && deletions.getPendingBytes() > 0;
  }

  /** Returns whether further files of {@code byteCount} leave the segment for a copy free. */
  boolean fitsBudget(long byteCount) {
    return computeMissingBytes(byteCount) <= 0;
  }

  private long computeMissingBytes(long byteCount) {
    return disk.getUsedBytes() + byteCount + segmentBytes - budgetBytes;
  }

  /** Their space is reserved, and a new file for one could precede the deletion of a free file. */
  private long countSegmentsAwaitingFile() {
    return unprepared.values().stream()
        .filter(segment -> !segment.equals(preparing) && canReuseFile(segment))
        .count();
  }

  private boolean canReuseFile(OpenSegment segment) {
    return segment.output == null && segment.capacity >= segmentBytes;
  }

  /** Deletes the files that wait for reuse, except for {@code keptFileCount}. */
  void deleteFreeFiles(long keptFileCount) {
    while (freeFiles.size() > keptFileCount) {
      deletions.addFile(freeFiles.remove(), segmentBytes);
    }
  }

  /** Returns the size of the files whose deletion is queued. */
  long getDeletingBytes() {
    return deletions.getPendingBytes() + deletingSpareBytes;
  }

  /** Runs {@code callback} when the files released so far are deleted or wait for reuse. */
  void runAfterDeletions(Runnable callback) {
    deletions.runAfterDeletions(callback);
  }

  private void onFilesDeleted() {
    prepareNext();
    readyListener.run();
  }

  private void addSpares() {
    int spareCount = computeSpareCount();
    while (spares.size() < spareCount) {
      lastSegment++;
      spares.add(
          new OpenSegment(SegmentFile.of(diskId, lastSegment, 0), computeCapacity(lastSegment)));
      prepare(spares.getLast());
    }
  }

  /** A log near its budget needs few spares, because it reuses its freed segments. */
  private int computeSpareCount() {
    if (segmentBytes >= SMALL_SEGMENT_BYTES) {
      return 1;
    }
    return sparesFit && fitsSpares(disk.getUsedBytes())
        ? Math.ceilDiv(getMaxSpareBytes(), segmentBytes)
        : MIN_SMALL_SPARE_COUNT;
  }

  private boolean fitsSpares(long occupiedBytes) {
    return occupiedBytes + getMaxSpareBytes() < budgetBytes / 8 * 7;
  }

  private int getMaxSpareBytes() {
    return Math.min(SMALL_SEGMENT_BYTES, 2 * config.maxSegmentBytes());
  }

  /**
   * Appends would use up the surplus, but they may be waiting for its space. The queue orders each
   * deletion before the next creation of the same name.
   */
  private void deleteSurplusSpares() {
    while (!sparesFit
        && !diskFull
        && spares.size() > MIN_SMALL_SPARE_COUNT
        && spares.getLast().isReady()) {
      OpenSegment spare = spares.removeLast();
      Disk.Output output = Objects.requireNonNull(spare.output);
      lastSegment--;
      deletingSpareBytes += spare.capacity;
      disk.execute(
          Disk.Queue.ALLOCATE,
          () -> {
            output.close();
            disk.delete(spare.file.name());
          },
          () -> deletingSpareBytes -= spare.capacity);
    }
  }

  /** The first segments double in size, so that a server with little data occupies little space. */
  private int computeCapacity(long segment) {
    return (int)
        Math.min(segmentBytes, (long) SMALL_SEGMENT_BYTES << Math.min(segment - 1, MAX_DOUBLINGS));
  }

  private void prepareNext() {
    if (preparing != null || unprepared.isEmpty()) {
      return;
    }
    OpenSegment segment = unprepared.firstEntry().getValue();
    if (freeFiles.isEmpty()
        && deletions.getPendingBytes() > 0
        && disk.getUsedBytes() + segment.capacity + segmentBytes > budgetBytes) {
      // A new file would take the space that is kept back for a copy.
      return;
    }
    preparing = segment;
    int capacity = segment.capacity;
    Disk.Output existing = segment.output;
    String freeFile = canReuseFile(segment) ? freeFiles.poll() : null;
    // Leaves space for the checkpoints and compactions that free segments.
    long reserveBytes = Math.min(capacity, segmentBytes);
    Supplier<Disk.Output> task =
        existing == null
            ? () -> createFile(segment.file, capacity, freeFile, reserveBytes)
            : () -> extendFile(segment.file, existing, capacity);
    disk.submit(
        Disk.Queue.ALLOCATE,
        () -> BackgroundTasks.runUnlessFull(task),
        output -> {
          diskFull = output.isEmpty();
          if (output.isPresent()) {
            finishPreparation(segment, output.get(), capacity);
          } else {
            disk.schedule(BackgroundTasks.RETRY_DELAY_MILLIS, this::resume);
          }
        });
  }

  private void finishPreparation(OpenSegment segment, Disk.Output output, int capacity) {
    segment.output = output;
    segment.allocatedBytes = capacity;
    if (segment.isReady()) {
      unprepared.remove(segment.getId());
    }
    resume();
    readyListener.run();
  }

  private void resume() {
    preparing = null;
    prepareNext();
  }

  private Disk.Output createFile(
      SegmentFile file, int capacity, @Nullable String freeFile, long reserveBytes) {
    if (freeFile == null && disk.getFreeBytes() < capacity + reserveBytes) {
      throw new DiskFullException(disk.getLocation(), capacity + reserveBytes);
    }
    String source = freeFile == null ? FileNames.NEW_SEGMENT : freeFile;
    try (Disk.Output output = disk.open(source)) {
      output.allocate(capacity);
      output.write(0, RecordHeader.createOpen(capacity).encode(file, 0));
      output.sync();
      disk.rename(source, file.name());
    } catch (DiskFullException e) {
      disk.delete(source);
      throw e;
    }
    disk.syncDirectory();
    return disk.open(file.name());
  }

  private Disk.Output extendFile(SegmentFile file, Disk.Output output, int capacity) {
    output.allocate(capacity);
    // Linux reports a writeback error once for each descriptor, and a concurrent commit must see
    // it.
    try (Disk.Output separate = disk.open(file.name())) {
      separate.sync();
    }
    return output;
  }
}
