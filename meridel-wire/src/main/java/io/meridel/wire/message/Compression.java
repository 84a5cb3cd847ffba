package io.meridel.wire.message;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.meridel.wire.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** The encoding of a batch's payload section. The ordinal is the wire value: append only. */
public enum Compression {
  NONE,
  ZSTD,
  LZ4;

  /** Creating a context takes as long as decompressing a small batch. */
  private static final BlockingQueue<ZstdDecompressCtx> IDLE_CONTEXTS =
      new ArrayBlockingQueue<>(16);

  /** Decompresses all of {@code source} into exactly the first {@code length} bytes of target. */
  void decompress(ByteBuffer source, byte[] target, int length) {
    int actualLength;
    try {
      actualLength =
          this == ZSTD
              ? decompressZstd(source, target, length)
              : LZ4Factory.fastestInstance()
                  .safeDecompressor()
                  .decompress(source, 0, source.limit(), ByteBuffer.wrap(target), 0, length);
    } catch (ZstdException | LZ4Exception e) {
      throw new MalformedDataException("invalid " + this + " payload section: " + e.getMessage());
    }
    if (actualLength != length) {
      throw new MalformedDataException(
          "payload section has " + actualLength + " bytes, expected " + length);
    }
  }

  private static int decompressZstd(ByteBuffer source, byte[] target, int length) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdDecompressCtx::new);
    try {
      if (source.isDirect()) {
        return context.decompressDirectByteBufferToByteArray(
            target, 0, length, source, 0, source.limit());
      }
      byte[] compressed = new byte[source.limit()];
      source.get(0, compressed);
      return context.decompressByteArray(target, 0, length, compressed, 0, compressed.length);
    } finally {
      if (!IDLE_CONTEXTS.offer(context)) {
        context.close();
      }
    }
  }
}
