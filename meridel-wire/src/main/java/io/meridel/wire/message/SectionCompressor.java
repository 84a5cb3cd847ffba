package io.meridel.wire.message;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses payload sections, on one thread. A result is valid until the next call.
 *
 * <p>After a section that shrinks by less than an eighth, compression is skipped for a number of
 * sections that doubles up to 64.
 */
final class SectionCompressor implements AutoCloseable {
  private static final int MIN_COMPRESSED_SECTION_BYTES = 512;
  private static final int MAX_SKIPPED_SECTIONS = 64;

  private final Compression compression;
  private final CompressionEffort effort;
  private @Nullable ZstdCompressCtx zstdContext;
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private int skipInterval;
  private int remainingSkipCount;

  SectionCompressor(Compression compression, CompressionEffort effort) {
    this.effort = effort;
    this.compression = compression;
  }

  /** Compresses the concatenation of {@code parts}, or returns null if that does not pay. */
  @Nullable ByteBuffer tryCompress(List<ByteBuffer> parts) {
    int length = MessageBlockBuilder.sumLengths(parts);
    if (compression == Compression.NONE || length < MIN_COMPRESSED_SECTION_BYTES) {
      return null;
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    ByteBuffer compressed = compress(parts);
    if (compressed.limit() <= length - length / 8) {
      skipInterval = 0;
      return compressed;
    }
    remainingSkipCount = skipInterval;
    skipInterval = Math.min(MAX_SKIPPED_SECTIONS, Math.max(1, 2 * skipInterval));
    return null;
  }

  /** Gathers {@code parts} at the start of the scratch buffer and compresses them into its rest. */
  ByteBuffer compress(List<ByteBuffer> parts) {
    int length = MessageBlockBuilder.sumLengths(parts);
    LZ4Compressor lz4 =
        compression == Compression.LZ4 ? LZ4Factory.fastestInstance().fastCompressor() : null;
    int bound = lz4 != null ? lz4.maxCompressedLength(length) : (int) Zstd.compressBound(length);
    if (scratch.capacity() < length + bound) {
      scratch = ByteBuffer.allocateDirect(Math.max(length + bound, 2 * scratch.capacity()));
    }
    MessageBlockBuilder.appendViews(scratch.clear(), parts);
    int compressedLength =
        lz4 != null
            ? lz4.compress(scratch, 0, length, scratch, length, bound)
            : getZstdContext().compressDirectByteBuffer(scratch, length, bound, scratch, 0, length);
    return scratch.slice(length, compressedLength);
  }

  /** Frees the native compression context. */
  @Override
  public void close() {
    if (zstdContext != null) {
      zstdContext.close();
      zstdContext = null;
    }
  }

  private ZstdCompressCtx getZstdContext() {
    if (zstdContext == null) {
      zstdContext = effort.createContext();
    }
    return zstdContext;
  }
}
