package io.meridel.core.log;

import io.meridel.wire.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies the indexes and batches of checkpointed segments, a bounded amount at a time. */
final class Scrubber {
  private final LogParts parts;
  private final SegmentRewriter rewriter;
  private List<BatchLocation> remaining = List.of();
  private String fileName = "";
  private long nextSegment;

  Scrubber(LogParts parts, SegmentRewriter rewriter) {
    this.parts = parts;
    this.rewriter = rewriter;
  }

  void scrub(long maxBytes, Runnable callback) {
    if (!remaining.isEmpty()
        && parts.catalog().isCurrent(remaining.getFirst().segment(), fileName)) {
      verifyBatches(maxBytes, callback);
      return;
    }
    SegmentSummary following = findCheckpointedFrom(nextSegment);
    SegmentSummary summary = following != null ? following : findCheckpointedFrom(0);
    if (summary == null) {
      parts.disk().schedule(0, callback);
      return;
    }
    nextSegment = summary.id() + 1;
    parts
        .disk()
        .submit(
            Disk.Queue.BULK,
            () -> parts.indexFiles().load(summary),
            loaded -> {
              if (!loaded.indexIntact()) {
                rewriter.repairIndex(summary.id());
              }
              remaining = loaded.content().batches();
              fileName = summary.formatFileName();
              verifyBatches(maxBytes, callback);
            });
  }

  private @Nullable SegmentSummary findCheckpointedFrom(long segment) {
    SegmentSummary summary = parts.index().findSummaryFrom(segment);
    return summary == null ? null : parts.getCheckpointedSummary(summary.id());
  }

  private void verifyBatches(long maxBytes, Runnable callback) {
    int count = 0;
    for (long bytes = 0; count < remaining.size() && bytes < maxBytes; count++) {
      bytes += remaining.get(count).length();
    }
    List<BatchLocation> batches = List.copyOf(remaining.subList(0, count));
    remaining = remaining.subList(count, remaining.size());
    String source = fileName;
    parts
        .disk()
        .submit(
            Disk.Queue.BULK,
            () -> batches.stream().filter(location -> !isIntact(source, location)).toList(),
            damaged -> {
              damaged.stream()
                  .filter(location -> parts.catalog().isCurrent(location.segment(), source))
                  .forEach(parts.catalog()::markDamaged);
              parts.catalog().reportFindings();
              callback.run();
            });
  }

  private boolean isIntact(String source, BatchLocation location) {
    Batch batch = StoredBatches.readBatch(parts.disk(), source, location);
    if (batch != null) {
      batch.bytes().release();
    }
    return batch != null;
  }
}
