package io.meridel.storage;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A segment that no checkpoint has passed yet, or a spare. Records get their offsets at once, even
 * while the file is still being prepared. Only the node's thread uses the mutable fields.
 */
final class OpenSegment {
  /** Capacities are multiples of this, so that direct I/O never extends a file. */
  static final int BLOCK_BYTES = 4096;

  final SegmentFile file;
  final Map<Long, StreamRange> streams = new TreeMap<>();
  int capacity;
  long allocatedBytes;

  /** Null until the file is prepared, and for a segment that was complete at start. */
  Disk.@Nullable Output output;

  int endOffset = RecordHeader.BYTES;
  int syncedOffset = RecordHeader.BYTES;
  long journalStart;
  long journalEnd;

  /** Whether no record will be added. */
  boolean closed;

  /** Whether a checkpoint has captured the segment since it was closed. */
  boolean capturedWhole;

  /** The part of the capacity that the manifest's totals include. */
  int manifestBytes;

  /** The records that no checkpoint has captured. */
  SegmentContent content = SegmentContent.createEmpty();

  OpenSegment(SegmentFile file, int capacity) {
    this.file = file;
    this.capacity = capacity;
  }

  long getId() {
    return file.segment();
  }

  boolean isReady() {
    return output != null && allocatedBytes >= capacity;
  }

  boolean isEmpty() {
    return endOffset == RecordHeader.BYTES;
  }

  /** Returns the space for records, without that of the trailer. */
  int getRemainingBytes() {
    return capacity - endOffset - RecordHeader.BYTES;
  }

  /** Raises the capacity, if needed, to make space for a record of {@code recordBytes}. */
  void ensureRemaining(int recordBytes) {
    int required = capacity + Math.max(0, recordBytes - getRemainingBytes());
    capacity = Math.ceilDiv(required, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
