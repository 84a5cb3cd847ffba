package io.meridel.storage;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compacts, merges and frees checkpointed segments, and rewrites their damaged indexes. Each job
 * writes new files and then updates the manifest. The jobs of one segment run in order.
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
      List<Long> segments, @Nullable Predicate<BatchLocation> keep, Consumer<Boolean> callback) {}

  SegmentRewriter(LogParts parts, SegmentAllocator allocator) {
    this.parts = parts;
    this.allocator = allocator;
  }

  void setObserver(SegmentObserver observer) {
    this.observer = observer;
  }

  /** See {@link Log#compactSegments}. */
  void compact(List<Long> segments, Predicate<BatchLocation> keep, Consumer<Boolean> callback) {
    for (long segment : segments) {
      if (parts.tail().findSegment(segment) != null) {
        throw new IllegalArgumentException("no checkpoint has passed segment " + segment);
      }
    }
    enqueue(new Job(segments, keep, callback));
  }

  /** The index of an unsealed segment is left to the next checkpoint. */
  void repairIndex(long segment) {
    if (parts.getCheckpointedSummary(segment) != null && !jobsBySegment.containsKey(segment)) {
      enqueue(new Job(List.of(segment), null, _ -> {}));
    }
  }

  private void enqueue(Job job) {
    for (long segment : job.segments()) {
      jobsBySegment.computeIfAbsent(segment, _ -> new ArrayDeque<>()).add(job);
    }
    startIfFirst(job);
  }

  @SuppressWarnings("ReferenceEquality") // Equal jobs can wait in one queue.
  private void startIfFirst(Job job) {
    if (job.segments().stream().anyMatch(segment -> getJobs(segment).element() != job)) {
      return;
    }
    List<SegmentSummary> sources =
        job.segments().stream().map(parts.index()::getSummary).filter(Objects::nonNull).toList();
    if (sources.isEmpty()) {
      parts.disk().schedule(0, () -> finish(job, true));
      return;
    }
    // Not on the bulk queue: freeing space must not wait behind a long copy.
    parts
        .disk()
        .submit(
            Disk.Queue.CLEANING,
            () -> sources.stream().map(source -> loadIndex(job, source)).toList(),
            indexes -> rewrite(job, sources, indexes));
  }

  /** A compaction drops the journal records, which can be far larger than the locations. */
  private IndexFiles.Loaded loadIndex(Job job, SegmentSummary source) {
    IndexFiles files = parts.indexFiles();
    return job.keep() == null ? files.load(source) : files.loadBatches(source);
  }

  private void rewrite(Job job, List<SegmentSummary> sources, List<IndexFiles.Loaded> indexes) {
    Predicate<BatchLocation> keep = Objects.requireNonNullElse(job.keep(), _ -> true);
    List<BatchLocation> unlisted = new ArrayList<>();
    List<BatchLocation> batches = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      SegmentSummary source = sources.get(index);
      SegmentContent content = indexes.get(index).content();
      parts
          .catalog()
          .checkRebuiltIndex(source, content)
          .forEach(range -> unlisted.add(describeGap(source, range)));
      batches.addAll(content.batches());
    }
    parts.catalog().reportFindings();
    List<BatchLocation> intact = new ArrayList<>();
    List<BatchLocation> damaged = new ArrayList<>();
    batches.stream()
        .filter(keep)
        .forEach(batch -> (parts.catalog().isDamaged(batch) ? damaged : intact).add(batch));
    boolean compactedAlready =
        sources.size() == 1
            && sources.getFirst().compactionId() != 0
            && !intact.isEmpty()
            && intact.size() == batches.size();
    boolean copies = job.keep() != null && !compactedAlready;
    if (!haveOtherCopies(unlisted.stream().filter(keep))
        || (copies && !haveOtherCopies(damaged.stream()))) {
      finish(job, false);
    } else if (!copies) {
      rewriteIndex(job, sources.getFirst(), indexes.getFirst());
    } else if (intact.isEmpty() && damaged.isEmpty()) {
      commitCompaction(job, sources, null);
    } else {
      long fileId = parts.manifests().allocateFileId();
      SegmentCopier copier = new SegmentCopier(parts.disk(), parts.indexFiles());
      parts
          .tasks()
          .submit(
              Disk.Queue.BULK,
              () -> copier.copyBatches(sources, intact, fileId),
              copied -> finishCopy(job, sources, damaged, copied));
    }
  }

  /** The new file lacks the batches in {@code omitted}, which were known to be damaged. */
  private void finishCopy(
      Job job,
      List<SegmentSummary> sources,
      List<BatchLocation> omitted,
      SegmentCopier.Result copied) {
    List<BatchLocation> damaged =
        Stream.concat(omitted.stream(), copied.damaged().stream()).toList();
    damaged.forEach(parts.catalog()::markDamaged);
    parts.catalog().reportFindings();
    if (haveOtherCopies(damaged.stream())) {
      commitCompaction(job, sources, copied);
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

  private void commitCompaction(
      Job job, List<SegmentSummary> sources, SegmentCopier.@Nullable Result copied) {
    List<Long> sourceIds = sources.stream().map(SegmentSummary::id).toList();
    long journalEnd = sources.stream().mapToLong(SegmentSummary::journalEnd).max().orElseThrow();
    parts
        .manifests()
        .update(
            manifest -> manifest.advanceJournalStart(journalEnd),
            copied == null ? List.of() : List.of(copied.summary()),
            sourceIds,
            () -> {
              sourceIds.stream()
                  .filter(id -> copied == null || id != copied.summary().id())
                  .forEach(observer::onSegmentFreed);
              if (copied != null) {
                observer.onSegmentRewritten(
                    SegmentInfo.describe(copied.summary()), copied.batches());
              }
              allocator.runAfterDeletions(() -> finish(job, true));
            });
  }

  private void finish(Job job, boolean completed) {
    for (long segment : job.segments()) {
      Deque<Job> jobs = getJobs(segment);
      jobs.remove();
      if (jobs.isEmpty()) {
        jobsBySegment.remove(segment);
      } else {
        startIfFirst(jobs.element());
      }
    }
    job.callback().accept(completed);
  }

  private Deque<Job> getJobs(long segment) {
    return Objects.requireNonNull(jobsBySegment.get(segment));
  }
}
