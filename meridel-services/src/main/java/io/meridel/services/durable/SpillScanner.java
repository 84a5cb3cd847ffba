package io.meridel.services.durable;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.BatchSource;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Frontier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Advances the scan index of a {@link SpillStore}. It passes what no filtered copy needs. At a
 * needed message it waits, since most subscribers return soon, until a quarter of the log is pinned
 * or the copy has a limit to enforce. Then it spills. Subjects and payloads are touched only on
 * disk threads.
 */
final class SpillScanner {
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  /** A step waits for a disk thread twice, so this bounds the scan's rate with small batches. */
  private static final int MAX_BATCHES_PER_STEP = 256;

  private static final int MAX_RECORDS_PER_STEP = 1024;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final BatchSource batchSource;
  private final LogSpace space;
  private final ScanSchedule schedule;
  private final SpillFiles files;
  private final FilteredCopies copies;
  private final SpillStore store;
  private @Nullable Round round;

  /** The copy whose next match the scan waits at. */
  private @Nullable Member blockingMember;

  /** A round or a rewrite has a read or a task in progress. */
  private boolean busy;

  /** The write that waits for the deletion of free segment files. */
  private @Nullable Runnable deferredWrite;

  /** The scan waits for no subscriber before this journal index. */
  private long forcedIndex;

  private FilterTrie<String> trie = new FilterTrie<>();
  private long trieVersion;

  SpillScanner(
      Context context,
      CursorLocator locator,
      BatchSource batchSource,
      LogSpace space,
      ScanSchedule schedule,
      FilteredCopies copies,
      SpillStore store) {
    this.context = context;
    this.journal = locator.journal();
    this.streams = locator.streams();
    this.batchSource = batchSource;
    this.space = space;
    this.schedule = schedule;
    this.files = context.getLog().getSpillFiles();
    this.copies = copies;
    this.store = store;
  }

  @Nullable Member getBlockingMember() {
    return blockingMember;
  }

  void setForcedIndex(long index) {
    forcedIndex = index;
  }

  /** Notes that {@code member} has advanced or is removed. */
  void markChanged(Member member) {
    if (member.equals(blockingMember)) {
      blockingMember = null;
    }
  }

  /** Discards the work in progress if it reaches past {@code index}. */
  void invalidateFrom(long index) {
    if (round != null && index < round.endIndex) {
      round = null;
    }
    blockingMember = null;
  }

  /**
   * Starts the next job, if any: a rewrite, or a scan of at most the deliveries before {@code
   * requestedIndex} or the forced index.
   */
  void startJob(long requestedIndex) {
    Runnable write = deferredWrite;
    if (write != null) {
      deferredWrite = null;
      write.run();
    }
    if (busy) {
      return;
    }
    long dueIndex = Math.max(requestedIndex, forcedIndex);
    SpillChunk garbage = space.canWriteState() ? store.pollGarbageChunk() : null;
    if (garbage != null) {
      rewriteChunk(garbage);
      return;
    }
    if (copies.getMembers().isEmpty()
        || store.getScanIndex() >= dueIndex
        || (blockingMember != null && !canSpill(blockingMember))) {
      return;
    }
    blockingMember = null;
    copies.cursors.refreshLowest(store.getScanIndex());
    if (copies.cursors.getLowestIndex() > store.getScanIndex()) {
      store.advanceScan(copies.cursors.getLowestIndex());
    }
    if (store.getScanIndex() < dueIndex) {
      busy = true;
      round = new Round(dueIndex);
      updateTrie(round::runStep);
    }
  }

  /**
   * Idle copies publish the scan index, which must stay within the half of its budget that each
   * server keeps as history.
   */
  private boolean canSpill(Member member) {
    return (member.getCopy().limitBytes() > 0
            || member.isSessionPin()
            || store.getScanIndex() < forcedIndex
            || (space.getPinnedBytes() > context.getLog().getBudgetBytes() / 4
                && store.getScanIndex() < schedule.getTrailingIndex())
            || space.isFull())
        && hasSpace();
  }

  /**
   * Spilling frees more than it writes, so it may use the reserve: other servers' traffic can fill
   * the log behind a slow scan.
   */
  boolean hasSpace() {
    return context.getLog().getAppendableBytes() > context.getLog().getNominalSegmentBytes();
  }

  private void updateTrie(Runnable callback) {
    if (trieVersion == copies.getFilterVersion()) {
      callback.run();
      return;
    }
    trieVersion = copies.getFilterVersion();
    List<String> filters = copies.listFilters();
    files.submitTask(
        () -> SourceBatch.createTrie(filters),
        created -> {
          trie = created;
          callback.run();
        });
  }

  private void rewriteChunk(SpillChunk chunk) {
    busy = true;
    List<String> filters = store.listFilters(chunk);
    ChunkBuilder builder = new ChunkBuilder();
    files.submitTask(
        () -> builder.addChunk(chunk.file, filters),
        readable -> {
          if (readable) {
            writeChunk(
                builder,
                chunk.id,
                () -> store.isCurrent(chunk),
                store::getScanIndex,
                _ -> busy = false);
          } else {
            busy = false;
          }
        });
  }

  /** {@code callback} gets whether the chunk was added. */
  private void writeChunk(
      ChunkBuilder builder,
      long chunkId,
      BooleanSupplier isValid,
      LongSupplier scanIndex,
      Consumer<Boolean> callback) {
    Log log = context.getLog();
    long byteCount = builder.getEncodedBytes();
    // The copyable bytes include one segment, which is left to compactions if possible.
    long missingBytes = byteCount + log.getNominalSegmentBytes() - log.getCopyableBytes();
    if (missingBytes > 0 && log.deleteFreeFiles(missingBytes)) {
      deferredWrite = () -> writeChunk(builder, chunkId, isValid, scanIndex, callback);
      return;
    } else if (byteCount > log.getCopyableBytes()) {
      callback.accept(false);
      return;
    }
    long fileId = context.generateId();
    files.writeReservedFile(
        fileId,
        byteCount,
        writer ->
            ChunkFile.writeIndex(files, fileId, builder.writeEntries(chunkId, writer), writer),
        written -> {
          boolean valid = isValid.getAsBoolean();
          if (valid) {
            store.addChunk(written, builder.getReplacedMatches(), scanIndex.getAsLong());
          } else {
            files.deleteFile(fileId);
          }
          callback.accept(valid);
        });
  }

  /**
   * One advance of the scan index, over at most 1/64 of the budget, which adds at most one chunk.
   */
  private final class Round {
    final long endIndex;
    private final long maxScannedBytes = context.getLog().getBudgetBytes() / 64;
    private final long maxChunkBytes =
        Math.clamp(
            context.getLog().getAppendableBytes() / 8,
            1,
            Math.min(MAX_CHUNK_BYTES, maxScannedBytes));
    private final ArrayDeque<ScanStep.Item> items = new ArrayDeque<>();
    private final Set<String> neededFilters = new HashSet<>();
    private final ChunkBuilder builder = new ChunkBuilder();
    private @Nullable SpillChunk extendedChunk;
    private long nextIndex = store.getScanIndex();
    private long scannedBytes;

    Round(long endIndex) {
      this.endIndex = endIndex;
    }

    void runStep() {
      List<ScanStep.Item> selected = isValid() ? selectItems() : List.of();
      if (selected.isEmpty()) {
        commitRound(nextIndex);
        return;
      }
      ScanStep step = new ScanStep(selected);
      step.readBatches(
          batchSource,
          () -> {
            if (step.hasReadFailed()) {
              step.releaseBatches();
              endRound();
            } else {
              files.submitTask(
                  () -> step.findMatches(trie), matches -> processMatches(step, matches));
            }
          });
    }

    private boolean isValid() {
      return equals(round);
    }

    /** Returns nothing only between two journal records. */
    private List<ScanStep.Item> selectItems() {
      List<ScanStep.Item> selected = new ArrayList<>();
      long maxBytes = scannedBytes + maxChunkBytes;
      long maxIndex = Math.min(endIndex, nextIndex + MAX_RECORDS_PER_STEP);
      while (selected.size() < MAX_BATCHES_PER_STEP && scannedBytes < maxBytes) {
        if (!items.isEmpty()) {
          selected.add(items.remove());
          DeliveredBatch delivery = selected.getLast().delivery();
          BatchLocation location =
              context.getLog().findBatch(delivery.stream(), delivery.firstSequence());
          scannedBytes += location == null ? 0 : location.length();
        } else if (nextIndex == maxIndex
            || scannedBytes >= maxScannedBytes
            || builder.getEncodedBytes() >= maxChunkBytes
            || !readRecord()) {
          break;
        }
      }
      return selected;
    }

    private boolean readRecord() {
      JournalRecord record = journal.read(nextIndex);
      if (record == null) {
        journal.advanceStart(nextIndex + 1);
        return false;
      }
      if (record.event() instanceof JournalRecord.Delivered delivered) {
        Frontier cursor = record.before().delivered();
        for (DeliveredBatch batch : delivered.batches()) {
          Frontier next =
              streams.extend(cursor, batch.stream(), batch.firstSequence(), batch.lastSequence());
          items.add(new ScanStep.Item(nextIndex, record.before(), cursor, next, batch));
          cursor = next;
        }
      }
      nextIndex++;
      return true;
    }

    private void processMatches(ScanStep step, ScanStep.Matches matches) {
      boolean hasNeededMatch = false;
      for (Map.Entry<String, Frontier> entry : matches.lastSequencesByFilter().entrySet()) {
        String filter = entry.getKey();
        Optional<Member> member =
            neededFilters.contains(filter)
                ? Optional.empty()
                : copies.getMembers(filter).stream()
                    .filter(
                        candidate ->
                            step.getLastIndex() >= candidate.spilledIndex
                                && !copies.hasAcknowledged(candidate, entry.getValue())
                                && copies.needsMatchesAfter(
                                    candidate, filter, step.getCursorBefore()))
                    .findFirst();
        if (member.isPresent() && neededFilters.isEmpty() && !canSpill(member.get())) {
          blockingMember = isValid() ? member.get() : null;
          step.releaseBatches();
          commitRound(step.getFirstIndex());
          return;
        }
        member.ifPresent(_ -> neededFilters.add(filter));
        hasNeededMatch |= neededFilters.contains(filter);
      }
      if (hasNeededMatch
          || !(matches.duplicates().isEmpty() || (store.isEmpty() && builder.isEmpty()))) {
        spillStep(step, matches.duplicates());
      } else {
        step.releaseBatches();
        runStep();
      }
    }

    /**
     * A small last chunk is extended, so that a trickle of matches does not leave a file for each
     * round.
     */
    private void spillStep(ScanStep step, List<ChunkIndex.Duplicate> duplicates) {
      SpillChunk last = builder.isEmpty() ? store.findExtensibleChunk(maxChunkBytes / 8) : null;
      List<String> filters = last == null ? List.of() : store.listFilters(last);
      Map<String, Set<Frontier>> coveredEnds =
          copies.findBatchesCoveredByWaiters(neededFilters, step::listBatchEnds);
      files.submitTask(
          () -> {
            boolean extended = last != null && builder.addChunk(last.file, filters);
            step.copyMatches(
                trie,
                (filter, end) ->
                    neededFilters.contains(filter)
                        && !coveredEnds.getOrDefault(filter, Set.of()).contains(end),
                builder);
            builder.addDuplicates(duplicates);
            return extended;
          },
          extended -> {
            extendedChunk = extended ? last : extendedChunk;
            step.releaseBatches();
            runStep();
          });
    }

    private void commitRound(long index) {
      Consumer<Boolean> startNext =
          committed -> {
            endRound();
            if (committed) {
              startJob(endIndex);
            }
          };
      if (!isValid() || index == store.getScanIndex()) {
        endRound();
      } else if (builder.isEmpty()) {
        store.advanceScan(index);
        // The next round starts in another cycle, so that each cycle reads few journal records.
        files.submitTask(() -> true, _ -> startNext.accept(isValid()));
      } else {
        writeChunk(
            builder,
            extendedChunk == null ? store.allocateChunkId() : extendedChunk.id,
            this::isValid,
            () -> index,
            startNext);
      }
    }

    private void endRound() {
      round = null;
      busy = false;
    }
  }
}
