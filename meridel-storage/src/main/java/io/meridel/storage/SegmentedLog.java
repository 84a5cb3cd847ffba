package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRuns;
import io.meridel.wire.ProducerTotals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log as preallocated segment files with rebuildable indexes, on a {@link Disk}. The format is
 * described in docs/disk-format.md.
 *
 * <p>Arrays that are passed in or returned are shared, and nobody may modify them.
 */
public final class SegmentedLog implements Log {
  private static final int PREFETCHED_MESSAGE_COUNT = 4096;

  private final LogConfig config;
  private final Disk disk;
  private final LogParts parts;
  private final Tail tail;
  private final SegmentAllocator allocator;
  private final GroupCommitter committer;
  private final RecordAppender appender;
  private final BulkWriter bulkWriter;
  private final RecentBatches recent;
  private final BatchReader reader;
  private final MergeSpace mergeSpace;
  private final CheckpointTables tables;
  private final Checkpointer checkpointer;
  private final SegmentRewriter rewriter;
  private final Scrubber scrubber;
  private final LevelMarker levelMarker;
  private final SpillFiles spillFiles;
  private final SpillFiles baselineFiles;
  private final SpillFiles retainedFiles;
  private final LogSpace space;
  private Runnable durableListener = () -> {};
  private boolean checkpointRequested;

  /**
   * Opens the data directory, or initializes it if it has none of the log's files.
   *
   * @param random the source of a new directory's disk id
   * @throws DiskException like {@link #recover}, if the directory belongs to another server or a
   *     file that cannot be rebuilt is damaged
   */
  public SegmentedLog(LogConfig config, Disk disk, RandomGenerator random) {
    this.config = config;
    this.disk = disk;
    BackgroundTasks tasks = new BackgroundTasks(disk, this::onDiskFull);
    Manifest.Owner newOwner =
        new Manifest.Owner(config.clusterId(), config.serverName(), Ids.generate(random));
    ManifestStore manifests = new ManifestStore(disk, newOwner, tasks, this::onManifestChange);
    Manifest manifest = manifests.get();
    BlockFiles blocks = new BlockFiles(disk, manifest.owner().diskId());
    IndexFiles indexFiles = new IndexFiles(blocks, Ids.hashName(config.serverName()));
    CheckpointedIndex index =
        new CheckpointedIndex(indexFiles, config.computeReadCacheBytes(), this::onDamagedIndex);
    index.update(List.of(), List.copyOf(manifests.getSegments()));
    tail = new Tail(manifest.replayStart().journalIndex());
    recent = new RecentBatches(config.cacheBytes());
    Catalog catalog = new Catalog(disk, recent, tail, index);
    parts =
        new LogParts(
            disk,
            tasks,
            manifests,
            indexFiles,
            index,
            tail,
            catalog,
            new CheckpointStates(disk, tasks, manifests, blocks));
    allocator = new SegmentAllocator(disk, blocks.diskId(), config, this::onSegmentReady);
    committer = new GroupCommitter(disk, this::onDurable);
    reader = new BatchReader(disk, catalog, recent, config);
    mergeSpace = new MergeSpace(manifests, () -> Math.max(0, -getCopyableBytes()));
    tables = new CheckpointTables(parts, mergeSpace, config.checkpointRecordCount());
    checkpointer = new Checkpointer(parts, tables, committer, allocator);
    appender = new RecordAppender(parts, allocator, committer, recent, this::limitFreeFiles);
    bulkWriter = new BulkWriter(parts, allocator, appender, this::hasBulkSpace);
    rewriter = new SegmentRewriter(parts, allocator);
    scrubber = new Scrubber(parts, rewriter);
    levelMarker = new LevelMarker(disk, tasks);
    spillFiles = new SpillFiles(SpillFiles.SPILL_SUFFIX, disk, blocks, tasks);
    baselineFiles = new SpillFiles(SpillFiles.BASELINE_SUFFIX, disk, blocks, tasks);
    retainedFiles = new SpillFiles(SpillFiles.RETAINED_SUFFIX, disk, blocks, tasks);
    space =
        new LogSpace(
            config,
            parts,
            allocator,
            bulkWriter,
            mergeSpace,
            tables,
            checkpointer,
            List.of(spillFiles, baselineFiles, retainedFiles));
  }

  @Override
  public void recover(Replay replay, Listener listener) {
    space.deleteGarbage();
    InheritedFiles.syncAll(parts);
    if (parts.manifests().get().replayStart().segment() == 0) {
      allocator.createFirstSegment();
      parts.manifests().startAtFirstSegment();
    }

    checkpointRequested = new Recovery(parts, allocator, rewriter, replay).run();
    durableListener = listener::onDurable;
    limitFreeFiles();
    parts.manifests().upgradeFormat(bulkWriter::enable);
    parts.catalog().startReporting(listener);
  }

  @Override
  public long appendBatch(Batch batch) {
    return appender.appendBatch(batch);
  }

  @Override
  public void appendBacklog(Batches batches, Consumer<Batches> onAppended) {
    bulkWriter.add(batches, onAppended);
  }

  @Override
  public long getQueuedBacklogBytes() {
    return bulkWriter.getQueuedBytes();
  }

  @Override
  public long getBacklogCacheBytes() {
    return config.cacheBytes() * RecentBatches.BULK_DISCOUNT_FACTOR;
  }

  @Override
  public long appendJournal(byte[] record) {
    return appender.appendJournal(record);
  }

  @Override
  public void commit() {
    committer.commit();
    bulkWriter.startWork();
  }

  @Override
  public long getAppendedPosition() {
    return committer.getAppendedPosition();
  }

  @Override
  public long getDurablePosition() {
    return committer.getDurablePosition();
  }

  /** Returns the part of {@link #getAppendedPosition} that is not in bulk segments. */
  public long getAppendedMainBytes() {
    return committer.getAppendedMainBytes();
  }

  /** Resizes the cache of recent batches, which starts with {@link LogConfig#cacheBytes}. */
  public void setRecentCacheBytes(long byteCount) {
    recent.setMaxBytes(byteCount);
  }

  @Override
  public long getUnsyncedBytes() {
    return committer.getUnsyncedBytes();
  }

  @Override
  public long getJournalStart() {
    return parts.manifests().get().journalStart();
  }

  @Override
  public long getJournalEnd() {
    return tail.getJournalEnd();
  }

  @Override
  public byte @Nullable [] readJournal(long index) {
    return tail.coversJournal(index) ? tail.readJournal(index) : parts.index().readJournal(index);
  }

  @Override
  public boolean prefetchJournal(long index, Runnable callback) {
    return !tail.coversJournal(index)
        && prefetchLocations(new StreamRange(IndexFiles.JOURNAL_STREAM, index, index), callback);
  }

  @Override
  public boolean prefetchLocation(long stream, long sequence, Runnable callback) {
    return recent.findLocation(stream, sequence, _ -> true) == null
        && prefetchLocations(new StreamRange(stream, sequence, sequence), callback);
  }

  @Override
  public boolean prefetchLocations(StreamRange range, Runnable callback) {
    return parts.index().prefetchBlocks(disk, range, callback);
  }

  @Override
  public @Nullable BatchLocation findBatch(long stream, long sequence) {
    return parts.catalog().findBatch(stream, sequence);
  }

  @Override
  public @Nullable Batch findCachedBatch(long stream, long sequence) {
    return recent.findBatch(stream, sequence);
  }

  @Override
  public @Nullable Batches findCachedBacklog(StreamRange range) {
    return recent.findBacklog(range);
  }

  @Override
  public @Nullable BatchHeader readHeader(BatchLocation location) {
    return reader.readHeader(location);
  }

  @Override
  public void readHeaders(List<BatchLocation> locations, Consumer<List<BatchHeader>> callback) {
    reader.readHeaders(locations, callback);
  }

  @Override
  public void readBatch(BatchLocation location, Consumer<@Nullable Batch> callback) {
    reader.readBatch(location, callback);
  }

  @Override
  public void readBatches(StreamRange range, int maxBytes, Consumer<List<Batch>> callback) {
    Runnable read = () -> reader.readBatches(range, maxBytes, callback);
    long lastSequence =
        Math.min(range.lastSequence(), range.firstSequence() + PREFETCHED_MESSAGE_COUNT);
    if (!prefetchLocations(
        new StreamRange(range.stream(), range.firstSequence(), lastSequence), read)) {
      read.run();
    }
  }

  @Override
  public long raiseProducerMark(long high, long low, long sequence) {
    return tables.getMarks().raiseMark(high, low, sequence);
  }

  @Override
  public int extendProducerMarks(ProducerRuns runs) {
    return tables.getMarks().extendMarks(runs);
  }

  @Override
  public boolean extendProducerMarks(ProducerTotals totals, long firstSequence, long lastSequence) {
    return tables.getMarks().extendMarks(totals, firstSequence, lastSequence);
  }

  @Override
  public boolean hasDigestMarks() {
    return tables.hasDigestMarks();
  }

  @Override
  public void requestCheckpoint() {
    checkpointRequested = true;
  }

  @Override
  public byte[] readArchivedStream(long stream) {
    return tables.readArchivedStream(stream);
  }

  @Override
  public void archiveStream(long stream, byte[] state) {
    tables.archiveStream(stream, state);
  }

  @Override
  public boolean isCheckpointDue() {
    return checkpointer.isIdle() && (checkpointRequested || space.needsCheckpoint());
  }

  @Override
  public void writeCheckpoint(Supplier<byte[]> encoder, LongConsumer callback) {
    bulkWriter.closeUnusedSegments();
    checkpointRequested = false;
    checkpointer.request(encoder, callback);
  }

  @Override
  public long getUsedBytes() {
    return disk.getUsedBytes();
  }

  @Override
  public long getBudgetBytes() {
    return space.getBudgetBytes();
  }

  @Override
  public boolean isDiskFull() {
    return space.isDiskFull();
  }

  @Override
  public long getAppendableBytes() {
    return space.computeAppendableBytes();
  }

  @Override
  public long getBudgetedAppendableBytes() {
    return space.computeBudgetedAppendableBytes();
  }

  @Override
  public long getMetadataBytes() {
    return space.sumUnlistedBytes() + parts.manifests().getTotals().metadataBytes();
  }

  @Override
  public long getCheckpointReserveBytes() {
    return parts.manifests().get().getNewestStateBytes();
  }

  @Override
  public long getMergeSpaceBytes() {
    return mergeSpace.getReservedBytes();
  }

  @Override
  public long getNewestRunBytes() {
    return parts.manifests().getTotals().newestRunBytes();
  }

  @Override
  public void limitMergeSpace(long limitBytes) {
    mergeSpace.setLimitBytes(limitBytes);
    tables.resumePostponedMerge();
  }

  @Override
  public boolean isFreeingSpace() {
    return (!checkpointer.isIdle() && !checkpointer.isPostponed())
        || isCheckpointDue()
        || tables.isMerging()
        || allocator.getDeletingBytes() > 0;
  }

  @Override
  public void setSpaceExpected(boolean spaceExpected) {
    checkpointer.setSpaceExpected(spaceExpected);
  }

  @Override
  public long getSegmentBytes() {
    return allocator.getSegmentBytes();
  }

  @Override
  public long getNominalSegmentBytes() {
    return space.computeNominalSegmentBytes();
  }

  @Override
  public long getCopyableBytes() {
    return space.computeUnreservedBytes()
        + allocator.getSegmentBytes()
        - allocator.sumIdleFreeBytes();
  }

  @Override
  public boolean deleteFreeFiles(long byteCount) {
    allocator.deleteIdleFreeFiles(byteCount);
    return allocator.getDeletingBytes() > 0;
  }

  @Override
  public void setBudgetBytes(long newBudgetBytes) {
    if (newBudgetBytes < 1) {
      throw new IllegalArgumentException("budgetBytes " + newBudgetBytes + " must be positive");
    }
    space.setBudgetBytes(newBudgetBytes);
    allocator.setBudgetBytes(newBudgetBytes);
    // A segment can be freed only after it is sealed. A large spare must not count as free space.
    while (tail.getActive().capacity > 2L * allocator.getSegmentBytes()) {
      appender.sealActiveSegment();
    }
    limitFreeFiles();
  }

  @Override
  public long getDiskId() {
    return parts.getBlocks().diskId();
  }

  @Override
  public LevelMarker getLevelMarker() {
    return levelMarker;
  }

  @Override
  public SpillFiles getSpillFiles() {
    return spillFiles;
  }

  @Override
  public SpillFiles getBaselineFiles() {
    return baselineFiles;
  }

  @Override
  public SpillFiles getRetainedFiles() {
    return retainedFiles;
  }

  @Override
  public List<SegmentInfo> listSegments() {
    return Stream.concat(
            parts.manifests().getSegments().stream()
                .filter(summary -> tail.findSegment(summary.id()) == null)
                .map(SegmentInfo::describe),
            tail.getSegments().stream().map(SegmentInfo::describe))
        .sorted(
            Comparator.comparingLong(SegmentInfo::journalEnd)
                .thenComparing(segment -> !FileNames.isBulk(segment.id())))
        .toList();
  }

  @Override
  public List<BatchLocation> listBatches(long segment) {
    SegmentSummary summary = parts.index().getSummary(segment);
    List<BatchLocation> indexed = summary == null ? List.of() : parts.index().listBatches(summary);
    return Stream.concat(indexed.stream(), tail.listBatches(segment).stream()).distinct().toList();
  }

  @Override
  public void readBatchLocations(long segment, Consumer<List<BatchLocation>> callback) {
    SegmentSummary summary = parts.getCheckpointedSummary(segment);
    disk.submit(
        Disk.Queue.READ,
        () ->
            summary == null
                ? List.of()
                : parts.indexFiles().loadBatches(summary).content().batches(),
        (List<BatchLocation> locations) -> {
          // A compaction deletes the files that the read may have needed.
          if (Objects.equals(summary, parts.getCheckpointedSummary(segment))) {
            callback.accept(locations);
          } else {
            readBatchLocations(segment, callback);
          }
        });
  }

  @Override
  public void forEachBatch(StreamRange range, Consumer<BatchLocation> visitor) {
    if (range.firstSequence() <= range.lastSequence()) {
      parts.index().forEachBatch(range, visitor);
      tail.forEachBatch(range, visitor);
    }
  }

  @Override
  public void setSegmentObserver(SegmentObserver newObserver) {
    appender.setObserver(newObserver);
    checkpointer.setObserver(newObserver);
    rewriter.setObserver(newObserver);
  }

  @Override
  public void compactSegments(
      List<Long> segments, Predicate<BatchLocation> keep, Consumer<Boolean> callback) {
    rewriter.compact(segments, keep, callback);
  }

  @Override
  public List<Long> listCheckpoints() {
    return parts.manifests().get().checkpoints().stream().map(Manifest.Checkpoint::id).toList();
  }

  @Override
  public void retainCheckpoints(Set<Long> ids, Runnable callback) {
    checkpointer.retain(ids, callback);
  }

  @Override
  public byte[] readCheckpoint(long id) {
    return parts.states().readState(id);
  }

  @Override
  public void cacheCheckpoint(long id, Consumer<Boolean> callback) {
    parts.states().cacheState(id, callback);
  }

  @Override
  public List<ProducerMark> readProducerMarks(
      long checkpoint, @Nullable ProducerId after, int limit) {
    return tables.readProducerMarks(checkpoint, after, limit);
  }

  @Override
  public List<byte[]> readArchivedStreams(long checkpoint, long afterStream, int maxBytes) {
    return tables.readArchivedStreams(checkpoint, afterStream, maxBytes);
  }

  @Override
  public void verifyBatches(List<BatchLocation> locations, Runnable callback) {
    scrubber.verifyBatches(
        locations.stream().filter(parts.tail()::isSynced).toList(), (_, _) -> {}, callback);
  }

  @Override
  public void verifyFiles(Consumer<String> callback) {
    new FileVerifier(parts, List.of(spillFiles, baselineFiles, retainedFiles), callback).start();
  }

  @Override
  public void scrub(long maxBytes, Runnable callback) {
    scrubber.scrub(maxBytes, callback);
  }

  @Override
  public void rereadDamaged(
      StreamRange range, BiConsumer<BatchLocation, BatchCondition> visitor, Runnable callback) {
    List<BatchLocation> damaged = new ArrayList<>();
    forEachBatch(range, damaged::add);
    damaged.removeIf(location -> !parts.catalog().isDamaged(location));
    scrubber.verifyBatches(damaged, visitor, callback);
  }

  /** Releases the buffers of the cached batches. The log must not be used afterwards. */
  public void close() {
    reader.releaseCaches();
    bulkWriter.releaseBatches();
  }

  private boolean hasBulkSpace(long extraBytes) {
    return space.hasBulkSpace(extraBytes);
  }

  private void limitFreeFiles() {
    allocator.limitFreeFiles(space.computeUnreservedBytes());
  }

  private void onDurable() {
    recent.evict(committer.getWrittenPosition());
    checkpointer.startNext();
    durableListener.run();
  }

  private void onSegmentReady() {
    committer.startWork();
    checkpointer.startNext();
  }

  private void onDiskFull() {
    allocator.deleteFreeFiles(0);
  }

  private void onDamagedIndex(long segment) {
    // During a replay it is not yet known which bulk segments the checkpoint has passed.
    disk.schedule(0, () -> rewriter.repairIndex(segment));
  }

  private void onManifestChange(ManifestStore.Change change) {
    parts.index().update(change.removed(), change.added());
    parts.catalog().forgetReplacedFiles(change);
    tables.removeRuns(change.garbage().keySet());
    change.garbage().forEach(allocator::releaseFile);
    limitFreeFiles();
  }
}
