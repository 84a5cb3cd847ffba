package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.Batches;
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
    indexBatches(segment, offset, Batches.of(batch), position);
    return position;
  }

  long appendJournal(byte[] record) {
    int recordBytes = reserveSpace(record.length);
    JournalRecord indexed = new JournalRecord(tail.getJournalEnd(), record);
    tail.addJournal(indexed);
    return committer.append(
        tail.getActive(), new GroupCommitter.JournalPayload(indexed), recordBytes);
  }

  /** Adds the synced {@code contents}, which follow the end of the bulk {@code segment}. */
  void appendBulkCommit(OpenSegment segment, List<Batches> contents) {
    int offset = segment.endOffset;
    for (Batches batches : contents) {
      offset = indexBatches(segment, offset, batches, 0);
    }
    GroupCommitter.BulkPayload commit =
        new GroupCommitter.BulkPayload(segment.getId(), offset, offset - segment.endOffset);
    tail.extendBulkSegment(segment, offset);
    int recordBytes = reserveSpace(0);
    committer.append(tail.getActive(), commit, recordBytes);
    growthListener.run();
  }

  /**
   * Indexes the adjacent records from {@code startOffset} on, which are in their file from {@code
   * position} on. Returns the offset after them.
   */
  private int indexBatches(OpenSegment segment, int startOffset, Batches batches, long position) {
    BatchLocation[] locations = new BatchLocation[batches.size()];
    int offset = startOffset;
    for (int index = 0; index < locations.length; index++) {
      locations[index] =
          new BatchLocation(
              batches.getStream(),
              batches.getFirstSequence(index),
              batches.getLastSequence(index),
              segment.getId(),
              offset + RecordHeader.BYTES,
              batches.getLength(index),
              batches.hasCustodian(index, parts.indexFiles().serverId()));
      offset += locations[index].getRecordBytes();
    }
    BatchExtent extent = new BatchExtent(List.of(locations));
    tail.addExtent(segment, extent);
    recent.add(extent, batches, position);
    recent.evict(committer.getWrittenPosition());
    extent.locations().forEach(observer::onBatchAppended);
    return offset;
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
