package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.storage.SegmentInfo;

/** The byte counters of one segment. Only {@link SegmentTable} changes them. */
final class SegmentUsage {
  final long id;
  final ByteCounts batches = new ByteCounts();

  /** Whether {@link #batches} is complete. After a restart it is empty until the index is read. */
  boolean counted;

  /** Whether a checkpoint has passed the segment. The fields below are set from then on. */
  boolean checkpointed;

  boolean compacted;
  long sizeBytes;
  long journalEnd;
  boolean compacting;

  /** Whether a compaction has failed on a damaged batch. All of the segment is then pinned. */
  boolean blocked;

  SegmentUsage(long id) {
    this.id = id;
  }

  void describe(SegmentInfo info) {
    checkpointed = info.checkpointed();
    compacted = info.compacted();
    sizeBytes = info.sizeBytes();
    journalEnd = info.journalEnd();
  }

  /** Returns the bytes outside batch records that no further compaction can remove. */
  long getIndexBytes() {
    return compacted ? sizeBytes - batches.getTotalBytes() : 0;
  }

  /** Returns what a compaction frees if it keeps no third copy, apart from the new index. */
  long getFreeableBytes() {
    return sizeBytes - batches.getRequiredBytes() - getIndexBytes();
  }

  /** Returns the spare copies that a compaction has kept. */
  long getThirdCopyBytes() {
    return compacted ? batches.get(Need.SPARE) : 0;
  }
}
