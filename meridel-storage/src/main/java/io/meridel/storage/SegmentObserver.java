package io.meridel.storage;

import java.util.List;

/** Receives each change to the batches that the log's segments contain, on the node's thread. */
public interface SegmentObserver {
  SegmentObserver NONE = new SegmentObserver() {};

  default void onBatchAppended(BatchLocation location) {}

  /** A checkpoint has passed the end of {@code segment}. */
  default void onSegmentCheckpointed(SegmentInfo segment) {}

  /** After a compaction or an index repair, {@code segment} contains exactly {@code batches}. */
  default void onSegmentRewritten(SegmentInfo segment, List<BatchLocation> batches) {}

  default void onSegmentFreed(long segment) {}
}
