package io.meridel.core.durable;

import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.SpillFiles;
import io.meridel.core.subscription.FilterTrie;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A spill file, and the filters for which it is still needed. */
final class SpillChunk {
  /** An immutable part of a chunk, for a disk thread to read. */
  record Selection(
      long fileId, List<ChunkIndex.Matches> matches, List<ChunkIndex.Duplicate> duplicates) {
    /** Blocks. Returns nothing if the file was replaced or is damaged. */
    Optional<List<SpillEntry>> readEntries(SpillFiles files) {
      Set<Long> offsets = new TreeSet<>();
      matches.forEach(match -> offsets.addAll(match.offsets()));
      List<SpillEntry> entries = new ArrayList<>();
      for (long offset : offsets) {
        byte[] block = files.readBlock(fileId, offset);
        if (block == null) {
          return Optional.empty();
        }
        entries.add(SpillEntry.CODEC.decode(block));
      }
      return Optional.of(entries);
    }

    FilterTrie<String> createTrie() {
      return SourceBatch.createTrie(matches.stream().map(ChunkIndex.Matches::filter).toList());
    }
  }

  final long id;
  final JournalRecord.SpillFile file;
  final List<ChunkIndex.Duplicate> duplicates;
  private final Map<String, ChunkIndex.Matches> matchesByFilter = new TreeMap<>();
  private final long storedBytes;

  /** An upper bound, since a message counts for each filter that it matches. */
  private long neededBytes;

  SpillChunk(JournalRecord.SpillFile file, ChunkIndex index) {
    this.id = index.id();
    this.file = file;
    this.duplicates = index.duplicates();
    this.storedBytes = index.messageBytes();
    for (ChunkIndex.Matches matches : index.matches()) {
      matchesByFilter.put(matches.filter(), matches);
      neededBytes += matches.messageBytes();
    }
  }

  Set<String> getFilters() {
    return matchesByFilter.keySet();
  }

  ChunkIndex.Matches getMatches(String filter) {
    return Objects.requireNonNull(matchesByFilter.get(filter));
  }

  void removeFilter(String filter) {
    neededBytes -= getMatches(filter).messageBytes();
    matchesByFilter.remove(filter);
  }

  boolean isMostlyGarbage() {
    return neededBytes < storedBytes / 2;
  }

  Selection selectFilters(Collection<String> filters) {
    return new Selection(
        file.id(),
        filters.stream().filter(matchesByFilter::containsKey).map(this::getMatches).toList(),
        duplicates);
  }
}
