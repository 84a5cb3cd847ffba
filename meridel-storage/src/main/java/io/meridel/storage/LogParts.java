package io.meridel.storage;

import org.jspecify.annotations.Nullable;

/** The components of one open log that its background jobs and its recovery share. */
record LogParts(
    Disk disk,
    BackgroundTasks tasks,
    ManifestStore manifests,
    IndexFiles indexFiles,
    CheckpointedIndex index,
    Tail tail,
    Catalog catalog,
    CheckpointStates states) {
  BlockFiles getBlocks() {
    return indexFiles.blocks();
  }

  /** Returns the summary of a segment that is closed and passed by a checkpoint, or null. */
  @Nullable SegmentSummary getCheckpointedSummary(long segment) {
    boolean passed =
        FileNames.isBulk(segment)
            ? tail.findSegment(segment) == null
            : segment < manifests.get().replayStart().segment();
    return passed ? index.getSummary(segment) : null;
  }
}
