package io.meridel.wire.message;

import java.nio.ByteBuffer;
import java.util.List;

/** Compresses a publisher's blocks with zstd, on one thread. */
public final class BlockCompressor implements AutoCloseable {
  private final SectionCompressor compressor =
      new SectionCompressor(Compression.ZSTD, CompressionEffort.FAST);

  /**
   * Takes the result of {@link MessageBlockBuilder#getSections}, and returns it unchanged or the
   * sections of an equivalent compressed block, which are valid until the next call.
   */
  public List<ByteBuffer> compressBlock(List<ByteBuffer> sections) {
    ByteBuffer head = sections.get(0);
    int payloadBytes = sections.get(1).remaining();
    ByteBuffer compressed = compressor.tryCompress(sections.subList(1, 2));
    if (compressed == null
        || payloadBytes > (long) MessageBlock.MAX_BLOCK_RATIO * compressed.limit()) {
      return sections;
    }
    int indexBytes = head.getInt(0);
    ByteBuffer prefix =
        ByteBuffer.allocate(MessageBlock.COMPRESSED_PREFIX_BYTES)
            .putInt(MessageBlock.COMPRESSED_FLAG | indexBytes)
            .putInt(payloadBytes)
            .flip();
    return List.of(prefix, head.slice(MessageBlock.PREFIX_BYTES, indexBytes), compressed);
  }

  @Override
  public void close() {
    compressor.close();
  }
}
