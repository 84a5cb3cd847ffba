package io.meridel.wire.message;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Builds the bytes of batches, on one thread. The output depends only on the sequence of inputs.
 *
 * <p>A batch that is not compressed costs one copy. After a payload section that shrinks by less
 * than an eighth, compression is skipped for a number of batches that doubles up to 64.
 */
public final class BatchAssembler implements AutoCloseable {
  private static final int MIN_COMPRESSED_SECTION_BYTES = 512;
  private static final int MAX_SKIPPED_BATCHES = 64;
  private static final int ZSTD_LEVEL = 1;

  private final Compression compression;
  private @Nullable ZstdCompressCtx zstdContext;
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private int skipInterval;
  private int remainingSkipCount;

  public BatchAssembler(Compression compression) {
    this.compression = compression;
  }

  /** Builds a batch on the heap. */
  public Batch assemble(BatchHeader header, List<SharedBuffer> blocks) {
    return new Batch(header, SharedBuffer.wrap(assemble(header, blocks, ByteBuffer::allocate)));
  }

  /**
   * Builds a batch from the validated blocks of its runs (none for control records).
   *
   * @param allocator called once with the batch's exact length. It returns a direct or heap buffer
   *     with at least that many bytes after its position.
   * @return a view of that buffer's range, from position 0 to the batch's length
   */
  public ByteBuffer assemble(
      BatchHeader header, List<SharedBuffer> blocks, IntFunction<ByteBuffer> allocator) {
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    List<ByteBuffer> indexes = new ArrayList<>(blocks.size());
    List<ByteBuffer> payloads = new ArrayList<>(blocks.size());
    for (SharedBuffer block : blocks) {
      MessageBlock parsed = MessageBlock.parse(block);
      indexes.add(parsed.getIndex());
      payloads.add(parsed.getPayloads());
    }
    int indexBytes = sumLengths(indexes);
    int payloadBytes = sumLengths(payloads);
    ByteBuffer compressed = tryCompress(payloads, payloadBytes);
    List<ByteBuffer> encodedPayloads = compressed == null ? payloads : List.of(compressed);

    int bodyOffset = Batch.PREFIX_BYTES + encodedHeader.length;
    int length =
        bodyOffset
            + (blocks.isEmpty()
                ? 0
                : MessageBlock.BODY_PREFIX_BYTES + indexBytes + sumLengths(encodedPayloads));
    ByteBuffer allocated = allocator.apply(length);
    ByteBuffer target = allocated.slice(allocated.position(), length).position(bodyOffset);
    if (!blocks.isEmpty()) {
      target
          .put(getWireValue(compressed == null ? Compression.NONE : compression))
          .putInt(indexBytes)
          .putInt(payloadBytes);
      appendAll(target, indexes);
      appendAll(target, encodedPayloads);
    }
    Batch.writeEnvelope(target.rewind(), encodedHeader);
    return target;
  }

  /** Frees the native compression context. */
  @Override
  public void close() {
    if (zstdContext != null) {
      zstdContext.close();
      zstdContext = null;
    }
  }

  private @Nullable ByteBuffer tryCompress(List<ByteBuffer> payloads, int length) {
    if (compression == Compression.NONE || length < MIN_COMPRESSED_SECTION_BYTES) {
      return null;
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    ByteBuffer compressed = compress(payloads, length);
    if (compressed.limit() <= length - length / 8) {
      skipInterval = 0;
      return compressed;
    }
    remainingSkipCount = skipInterval;
    skipInterval = Math.min(MAX_SKIPPED_BATCHES, Math.max(1, 2 * skipInterval));
    return null;
  }

  /** Gathers the sections at the start of the scratch buffer and compresses them into its rest. */
  private ByteBuffer compress(List<ByteBuffer> payloads, int length) {
    LZ4Compressor lz4 =
        compression == Compression.LZ4 ? LZ4Factory.fastestInstance().fastCompressor() : null;
    int bound = lz4 != null ? lz4.maxCompressedLength(length) : (int) Zstd.compressBound(length);
    if (scratch.capacity() < length + bound) {
      scratch = ByteBuffer.allocateDirect(Math.max(length + bound, 2 * scratch.capacity()));
    }
    appendAll(scratch.clear(), payloads);
    int compressedLength =
        lz4 != null
            ? lz4.compress(scratch, 0, length, scratch, length, bound)
            : getZstdContext().compressDirectByteBuffer(scratch, length, bound, scratch, 0, length);
    return scratch.slice(length, compressedLength);
  }

  private ZstdCompressCtx getZstdContext() {
    if (zstdContext == null) {
      zstdContext = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    }
    return zstdContext;
  }

  @SuppressWarnings("EnumOrdinal") // Compression specifies that the ordinal is the wire value.
  private static byte getWireValue(Compression compression) {
    return (byte) compression.ordinal();
  }

  private static void appendAll(ByteBuffer target, List<ByteBuffer> sections) {
    for (ByteBuffer section : sections) {
      MessageBlockBuilder.appendView(target, section);
    }
  }

  private static int sumLengths(List<ByteBuffer> sections) {
    int length = 0;
    for (ByteBuffer section : sections) {
      length = Math.addExact(length, section.remaining());
    }
    return length;
  }
}
