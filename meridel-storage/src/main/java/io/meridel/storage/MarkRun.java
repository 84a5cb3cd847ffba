package io.meridel.storage;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of producer marks, sorted by producer, in checksummed blocks of equal size. In
 * memory it has each block's first producer and a Bloom filter, so a lookup reads one block at
 * most.
 */
final class MarkRun implements SortedRun<ProducerId, Long> {
  static final RunTable.Format<ProducerId, Long> FORMAT =
      new RunTable.Format<>(
          Manifest.Table.MARKS,
          0L,
          MarkRun::load,
          MarkRun::write,
          DigestMarks::hasObsoleteDigests,
          DigestMarks::omitDigests);

  private static final int BLOCK_BYTES = BlockFiles.CHECKSUM_BYTES + MarkBlocks.PAYLOAD_BYTES;
  private static final int BLOCKS_PER_WRITE = 32;

  private final BlockFiles blocks;
  private final long id;
  private final String name;
  private final List<ProducerId> firstProducers = new ArrayList<>();
  private final BloomFilter filter;

  private long markCount;
  private boolean hasDigests;
  private long fileBytes;

  /** The block of the last lookup. The digests of a resend follow each other in it. */
  private int cachedBlock = -1;

  private ByteBuffer cachedPayload = ByteBuffer.allocate(0);

  private MarkRun(BlockFiles blocks, long id, long maxMarkCount) {
    this.blocks = blocks;
    this.id = id;
    name = FileNames.formatRun(Manifest.Table.MARKS, id);
    filter = new BloomFilter(maxMarkCount);
  }

  /** Returns the size of a file of {@code markCount} marks, which is less if they are digests. */
  static long computeFileBytes(long markCount) {
    return markCount * MarkBlocks.ENTRY_BYTES
        + Math.ceilDiv(markCount, MarkBlocks.MIN_MARK_COUNT) * BlockFiles.CHECKSUM_BYTES;
  }

  /** Reads and verifies the whole file. Lost marks would cause duplicates, so damage is fatal. */
  static MarkRun load(BlockFiles blocks, Manifest.Run description) {
    MarkRun run = new MarkRun(blocks, description.id(), description.entryCount());
    run.fileBytes = description.fileBytes();
    for (int block = 0; (long) block * BLOCK_BYTES < run.fileBytes; block++) {
      run.registerBlock(run.readBlock(block));
    }
    return run;
  }

  /**
   * Writes and syncs the ascending {@code marks}, of which there are {@code maxMarkCount} at most.
   */
  private static MarkRun write(
      Disk disk,
      BlockFiles blocks,
      long id,
      Iterator<Map.Entry<ProducerId, Long>> marks,
      long maxMarkCount) {
    MarkRun run = new MarkRun(blocks, id, maxMarkCount);
    MarkBlocks payloads = new MarkBlocks(marks);
    ByteBuffer chunk =
        ByteBuffer.allocate(
            (int) Math.min(BLOCKS_PER_WRITE * BLOCK_BYTES, computeFileBytes(maxMarkCount)));
    try (Disk.Output output = disk.open(run.name)) {
      for (; payloads.hasNext(); run.fileBytes += chunk.limit()) {
        chunk.clear();
        while (payloads.hasNext() && chunk.hasRemaining()) {
          ByteBuffer payload = payloads.next();
          run.registerBlock(payload);
          chunk.put(blocks.encodeBlock(run.name, run.fileBytes + chunk.position(), payload));
        }
        output.allocate(run.fileBytes + chunk.position());
        output.write(run.fileBytes, chunk.flip());
      }
      output.sync();
    }
    return run;
  }

  @Override
  public Manifest.Run describe() {
    return new Manifest.Run(Manifest.Table.MARKS, id, markCount, fileBytes);
  }

  boolean hasDigests() {
    return hasDigests;
  }

  @Override
  public @Nullable Long findValue(ProducerId producer) {
    if (!isInCachedBlock(producer)) {
      if (!filter.mightContain(producer)) {
        return null;
      }
      int block = findBlock(producer);
      cachedPayload = readBlock(block);
      cachedBlock = block;
    }
    return MarkBlocks.findValue(cachedPayload, producer);
  }

  @Override
  public Iterator<Map.Entry<ProducerId, Long>> iterateAfter(@Nullable ProducerId after) {
    return IntStream.range(after == null ? 0 : findBlock(after), firstProducers.size())
        .mapToObj(this::readBlock)
        .<Map.Entry<ProducerId, Long>>mapMulti(MarkBlocks::forEachMark)
        .filter(mark -> after == null || mark.getKey().compareTo(after) > 0)
        .iterator();
  }

  private void registerBlock(ByteBuffer payload) {
    int block = firstProducers.size();
    MarkBlocks.forEachMark(
        payload,
        mark -> {
          if (firstProducers.size() == block) {
            firstProducers.add(mark.getKey());
          }
          hasDigests |= NamedIds.isDigestId(mark.getKey());
          filter.add(mark.getKey());
          markCount++;
        });
  }

  private boolean isInCachedBlock(ProducerId producer) {
    return cachedBlock >= 0
        && (cachedBlock == 0 || firstProducers.get(cachedBlock).compareTo(producer) <= 0)
        && (cachedBlock + 1 == firstProducers.size()
            || producer.compareTo(firstProducers.get(cachedBlock + 1)) < 0);
  }

  private int findBlock(ProducerId producer) {
    int index = Collections.binarySearch(firstProducers, producer);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  private ByteBuffer readBlock(int block) {
    long offset = (long) block * BLOCK_BYTES;
    return blocks.requireBlock(name, offset, (int) Math.min(BLOCK_BYTES, fileBytes - offset));
  }
}
