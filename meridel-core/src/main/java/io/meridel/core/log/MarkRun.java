package io.meridel.core.log;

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
          key -> !NamedIds.isDigestId(key),
          UnexpiredMarks::new);

  private static final int MARK_BYTES = 3 * Long.BYTES;
  private static final int MARKS_PER_BLOCK = 170;
  private static final int BLOCK_BYTES = BlockFiles.CHECKSUM_BYTES + MARKS_PER_BLOCK * MARK_BYTES;
  private static final int BLOCKS_PER_WRITE = 32;

  private final BlockFiles blocks;
  private final long id;
  private final String name;
  private final List<ProducerId> firstProducers = new ArrayList<>();
  private final BloomFilter filter;
  private long markCount;

  /** The block of the last lookup. The digests of a resend follow each other in it. */
  private int cachedBlock = -1;

  private ByteBuffer cachedPayload = ByteBuffer.allocate(0);

  private MarkRun(BlockFiles blocks, long id, long maxMarkCount) {
    this.blocks = blocks;
    this.id = id;
    name = FileNames.formatRun(Manifest.Table.MARKS, id);
    filter = new BloomFilter(maxMarkCount);
  }

  static long computeFileBytes(long markCount) {
    return markCount * MARK_BYTES
        + Math.ceilDiv(markCount, MARKS_PER_BLOCK) * BlockFiles.CHECKSUM_BYTES;
  }

  /** Reads and verifies the whole file. Lost marks would cause duplicates, so damage is fatal. */
  static MarkRun load(BlockFiles blocks, Manifest.Run description) {
    MarkRun run = new MarkRun(blocks, description.id(), description.entryCount());
    for (int block = 0; run.markCount < description.entryCount(); block++) {
      ByteBuffer payload = run.readBlock(block, description.entryCount());
      while (payload.hasRemaining()) {
        run.register(readMark(payload).getKey());
      }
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
    ByteBuffer chunk =
        ByteBuffer.allocate(
            (int) Math.min(BLOCKS_PER_WRITE * BLOCK_BYTES, computeFileBytes(maxMarkCount)));
    try (Disk.Output output = disk.open(run.name)) {
      for (long offset = 0; marks.hasNext(); offset += chunk.limit()) {
        chunk.clear();
        while (marks.hasNext() && chunk.hasRemaining()) {
          chunk.put(blocks.encodeBlock(run.name, offset + chunk.position(), run.fillBlock(marks)));
        }
        output.allocate(offset + chunk.position());
        output.write(offset, chunk.flip());
      }
      output.sync();
    }
    return run;
  }

  @Override
  public Manifest.Run describe() {
    return new Manifest.Run(Manifest.Table.MARKS, id, markCount, computeFileBytes(markCount));
  }

  @Override
  public @Nullable Long findValue(ProducerId producer) {
    if (!isInCachedBlock(producer)) {
      if (!filter.mightContain(producer)) {
        return null;
      }
      int block = findBlock(producer);
      cachedPayload = readBlock(block, markCount);
      cachedBlock = block;
    }
    int low = 0;
    for (int high = cachedPayload.limit() / MARK_BYTES; low < high; ) {
      int middle = (low + high) >>> 1;
      int offset = middle * MARK_BYTES;
      int order =
          new ProducerId(cachedPayload.getLong(offset), cachedPayload.getLong(offset + Long.BYTES))
              .compareTo(producer);
      if (order == 0) {
        return cachedPayload.getLong(offset + 2 * Long.BYTES);
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  @Override
  public Iterator<Map.Entry<ProducerId, Long>> iterateAfter(@Nullable ProducerId after) {
    return IntStream.range(after == null ? 0 : findBlock(after), firstProducers.size())
        .mapToObj(block -> readBlock(block, markCount))
        .<Map.Entry<ProducerId, Long>>mapMulti(
            (payload, sink) -> {
              while (payload.hasRemaining()) {
                sink.accept(readMark(payload));
              }
            })
        .filter(mark -> after == null || mark.getKey().compareTo(after) > 0)
        .iterator();
  }

  private ByteBuffer fillBlock(Iterator<Map.Entry<ProducerId, Long>> marks) {
    ByteBuffer payload = ByteBuffer.allocate(MARKS_PER_BLOCK * MARK_BYTES);
    while (marks.hasNext() && payload.hasRemaining()) {
      Map.Entry<ProducerId, Long> mark = marks.next();
      payload.putLong(mark.getKey().high()).putLong(mark.getKey().low()).putLong(mark.getValue());
      register(mark.getKey());
    }
    return payload.flip();
  }

  private void register(ProducerId producer) {
    if (markCount++ % MARKS_PER_BLOCK == 0) {
      firstProducers.add(producer);
    }
    filter.add(producer);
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

  private ByteBuffer readBlock(int block, long totalMarkCount) {
    long offset = (long) block * BLOCK_BYTES;
    int length = (int) Math.min(BLOCK_BYTES, computeFileBytes(totalMarkCount) - offset);
    return blocks.requireBlock(name, offset, length);
  }

  private static Map.Entry<ProducerId, Long> readMark(ByteBuffer payload) {
    return Map.entry(new ProducerId(payload.getLong(), payload.getLong()), payload.getLong());
  }
}
