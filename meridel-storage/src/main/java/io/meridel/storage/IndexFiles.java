package io.meridel.storage;

import io.meridel.storage.SegmentSummary.Index;
import io.meridel.wire.Codec;
import io.meridel.wire.Ids;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the segments' index files, from any thread.
 *
 * <p>An index holds blocks of one stream's batch locations, blocks of consecutive journal records,
 * and a directory of both. An extension appends more blocks and a complete new directory, so it
 * changes nothing that the current manifest refers to.
 */
record IndexFiles(BlockFiles blocks, long serverId) {
  private static final int MAX_BLOCK_BATCHES = 256;
  private static final int MAX_BLOCK_JOURNAL_BYTES = 32 * 1024;
  private static final Codec<Directory> DIRECTORY_CODEC = Codec.derive(Directory.class);
  private static final Codec<SegmentContent> CONTENT_CODEC = Codec.derive(SegmentContent.class);

  /** The stream under which blocks of journal records are listed, with indexes as sequences. */
  static final long JOURNAL_STREAM = Ids.NONE;

  record BlockReference(StreamRange range, long offset, int length) {}

  record Directory(List<BlockReference> blocks) {}

  /** Returns whether the superseded directories of {@code index} outweigh the rest of the file. */
  static boolean isMostlyObsolete(Index index, Directory directory) {
    long liveBytes =
        index.directoryBytes()
            + directory.blocks().stream().mapToLong(BlockReference::length).sum();
    return index.fileBytes() - liveBytes > liveBytes;
  }

  /** {@code indexIntact} is false if part of {@code content} had to come from the segment. */
  record Loaded(SegmentContent content, boolean indexIntact) {}

  @Nullable Directory readDirectory(SegmentSummary summary) {
    Index index = summary.index();
    long offset = index.fileBytes() - index.directoryBytes();
    ByteBuffer payload = readPayload(summary, offset, index.directoryBytes());
    return payload == null ? null : DIRECTORY_CODEC.decode(SharedBuffer.wrap(payload));
  }

  @Nullable SegmentContent readBlock(SegmentSummary summary, BlockReference block) {
    ByteBuffer payload = readPayload(summary, block.offset(), block.length());
    return payload == null ? null : CONTENT_CODEC.decode(SharedBuffer.wrap(payload));
  }

  /**
   * Returns a directory whose blocks are all invalid, so that each lookup of the batches and
   * journal records of {@code summary} scans the segment.
   */
  static Directory createPlaceholder(SegmentSummary summary) {
    return new Directory(
        summary.listRanges().stream().map(range -> new BlockReference(range, 0, 0)).toList());
  }

  /**
   * Reads a whole index. If it is damaged, merges its valid blocks with a scan of the segment.
   *
   * @throws DiskException if the index is damaged and the segment is unreadable, because an
   *     incomplete result would look like lost data
   */
  Loaded load(SegmentSummary summary) {
    Map<Long, BatchLocation> batches = new TreeMap<>();
    Map<Long, JournalRecord> journal = new TreeMap<>();
    List<SegmentContent> parts = new ArrayList<>();
    Directory directory = readDirectory(summary);
    if (directory != null) {
      directory.blocks().stream()
          .map(block -> readBlock(summary, block))
          .filter(Objects::nonNull)
          .forEach(parts::add);
    }
    boolean intact = directory != null && parts.size() == directory.blocks().size();
    if (!intact) {
      parts.addFirst(scanSegment(summary));
    }
    for (SegmentContent part : parts) {
      part.batches().forEach(location -> batches.put(location.offset(), location));
      part.journal().forEach(record -> journal.put(record.index(), record));
    }
    SegmentContent content =
        new SegmentContent(new ArrayList<>(batches.values()), new ArrayList<>(journal.values()));
    return new Loaded(content, intact);
  }

  /** Like {@link #load}, but the result has journal records only if another block is damaged. */
  Loaded loadBatches(SegmentSummary summary) {
    Directory directory = readDirectory(summary);
    if (directory == null) {
      return load(summary);
    }
    SegmentContent batches = SegmentContent.createEmpty();
    for (BlockReference block : directory.blocks()) {
      if (block.range().stream() != JOURNAL_STREAM) {
        SegmentContent content = readBlock(summary, block);
        if (content == null) {
          return load(summary);
        }
        batches.batches().addAll(content.batches());
      }
    }
    batches.batches().sort(Comparator.comparingLong(BatchLocation::offset));
    return new Loaded(batches, true);
  }

  /** Writes and syncs a new index file. */
  Index create(Disk disk, long segment, long indexId, SegmentContent content) {
    Index empty = new Index(indexId, 0, 0, 0, List.of());
    return extend(disk, segment, empty, new Directory(List.of()), content);
  }

  /** Adds {@code content} to {@code index}, whose directory is {@code directory}, and syncs it. */
  Index extend(Disk disk, long segment, Index index, Directory directory, SegmentContent content) {
    String name = FileNames.formatIndex(segment, index.id());
    List<BlockReference> references = new ArrayList<>(directory.blocks());
    List<ByteBuffer> encoded = new ArrayList<>();
    long offset = index.fileBytes();
    WireWriter writer = new WireWriter();
    for (SegmentContent part : splitIntoBlocks(content)) {
      writer.clear();
      CONTENT_CODEC.write(writer, part);
      encoded.add(blocks.encodeBlock(name, offset, writer.getView()));
      references.add(new BlockReference(computeRange(part), offset, encoded.getLast().limit()));
      offset += encoded.getLast().limit();
    }
    byte[] directoryPayload = DIRECTORY_CODEC.encode(new Directory(references));
    encoded.add(blocks.encodeBlock(name, offset, ByteBuffer.wrap(directoryPayload)));
    int directoryBytes = encoded.getLast().limit();
    ByteBuffer joined = ByteBuffer.allocate((int) (offset + directoryBytes - index.fileBytes()));
    encoded.forEach(joined::put);
    try (Disk.Output output = disk.open(name)) {
      output.allocate(offset + directoryBytes);
      output.write(index.fileBytes(), joined.flip());
      output.sync();
    }
    Map<Long, StreamRange> streams = new TreeMap<>();
    references.forEach(
        block -> streams.merge(block.range().stream(), block.range(), StreamRange::extend));
    streams.remove(JOURNAL_STREAM);
    return new Index(
        index.id(),
        offset + directoryBytes,
        directoryBytes,
        index.batchCount() + content.batches().size(),
        List.copyOf(streams.values()));
  }

  /** The segment has all that its index has, so an unreadable block is only a damaged one. */
  private @Nullable ByteBuffer readPayload(SegmentSummary summary, long offset, int length) {
    try {
      return blocks.readBlock(summary.formatIndexName(), offset, length);
    } catch (DiskException _) {
      return null;
    }
  }

  private SegmentContent scanSegment(SegmentSummary summary) {
    SegmentFile file = SegmentFile.of(blocks.diskId(), summary.id(), summary.compactionId());
    SegmentContent content = SegmentContent.createEmpty();
    DiskReader reader = new SalvagingReader(blocks.reader());
    for (ScannedRecord record :
        SegmentScanner.scan(reader, file, RecordHeader.BYTES, summary.endOffset())) {
      if (record.header().type() == RecordHeader.BATCH) {
        content.batches().add(record.toLocation(summary.id(), serverId));
      } else if (record.journalRecord() != null) {
        content.journal().add(record.journalRecord());
      }
    }
    return content;
  }

  /** Returns the blocks that {@link #extend} adds to the directory, in their order. */
  static List<SegmentContent> splitIntoBlocks(SegmentContent content) {
    List<SegmentContent> parts = new ArrayList<>();
    Map<Long, SegmentContent> openParts = new HashMap<>();
    for (BatchLocation location : content.batches()) {
      SegmentContent part = openParts.get(location.stream());
      if (part == null || part.batches().size() == MAX_BLOCK_BATCHES) {
        part = SegmentContent.createEmpty();
        openParts.put(location.stream(), part);
        parts.add(part);
      }
      part.batches().add(location);
    }
    int blockBytes = MAX_BLOCK_JOURNAL_BYTES;
    long expectedIndex = 0;
    for (JournalRecord record : content.journal()) {
      if (blockBytes >= MAX_BLOCK_JOURNAL_BYTES || record.index() != expectedIndex) {
        parts.add(SegmentContent.createEmpty());
        blockBytes = 0;
      }
      parts.getLast().journal().add(record);
      blockBytes += record.bytes().length + Long.BYTES;
      expectedIndex = record.index() + 1;
    }
    return parts;
  }

  private static StreamRange computeRange(SegmentContent part) {
    return part.batches().stream()
        .map(BatchLocation::getRange)
        .reduce(StreamRange::extend)
        .orElseGet(
            () ->
                new StreamRange(
                    JOURNAL_STREAM,
                    part.journal().getFirst().index(),
                    part.journal().getLast().index()));
  }
}
