package io.meridel.storage;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRuns;
import io.meridel.wire.ProducerTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's append-only log of batches and journal records, with its checkpoints, its table of
 * producer high-water marks and its archive of old streams.
 *
 * <p>All calls and callbacks are on the node's thread. Appends never block. Lookups may read index
 * blocks synchronously behind a bounded cache; batch bodies are read asynchronously. What is
 * appended is readable at once, and durable in append order.
 */
public interface Log extends BatchReads, StreamArchive {
  /**
   * Replays the newest checkpoint and all that was appended after it, and then enables the other
   * methods. Everything replayed is durable on return.
   */
  void recover(Replay replay, Listener listener);

  /**
   * Appends a batch and returns the position after it. The batch may lie below others of its stream
   * (a repair), and then supersedes any earlier copy.
   */
  long appendBatch(Batch batch);

  /**
   * Queues backlog, which other threads write to bulk segments after the next {@link #commit}.
   * {@code onAppended} gets the batches later, in one or more parts and in the order of the calls.
   * They are then in the log as after {@link #appendBatch}, and until then they only take space.
   */
  void appendBacklog(Batches batches, Consumer<Batches> onAppended);

  /** Returns the size of the batches for which {@link #appendBacklog} has not yet called back. */
  long getQueuedBacklogBytes();

  /** Returns about how many bytes of the last appended backlog are read from memory. */
  long getBacklogCacheBytes();

  /** Appends a journal record with index {@link #getJournalEnd}. Returns the position after it. */
  long appendJournal(byte[] record);

  /** Starts a group commit of all that is appended, or queues one behind the commit in progress. */
  void commit();

  /** Returns the position after the last append. Positions grow by about the bytes appended. */
  long getAppendedPosition();

  long getDurablePosition();

  /** Returns the size of the appended records that wait for their write or sync. */
  long getUnsyncedBytes();

  /** Returns the first index from which all journal records are readable. It starts at 0. */
  long getJournalStart();

  long getJournalEnd();

  /** Returns a journal record, or null if it is freed or damaged. Fast for ascending indexes. */
  byte @Nullable [] readJournal(long index);

  /**
   * Returns false if {@link #readJournal} would find {@code index} in memory. Otherwise it loads
   * the record in the background, and runs {@code callback} later. A small cache may have dropped
   * the record again by then.
   */
  boolean prefetchJournal(long index, Runnable callback);

  /** Like {@link #prefetchJournal}, for {@link #findBatch}. */
  boolean prefetchLocation(long stream, long sequence, Runnable callback);

  /** Like {@link #prefetchJournal}, for {@link #forEachBatch}. */
  boolean prefetchLocations(StreamRange range, Runnable callback);

  /** Lends the batch that contains {@code sequence} if it is among the last appended, else null. */
  @Nullable Batch findCachedBatch(long stream, long sequence);

  /**
   * Lends the cached batch that contains the start of {@code range}, with those that one write of
   * backlog has put behind it and that begin in the range. Returns null if it was appended alone.
   */
  @Nullable Batches findCachedBacklog(StreamRange range);

  /** Reads a header synchronously. Returns null if the batch is freed or damaged. */
  @Nullable BatchHeader readHeader(BatchLocation location);

  /**
   * Reads the headers at {@code locations}, which {@link #findBatch} has just returned. {@code
   * callback} runs later, and gets those before the first that is freed, moved or damaged.
   */
  void readHeaders(List<BatchLocation> locations, Consumer<List<BatchHeader>> callback);

  /**
   * Raises the mark of the producer with the id ({@code high}, {@code low}) to at least {@code
   * sequence}, and returns the previous mark. The next checkpoint persists it; until then the
   * journal must imply it.
   */
  long raiseProducerMark(long high, long low, long sequence);

  /**
   * Raises the marks of the leading {@code runs} that are unnamed and directly follow their
   * producer's mark, as nearly all do. Returns the number of these runs.
   */
  int extendProducerMarks(ProducerRuns runs);

  /**
   * Does the same for all runs of the batch {@code firstSequence..lastSequence} of {@code totals},
   * with less work if the calls follow its batches in order. After false, no mark has changed.
   */
  boolean extendProducerMarks(ProducerTotals totals, long firstSequence, long lastSequence);

  /** Returns the highest sequence number set for {@code producer}, or 0. */
  default long getProducerMark(ProducerId producer) {
    return raiseProducerMark(producer.high(), producer.low(), 0);
  }

  default void setProducerMark(ProducerId producer, long sequence) {
    raiseProducerMark(producer.high(), producer.low(), sequence);
  }

  /** Returns whether the newest checkpoint has marks that {@link NamedIds#END_KEY} would remove. */
  boolean hasDigestMarks();

  /** Makes a checkpoint due. */
  void requestCheckpoint();

  /** Returns whether a checkpoint is due to bound replay or memory, and none is in progress. */
  boolean isCheckpointDue();

  /**
   * Captures the producer marks and the archived streams as of the appended position, and persists
   * them with a state once that position is durable. {@code callback} then gets the checkpoint's
   * id.
   *
   * @param encoder returns the state as of this call, on another thread
   */
  void writeCheckpoint(Supplier<byte[]> encoder, LongConsumer callback);

  /** Returns the bytes that all files of the data directory occupy. */
  long getUsedBytes();

  long getBudgetBytes();

  /** Returns whether the file system has no space for the next segment. Clears by itself. */
  boolean isDiskFull();

  /** Returns the bytes that can still be appended within the budget and the file system. */
  long getAppendableBytes();

  /** Returns the bytes that can still be appended within the budget alone, or a negative number. */
  long getBudgetedAppendableBytes();

  /** Returns the bytes that compactions can write without a deletion, or a negative number. */
  long getCopyableBytes();

  /** Returns the size of all files other than segments and their indexes. */
  long getMetadataBytes();

  /** Returns the part of {@link #getMetadataBytes} that is reserved for the next checkpoint. */
  long getCheckpointReserveBytes();

  /** Returns the space that is reserved for merging runs of producer marks and archived streams. */
  long getMergeSpaceBytes();

  /** Returns the size of the newest checkpoint's runs, which is the most that merges can need. */
  long getNewestRunBytes();

  /** Limits {@link #getMergeSpaceBytes}, except for merges in progress. Larger ones wait. */
  void limitMergeSpace(long limitBytes);

  /** Returns whether a checkpoint, merge or deletion that can free space is due or in progress. */
  boolean isFreeingSpace();

  /**
   * Notes, in each cycle, whether cleaning is freeing space. A checkpoint that does not fit waits
   * for that. Otherwise it exceeds the budget, since only a checkpoint releases custody.
   */
  void setSpaceExpected(boolean spaceExpected);

  /** Returns the size of a full segment, which is the space that the log keeps back for a copy. */
  long getSegmentBytes();

  /** Returns the usual size of a segment under the current budget. */
  long getNominalSegmentBytes();

  /**
   * Deletes {@code byteCount} of the files that wait for reuse. Returns whether any deletion is
   * pending.
   */
  boolean deleteFreeFiles(long byteCount);

  /** Changes the budget until the next start. Lowering it frees nothing by itself. */
  void setBudgetBytes(long budgetBytes);

  /** Returns the random id that the data directory got when it was created. */
  long getDiskId();

  LevelMarker getLevelMarker();

  SpillFiles getSpillFiles();

  /** Returns the files with the copies of adopted baselines. */
  SpillFiles getBaselineFiles();

  /** Returns the files of the retained state. */
  SpillFiles getRetainedFiles();

  /** Returns all segments, oldest first and the active one last, in about linear time. */
  List<SegmentInfo> listSegments();

  /** Reads the index of {@code segment} synchronously. Returns its batches in append order. */
  List<BatchLocation> listBatches(long segment);

  /**
   * Like {@link #listBatches(long)}, for an earlier result of {@link #listSegments}. If a merge has
   * moved the segment's batches since, this returns them at their new locations, among others.
   */
  default List<BatchLocation> listBatches(SegmentInfo segment) {
    List<BatchLocation> batches = new ArrayList<>(listBatches(segment.id()));
    if (batches.isEmpty()) {
      segment.streams().forEach(range -> forEachBatch(range, batches::add));
    }
    return batches;
  }

  /** Reads the batches of a checkpointed segment in the background, in no particular order. */
  void readBatchLocations(long segment, Consumer<List<BatchLocation>> callback);

  void setSegmentObserver(SegmentObserver observer);

  /**
   * Atomically rewrites a checkpointed segment with no journal records and only the batches that
   * {@code keep} accepts, or frees it if there are none. {@link #getJournalStart} moves past it.
   *
   * <p>{@code keep} is evaluated later on the node's thread, and the batches stay readable until
   * {@code callback} runs, when the change is durable. Calls for different segments run
   * concurrently, and each needs free space for its kept batches. Locations obtained earlier remain
   * valid arguments of the read methods.
   *
   * <p>{@code callback} gets false, and the segment stays as it is, if a kept batch cannot be read
   * and the log has no other copy of it.
   */
  default void compactSegment(
      long segment, Predicate<BatchLocation> keep, Consumer<Boolean> callback) {
    compactSegments(List.of(segment), keep, callback);
  }

  /**
   * Like {@link #compactSegment}, and merges the kept batches of all {@code segments} into the last
   * one. They are in the order of {@link SegmentInfo#journalEnd}.
   */
  void compactSegments(
      List<Long> segments, Predicate<BatchLocation> keep, Consumer<Boolean> callback);

  /** Returns the ids of the retained checkpoints and the newest one, ascending. */
  List<Long> listCheckpoints();

  /**
   * Keeps exactly the checkpoints {@code ids} and the newest one, also across restarts. {@code
   * callback} runs when that is durable. To keep a checkpoint, name it before writing the next one.
   */
  void retainCheckpoints(Set<Long> ids, Runnable callback);

  /**
   * Returns the state of a checkpoint in {@link #listCheckpoints}. Unless it is the newest or
   * cached, this reads its file synchronously.
   *
   * @throws DiskException if that file is damaged
   */
  byte[] readCheckpoint(long id);

  /**
   * Keeps the state of a listed checkpoint in memory for as long as it is listed. {@code callback}
   * gets false if its file is damaged, and runs at once if the state is in memory.
   */
  void cacheCheckpoint(long id, Consumer<Boolean> callback);

  /**
   * Reads up to {@code limit} of a listed checkpoint's marks synchronously, ascending by producer,
   * from the first producer above {@code after}, or from the start if that is null.
   */
  List<ProducerMark> readProducerMarks(long checkpoint, @Nullable ProducerId after, int limit);

  /**
   * Reads about {@code maxBytes} of a listed checkpoint's archived states synchronously, ascending
   * by stream, from the first stream above {@code afterStream}.
   */
  List<byte[]> readArchivedStreams(long checkpoint, long afterStream, int maxBytes);

  /**
   * Verifies about {@code maxBytes} of the synced batches in the background, continuing after the
   * previous call and wrapping around, and then runs {@code callback}. The caller sets the pace and
   * has one call in progress at most. Findings go to {@link Listener#onDamage}.
   */
  void scrub(long maxBytes, Runnable callback);

  /**
   * Reads the files other than segments and indexes, and repairs those of checkpoints. {@code
   * callback} gets the description of the first damage, or an empty string.
   */
  void verifyFiles(Consumer<String> callback);

  /** Like {@link #scrub}, for those synced of the batches at {@code locations}. */
  void verifyBatches(List<BatchLocation> locations, Runnable callback);

  /**
   * Reads the batches in {@code range} again that {@link #findBatch} hides as damaged, and makes
   * the intact ones visible. {@code visitor} gets each result, and then {@code callback} runs.
   */
  void rereadDamaged(
      StreamRange range, BiConsumer<BatchLocation, BatchCondition> visitor, Runnable callback);

  /** Receives the log's content at start. */
  interface Replay {
    /** Called first, unless the log has no checkpoint. */
    void onCheckpoint(byte[] state);

    void onBatch(BatchHeader header);

    /** {@code record} is null if it was synced and is now damaged. */
    void onJournal(long index, byte @Nullable [] record);
  }

  /** Receives the log's events. */
  interface Listener {
    /** {@link Log#getDurablePosition} advanced. */
    void onDurable();

    /** Synced batches are unreadable, and {@link Log#findBatch} no longer returns them. */
    void onDamage(long stream, long firstSequence, long lastSequence, String description);

    /**
     * Synced records are unreadable and the log cannot tell which they were. Replay may have
     * skipped batches, or ended early so that the disk resembles an old backup. At start, both
     * kinds of damage are reported after the replay.
     */
    default void onUnidentifiedDamage(String description) {}
  }
}
