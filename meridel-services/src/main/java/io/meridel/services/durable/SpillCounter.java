package io.meridel.services.durable;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.services.durable.FilteredCopies.Member;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageBlockBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Reads the spill files to find a lower bound of the bytes that one copy has not acknowledged. Each
 * message counts at most once, and an excerpt counts only if none of its matches is acknowledged.
 */
final class SpillCounter {
  /** The matches of one excerpt. */
  private record Range(long stream, long firstSequence, long lastSequence, long byteCount) {}

  private final SpillStore store;
  private final SpillFiles files;
  private final StreamTable streams;
  private final Member member;
  private final LongConsumer callback;
  private final List<Range> ranges = new ArrayList<>();
  private final Map<Long, Long> countedSequences = new HashMap<>();

  /** {@code callback} gets the bound for the cursor that {@code member} has at that time. */
  SpillCounter(
      SpillStore store,
      SpillFiles files,
      StreamTable streams,
      Member member,
      LongConsumer callback) {
    this.store = store;
    this.files = files;
    this.streams = streams;
    this.member = member;
    this.callback = callback;
  }

  void countFrom(long minChunkId) {
    Optional<SpillChunk> chunk = store.findNextChunk(member, minChunkId, member.getCopy().cursor());
    if (chunk.isEmpty()) {
      callback.accept(sumUnacknowledgedBytes());
      return;
    }
    List<String> filters = store.listFilters(chunk.get(), member);
    files.submitTask(
        () -> listRanges(chunk.get().file, filters),
        loaded -> {
          loaded.forEach(this::addRange);
          countFrom(chunk.get().id + 1);
        });
  }

  private void addRange(Range range) {
    if (range.firstSequence() > countedSequences.getOrDefault(range.stream(), 0L)) {
      countedSequences.put(range.stream(), range.lastSequence());
      ranges.add(range);
    }
  }

  private long sumUnacknowledgedBytes() {
    Frontier cursor = member.getCopy().cursor();
    Set<Long> unacknowledgedStreams = new HashSet<>();
    long byteCount = 0;
    for (Range range : ranges) {
      // A stream's ranges ascend, so those after an unacknowledged one are unacknowledged too.
      if (unacknowledgedStreams.contains(range.stream())
          || !streams.implies(cursor, Frontier.of(range.stream(), range.firstSequence()))) {
        unacknowledgedStreams.add(range.stream());
        byteCount += range.byteCount();
      }
    }
    return byteCount;
  }

  private static List<Range> listRanges(ChunkFile file, List<String> filters) {
    FilterTrie<String> trie = SourceBatch.createTrie(filters);
    List<Range> listed = new ArrayList<>();
    for (SpillEntry entry :
        file.readMatches(filters).flatMap(file::readEntries).orElse(List.of())) {
      if (entry instanceof SpillEntry.Excerpt excerpt) {
        SourceBatch source = SourceBatch.parseExcerpt(excerpt);
        BatchHeader header = source.batch().header();
        LongSummaryStatistics sequences = new LongSummaryStatistics();
        MessageBlockBuilder matches = new MessageBlockBuilder();
        source.forEachMatch(
            trie,
            (reader, _) -> {
              sequences.accept(header.firstSequence() + reader.getIndex());
              matches.add(reader);
            });
        if (sequences.getCount() > 0) {
          listed.add(
              new Range(header.stream(), sequences.getMin(), sequences.getMax(), matches.size()));
        }
      }
    }
    return listed;
  }
}
