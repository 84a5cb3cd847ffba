package io.meridel.storage;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Verifies the indexes and the synced batches of all segments, a bounded amount at a time, and the
 * checkpoints once in each pass. A file keeps its position, since a pass can take a day.
 */
final class Scrubber {
  /** Bounds the time for which one task occupies the queue that compactions use too. */
  private static final long MAX_TASK_BYTES = 4 << 20;

  private final LogParts parts;
  private final SegmentRewriter rewriter;
  private List<BatchLocation> remaining = List.of();
  private String fileName = "";
  private long nextSegment;

  Scrubber(LogParts parts, SegmentRewriter rewriter) {
    this.parts = parts;
    this.rewriter = rewriter;
    this.nextSegment = readPosition();
  }

  void scrub(long maxBytes, Runnable callback) {
    if (!remaining.isEmpty()
        && parts.catalog().isCurrent(remaining.getFirst().segment(), fileName)) {
      verifyRemaining(maxBytes, callback);
      return;
    }
    long segment = findSegmentFrom(nextSegment);
    if (segment == Long.MAX_VALUE) {
      nextSegment = 0;
      parts.states().repairFiles(() -> scrub(maxBytes, callback));
      return;
    }
    nextSegment = segment + 1;
    fileName = parts.catalog().getFileName(segment);
    SegmentSummary summary = parts.index().getSummary(segment);
    // A checkpoint can move batches from the tail to a newer index during the read.
    List<BatchLocation> recent =
        parts.tail().listBatches(segment).stream().filter(parts.tail()::isSynced).toList();
    parts
        .disk()
        .submit(
            Disk.Queue.BULK,
            () -> {
              writePosition(segment);
              return summary == null
                  ? new IndexFiles.Loaded(SegmentContent.createEmpty(), true)
                  : parts.indexFiles().load(summary);
            },
            loaded -> {
              if (!loaded.indexIntact()) {
                rewriter.repairIndex(segment);
              }
              remaining =
                  loaded.content().concatenate(new SegmentContent(recent, List.of())).batches();
              verifyRemaining(maxBytes, callback);
            });
  }

  /**
   * Reads {@code batches}, and hides or reveals each according to the result. One that a compaction
   * moves meanwhile counts as unreadable for {@code visitor}.
   */
  void verifyBatches(
      List<BatchLocation> batches,
      BiConsumer<BatchLocation, BatchCondition> visitor,
      Runnable callback) {
    verifyFrom(
        batches,
        batches.stream().map(batch -> parts.catalog().getFileName(batch.segment())).toList(),
        visitor,
        callback);
  }

  private void verifyFrom(
      List<BatchLocation> batches,
      List<String> sources,
      BiConsumer<BatchLocation, BatchCondition> visitor,
      Runnable callback) {
    int count = countBatches(batches, MAX_TASK_BYTES);
    parts
        .disk()
        .submit(
            Disk.Queue.BULK,
            () ->
                IntStream.range(0, count)
                    .mapToObj(
                        index ->
                            StoredBatches.checkBatch(
                                parts.disk(), sources.get(index), batches.get(index)))
                    .toList(),
            conditions -> {
              for (int index = 0; index < count; index++) {
                BatchLocation batch = batches.get(index);
                visitor.accept(
                    batch, applyResult(batch, sources.get(index), conditions.get(index)));
              }
              parts.catalog().reportFindings();
              int end = batches.size();
              if (count == end) {
                callback.run();
              } else {
                verifyFrom(
                    batches.subList(count, end), sources.subList(count, end), visitor, callback);
              }
            });
  }

  private BatchCondition applyResult(BatchLocation batch, String source, BatchCondition condition) {
    if (!parts.catalog().isCurrent(batch.segment(), source)) {
      return BatchCondition.UNREADABLE;
    }
    if (condition == BatchCondition.INTACT) {
      parts.catalog().markIntact(batch);
    } else {
      parts.catalog().markDamaged(batch);
    }
    return condition;
  }

  private void verifyRemaining(long maxBytes, Runnable callback) {
    List<BatchLocation> batches = remaining.subList(0, countBatches(remaining, maxBytes));
    remaining = remaining.subList(batches.size(), remaining.size());
    // A batch that is hidden already is left to its repair, which learns the result.
    batches = batches.stream().filter(batch -> !parts.catalog().isDamaged(batch)).toList();
    verifyFrom(batches, Collections.nCopies(batches.size(), fileName), (_, _) -> {}, callback);
  }

  /** The position is only a hint, so it is not synced and a damaged one means the start. */
  private long readPosition() {
    try {
      int length = BlockFiles.CHECKSUM_BYTES + Long.BYTES;
      return parts.getBlocks().requireBlock(FileNames.SCRUB_POSITION, 0, length).getLong();
    } catch (DiskException _) {
      return 0;
    }
  }

  private void writePosition(long segment) {
    ByteBuffer block =
        parts
            .getBlocks()
            .encodeBlock(
                FileNames.SCRUB_POSITION, 0, ByteBuffer.allocate(Long.BYTES).putLong(0, segment));
    try (Disk.Output output = parts.disk().open(FileNames.SCRUB_POSITION)) {
      output.allocate(block.remaining());
      output.write(0, block);
    } catch (DiskFullException _) {
      // The next segment tries again.
    }
  }

  /** Returns the lowest id from {@code segment} on, or the maximum. */
  private long findSegmentFrom(long segment) {
    long tailSegment =
        Objects.requireNonNullElse(parts.tail().findSegmentFrom(segment), Long.MAX_VALUE);
    SegmentSummary summary = parts.index().findSummaryFrom(segment);
    return summary == null ? tailSegment : Math.min(summary.id(), tailSegment);
  }

  /** Returns the length of the shortest prefix that has {@code maxBytes}, or of the whole list. */
  private static int countBatches(List<BatchLocation> batches, long maxBytes) {
    int count = 0;
    for (long bytes = 0; count < batches.size() && bytes < maxBytes; count++) {
      bytes += batches.get(count).length();
    }
    return count;
  }
}
