package io.meridel.core.durable;

import io.meridel.core.durable.FilteredCopies.Member;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalPosition;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.SpillFiles;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that filtered durable subscriptions need from before the <em>scan index</em>, which
 * is therefore all that they pin of the log.
 *
 * <p>Invariant: each delivery before the scan index that a copy matches and has not acknowledged is
 * in a chunk from the copy's {@code firstChunkId} on, unless the copy's {@code gap} covers it.
 * Those chunks, by id, have the first occurrences in delivery order. A file is durable before the
 * journal names it, and is deleted after the journal has durably dropped it.
 */
final class SpillStore {
  /** Bounds the heap at about 100 MB. Past it the scan stops, and the log is pinned from there. */
  private static final int MAX_INDEX_ENTRIES = 500_000;

  private static final int MAX_RELEASES_PER_TICK = 256;

  /** An estimate of the batch header and the cursor of an excerpt. */
  private static final int EXCERPT_OVERHEAD_BYTES = 256;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final SpillFiles files;
  private final FilteredCopies copies;
  private final Consumer<Frontier> gapListener;
  private final Map<Long, JournalRecord.SpillFile> filesById = new LinkedHashMap<>();
  private final TreeMap<Long, SpillChunk> chunksById = new TreeMap<>();
  private final Map<String, NavigableMap<Long, SpillChunk>> chunksByFilter = new HashMap<>();
  private final LinkedHashSet<String> changedFilters = new LinkedHashSet<>();
  private final LinkedHashSet<SpillChunk> garbageChunks = new LinkedHashSet<>();

  /** The files whose indexes could not be read, each with a frontier that covers its messages. */
  private final Map<Long, Frontier> unreadBoundsByFileId = new LinkedHashMap<>();

  private long scanIndex;
  private long indexesReadAtMicros;
  private long nextChunkId;

  /** No copy ignores the chunks from this id on, so the last of them may be extended. */
  private long firstSharedChunkId;

  private long indexEntryCount;
  private boolean indexChanged;

  /** {@code gapListener} gets a frontier up to which the present copies may lack messages. */
  SpillStore(
      Context context,
      Journal journal,
      StreamTable streams,
      FilteredCopies copies,
      Consumer<Frontier> gapListener) {
    this.gapListener = gapListener;
    this.context = context;
    this.journal = journal;
    this.streams = streams;
    this.files = context.getLog().getSpillFiles();
    this.copies = copies;
  }

  long getScanIndex() {
    return scanIndex;
  }

  long getNextChunkId() {
    return nextChunkId;
  }

  /** Returns the id of the next chunk. No earlier one is extended. */
  long sealChunks() {
    firstSharedChunkId = nextChunkId;
    return nextChunkId;
  }

  long allocateChunkId() {
    return nextChunkId++;
  }

  boolean isEmpty() {
    return chunksById.isEmpty();
  }

  boolean isIndexFull() {
    return indexEntryCount >= MAX_INDEX_ENTRIES;
  }

  /** Restores the invariant for a copy that is about to be added. */
  void prepareForCopy(JournalRecord.DurableStored stored) {
    if (stored.minIndex() < scanIndex || copies.getMembers().isEmpty()) {
      copies
          .getMembers()
          .forEach(member -> member.spilledIndex = Math.max(member.spilledIndex, scanIndex));
      scanIndex = stored.minIndex();
    }
    firstSharedChunkId = Math.max(firstSharedChunkId, stored.firstChunkId());
    nextChunkId = Math.max(nextChunkId, firstSharedChunkId);
  }

  /** Notes that {@code member} has advanced or is removed. */
  void markChanged(Member member) {
    member.listFilters().stream().filter(chunksByFilter::containsKey).forEach(changedFilters::add);
  }

  /** Moves the scan index past deliveries that no copy needs. */
  void advanceScan(long index) {
    appendChange(index, Frontier.EMPTY, List.of(), List.of());
  }

  /** Moves the scan index to a history floor that damage or a baseline has forced past it. */
  void recordGap(long floorIndex, Frontier floor) {
    appendChange(floorIndex, floor, List.of(), List.of());
  }

  /** Adds a chunk, which replaces any with its id, and moves the scan index to {@code index}. */
  void addChunk(SpillChunk chunk, long index) {
    SpillChunk replaced = chunksById.get(chunk.id);
    if (replaced != null) {
      unregisterChunk(replaced);
    }
    registerChunk(chunk);
    appendChange(
        index,
        Frontier.EMPTY,
        List.of(chunk.file),
        replaced == null ? List.of() : List.of(replaced.file.id()));
  }

  /**
   * Returns the last chunk if later deliveries may be added to it, and it is below {@code
   * maxBytes}.
   */
  @Nullable SpillChunk findExtensibleChunk(long maxBytes) {
    SpillChunk last = isEmpty() ? null : chunksById.lastEntry().getValue();
    return last != null && last.id >= firstSharedChunkId && last.file.indexOffset() < maxBytes
        ? last
        : null;
  }

  /** Returns a chunk that a rewrite would halve, once. */
  @Nullable SpillChunk pollGarbageChunk() {
    return garbageChunks.isEmpty() ? null : garbageChunks.removeFirst();
  }

  boolean isCurrent(SpillChunk chunk) {
    return filesById.containsKey(chunk.file.id());
  }

  /**
   * Returns whether the chunks have all that {@code member} matches between {@code cursor} and the
   * scan index.
   */
  boolean isCompleteAfter(Member member, Frontier cursor) {
    return isCompleteExceptGap(member, cursor) && streams.implies(cursor, member.stored.gap());
  }

  /**
   * Like {@link #isCompleteAfter}, but matches may be missing after the last that the gap covers.
   */
  boolean isCompleteExceptGap(Member member, Frontier cursor) {
    return unreadBoundsByFileId.values().stream().allMatch(bound -> streams.implies(cursor, bound))
        && streams.implies(cursor, member.getCopy().cursor());
  }

  /**
   * Returns the first chunk from {@code minId} on with a match for {@code member} after {@code
   * cursor}.
   */
  Optional<SpillChunk> findNextChunk(Member member, long minId, Frontier cursor) {
    return member.listFilters().stream()
        .flatMap(filter -> streamUnread(member, filter, minId, cursor).findFirst().stream())
        .min(Comparator.comparingLong(chunk -> chunk.id));
  }

  /** Returns whether {@code member} needs a chunk that its reader has failed to read. */
  boolean needsUnreadableChunk(Member member, Frontier cursor) {
    SpillChunk chunk = member.unreadableChunk;
    return chunk != null && findNextChunk(member, chunk.id, cursor).equals(Optional.of(chunk));
  }

  /**
   * Returns an upper bound. A message counts for each filter that it matches and each chunk that
   * has it, and so do the acknowledged messages of those chunks.
   */
  long sumUnacknowledgedBytes(Member member) {
    return member.listFilters().stream()
        .flatMap(
            filter ->
                streamUnread(member, filter, 0, member.getCopy().cursor())
                    .map(chunk -> chunk.getMatches(filter)))
        .mapToLong(ChunkIndex.Matches::messageBytes)
        .sum();
  }

  /**
   * Returns the session pins that need the oldest match of the largest filter, if the filters that
   * sessions keep exceed {@code quotaBytes} or half of the index. Unless {@code forced}, that is
   * checked only after a change of the index.
   */
  List<Member> listSessionPinsOverQuota(long quotaBytes, boolean forced) {
    boolean indexOverQuota = indexEntryCount > MAX_INDEX_ENTRIES / 2;
    if (!(indexChanged || forced) || (files.getTotalBytes() <= quotaBytes && !indexOverQuota)) {
      return List.of();
    }
    indexChanged = false;
    List<Member> largest = List.of();
    long largestBytes = -1;
    long totalBytes = 0;
    long entryCount = 0;
    for (String filter : copies.listFilters()) {
      Map.Entry<Long, SpillChunk> oldest = getChunks(filter).firstEntry();
      List<Member> members =
          oldest == null ? List.of() : streamNeedingMembers(oldest.getValue(), filter).toList();
      if (members.isEmpty() || !members.stream().allMatch(Member::isSessionPin)) {
        continue;
      }
      long byteCount = 0;
      for (SpillChunk chunk : getChunks(filter).values()) {
        byteCount +=
            chunk.getMatches(filter).messageBytes()
                + (long) EXCERPT_OVERHEAD_BYTES * chunk.getMatches(filter).offsets().size();
        entryCount += chunk.getMatches(filter).offsets().size();
      }
      totalBytes += byteCount;
      if (byteCount > largestBytes) {
        largestBytes = byteCount;
        largest = members;
      }
    }
    return totalBytes > quotaBytes
            || entryCount > MAX_INDEX_ENTRIES / 2
            || (isIndexFull() && copies.hasOnlySessionPins())
        ? largest
        : List.of();
  }

  void forEachDuplicate(Consumer<ChunkIndex.Duplicate> consumer) {
    chunksById.values().forEach(chunk -> chunk.duplicates.forEach(consumer));
  }

  /** Drops the oldest matches that every copy with their filter has acknowledged. */
  void releaseAcknowledged() {
    for (int count = 0; count < MAX_RELEASES_PER_TICK && !changedFilters.isEmpty(); count++) {
      String filter = changedFilters.getFirst();
      Map.Entry<Long, SpillChunk> oldest = getChunks(filter).firstEntry();
      if (oldest == null || isNeeded(oldest.getValue(), filter)) {
        changedFilters.removeFirst();
        continue;
      }
      SpillChunk chunk = oldest.getValue();
      unregisterFilter(chunk, filter);
      if (chunk.getFilters().isEmpty() && chunk.duplicates.isEmpty()) {
        removeChunk(chunk);
      } else if (chunk.isMostlyGarbage()) {
        garbageChunks.add(chunk);
      }
    }
    // The duplicates in a chunk refer to it and to earlier ones.
    while (!isEmpty() && chunksById.firstEntry().getValue().getFilters().isEmpty()) {
      removeChunk(chunksById.firstEntry().getValue());
    }
  }

  List<JournalRecord.Event> listEvents() {
    List<JournalRecord.Event> events = new ArrayList<>();
    events.add(
        new JournalRecord.SpillChanged(
            scanIndex, Frontier.EMPTY, List.copyOf(filesById.values()), List.of()));
    unreadBoundsByFileId.forEach(
        (id, bound) -> events.add(new JournalRecord.SpillUnread(id, bound)));
    return events;
  }

  void replayUnread(JournalRecord.SpillUnread unread) {
    unreadBoundsByFileId.put(unread.fileId(), unread.bound());
  }

  void replayChange(JournalRecord.SpillChanged change) {
    scanIndex = change.scanIndex();
    if (!change.gap().isEmpty()) {
      gapListener.accept(change.gap());
    }
    change.removedFileIds().forEach(unreadBoundsByFileId::remove);
    change.addedFiles().forEach(file -> filesById.put(file.id(), file));
    change.removedFileIds().forEach(filesById::remove);
  }

  /** Loads the indexes, and deletes the files that an interrupted job left. */
  void completeRecovery() {
    files.listIds().stream().filter(id -> !filesById.containsKey(id)).forEach(files::deleteFile);
    for (JournalRecord.SpillFile file : filesById.values()) {
      byte[] block = files.readBlock(file.id(), file.indexOffset());
      if (block != null) {
        registerIndex(file, block);
      } else if (!unreadBoundsByFileId.containsKey(file.id())) {
        JournalPosition scanned =
            journal.readPosition(
                Math.clamp(scanIndex, journal.getFirstIndex(), journal.getDurableEnd()));
        JournalRecord.SpillUnread unread =
            new JournalRecord.SpillUnread(
                file.id(),
                Objects.requireNonNullElse(scanned, journal.getDurableHead()).delivered());
        replayUnread(unread);
        journal.append(unread);
      }
    }
    if (!unreadBoundsByFileId.isEmpty()) {
      context.logWarning(
          "the spill files "
              + unreadBoundsByFileId.keySet().stream().map(Ids::format).toList()
              + " are missing or unreadable; until a read succeeds, this server cannot serve filtered durable subscriptions whose cursors precede the history floor");
      // Each chunk id takes a journal record, so new chunks follow those of the unread files.
      nextChunkId = Math.max(nextChunkId, journal.getDurableEnd());
      firstSharedChunkId = nextChunkId;
    }
  }

  /** Reads the missing indexes again. Only acknowledgements release a file, as if it were read. */
  void retryUnreadFiles() {
    if (unreadBoundsByFileId.isEmpty()
        || context.getAge(indexesReadAtMicros) < Timing.REFRESH_INTERVAL_MICROS) {
      return;
    }
    indexesReadAtMicros = context.getNow();
    for (long id : List.copyOf(unreadBoundsByFileId.keySet())) {
      Frontier bound = Objects.requireNonNull(unreadBoundsByFileId.get(id));
      JournalRecord.SpillFile file = Objects.requireNonNull(filesById.get(id));
      if (copies.getMembers().stream().allMatch(member -> copies.hasAcknowledged(member, bound))) {
        appendChange(scanIndex, Frontier.EMPTY, List.of(), List.of(id));
        continue;
      }
      files.submitTask(
          () -> Optional.ofNullable(files.readBlock(id, file.indexOffset())),
          block ->
              block
                  .filter(_ -> unreadBoundsByFileId.containsKey(id))
                  .ifPresent(bytes -> registerIndex(file, bytes)));
    }
  }

  private void registerIndex(JournalRecord.SpillFile file, byte[] block) {
    unreadBoundsByFileId.remove(file.id());
    registerChunk(new SpillChunk(file, ChunkIndex.CODEC.decode(block)));
  }

  private Stream<SpillChunk> streamUnread(
      Member member, String filter, long minId, Frontier cursor) {
    NavigableMap<Long, SpillChunk> chunks = getChunks(filter);
    // A stream over a sub-map would count all of its entries first.
    return Stream.iterate(
            chunks.ceilingEntry(Math.max(minId, member.stored.firstChunkId())),
            Objects::nonNull,
            entry -> chunks.higherEntry(entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(chunk -> !streams.implies(cursor, chunk.getMatches(filter).lastSequences()));
  }

  private NavigableMap<Long, SpillChunk> getChunks(String filter) {
    return chunksByFilter.getOrDefault(filter, Collections.emptyNavigableMap());
  }

  private boolean isNeeded(SpillChunk chunk, String filter) {
    return streamNeedingMembers(chunk, filter).findAny().isPresent();
  }

  private Stream<Member> streamNeedingMembers(SpillChunk chunk, String filter) {
    Frontier messages = chunk.getMatches(filter).lastSequences();
    return copies.getMembers(filter).stream()
        .filter(
            member ->
                chunk.id >= member.stored.firstChunkId()
                    && !copies.hasAcknowledged(member, messages));
  }

  private void registerChunk(SpillChunk chunk) {
    chunksById.put(chunk.id, chunk);
    indexChanged = true;
    nextChunkId = Math.max(nextChunkId, chunk.id + 1);
    indexEntryCount += chunk.duplicates.size();
    for (String filter : chunk.getFilters()) {
      NavigableMap<Long, SpillChunk> chunks =
          chunksByFilter.computeIfAbsent(filter, _ -> new TreeMap<>());
      chunks.put(chunk.id, chunk);
      indexEntryCount += chunk.getMatches(filter).offsets().size();
      if (chunks.firstKey() == chunk.id) {
        // Its copies may have advanced while the file was written.
        changedFilters.add(filter);
      }
    }
  }

  private void unregisterFilter(SpillChunk chunk, String filter) {
    indexEntryCount -= chunk.getMatches(filter).offsets().size();
    chunk.removeFilter(filter);
    indexChanged = true;
    getChunks(filter).remove(chunk.id);
    chunksByFilter.remove(filter, Map.of());
  }

  private void unregisterChunk(SpillChunk chunk) {
    List.copyOf(chunk.getFilters()).forEach(filter -> unregisterFilter(chunk, filter));
    indexEntryCount -= chunk.duplicates.size();
    chunksById.remove(chunk.id);
    garbageChunks.remove(chunk);
  }

  private void removeChunk(SpillChunk chunk) {
    unregisterChunk(chunk);
    appendChange(scanIndex, Frontier.EMPTY, List.of(), List.of(chunk.file.id()));
  }

  private void appendChange(
      long index, Frontier gap, List<JournalRecord.SpillFile> added, List<Long> removedIds) {
    JournalRecord.SpillChanged change =
        new JournalRecord.SpillChanged(index, gap, added, removedIds);
    replayChange(change);
    journal.append(change, () -> removedIds.forEach(files::deleteFile));
  }
}
