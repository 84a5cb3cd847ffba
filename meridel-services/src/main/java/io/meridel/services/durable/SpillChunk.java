package io.meridel.services.durable;

import io.meridel.wire.Frontier;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** What the heap keeps of a spill file: its bounds, and one bit for each filter. */
final class SpillChunk {
  final long id;
  final ChunkFile file;

  /** The last match of any filter in each stream. */
  final Frontier lastSequences;

  /** The first and the last duplicate in each stream. */
  final Frontier firstDuplicates;

  final Frontier lastDuplicates;
  final int duplicateCount;

  /** The {@link SpillIndex.Backlog#number}s of the filters whose matches are not released. */
  final BitSet filterNumbers = new BitSet(0);

  /** An upper bound, since a message counts for each filter that it matches. */
  long neededBytes;

  private final long storedBytes;

  SpillChunk(ChunkFile.Indexed indexed) {
    ChunkIndex index = indexed.index();
    this.id = index.id();
    this.file = indexed.file();
    this.storedBytes = index.messageBytes();
    this.duplicateCount = index.duplicates().size();
    Map<Long, Long> lastMatches = new HashMap<>();
    for (ChunkIndex.Matches matches : index.matches()) {
      neededBytes += matches.messageBytes();
      matches
          .lastSequences()
          .forEach((stream, sequence) -> lastMatches.merge(stream, sequence, Math::max));
    }
    this.lastSequences = Frontier.copyOf(lastMatches);
    Map<Long, Long> first = new HashMap<>();
    Map<Long, Long> last = new HashMap<>();
    for (ChunkIndex.Duplicate duplicate : index.duplicates()) {
      first.merge(duplicate.stream(), duplicate.sequence(), Math::min);
      last.merge(duplicate.stream(), duplicate.sequence(), Math::max);
    }
    this.firstDuplicates = Frontier.copyOf(first);
    this.lastDuplicates = Frontier.copyOf(last);
  }

  boolean isMostlyGarbage() {
    return neededBytes < storedBytes / 2;
  }
}
