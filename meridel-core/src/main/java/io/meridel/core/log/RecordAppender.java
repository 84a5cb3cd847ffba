package io.meridel.core.log;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import java.util.List;

/** Gives each new record its offset, indexes it, and queues it for the next group commit. */
final class RecordAppender {
  private final LogParts parts;
  private final Tail tail;
  private final SegmentAllocator allocator;
  private final GroupCommitter committer;
  private final RecentBatches recent;
  private final Runnable growthListener;
  private SegmentObserver observer = SegmentObserver.NONE;

  /** {@code growthListener} runs when the segments may have taken more of the budget. */
  RecordAppender(
      LogParts parts,
      SegmentAllocator allocator,
      GroupCommitter committer,
      RecentBatches recent,
      Runnable growthListener) {
    this.parts = parts;
    this.tail = parts.tail();
    this.allocator = allocator;
    this.committer = committer;
    this.recent = recent;
    this.growthListener = growthListener;
  }

  void setObserver(SegmentObserver observer) {
    this.observer = observer;
  }

  long appendBatch(Batch batch) {
    int recordBytes = reserveSpace(batch.bytes().size());
    OpenSegment segment = tail.getActive();
    int offset = segment.endOffset;
    long position = committer.append(segment, new GroupCommitter.BatchPayload(batch), recordBytes);
    indexBatch(segment, offset, batch, position);
    return position;
  }

  long appendJournal(byte[] record) {
    int recordBytes = reserveSpace(record.length);
    JournalRecord indexed = new JournalRecord(tail.getJournalEnd(), record);
    tail.addJournal(indexed);
    return committer.append(
        tail.getActive(), new GroupCommitter.JournalPayload(indexed), recordBytes);
  }

  /** Adds the synced {@code batches}, which follow the end of the bulk {@code segment}. */
  void appendBulkCommit(OpenSegment segment, List<Batch> batches) {
    int offset = segment.endOffset;
    for (Batch batch : batches) {
      indexBatch(segment, offset, batch, 0);
      offset += RecordHeader.computeRecordBytes(batch.bytes().size());
    }
    GroupCommitter.BulkPayload commit =
        new GroupCommitter.BulkPayload(segment.getId(), offset, offset - segment.endOffset);
    tail.extendBulkSegment(segment, offset);
    int recordBytes = reserveSpace(0);
    committer.append(tail.getActive(), commit, recordBytes);
    growthListener.run();
  }

  /** Indexes the record at {@code offset}, which is in its file from {@code position} on. */
  private void indexBatch(OpenSegment segment, int offset, Batch batch, long position) {
    BatchHeader header = batch.header();
    BatchLocation location =
        new BatchLocation(
            header.stream(),
            header.firstSequence(),
            header.computeLastSequence(),
            segment.getId(),
            offset + RecordHeader.BYTES,
            batch.bytes().size(),
            header.custodians().contains(parts.indexFiles().serverId()));
    tail.addBatch(segment, location);
    recent.add(
        location, FileBackedBuffer.addLocation(batch, segment.file.name(), location), position);
    recent.evict(committer.getWrittenPosition());
    observer.onBatchAppended(location);
  }

  static void requireValidLength(int length) {
    if (length > RecordHeader.MAX_LENGTH) {
      throw new IllegalArgumentException(
          "record length " + length + " exceeds " + RecordHeader.MAX_LENGTH);
    }
  }

  /** Makes the active segment one with space for a payload, and returns the record's size. */
  private int reserveSpace(int length) {
    requireValidLength(length);
    int recordBytes = RecordHeader.computeRecordBytes(length);
    OpenSegment active = tail.getActive();
    if (recordBytes > active.getRemainingBytes()) {
      if (!active.isEmpty()) {
        sealActiveSegment();
      }
      tail.getActive().ensureRemaining(recordBytes);
      allocator.prepare(tail.getActive());
      growthListener.run();
    }
    return recordBytes;
  }

  void sealActiveSegment() {
    OpenSegment next = allocator.takeSpare();
    committer.append(tail.getActive(), new GroupCommitter.SealPayload(next), RecordHeader.BYTES);
    tail.addSegment(next);
  }
}
