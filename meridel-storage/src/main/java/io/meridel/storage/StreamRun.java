package io.meridel.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of archived streams: index blocks of equal size, sorted by stream id, and then
 * one block for each stream's state. Nothing of it is in memory. Stream ids are random, so an
 * interpolation search reads one or two index blocks.
 */
final class StreamRun implements SortedRun<Long, byte[]> {
  static final RunTable.Format<Long, byte[]> FORMAT =
      new RunTable.Format<>(
          Manifest.Table.STREAMS,
          new byte[0],
          StreamRun::load,
          StreamRun::write,
          _ -> false,
          entries -> entries);

  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int ENTRIES_PER_BLOCK = 204;
  private static final int BLOCK_BYTES =
      BlockFiles.CHECKSUM_BYTES + ENTRIES_PER_BLOCK * ENTRY_BYTES;

  /** Bounds what a start reads of one file, and so the restart time. */
  private static final int BLOCKS_VERIFIED_AT_START = 16;

  private record IndexEntry(long stream, long offset, int length) {}

  private final BlockFiles blocks;
  private final Manifest.Run description;
  private final String name;
  private final long blockCount;

  StreamRun(BlockFiles blocks, Manifest.Run description) {
    this.blocks = blocks;
    this.description = description;
    name = description.formatFileName();
    blockCount = Math.ceilDiv(description.entryCount(), ENTRIES_PER_BLOCK);
  }

  @Override
  public Manifest.Run describe() {
    return description;
  }

  @Override
  public byte @Nullable [] findValue(Long stream) {
    return findBlock(stream).getValue().stream()
        .filter(entry -> entry.stream() == stream)
        .findFirst()
        .map(this::readState)
        .orElse(null);
  }

  @Override
  public Iterator<Map.Entry<Long, byte[]>> iterateAfter(@Nullable Long after) {
    return LongStream.range(after == null ? 0 : findBlock(after).getKey(), blockCount)
        .mapToObj(this::readIndexBlock)
        .flatMap(List::stream)
        .filter(entry -> after == null || entry.stream() > after)
        .map(entry -> Map.entry(entry.stream(), readState(entry)))
        .iterator();
  }

  /** Reads the last {@code maxBlockCount} index blocks and their states, which end the file. */
  void verifyBlocks(long maxBlockCount) {
    for (long block = Math.max(0, blockCount - maxBlockCount); block < blockCount; block++) {
      readIndexBlock(block).forEach(this::readState);
    }
  }

  private static StreamRun load(BlockFiles blocks, Manifest.Run description) {
    StreamRun run = new StreamRun(blocks, description);
    run.verifyBlocks(BLOCKS_VERIFIED_AT_START);
    return run;
  }

  private static StreamRun write(
      Disk disk,
      BlockFiles blocks,
      long id,
      Iterator<Map.Entry<Long, byte[]>> entries,
      long maxCount) {
    String name = FileNames.formatRun(Manifest.Table.STREAMS, id);
    long count = 0;
    long endOffset = computeIndexBytes(maxCount);
    try (Disk.Output output = disk.open(name)) {
      for (long indexOffset = 0; entries.hasNext(); indexOffset += BLOCK_BYTES) {
        ByteBuffer index = ByteBuffer.allocate(ENTRIES_PER_BLOCK * ENTRY_BYTES);
        List<ByteBuffer> states = new ArrayList<>();
        long startOffset = endOffset;
        for (; entries.hasNext() && index.hasRemaining(); count++) {
          Map.Entry<Long, byte[]> entry = entries.next();
          states.add(blocks.encodeBlock(name, endOffset, ByteBuffer.wrap(entry.getValue())));
          index.putLong(entry.getKey()).putLong(endOffset).putInt(states.getLast().limit());
          endOffset += states.getLast().limit();
        }
        ByteBuffer chunk = ByteBuffer.allocate(Math.toIntExact(endOffset - startOffset));
        states.forEach(chunk::put);
        output.allocate(endOffset);
        output.write(startOffset, chunk.flip());
        output.write(indexOffset, blocks.encodeBlock(name, indexOffset, index.flip()));
      }
      output.sync();
    }
    return new StreamRun(blocks, new Manifest.Run(Manifest.Table.STREAMS, id, count, endOffset));
  }

  private static long computeIndexBytes(long entryCount) {
    return entryCount * ENTRY_BYTES
        + Math.ceilDiv(entryCount, ENTRIES_PER_BLOCK) * BlockFiles.CHECKSUM_BYTES;
  }

  /** Returns the number and content of the block that has {@code stream}, or a neighbour of it. */
  private Map.Entry<Long, List<IndexEntry>> findBlock(long stream) {
    long low = 0;
    long high = blockCount - 1;
    double lowId = 0;
    double highId = Long.MAX_VALUE;
    while (true) {
      double fraction = (stream - lowId) / (highId - lowId);
      long block = low + Math.clamp((long) (fraction * (high - low + 1)), 0, high - low);
      List<IndexEntry> entries = readIndexBlock(block);
      if (stream < entries.getFirst().stream() && block > low) {
        high = block - 1;
        highId = (double) entries.getFirst().stream();
      } else if (stream > entries.getLast().stream() && block < high) {
        low = block + 1;
        lowId = (double) entries.getLast().stream();
      } else {
        return Map.entry(block, entries);
      }
    }
  }

  private List<IndexEntry> readIndexBlock(long block) {
    long offset = block * BLOCK_BYTES;
    int length = (int) Math.min(BLOCK_BYTES, computeIndexBytes(description.entryCount()) - offset);
    ByteBuffer payload = blocks.requireBlock(name, offset, length);
    List<IndexEntry> entries = new ArrayList<>();
    while (payload.hasRemaining()) {
      entries.add(new IndexEntry(payload.getLong(), payload.getLong(), payload.getInt()));
    }
    return entries;
  }

  private byte[] readState(IndexEntry entry) {
    return blocks.requireBytes(name, entry.offset(), entry.length());
  }
}
