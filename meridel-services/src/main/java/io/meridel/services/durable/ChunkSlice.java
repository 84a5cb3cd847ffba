package io.meridel.services.durable;

import io.meridel.protocol.subscription.FilterTrie;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * The next events of one reader in one chunk.
 *
 * @param nextOffset the first entry that was not read, or {@link #END_OFFSET}
 * @param byteCount an estimate of the heap that {@code candidates} keep
 */
record ChunkSlice(ArrayDeque<Candidate> candidates, long nextOffset, long byteCount) {
  static final long END_OFFSET = Long.MAX_VALUE;

  private static final long CANDIDATE_BYTES = 96L;
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /** An event from the entry at {@code offset}. */
  sealed interface Candidate {
    long offset();

    Frontier getPosition();
  }

  record MessageCandidate(long offset, SourceBatch source, long sequence, MessageId id)
      implements Candidate {
    @Override
    public Frontier getPosition() {
      return Frontier.of(source.batch().header().stream(), sequence);
    }
  }

  record LossCandidate(long offset, SpillEntry.Loss loss) implements Candidate {
    @Override
    public Frontier getPosition() {
      return loss.position();
    }
  }

  /**
   * Blocks. Reads about {@link SpillBuffers#READ_BYTES} of the matches of {@code filters} from
   * {@code minOffset} on, without those that {@code covered} covers literally.
   */
  static Optional<ChunkSlice> readSlice(
      ChunkFile file, List<String> filters, long minOffset, Frontier covered) {
    return file.readMatches(filters)
        .map(all -> all.stream().filter(one -> !covered.covers(one.lastSequences())).toList())
        .flatMap(matches -> readCandidates(file, matches, minOffset, covered));
  }

  private static Optional<ChunkSlice> readCandidates(
      ChunkFile file, List<ChunkIndex.Matches> matches, long minOffset, Frontier covered) {
    FilterTrie<String> trie = SourceBatch.createMatchTrie(matches);
    ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    long byteCount = 0;
    for (long offset : ChunkFile.collectOffsets(matches).tailSet(minOffset)) {
      if (byteCount >= SpillBuffers.READ_BYTES) {
        return Optional.of(new ChunkSlice(candidates, offset, byteCount));
      }
      Optional<SpillEntry> entry = file.readEntry(offset);
      if (entry.isEmpty()) {
        return Optional.empty();
      }
      byteCount += addEntry(offset, entry.get(), trie, covered, candidates);
    }
    return Optional.of(new ChunkSlice(candidates, END_OFFSET, byteCount));
  }

  /** Blocks. Returns the events of the encoded {@code entries} that another server has selected. */
  static ChunkSlice parseEntries(List<byte[]> entries) {
    FilterTrie<String> trie = SourceBatch.createTrie(List.of("#"));
    ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    long byteCount = 0;
    for (byte[] entry : entries) {
      byteCount += addEntry(0, SpillEntry.CODEC.decode(entry), trie, Frontier.EMPTY, candidates);
    }
    return new ChunkSlice(candidates, END_OFFSET, byteCount);
  }

  /** Returns an estimate of the heap that the added candidates keep. */
  private static long addEntry(
      long offset,
      SpillEntry entry,
      FilterTrie<String> trie,
      Frontier covered,
      ArrayDeque<Candidate> candidates) {
    int previousCount = candidates.size();
    int batchBytes = 0;
    switch (entry) {
      case SpillEntry.Loss loss -> {
        if (!covered.covers(loss.position())) {
          candidates.add(new LossCandidate(offset, loss));
        }
      }
      case SpillEntry.Excerpt excerpt -> {
        batchBytes = excerpt.batch().length;
        addMessages(offset, SourceBatch.parseExcerpt(excerpt), trie, covered, candidates);
      }
    }
    int addedCount = candidates.size() - previousCount;
    return addedCount == 0 ? 0 : ENTRY_OVERHEAD_BYTES + batchBytes + CANDIDATE_BYTES * addedCount;
  }

  private static void addMessages(
      long offset,
      SourceBatch source,
      FilterTrie<String> trie,
      Frontier covered,
      ArrayDeque<Candidate> candidates) {
    BatchHeader header = source.batch().header();
    long coveredSequence = covered.get(header.stream());
    if (coveredSequence >= header.computeLastSequence()) {
      return;
    }
    MessageIdResolver ids = new MessageIdResolver(header.runs());
    source.forEachMatch(
        trie,
        (reader, _) -> {
          long sequence = header.firstSequence() + reader.getIndex();
          if (sequence > coveredSequence) {
            candidates.add(
                new MessageCandidate(offset, source, sequence, ids.resolveId(reader.getIndex())));
          }
        });
  }
}
