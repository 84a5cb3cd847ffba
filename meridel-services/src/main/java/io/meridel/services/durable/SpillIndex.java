package io.meridel.services.durable;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which chunks have matches of which filter. The positions of the matches stay in the files,
 * so the heap has an entry for each filter and each chunk, and one bit for each pair of them.
 */
final class SpillIndex {
  /** An estimate of the batch header and the cursor of an excerpt. */
  private static final int EXCERPT_OVERHEAD_BYTES = 256;

  /** The matches of one filter in one chunk, without their offsets. */
  record Summary(Frontier lastSequences, long messageBytes, long estimatedBytes) {
    Summary(ChunkIndex.Matches matches) {
      this(
          matches.lastSequences(),
          matches.messageBytes(),
          matches.messageBytes() + (long) EXCERPT_OVERHEAD_BYTES * matches.offsets().size());
    }
  }

  /** The unreleased matches of one filter. */
  static final class Backlog {
    final String filter;
    final int number;
    SpillChunk oldestChunk;

    /** Null until it is read from {@link #oldestChunk}. */
    @Nullable Summary oldestSummary;

    /** A cursor that implies it covers all matches. */
    Frontier lastSequences = Frontier.EMPTY;

    /** The uncompressed size of the matches and of their excerpts' headers. */
    long estimatedBytes;

    private long maxChunkId;

    private Backlog(String filter, int number, SpillChunk oldestChunk) {
      this.filter = filter;
      this.number = number;
      this.oldestChunk = oldestChunk;
    }
  }

  private final StreamTable streams;
  private final TreeMap<Long, SpillChunk> chunksById = new TreeMap<>();
  private final Map<String, Backlog> backlogsByFilter = new LinkedHashMap<>();
  private final Map<Integer, String> filtersByNumber = new HashMap<>();
  private final BitSet usedNumbers = new BitSet();
  private long version;

  SpillIndex(StreamTable streams) {
    this.streams = streams;
  }

  NavigableMap<Long, SpillChunk> getChunks() {
    return Collections.unmodifiableNavigableMap(chunksById);
  }

  Collection<Backlog> getBacklogs() {
    return backlogsByFilter.values();
  }

  @Nullable Backlog findBacklog(String filter) {
    return backlogsByFilter.get(filter);
  }

  /** Returns a number that changes whenever a backlog does. */
  long getVersion() {
    return version;
  }

  List<String> listFilters(SpillChunk chunk) {
    return chunk.filterNumbers.stream()
        .mapToObj(number -> Objects.requireNonNull(filtersByNumber.get(number)))
        .toList();
  }

  boolean hasMatches(SpillChunk chunk, String filter) {
    Backlog backlog = backlogsByFilter.get(filter);
    return backlog != null && chunk.filterNumbers.get(backlog.number);
  }

  /** Returns the chunks of {@code backlog} from {@code minId} on, in ascending order. */
  Stream<SpillChunk> streamChunks(Backlog backlog, long minId) {
    // A stream over a sub-map would count all of its entries first.
    return Stream.iterate(
        findChunk(backlog, minId), Objects::nonNull, chunk -> findChunk(backlog, chunk.id + 1));
  }

  /** Returns whether {@code cursor} is known to cover the matches of a chunk of {@code backlog}. */
  boolean isCovered(Backlog backlog, SpillChunk chunk, Frontier cursor) {
    Summary summary = chunk.equals(backlog.oldestChunk) ? backlog.oldestSummary : null;
    return streams.implies(cursor, summary == null ? chunk.lastSequences : summary.lastSequences())
        || streams.implies(cursor, backlog.lastSequences);
  }

  /** No chunk with the same id may be present. */
  void addChunk(SpillChunk chunk, List<ChunkIndex.Matches> allMatches) {
    chunksById.put(chunk.id, chunk);
    version++;
    for (ChunkIndex.Matches matches : allMatches) {
      Backlog backlog =
          backlogsByFilter.computeIfAbsent(
              matches.filter(), filter -> createBacklog(filter, chunk));
      Summary summary = new Summary(matches);
      chunk.filterNumbers.set(backlog.number);
      backlog.estimatedBytes += summary.estimatedBytes();
      backlog.maxChunkId = Math.max(backlog.maxChunkId, chunk.id);
      backlog.lastSequences =
          streams.compact(
              backlog.lastSequences.join(summary.lastSequences()), backlog.lastSequences);
      if (chunk.id <= backlog.oldestChunk.id) {
        backlog.oldestChunk = chunk;
        backlog.oldestSummary = summary;
      }
    }
  }

  /** Sets the summary of the oldest chunk of {@code backlog}. */
  void setOldestSummary(Backlog backlog, Summary summary) {
    backlog.oldestSummary = summary;
    version++;
  }

  /** Releases the matches in {@code chunk}. A backlog with no other chunk is removed. */
  void removeMatches(Backlog backlog, SpillChunk chunk, Summary summary) {
    version++;
    chunk.filterNumbers.clear(backlog.number);
    chunk.neededBytes -= summary.messageBytes();
    backlog.estimatedBytes -= summary.estimatedBytes();
    if (!chunk.equals(backlog.oldestChunk)) {
      return;
    }
    SpillChunk next = findChunk(backlog, chunk.id + 1);
    backlog.oldestSummary = null;
    if (next != null) {
      backlog.oldestChunk = next;
    } else {
      backlogsByFilter.remove(backlog.filter);
      filtersByNumber.remove(backlog.number);
      usedNumbers.clear(backlog.number);
    }
  }

  /** All matches of {@code chunk} must be released. */
  void removeChunk(SpillChunk chunk) {
    chunksById.remove(chunk.id);
  }

  private Backlog createBacklog(String filter, SpillChunk chunk) {
    int number = usedNumbers.nextClearBit(0);
    usedNumbers.set(number);
    filtersByNumber.put(number, filter);
    return new Backlog(filter, number, chunk);
  }

  private @Nullable SpillChunk findChunk(Backlog backlog, long minId) {
    for (SpillChunk chunk :
        chunksById.tailMap(Math.max(minId, backlog.oldestChunk.id), true).values()) {
      if (chunk.id > backlog.maxChunkId) {
        break;
      } else if (chunk.filterNumbers.get(backlog.number)) {
        return chunk;
      }
    }
    return null;
  }
}
