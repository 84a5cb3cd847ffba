package io.meridel.storage;

import static io.meridel.storage.SalvagingReader.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replays the log from its newest checkpoint and makes the last segment safe to append to. */
final class Recovery {
  /** How far into a file to search for a record before it counts as an unused spare. */
  private static final int SPARE_SEARCH_BYTES = 1 << 20;

  private final LogParts parts;
  private final SegmentAllocator allocator;
  private final SegmentRewriter rewriter;
  private final Log.Replay replay;
  private final Map<String, Long> files;
  private boolean tailDamaged;
  private boolean mayLackBulkCommits;

  Recovery(
      LogParts parts, SegmentAllocator allocator, SegmentRewriter rewriter, Log.Replay replay) {
    this.parts = parts;
    this.allocator = allocator;
    this.rewriter = rewriter;
    this.replay = replay;
    files = parts.disk().listFiles();
  }

  /** Returns the highest segment in {@code files} that has records, or else {@code first}. */
  static long findLastUsedSegment(BlockFiles blocks, Map<String, Long> files, long first) {
    return files.keySet().stream()
        .map(FileNames::parseMainSegment)
        .filter(id -> id > first)
        .sorted(Comparator.reverseOrder())
        .filter(id -> hasRecords(blocks, id))
        .findFirst()
        .orElse(first);
  }

  /** Returns whether the replayed part was damaged, in which case a checkpoint should pass it. */
  boolean run() {
    Manifest manifest = parts.manifests().get();
    Collection<SegmentSummary> segments = parts.manifests().getSegments();
    byte[] state = parts.states().loadNewestState();
    segments.forEach(this::checkFileSize);
    if (state != null) {
      replay.onCheckpoint(state);
    }
    replaySegments(manifest.replayStart());
    files.keySet().stream()
        .map(FileNames::parseAppendedSegment)
        .filter(FileNames::isBulk)
        .forEach(this::finishBulkSegment);
    for (SegmentSummary summary : segments) {
      if (files.getOrDefault(summary.formatIndexName(), 0L) < summary.index().fileBytes()) {
        rewriter.repairIndex(summary.id());
      }
    }
    return tailDamaged;
  }

  private static boolean hasRecords(BlockFiles blocks, long segment) {
    SegmentFile file = SegmentFile.of(blocks.diskId(), segment, 0);
    SalvagingReader reader = new SalvagingReader(blocks.reader());
    return !SegmentScanner.scan(reader, file, RecordHeader.BYTES, SPARE_SEARCH_BYTES).isEmpty()
        || reader.isSkipped(RecordHeader.BYTES);
  }

  private void checkFileSize(SegmentSummary summary) {
    long fileBytes = files.getOrDefault(summary.formatFileName(), 0L);
    if (fileBytes < summary.endOffset()) {
      List<BatchLocation> batches = parts.index().listBatches(summary);
      parts.catalog().checkRebuiltIndex(summary, new SegmentContent(batches, List.of()));
      batches.stream()
          .filter(location -> location.offset() + location.length() > fileBytes)
          .forEach(parts.catalog()::markDamaged);
    }
  }

  private void replaySegments(Manifest.ReplayStart start) {
    long lastUsed = findLastUsedSegment(parts.getBlocks(), files, start.segment());
    for (long id = start.segment(); ; id++) {
      SegmentFile file = SegmentFile.of(parts.getBlocks().diskId(), id, 0);
      long fileBytes = files.getOrDefault(file.name(), 0L);
      int startOffset = id == start.segment() ? start.offset() : RecordHeader.BYTES;
      SegmentScan scan =
          new SegmentScan(parts.disk(), file, fileBytes, startOffset, startOffset, id < lastUsed);
      OpenSegment segment = replayRecords(file, scan);
      if (id < lastUsed) {
        continue;
      }
      if (fileBytes > 0) {
        syncRecords(file, scan);
      }
      if (scan.isSealed()) {
        continue;
      }
      allocator.start(id, files);
      if (scan.isEndLost()) {
        parts.tail().addSegment(allocator.takeSpare());
      } else {
        resumeAppending(segment, scan, fileBytes);
      }
      return;
    }
  }

  private OpenSegment replayRecords(SegmentFile file, SegmentScan scan) {
    Tail tail = parts.tail();
    OpenSegment segment = new OpenSegment(file, scan.getCapacity());
    segment.endOffset = scan.getEndOffset();
    segment.syncedOffset = segment.endOffset;
    tail.addSegment(segment);
    SegmentSummary summary = parts.index().getSummary(file.segment());
    if (summary != null) {
      segment.journalStart = summary.journalStart();
      summary.index().streams().forEach(range -> segment.streams.put(range.stream(), range));
    }
    for (ScannedRecord record : scan.getRecords()) {
      RecordHeader header = record.header();
      tailDamaged |= !record.intact();
      while (tail.getJournalEnd() < header.journalIndex()) {
        replayJournal(null);
      }
      if (header.type() == RecordHeader.BATCH) {
        replayBatch(segment, record);
      } else if (header.type() == RecordHeader.BULK_COMMIT) {
        replayBulkSegment(header.stream(), header.count());
      } else if (header.type() == RecordHeader.JOURNAL
          && header.journalIndex() == tail.getJournalEnd()) {
        replayJournal(record.journalRecord());
      }
    }
    addUnidentifiedDamage(scan.getUnidentifiedDamage());
    mayLackBulkCommits |= !scan.getUnidentifiedDamage().isEmpty();
    return segment;
  }

  /** Replays the batches before {@code endOffset} that the log does not have yet. */
  private void replayBulkSegment(long id, int endOffset) {
    OpenSegment segment = describeBulkSegment(id);
    if (segment == null || endOffset <= segment.endOffset) {
      return;
    }
    if (parts.tail().findSegment(id) == null) {
      parts.disk().syncIfPresent(segment.file.name());
    }
    BulkScan scan = BulkScan.read(parts.disk(), segment.file, segment.endOffset, endOffset);
    parts.tail().extendBulkSegment(segment, endOffset);
    // A checkpoint must not state a size below the end of the records.
    segment.capacity = Math.max(segment.capacity, endOffset);
    for (ScannedRecord record : scan.records()) {
      tailDamaged |= !record.intact();
      replayBatch(segment, record);
    }
    addUnidentifiedDamage(scan.unidentifiedDamage());
  }

  /**
   * Deletes a file with no committed batch. If commit records may be among the damage, the intact
   * batches after the last known commit count as committed, and the next checkpoint records that.
   */
  private void finishBulkSegment(long id) {
    OpenSegment segment = describeBulkSegment(id);
    if (segment != null && mayLackBulkCommits) {
      replayBulkSegment(id, BulkScan.findIntactEnd(parts.disk(), segment.file, segment.endOffset));
    }
    SegmentSummary summary = parts.index().getSummary(id);
    if (parts.tail().findSegment(id) != null) {
      return;
    }
    if (summary == null || segment == null) {
      parts.disk().delete(FileNames.formatSegment(id, 0));
    } else if (segment.capacity > summary.fileBytes()) {
      // An interrupted write has extended the file, and the budget must count that.
      parts.tail().addSegment(segment);
    }
  }

  /** Returns what is known of a bulk segment so far, or null if it is compacted. */
  private @Nullable OpenSegment describeBulkSegment(long id) {
    OpenSegment replayed = parts.tail().findSegment(id);
    SegmentSummary summary = parts.index().getSummary(id);
    if (replayed != null || (summary != null && summary.compactionId() != 0)) {
      return replayed;
    }
    SegmentFile file = SegmentFile.of(parts.getBlocks().diskId(), id, 0);
    OpenSegment segment =
        new OpenSegment(file, Math.toIntExact(files.getOrDefault(file.name(), 0L)));
    segment.closed = true;
    if (summary != null) {
      segment.endOffset = summary.endOffset();
      segment.syncedOffset = summary.endOffset();
      segment.manifestBytes = summary.fileBytes();
      summary.index().streams().forEach(range -> segment.streams.put(range.stream(), range));
    }
    return segment;
  }

  private void addUnidentifiedDamage(List<String> descriptions) {
    descriptions.forEach(parts.catalog()::addUnidentifiedDamage);
    tailDamaged |= !descriptions.isEmpty();
  }

  private void replayJournal(@Nullable JournalRecord record) {
    long index = parts.tail().getJournalEnd();
    parts.tail().addJournal(record);
    replay.onJournal(index, record == null ? null : record.bytes());
  }

  private void replayBatch(OpenSegment segment, ScannedRecord record) {
    BatchLocation location = record.toLocation(segment.getId(), parts.indexFiles().serverId());
    parts.tail().addExtent(segment, new BatchExtent(List.of(location)));
    if (!record.intact()) {
      parts.catalog().markDamaged(location);
    }
    if (record.batchHeader() != null) {
      replay.onBatch(record.batchHeader());
    }
  }

  /**
   * After a kill, unsynced records are visible. They are written again before the sync, because
   * after a failed sync Linux keeps pages that never reached the disk and marks them clean.
   */
  private void syncRecords(SegmentFile file, SegmentScan scan) {
    int endOffset = scan.getEndOffset() + (scan.isSealed() ? RecordHeader.BYTES : 0);
    try (Disk.Output output = parts.disk().open(file.name())) {
      for (int offset = scan.getSyncedOffset(), end; offset < endOffset; offset = end) {
        end = Math.min(endOffset, (offset & -SECTOR_BYTES) + SECTOR_BYTES);
        if (scan.isUnreadable(offset)) {
          continue;
        }
        while (end < endOffset && end - offset < SPARE_SEARCH_BYTES && !scan.isUnreadable(end)) {
          end = Math.min(endOffset, end + SECTOR_BYTES);
        }
        ByteBuffer bytes = BlockFiles.readBytes(parts.disk(), file.name(), offset, end - offset);
        if (bytes.hasRemaining()) {
          output.write(offset, bytes);
        }
      }
      output.sync();
    }
  }

  private void resumeAppending(OpenSegment segment, SegmentScan scan, long fileBytes) {
    Disk.Output output = parts.disk().open(segment.file.name());
    int endOffset = segment.endOffset;
    // The torn records may be the only evidence of how far the segment was synced, so the END
    // record is durable before they are erased. Left in place, they could follow later appends.
    RecordHeader end =
        RecordHeader.createTrailer(RecordHeader.END, endOffset, parts.tail().getJournalEnd());
    output.write(endOffset, end.encode(segment.file, endOffset));
    output.sync();
    for (ScannedRecord torn : scan.getTornRecords()) {
      if (torn.offset() > endOffset) {
        output.write(torn.offset(), ByteBuffer.allocate(RecordHeader.BYTES));
      }
    }
    output.write(0, RecordHeader.createOpen((int) fileBytes).encode(segment.file, 0));
    output.sync();
    segment.output = output;
    segment.allocatedBytes = fileBytes;
    segment.ensureRemaining(0);
    allocator.prepare(segment);
  }
}
