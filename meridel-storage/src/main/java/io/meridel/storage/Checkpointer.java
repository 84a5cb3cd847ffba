package io.meridel.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Persists checkpoints one at a time: it extends the indexes, writes the changes of the tables and
 * the state, and then replaces the manifest.
 */
final class Checkpointer {
  private final LogParts parts;
  private final CheckpointTables tables;
  private final GroupCommitter committer;
  private final SegmentAllocator allocator;
  private final Deque<Request> requests = new ArrayDeque<>();

  /** The states of the first requests. The others are being encoded. */
  private final Deque<byte[]> states = new ArrayDeque<>();

  private boolean writing;
  private boolean postponed;
  private boolean mayPostpone;
  private SegmentObserver observer = SegmentObserver.NONE;

  private record Request(
      long position,
      OpenSegment activeSegment,
      Tail.Capture capture,
      List<RunTable<?, ?>.Capture> tableChanges,
      LongConsumer callback) {}

  /**
   * The work on the index of one slice.
   *
   * @param previous the segment's summary in the manifest, if it has one
   * @param indexId the id of a new file, which is also its key in the block cache
   */
  private record IndexJob(Tail.Slice slice, @Nullable SegmentSummary previous, long indexId) {}

  /** {@code rebuilt} is the earlier content of the segment, if it had to be loaded. */
  private record IndexResult(
      IndexJob job,
      SegmentSummary summary,
      @Nullable SegmentContent rebuilt,
      Runnable cacheUpdate) {}

  private record Result(List<IndexResult> indexes, int stateFileBytes) {}

  Checkpointer(
      LogParts parts,
      CheckpointTables tables,
      GroupCommitter committer,
      SegmentAllocator allocator) {
    this.allocator = allocator;
    this.parts = parts;
    this.tables = tables;
    this.committer = committer;
  }

  void setObserver(SegmentObserver observer) {
    this.observer = observer;
  }

  boolean isIdle() {
    return requests.isEmpty();
  }

  /** Returns by how much the states that wait exceed the newest one, whose size is reserved. */
  long computeGrowthBytes() {
    List<Manifest.Checkpoint> checkpoints = parts.manifests().get().checkpoints();
    return states.isEmpty() || checkpoints.isEmpty()
        ? 0
        : Math.max(0, states.getLast().length - checkpoints.getLast().fileBytes());
  }

  /** Returns whether the oldest request waits for cleaning. */
  boolean isPostponed() {
    return postponed;
  }

  /** See {@link Log#setSpaceExpected}. */
  void setSpaceExpected(boolean spaceExpected) {
    mayPostpone = spaceExpected;
    if (postponed) {
      startNext();
    }
    // Cleaning has not yet seen the size of a later request.
    mayPostpone = true;
  }

  void request(Supplier<byte[]> encoder, LongConsumer callback) {
    requests.add(
        new Request(
            committer.getAppendedPosition(),
            parts.tail().getActive(),
            parts.tail().capture(),
            tables.capture(),
            callback));
    committer.commit();
    parts
        .disk()
        .submit(
            Disk.Queue.CHECKPOINT,
            encoder,
            state -> {
              states.add(state);
              startNext();
            });
  }

  void retain(Set<Long> ids, Runnable callback) {
    Set<Long> retained = Set.copyOf(ids);
    parts
        .manifests()
        .update(
            manifest ->
                manifest.mapCheckpoints(
                    old ->
                        new Manifest.Checkpoint(
                            old.id(), old.fileBytes(), retained.contains(old.id()), old.runs())),
            callback);
  }

  /**
   * Starts the oldest request once its state is encoded, its position is durable, its segment has a
   * file and it fits.
   */
  void startNext() {
    if (writing || states.isEmpty()) {
      return;
    }
    Request request = requests.element();
    byte[] state = states.element();
    long byteCount = request.capture().indexBytes() + state.length;
    if (request.position() > committer.getDurablePosition()
        || request.activeSegment().output == null
        || allocator.awaitSpace(byteCount)) {
      return;
    }
    postponed = mayPostpone && !allocator.fitsBudget(byteCount);
    if (postponed) {
      return;
    }
    writing = true;
    long id = parts.manifests().allocateFileId();
    List<IndexJob> jobs =
        request.capture().slices().stream()
            .map(
                slice ->
                    new IndexJob(
                        slice,
                        parts.index().getSummary(slice.segment()),
                        parts.manifests().allocateFileId()))
            .toList();
    parts
        .tasks()
        .submit(
            Disk.Queue.CHECKPOINT,
            () -> writeFiles(request, state, id, jobs),
            result -> commit(request, id, result));
  }

  private Result writeFiles(Request request, byte[] state, long id, List<IndexJob> jobs) {
    List<IndexResult> indexes = jobs.stream().map(this::writeIndex).toList();
    request.tableChanges().forEach(changes -> changes.writeRun(id));
    String name = FileNames.formatCheckpoint(id);
    ByteBuffer block = parts.getBlocks().encodeBlock(name, 0, ByteBuffer.wrap(state));
    BlockFiles.writeFile(parts.disk(), name, block);
    return new Result(indexes, block.limit());
  }

  private IndexResult writeIndex(IndexJob job) {
    IndexFiles indexFiles = parts.indexFiles();
    Tail.Slice slice = job.slice();
    SegmentSummary previous = job.previous();
    IndexFiles.Directory directory = previous == null ? null : indexFiles.readDirectory(previous);
    SegmentContent rebuilt = null;
    // Each extension repeats the directory, so a file that is only extended grows quadratically.
    if (previous != null
        && (directory == null || IndexFiles.isMostlyObsolete(previous.index(), directory))) {
      rebuilt = indexFiles.load(previous).content();
      // A new index would forget the batches that have only failed to read this time.
      directory =
          previous.hasMoreBatches(rebuilt)
              ? Objects.requireNonNullElse(directory, IndexFiles.createPlaceholder(previous))
              : null;
    }
    SegmentContent content =
        rebuilt != null && directory == null
            ? rebuilt.concatenate(slice.content())
            : slice.content();
    SegmentSummary.Index index =
        previous != null && directory != null
            ? indexFiles.extend(parts.disk(), slice.segment(), previous.index(), directory, content)
            : indexFiles.create(parts.disk(), slice.segment(), job.indexId(), content);
    SegmentSummary summary =
        new SegmentSummary(
            slice.segment(),
            0,
            slice.fileBytes(),
            slice.endOffset(),
            slice.journalStart(),
            slice.journalEnd(),
            index);
    return new IndexResult(job, summary, rebuilt, parts.index().createNewBlocks(summary, content));
  }

  private void commit(Request request, long id, Result result) {
    for (IndexResult index : result.indexes()) {
      if (index.job().previous() != null && index.rebuilt() != null) {
        parts.catalog().checkRebuiltIndex(index.job().previous(), index.rebuilt());
        parts.catalog().reportFindings();
      }
    }
    List<Manifest.Run> newRuns = new ArrayList<>();
    request.tableChanges().forEach(changes -> newRuns.addAll(changes.registerRun()));
    parts
        .manifests()
        .update(
            manifest ->
                addCheckpoint(manifest, id, result, newRuns)
                    .withReplayStart(request.capture().getEnd()),
            result.indexes().stream().map(IndexResult::summary).toList(),
            List.of(),
            () -> {
              parts.states().setNewestState(id, states.remove());
              result.indexes().forEach(index -> index.cacheUpdate().run());
              parts.tail().remove(request.capture());
              result.indexes().stream()
                  .filter(index -> index.job().slice().isFinal())
                  .forEach(
                      index ->
                          observer.onSegmentCheckpointed(SegmentInfo.describe(index.summary())));
              request.tableChanges().forEach(changes -> changes.finish());
              requests.remove();
              writing = false;
              request.callback().accept(id);
              startNext();
            });
  }

  private static Manifest addCheckpoint(
      Manifest manifest, long id, Result result, List<Manifest.Run> newRuns) {
    List<Manifest.Run> runs = new ArrayList<>(manifest.getNewestRuns());
    runs.addAll(newRuns);
    List<Manifest.Checkpoint> checkpoints = new ArrayList<>(manifest.checkpoints());
    checkpoints.add(new Manifest.Checkpoint(id, result.stateFileBytes(), false, runs));
    return manifest.withCheckpoints(checkpoints);
  }
}
