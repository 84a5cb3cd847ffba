package io.meridel.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The manifest's entry for one segment.
 *
 * @param compactionId the id of the rewritten file, or 0 for the appended one
 * @param endOffset the offset after the last indexed record
 * @param journalStart the index of the first journal record, equal to {@code journalEnd} if none
 */
record SegmentSummary(
    long id,
    long compactionId,
    int fileBytes,
    int endOffset,
    long journalStart,
    long journalEnd,
    Index index) {
  /**
   * The segment's index file.
   *
   * @param directoryBytes the size of the file's last block, which lists the others
   */
  record Index(
      long id, long fileBytes, int directoryBytes, int batchCount, List<StreamRange> streams) {}

  String formatFileName() {
    return FileNames.formatSegment(id, compactionId);
  }

  String formatIndexName() {
    return FileNames.formatIndex(id, index.id());
  }

  /** Returns the size of the segment and its index. */
  long sumFileBytes() {
    return fileBytes + index.fileBytes();
  }

  /** Returns whether the segment has batches that {@code content} lacks. */
  boolean hasMoreBatches(SegmentContent content) {
    return content.batches().size() < index.batchCount();
  }

  /** Returns the ranges of the streams, and that of the journal records. */
  List<StreamRange> listRanges() {
    List<StreamRange> ranges = new ArrayList<>(index.streams());
    if (journalStart < journalEnd) {
      ranges.add(new StreamRange(IndexFiles.JOURNAL_STREAM, journalStart, journalEnd - 1));
    }
    return ranges;
  }

  SegmentSummary withIndex(Index newIndex) {
    return new SegmentSummary(
        id, compactionId, fileBytes, endOffset, journalStart, journalEnd, newIndex);
  }
}
