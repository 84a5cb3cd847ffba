package io.meridel.storage;

import java.util.List;
import java.util.Map;

/** Sets the files and reserves of a {@link SegmentedLog} against its budget. */
final class LogSpace {
  private static final long MAX_REPLAY_BYTES = 256 << 20;
  private static final long MAX_UNINDEXED_BYTES = 8 << 20;
  private static final int MIN_FREE_SEGMENTS_FOR_BULK = 4;

  private final LogConfig config;
  private final LogParts parts;
  private final Tail tail;
  private final SegmentAllocator allocator;
  private final BulkWriter bulkWriter;
  private final MergeSpace mergeSpace;
  private final CheckpointTables tables;
  private final Checkpointer checkpointer;
  private final List<SpillFiles> spillFiles;
  private long budgetBytes;
  private long foreignBytes;

  LogSpace(
      LogConfig config,
      LogParts parts,
      SegmentAllocator allocator,
      BulkWriter bulkWriter,
      MergeSpace mergeSpace,
      CheckpointTables tables,
      Checkpointer checkpointer,
      List<SpillFiles> spillFiles) {
    this.config = config;
    this.parts = parts;
    this.tail = parts.tail();
    this.allocator = allocator;
    this.bulkWriter = bulkWriter;
    this.mergeSpace = mergeSpace;
    this.tables = tables;
    this.checkpointer = checkpointer;
    this.spillFiles = spillFiles;
    this.budgetBytes = config.budgetBytes();
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  void setBudgetBytes(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long computeNominalSegmentBytes() {
    return config.computeNominalSegmentBytes(budgetBytes);
  }

  boolean isDiskFull() {
    return allocator.isDiskFull() || parts.tasks().isBlocked();
  }

  /** Returns the size of the files that the manifest does not list. */
  long sumUnlistedBytes() {
    long byteCount = foreignBytes;
    for (SpillFiles files : spillFiles) {
      byteCount += files.getTotalBytes();
    }
    return byteCount;
  }

  /** Keeps back one segment, because files grow a segment at a time and compaction copies one. */
  long computeUnreservedBytes() {
    return budgetBytes
        - sumUnlistedBytes()
        - parts.manifests().getTotals().checkpointedBytes()
        - mergeSpace.getReservedBytes()
        - tail.computeReservedBytes()
        - bulkWriter.getReservedBytes()
        - tables.computeUnwrittenMarkBytes()
        - checkpointer.computeGrowthBytes()
        - allocator.sumSpareBytes(false)
        - allocator.getDeletingBytes()
        - allocator.getSegmentBytes();
  }

  /** See {@link Log#getBudgetedAppendableBytes}. */
  long computeBudgetedAppendableBytes() {
    return computeUnreservedBytes() + tail.getActive().getRemainingBytes();
  }

  /** See {@link Log#getAppendableBytes}. */
  long computeAppendableBytes() {
    OpenSegment active = tail.getActive();
    long appendable = computeBudgetedAppendableBytes();
    if (allocator.isDiskFull()) {
      long allocated = active.getRemainingBytes() + allocator.sumSpareBytes(true);
      appendable = Math.min(appendable, active.isReady() ? allocated : 0);
    }
    return Math.max(0, appendable);
  }

  boolean hasBulkSpace(long extraBytes) {
    return !isDiskFull()
        && computeBudgetedAppendableBytes() - extraBytes
            >= MIN_FREE_SEGMENTS_FOR_BULK * computeNominalSegmentBytes();
  }

  /** Returns whether the tail has reached a limit on its replay or memory, or must be freed. */
  boolean needsCheckpoint() {
    long maxBytes = Math.clamp(budgetBytes / 16, allocator.getSegmentBytes(), MAX_REPLAY_BYTES);
    return Math.max(tail.getRecordCount(), tables.countDirtyEntries())
            >= config.checkpointRecordCount()
        || tail.getRecordBytes() >= maxBytes
        || tail.getIndexBytes() >= MAX_UNINDEXED_BYTES
        // Only a checkpoint frees the sealed segments, and the reserve for unwritten marks.
        || (((tail.hasClosedSegment() && !bulkWriter.isWritingSegments())
                || tables.computeUnwrittenMarkBytes() > computeNominalSegmentBytes())
            && computeAppendableBytes() < budgetBytes / 4);
  }

  /** Deletes what an interrupted job left, and counts the files that are not the log's. */
  void deleteGarbage() {
    Map<String, Long> files = parts.disk().listFiles();
    files.keySet().removeAll(parts.manifests().listFiles().keySet());
    files.remove(FileNames.MANIFEST);
    spillFiles.forEach(kind -> files.keySet().removeIf(kind::isSpillFile));
    long firstReplayed = Math.max(1, parts.manifests().get().replayStart().segment());
    files.forEach(
        (name, size) -> {
          if (!FileNames.isLogFile(name)) {
            foreignBytes += size;
          } else if (FileNames.parseAppendedSegment(name) < firstReplayed) {
            parts.disk().delete(name);
          }
        });
  }
}
