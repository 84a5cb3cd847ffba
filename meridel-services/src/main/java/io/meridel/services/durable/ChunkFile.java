package io.meridel.services.durable;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.WireReader;
import io.meridel.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The blocks of one spill file. It is immutable, and its reads block, so disk threads call them. A
 * read returns nothing if the file was deleted or is damaged.
 *
 * <p>The last block is the <em>root</em>: a {@link ChunkIndex} with the duplicates, and then the
 * offsets of the index <em>pages</em>. The hash of a filter selects its page, so a lookup reads a
 * few KiB. A root that lists no pages is the only page.
 */
final class ChunkFile {
  private static final int FILTERS_PER_PAGE = 64;

  /** A file with its whole index. */
  record Indexed(ChunkFile file, ChunkIndex index) {}

  final JournalRecord.SpillFile location;
  private final SpillFiles files;
  private final long[] pageOffsets;

  private ChunkFile(SpillFiles files, JournalRecord.SpillFile location, long[] pageOffsets) {
    this.files = files;
    this.location = location;
    this.pageOffsets = pageOffsets.length == 0 ? new long[] {location.indexOffset()} : pageOffsets;
  }

  /** Appends the last blocks of the file {@code fileId}. */
  static Indexed writeIndex(
      SpillFiles files, long fileId, ChunkIndex index, SpillFiles.BlockWriter writer) {
    boolean paged = index.matches().size() + index.duplicates().size() > FILTERS_PER_PAGE;
    long[] pageOffsets = new long[paged ? 1 + index.matches().size() / FILTERS_PER_PAGE : 0];
    WireWriter root = new WireWriter();
    ChunkIndex.CODEC.write(
        root,
        paged
            ? new ChunkIndex(index.id(), index.messageBytes(), List.of(), index.duplicates())
            : index);
    Map<Integer, List<ChunkIndex.Matches>> matchesByPage =
        index.matches().stream()
            .collect(
                Collectors.groupingBy(
                    matches -> selectPage(matches.filter(), Math.max(1, pageOffsets.length))));
    for (int page = 0; page < pageOffsets.length; page++) {
      List<ChunkIndex.Matches> matches = matchesByPage.getOrDefault(page, List.of());
      pageOffsets[page] =
          writer.appendBlock(
              ChunkIndex.CODEC.encode(new ChunkIndex(index.id(), 0, matches, List.of())));
      root.writeVarint(pageOffsets[page]);
    }
    JournalRecord.SpillFile location =
        new JournalRecord.SpillFile(fileId, writer.appendBlock(root.toByteArray()));
    return new Indexed(new ChunkFile(files, location, pageOffsets), index);
  }

  static Optional<Indexed> readIndex(SpillFiles files, JournalRecord.SpillFile location) {
    byte[] block = files.readBlock(location.id(), location.indexOffset());
    if (block == null) {
      return Optional.empty();
    }
    WireReader reader = new WireReader(block);
    ChunkIndex root = ChunkIndex.CODEC.read(reader);
    List<ChunkIndex.Matches> matches = new ArrayList<>(root.matches());
    LongStream.Builder pageOffsets = LongStream.builder();
    while (reader.hasRemaining()) {
      long offset = reader.readVarint();
      pageOffsets.add(offset);
      Optional<ChunkIndex> page = readPage(files, location.id(), offset);
      if (page.isEmpty()) {
        return Optional.empty();
      }
      matches.addAll(page.get().matches());
    }
    return Optional.of(
        new Indexed(
            new ChunkFile(files, location, pageOffsets.build().toArray()),
            new ChunkIndex(root.id(), root.messageBytes(), matches, root.duplicates())));
  }

  /** Omits the {@code filters} that match nothing here. */
  Optional<List<ChunkIndex.Matches>> readMatches(Collection<String> filters) {
    Map<Integer, Set<String>> filtersByPage =
        filters.stream()
            .collect(
                Collectors.groupingBy(
                    filter -> selectPage(filter, pageOffsets.length),
                    TreeMap::new,
                    Collectors.toSet()));
    List<ChunkIndex.Matches> found = new ArrayList<>();
    for (Map.Entry<Integer, Set<String>> entry : filtersByPage.entrySet()) {
      Optional<ChunkIndex> page = readPage(files, location.id(), pageOffsets[entry.getKey()]);
      if (page.isEmpty()) {
        return Optional.empty();
      }
      page.get().matches().stream()
          .filter(matches -> entry.getValue().contains(matches.filter()))
          .forEach(found::add);
    }
    return Optional.of(found);
  }

  Optional<List<ChunkIndex.Duplicate>> readDuplicates() {
    return readPage(files, location.id(), location.indexOffset()).map(ChunkIndex::duplicates);
  }

  Optional<SpillEntry> readEntry(long offset) {
    return Optional.ofNullable(files.readBlock(location.id(), offset))
        .map(SpillEntry.CODEC::decode);
  }

  /** Reads the entries that contain {@code matches}, in delivery order. */
  Optional<List<SpillEntry>> readEntries(List<ChunkIndex.Matches> matches) {
    List<SpillEntry> entries = new ArrayList<>();
    for (long offset : collectOffsets(matches)) {
      Optional<SpillEntry> entry = readEntry(offset);
      if (entry.isEmpty()) {
        return Optional.empty();
      }
      entries.add(entry.get());
    }
    return Optional.of(entries);
  }

  static NavigableSet<Long> collectOffsets(List<ChunkIndex.Matches> matches) {
    TreeSet<Long> offsets = new TreeSet<>();
    matches.forEach(match -> offsets.addAll(match.offsets()));
    return offsets;
  }

  private static Optional<ChunkIndex> readPage(SpillFiles files, long fileId, long offset) {
    return Optional.ofNullable(files.readBlock(fileId, offset))
        .map(block -> ChunkIndex.CODEC.read(new WireReader(block)));
  }

  /** The Java SE API specifies {@link String#hashCode}, so it may be part of a file format. */
  private static int selectPage(String filter, int pageCount) {
    return Math.floorMod(filter.hashCode(), pageCount);
  }
}
