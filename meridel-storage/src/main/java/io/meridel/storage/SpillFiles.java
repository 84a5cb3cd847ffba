package io.meridel.storage;

import io.meridel.wire.Ids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Immutable files beside the segments, for data that must outlive the history floor. They count
 * against the budget. A file is a sequence of blocks, each a 32-bit length and a checksummed
 * payload. The caller records which files are in use.
 */
public final class SpillFiles {

  public static final String SPILL_SUFFIX = ".spill";
  public static final String BASELINE_SUFFIX = ".baseline";
  public static final String RETAINED_SUFFIX = ".retained";

  /**
   * A longer block is read only if the file has its last byte, since its length has no checksum.
   */
  private static final int MAX_UNCHECKED_BYTES = 16 << 20;

  /** Appends blocks to a new file. */
  public interface BlockWriter {
    /** Returns the offset of the block. */
    long appendBlock(byte[] payload);
  }

  private record Written<T>(long sizeBytes, T result) {}

  private final String suffix;
  private final Disk disk;
  private final BlockFiles blocks;
  private final BackgroundTasks tasks;
  private final Map<Long, Long> sizesById = new TreeMap<>();
  private long totalBytes;

  SpillFiles(String suffix, Disk disk, BlockFiles blocks, BackgroundTasks tasks) {
    this.suffix = suffix;
    this.disk = disk;
    this.blocks = blocks;
    this.tasks = tasks;
    disk.listFiles()
        .forEach(
            (name, size) -> {
              if (isSpillFile(name)) {
                addFile(HexFormat.fromHexDigitsToLong(name, 0, 16), size);
              }
            });
  }

  boolean isSpillFile(String name) {
    return hasSuffix(name, suffix);
  }

  static boolean hasSuffix(String name, String suffix) {
    return name.endsWith(suffix) && name.matches("[0-9a-f]{16}\\" + suffix);
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public List<Long> listIds() {
    return List.copyOf(sizesById.keySet());
  }

  /**
   * Creates a durable file. {@code content} runs on a disk thread, and again if the file system was
   * full. {@code callback} gets its result on the node's thread.
   */
  public <T> void writeFile(long id, Function<BlockWriter, T> content, Consumer<T> callback) {
    tasks.submit(
        Disk.Queue.BULK,
        () -> writeBlocks(formatName(id), content),
        written -> {
          addFile(id, written.sizeBytes());
          callback.accept(written.result());
        });
  }

  /** Creates a durable file of one block, which counts against the budget from now on. */
  public void writeBlockFile(long id, byte[] payload, Runnable callback) {
    writeReservedFile(
        id,
        payload.length + 2L * Integer.BYTES,
        writer -> writer.appendBlock(payload),
        _ -> callback.run());
  }

  /**
   * Like {@link #writeFile}. Until it completes, {@code reservedBytes} count against the budget.
   */
  public <T> void writeReservedFile(
      long id, long reservedBytes, Function<BlockWriter, T> content, Consumer<T> callback) {
    totalBytes += reservedBytes;
    writeFile(
        id,
        content,
        result -> {
          totalBytes -= reservedBytes;
          callback.accept(result);
        });
  }

  /** Blocks, on any thread. Returns null if the file is deleted or the block is damaged. */
  public byte @Nullable [] readBlock(long id, long offset) {
    try {
      return requireBlock(blocks, formatName(id), offset);
    } catch (DiskException _) {
      return null;
    }
  }

  /** Returns the payload of the block at {@code offset}, or throws a {@link DiskException}. */
  static byte[] requireBlock(BlockFiles blocks, String name, long offset) {
    ByteBuffer prefix = BlockFiles.readBytes(blocks.reader(), name, offset, Integer.BYTES);
    int length = prefix.remaining() == Integer.BYTES ? prefix.getInt() : 0;
    boolean valid =
        length > 0
            && (length <= MAX_UNCHECKED_BYTES
                || BlockFiles.readBytes(
                        blocks.reader(), name, offset + Integer.BYTES + length - 1, 1)
                    .hasRemaining());
    // An empty block has no checksum, so it fails like any other damage.
    return blocks.requireBytes(name, offset + Integer.BYTES, valid ? length : 0);
  }

  /** Throws a {@link DiskException} unless the blocks before {@code endOffset} are intact. */
  static void verifyBlocks(BlockFiles blocks, String name, long endOffset) {
    long offset = 0;
    while (offset < endOffset) {
      offset += 2L * Integer.BYTES + requireBlock(blocks, name, offset).length;
    }
  }

  List<FileVerifier.Check> listChecks() {
    List<FileVerifier.Check> checks = new ArrayList<>();
    sizesById.forEach(
        (id, size) ->
            checks.add(
                new FileVerifier.Check(
                    () -> verifyBlocks(blocks, formatName(id), size),
                    () -> sizesById.containsKey(id))));
    return checks;
  }

  /** Runs {@code task} on a disk thread, and then {@code callback} on the node's thread. */
  public <T> void submitTask(Supplier<T> task, Consumer<T> callback) {
    disk.submit(Disk.Queue.READ, task, callback);
  }

  public void deleteFile(long id) {
    Long size = sizesById.remove(id);
    if (size != null) {
      disk.execute(Disk.Queue.DELETE, () -> disk.delete(formatName(id)), () -> totalBytes -= size);
    }
  }

  private <T> Written<T> writeBlocks(String name, Function<BlockWriter, T> content) {
    TreeMap<Integer, ByteBuffer> blocksByEnd = new TreeMap<>();
    T result =
        content.apply(
            payload -> {
              int offset = blocksByEnd.isEmpty() ? 0 : blocksByEnd.lastKey();
              ByteBuffer block =
                  blocks.encodeBlock(name, offset + Integer.BYTES, ByteBuffer.wrap(payload));
              blocksByEnd.put(offset + Integer.BYTES + block.remaining(), block);
              return offset;
            });
    ByteBuffer bytes = ByteBuffer.allocate(blocksByEnd.lastKey());
    blocksByEnd.values().forEach(block -> bytes.putInt(block.remaining()).put(block));
    BlockFiles.writeFile(disk, name, bytes.flip());
    disk.syncDirectory();
    return new Written<>(bytes.capacity(), result);
  }

  private void addFile(long id, long sizeBytes) {
    sizesById.put(id, sizeBytes);
    totalBytes += sizeBytes;
  }

  private String formatName(long id) {
    return Ids.format(id) + suffix;
  }
}
