package io.meridel.services.durable;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalPosition;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.services.durable.SpillIndex.Backlog;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private static final int MAX_LISTED_COPIES = 64;

  private final Context context;
  private final Journal journal;
  private final StreamTable streams;
  private final SpillFiles files;
  private final FilteredCopies copies;
  private final Consumer<Frontier> gapListener;
  private final Map<Long, JournalRecord.SpillFile> filesById = new LinkedHashMap<>();
  private final SpillIndex spillIndex;
  private final SpillReleaser releaser;
  private final LinkedHashSet<SpillChunk> garbageChunks = new LinkedHashSet<>();

  /** The files whose indexes could not be read, each with a frontier that covers its messages. */
  private final Map<Long, Frontier> unreadBoundsByFileId = new LinkedHashMap<>();

  private long scanIndex;
  private long indexesReadAtMicros;
  private long nextChunkId;
  private long gapCount;

  /** No copy ignores the chunks from this id on, so the last of them may be extended. */
  private long firstSharedChunkId;

  private long quotaCheckedVersion;
  private long countedVersion;
  private long sessionBytes;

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
    this.spillIndex = new SpillIndex(streams);
    this.releaser = new SpillReleaser(files, spillIndex, copies, this::onMatchesReleased);
  }

  long getScanIndex() {
    return scanIndex;
  }

  /** Returns a number that changes when copies get a gap, or an unread file is read or released. */
  long getCompletenessVersion() {
    return gapCount - unreadBoundsByFileId.size();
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
    return spillIndex.getChunks().isEmpty();
  }

  /** Returns the filters whose matches in {@code chunk} are not released. */
  List<String> listFilters(SpillChunk chunk) {
    return spillIndex.listFilters(chunk);
  }

  /** Returns those of them that {@code member} has. */
  List<String> listFilters(SpillChunk chunk, Member member) {
    return member.listFilters().stream()
        .filter(filter -> spillIndex.hasMatches(chunk, filter))
        .toList();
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
    member.listFilters().forEach(releaser::markChanged);
  }

  /** Moves the scan index past deliveries that no copy needs. */
  void advanceScan(long index) {
    appendChange(index, Frontier.EMPTY, List.of(), List.of());
  }

  /** Moves the scan index to a history floor that damage or a baseline has forced past it. */
  void recordGap(long floorIndex, Frontier floor) {
    appendChange(floorIndex, floor, List.of(), List.of());
  }

  /**
   * Adds a chunk, and moves the scan index to {@code index}. If that replaces a chunk with the same
   * id, {@code replacedMatches} includes all unreleased matches of the latter.
   */
  void addChunk(ChunkFile.Indexed added, List<ChunkIndex.Matches> replacedMatches, long index) {
    SpillChunk replaced = spillIndex.getChunks().get(added.index().id());
    if (replaced != null) {
      for (ChunkIndex.Matches matches : replacedMatches) {
        Backlog backlog = spillIndex.findBacklog(matches.filter());
        if (backlog != null && replaced.filterNumbers.get(backlog.number)) {
          spillIndex.removeMatches(backlog, replaced, new SpillIndex.Summary(matches));
          addSpilledBytes(matches.filter(), -matches.messageBytes());
        }
      }
      unregisterChunk(replaced);
    }
    registerChunk(added);
    appendChange(
        index,
        Frontier.EMPTY,
        List.of(added.file().location),
        replaced == null ? List.of() : List.of(replaced.file.location.id()));
  }

  /**
   * Returns the last chunk if later deliveries may be added to it, and it is below {@code
   * maxBytes}.
   */
  @Nullable SpillChunk findExtensibleChunk(long maxBytes) {
    SpillChunk last = isEmpty() ? null : spillIndex.getChunks().lastEntry().getValue();
    return last != null
            && last.id >= firstSharedChunkId
            && last.file.location.indexOffset()
                    + (long) ChunkIndex.DUPLICATE_BYTES * last.duplicateCount
                < maxBytes
        ? last
        : null;
  }

  /** Returns a chunk that a rewrite would halve, once. */
  @Nullable SpillChunk pollGarbageChunk() {
    return garbageChunks.isEmpty() ? null : garbageChunks.removeFirst();
  }

  boolean isCurrent(SpillChunk chunk) {
    return filesById.containsKey(chunk.file.location.id());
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
   * Returns the first chunk from {@code minId} on that may have a match for {@code member} after
   * {@code cursor}. That chunk or a later one has such a match.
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
   * Returns the session pins that need the oldest match of the largest filter, if the filters that
   * sessions keep exceed {@code quotaBytes}. Unless {@code forced}, that is checked only after a
   * change of the index.
   */
  List<Member> listSessionPinsOverQuota(long quotaBytes, boolean forced) {
    if ((quotaCheckedVersion == spillIndex.getVersion() && !forced)
        || files.getTotalBytes() <= quotaBytes) {
      return List.of();
    }
    quotaCheckedVersion = spillIndex.getVersion();
    List<Member> largest = List.of();
    long largestBytes = -1;
    long totalBytes = 0;
    for (Backlog backlog : spillIndex.getBacklogs()) {
      // A backlog that is being released counts again when its oldest summary has been read.
      List<Member> members =
          backlog.oldestSummary == null
              ? List.of()
              : releaser.streamNeedingMembers(backlog, backlog.oldestChunk).toList();
      if (members.isEmpty() || !members.stream().allMatch(Member::isSessionPin)) {
        continue;
      }
      totalBytes += backlog.estimatedBytes;
      if (backlog.estimatedBytes > largestBytes) {
        largestBytes = backlog.estimatedBytes;
        largest = members;
      }
    }
    return totalBytes > quotaBytes ? largest : List.of();
  }

  /**
   * Returns some durable copies that need the oldest match of the largest filter that has one, if
   * the files exceed a segment.
   */
  Stream<Member> streamLargestDurables() {
    if (files.getTotalBytes() <= context.getLog().getNominalSegmentBytes()) {
      return Stream.empty();
    }
    return spillIndex.getBacklogs().stream()
        .filter(backlog -> !isOnlyForSessions(backlog))
        .max(Comparator.comparingLong(backlog -> backlog.estimatedBytes))
        .stream()
        .flatMap(backlog -> releaser.streamNeedingMembers(backlog, backlog.oldestChunk))
        .filter(member -> !member.isSessionPin())
        .limit(MAX_LISTED_COPIES);
  }

  /** Returns the part of their quota that the sessions have used. */
  long countSessionBytes() {
    if (countedVersion != spillIndex.getVersion()) {
      countedVersion = spillIndex.getVersion();
      sessionBytes =
          spillIndex.getBacklogs().stream()
              .filter(this::isOnlyForSessions)
              .mapToLong(backlog -> backlog.estimatedBytes)
              .sum();
    }
    return Math.min(sessionBytes, files.getTotalBytes());
  }

  /** Expands {@code cursor} so that it can be compared literally with every spilled duplicate. */
  Frontier expandForDuplicates(Frontier cursor) {
    return streams.expandUpTo(
        cursor,
        spillIndex.getChunks().values().stream()
            .filter(chunk -> chunk.duplicateCount > 0)
            .map(chunk -> chunk.lastDuplicates)
            .reduce(Frontier.EMPTY, Frontier::join));
  }

  /** Returns the first chunk from {@code minId} on with a duplicate that is in {@code covered}. */
  @Nullable SpillChunk findChunkWithDuplicates(long minId, Frontier covered) {
    for (SpillChunk chunk : spillIndex.getChunks().tailMap(minId, true).values()) {
      if (!chunk.firstDuplicates.allMatch((stream, sequence) -> covered.get(stream) < sequence)) {
        return chunk;
      }
    }
    return null;
  }

  /** Drops the oldest matches that every copy with their filter has acknowledged. */
  void releaseAcknowledged() {
    releaser.releaseAcknowledged();
    // The duplicates in a chunk refer to it and to earlier ones.
    while (!isEmpty() && spillIndex.getChunks().firstEntry().getValue().filterNumbers.isEmpty()) {
      removeChunk(spillIndex.getChunks().firstEntry().getValue());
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
      gapCount++;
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
      Optional<ChunkFile.Indexed> indexed = ChunkFile.readIndex(files, file);
      if (indexed.isPresent()) {
        registerChunk(indexed.get());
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
          () -> ChunkFile.readIndex(files, file),
          indexed ->
              indexed
                  .filter(_ -> unreadBoundsByFileId.containsKey(id))
                  .ifPresent(this::registerChunk));
    }
  }

  private Stream<SpillChunk> streamUnread(
      Member member, String filter, long minId, Frontier cursor) {
    Backlog backlog = spillIndex.findBacklog(filter);
    return backlog == null || streams.implies(cursor, backlog.lastSequences)
        ? Stream.empty()
        : spillIndex
            .streamChunks(backlog, Math.max(minId, member.stored.firstChunkId()))
            .filter(chunk -> !spillIndex.isCovered(backlog, chunk, cursor));
  }

  private void registerChunk(ChunkFile.Indexed indexed) {
    SpillChunk chunk = new SpillChunk(indexed);
    unreadBoundsByFileId.remove(chunk.file.location.id());
    nextChunkId = Math.max(nextChunkId, chunk.id + 1);
    spillIndex.addChunk(chunk, indexed.index().matches());
    for (ChunkIndex.Matches matches : indexed.index().matches()) {
      addSpilledBytes(matches.filter(), matches.messageBytes());
      // Its copies may have advanced while the file was written.
      releaser.markChanged(matches.filter());
    }
  }

  private boolean isOnlyForSessions(Backlog backlog) {
    return copies.getMembers(backlog.filter).stream().allMatch(Member::isSessionPin);
  }

  private void addSpilledBytes(String filter, long byteCount) {
    copies.getMembers(filter).forEach(member -> member.spilledBytesEstimate += byteCount);
  }

  private void onMatchesReleased(SpillChunk chunk) {
    if (chunk.filterNumbers.isEmpty() && chunk.duplicateCount == 0) {
      removeChunk(chunk);
    } else if (chunk.isMostlyGarbage()) {
      garbageChunks.add(chunk);
    }
  }

  private void unregisterChunk(SpillChunk chunk) {
    spillIndex.removeChunk(chunk);
    garbageChunks.remove(chunk);
  }

  private void removeChunk(SpillChunk chunk) {
    unregisterChunk(chunk);
    appendChange(scanIndex, Frontier.EMPTY, List.of(), List.of(chunk.file.location.id()));
  }

  private void appendChange(
      long index, Frontier gap, List<JournalRecord.SpillFile> added, List<Long> removedIds) {
    JournalRecord.SpillChanged change =
        new JournalRecord.SpillChanged(index, gap, added, removedIds);
    replayChange(change);
    journal.append(change, () -> removedIds.forEach(files::deleteFile));
  }
}
