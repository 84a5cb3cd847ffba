package io.meridel.core.log;

import io.meridel.core.stream.StreamRange;
import io.meridel.wire.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compacts and frees checkpointed segments, and rewrites their damaged indexes. Each job writes new
 * files and then replaces the manifest. The jobs of one segment run in order.
 *
 * <p>Invariant: a file is replaced only when each kept batch is in the new file or synced in
 * another segment. A read that has failed may succeed later, whatever the kind of failure.
 */
final class SegmentRewriter {
  private final LogParts parts;
  private final SegmentAllocator allocator;
  private final Map<Long, Deque<Job>> jobsBySegment = new HashMap<>();

  private SegmentObserver observer = SegmentObserver.NONE;

  /** {@code keep} is null for a job that only rewrites a damaged index. */
  private record Job(
      long segment, @Nullable Predicate<BatchLocation> keep, Consumer<Boolean> callback) {}

  private record Copied(
      SegmentSummary summary, List<BatchLocation> batches, List<BatchLocation> damaged) {}

  SegmentRewriter(LogParts parts, SegmentAllocator allocator) {
    this.parts = parts;
    this.allocator = allocator;
  }

  void setObserver(SegmentObserver observer) {
    this.observer = observer;
  }

  void compact(long segment, Predicate<BatchLocation> keep, Consumer<Boolean> callback) {
    if (parts.tail().findSegment(segment) != null) {
      throw new IllegalArgumentException("no checkpoint has passed segment " + segment);
    }
    enqueue(new Job(segment, keep, callback));
  }

  /** The index of an unsealed segment is left to the next checkpoint. */
  void repairIndex(long segment) {
    if (parts.getCheckpointedSummary(segment) != null && !jobsBySegment.containsKey(segment)) {
      enqueue(new Job(segment, null, _ -> {}));
    }
  }

  private void enqueue(Job job) {
    Deque<Job> jobs = jobsBySegment.computeIfAbsent(job.segment(), _ -> new ArrayDeque<>());
    jobs.add(job);
    if (jobs.size() == 1) {
      start(job);
    }
  }

  private void start(Job job) {
    SegmentSummary summary = parts.index().getSummary(job.segment());
    if (summary == null) {
      parts.disk().schedule(0, () -> finish(job, true));
      return;
    }
    // Not on the bulk queue: freeing space must not wait behind a long copy.
    parts
        .disk()
        .submit(
            Disk.Queue.CLEANING,
            () -> parts.indexFiles().load(summary),
            loaded -> rewrite(job, summary, loaded));
  }

  private void rewrite(Job job, SegmentSummary summary, IndexFiles.Loaded loaded) {
    SegmentContent content = loaded.content();
    Predicate<BatchLocation> keep = Objects.requireNonNullElse(job.keep(), _ -> true);
    List<StreamRange> unlisted = parts.catalog().checkRebuiltIndex(summary, content);
    parts.catalog().reportFindings();
    List<BatchLocation> kept = content.batches().stream().filter(keep).toList();
    boolean compactedAlready =
        summary.compactionId() != 0
            && !kept.isEmpty()
            && kept.size() == content.batches().size()
            && kept.stream().noneMatch(parts.catalog()::isDamaged);
    boolean copies = job.keep() != null && !compactedAlready;
    if (!haveOtherCopies(unlisted.stream().map(range -> describeGap(summary, range)).filter(keep))
        || (copies && !haveOtherCopies(kept.stream().filter(parts.catalog()::isDamaged)))) {
      finish(job, false);
    } else if (!copies) {
      rewriteIndex(job, summary, loaded);
    } else if (kept.isEmpty()) {
      commitCompaction(job, summary, null);
    } else {
      long fileId = parts.manifests().allocateFileId();
      Map<Boolean, List<BatchLocation>> byDamage =
          kept.stream().collect(Collectors.partitioningBy(parts.catalog()::isDamaged));
      List<BatchLocation> intact = Objects.requireNonNull(byDamage.get(false));
      List<BatchLocation> replaced = Objects.requireNonNull(byDamage.get(true));
      parts
          .tasks()
          .submit(
              Disk.Queue.BULK,
              () -> copyBatches(summary, intact, replaced, fileId),
              copied -> finishCopy(job, summary, copied));
    }
  }

  private void finishCopy(Job job, SegmentSummary old, Copied copied) {
    copied.damaged().forEach(parts.catalog()::markDamaged);
    parts.catalog().reportFindings();
    if (haveOtherCopies(copied.damaged().stream())) {
      commitCompaction(job, old, copied);
      return;
    }
    SegmentSummary unused = copied.summary();
    allocator.releaseFile(unused.formatFileName(), unused.fileBytes());
    allocator.releaseFile(unused.formatIndexName(), unused.index().fileBytes());
    allocator.runAfterDeletions(() -> finish(job, false));
  }

  /** A copy in a segment with a job does not count, since that job may rely on this segment. */
  private boolean haveOtherCopies(Stream<BatchLocation> batches) {
    return batches.allMatch(
        batch ->
            parts
                .catalog()
                .hasSyncedCopy(batch.getRange(), segment -> !jobsBySegment.containsKey(segment)));
  }

  /** Batches with no index entry count as this server's custody, which errs towards keeping. */
  private static BatchLocation describeGap(SegmentSummary summary, StreamRange range) {
    return new BatchLocation(
        range.stream(), range.firstSequence(), range.lastSequence(), summary.id(), 0, 0, true);
  }

  private void rewriteIndex(Job job, SegmentSummary summary, IndexFiles.Loaded loaded) {
    if (loaded.indexIntact()) {
      finish(job, true);
      return;
    }
    long indexId = parts.manifests().allocateFileId();
    parts
        .tasks()
        .submit(
            Disk.Queue.BULK,
            () -> parts.indexFiles().create(parts.disk(), summary.id(), indexId, loaded.content()),
            index ->
                parts
                    .manifests()
                    .update(
                        UnaryOperator.identity(),
                        List.of(summary.withIndex(index)),
                        List.of(),
                        () -> {
                          observer.onSegmentRewritten(
                              SegmentInfo.describe(summary.withIndex(index)),
                              loaded.content().batches());
                          finish(job, true);
                        }));
  }

  private void commitCompaction(Job job, SegmentSummary old, @Nullable Copied copied) {
    parts
        .manifests()
        .update(
            manifest -> manifest.advanceJournalStart(old.journalEnd()),
            copied == null ? List.of() : List.of(copied.summary()),
            List.of(old.id()),
            () -> {
              if (copied == null) {
                observer.onSegmentFreed(old.id());
              } else {
                observer.onSegmentRewritten(
                    SegmentInfo.describe(copied.summary()), copied.batches());
              }
              allocator.runAfterDeletions(() -> finish(job, true));
            });
  }

  private void finish(Job job, boolean completed) {
    Deque<Job> jobs = Objects.requireNonNull(jobsBySegment.get(job.segment()));
    jobs.remove();
    if (jobs.isEmpty()) {
      jobsBySegment.remove(job.segment());
    } else {
      start(jobs.element());
    }
    job.callback().accept(completed);
  }

  /**
   * Verifies each batch on the way, so that damage is not copied. The file has no space for those
   * in {@code replaced}, which are known to be damaged.
   */
  private Copied copyBatches(
      SegmentSummary old, List<BatchLocation> kept, List<BatchLocation> replaced, long fileId) {
    Disk disk = parts.disk();
    SegmentFile file = SegmentFile.of(parts.getBlocks().diskId(), old.id(), fileId);
    int fileBytes =
        2 * RecordHeader.BYTES
            + kept.stream()
                .mapToInt(batch -> RecordHeader.computeRecordBytes(batch.length()))
                .sum();
    SegmentContent content = SegmentContent.createEmpty();
    List<BatchLocation> damaged = new ArrayList<>(replaced);
    String source = old.formatFileName();
    int offset = RecordHeader.BYTES;
    try (Disk.Output output = disk.open(file.name())) {
      output.allocate(fileBytes);
      output.write(0, RecordHeader.createOpen(fileBytes).encode(file, 0));
      for (BatchLocation location : kept) {
        Batch batch = StoredBatches.readBatch(disk, source, location);
        if (batch == null) {
          damaged.add(location);
          continue;
        }
        output.write(
            offset, RecordHeader.createBatch(batch, 0, old.journalEnd()).encode(file, offset));
        output.write(offset + RecordHeader.BYTES, batch.bytes().getView());
        batch.bytes().release();
        content.batches().add(moveLocation(location, offset + RecordHeader.BYTES));
        offset += RecordHeader.computeRecordBytes(location.length());
      }
      RecordHeader seal = RecordHeader.createTrailer(RecordHeader.SEAL, 0, old.journalEnd());
      output.write(offset, seal.encode(file, offset));
      output.sync();
    }
    SegmentSummary.Index index = parts.indexFiles().create(disk, old.id(), fileId, content);
    return new Copied(
        new SegmentSummary(
            old.id(), fileId, fileBytes, offset, old.journalEnd(), old.journalEnd(), index),
        content.batches(),
        damaged);
  }

  private static BatchLocation moveLocation(BatchLocation old, long offset) {
    return new BatchLocation(
        old.stream(),
        old.firstSequence(),
        old.lastSequence(),
        old.segment(),
        offset,
        old.length(),
        old.custodian());
  }
}
