package io.meridel.storage;

import java.util.List;

/**
 * A summary of one segment.
 *
 * @param id survives compaction. A merge keeps that of its last input.
 * @param streams the lowest and highest sequence numbers of each stream; there may be gaps
 * @param sizeBytes the size of the segment's files
 * @param journalStart the index of the first journal record, equal to {@code journalEnd} if none
 * @param checkpointed whether the segment is sealed and a checkpoint has passed its end, which
 *     {@link Log#compactSegment} requires
 * @param compacted whether {@link Log#compactSegment} has rewritten the segment
 */
public record SegmentInfo(
    long id,
    long sizeBytes,
    List<StreamRange> streams,
    long journalStart,
    long journalEnd,
    boolean checkpointed,
    boolean compacted) {
  static SegmentInfo describe(SegmentSummary summary) {
    return new SegmentInfo(
        summary.id(),
        summary.sumFileBytes(),
        summary.index().streams(),
        summary.journalStart(),
        summary.journalEnd(),
        true,
        summary.compactionId() != 0);
  }

  static SegmentInfo describe(OpenSegment segment) {
    return new SegmentInfo(
        segment.getId(),
        segment.capacity,
        List.copyOf(segment.streams.values()),
        segment.journalStart,
        segment.journalEnd,
        false,
        false);
  }
}
