package io.meridel.wire.message;

import static io.meridel.wire.message.MessageBlockBuilder.appendViews;
import static io.meridel.wire.message.MessageBlockBuilder.sumLengths;

import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Builds the bytes of batches, on one thread. The output depends only on the sequence of inputs.
 *
 * <p>A batch that is not compressed costs one copy.
 */
public final class BatchAssembler implements AutoCloseable {
  private final Compression compression;
  private final SectionCompressor compressor;
  private final SectionCompressor frameCompressor;

  public BatchAssembler(Compression compression) {
    this(compression, CompressionEffort.FAST);
  }

  public BatchAssembler(Compression compression, CompressionEffort effort) {
    this.compression = compression;
    this.compressor = new SectionCompressor(compression, effort);
    this.frameCompressor = new SectionCompressor(Compression.ZSTD, effort);
  }

  /** Builds a batch on the heap. */
  public Batch assemble(BatchHeader header, List<SharedBuffer> blocks) {
    return new Batch(header, SharedBuffer.wrap(assemble(header, blocks, ByteBuffer::allocate)));
  }

  /** Builds a batch without users. */
  public ByteBuffer assemble(
      BatchHeader header, List<SharedBuffer> blocks, IntFunction<ByteBuffer> allocator) {
    return assemble(header, blocks, List.of(), allocator);
  }

  /**
   * Builds a batch from the validated blocks of its runs (none for control records).
   *
   * @param users the user of each run of the header, if {@link BatchHeader#hasUsers}
   * @param allocator called once with the batch's exact length. It returns a direct or heap buffer
   *     with at least that many bytes after its position.
   * @return a view of that buffer's range, from position 0 to the batch's length
   */
  public ByteBuffer assemble(
      BatchHeader header,
      List<SharedBuffer> blocks,
      List<String> users,
      IntFunction<ByteBuffer> allocator) {
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    List<ByteBuffer> indexes = new ArrayList<>(blocks.size());
    List<MessageBlock> parsedBlocks = new ArrayList<>(blocks.size());
    int payloadBytes = 0;
    for (SharedBuffer block : blocks) {
      MessageBlock parsed = MessageBlock.parse(RetainedBlocks.unwrapBlock(block));
      parsedBlocks.add(parsed);
      indexes.add(parsed.getIndex());
      payloadBytes = Math.addExact(payloadBytes, parsed.getPayloadBytes());
    }
    if (header.hasUsers()) {
      MessageBlock usersBlock =
          MessageBlock.wrapPayloads(
              MessageUsers.encode(users, index -> header.runs().get(index).count()));
      parsedBlocks.add(usersBlock);
      payloadBytes = Math.addExact(payloadBytes, usersBlock.getPayloadBytes());
    }
    int indexBytes = sumLengths(indexes);
    EncodedSection payloads = encodePayloads(parsedBlocks, header.hasRetained());
    if (header.hasRetained()) {
      payloads.parts.add(RetainedBlocks.encodeTrailer(blocks));
    }

    int bodyOffset = Batch.PREFIX_BYTES + encodedHeader.length;
    int length =
        bodyOffset
            + (blocks.isEmpty()
                ? 0
                : MessageBlock.BODY_PREFIX_BYTES + indexBytes + sumLengths(payloads.parts));
    ByteBuffer allocated = allocator.apply(length);
    ByteBuffer target = allocated.slice(allocated.position(), length).position(bodyOffset);
    if (!blocks.isEmpty()) {
      target.put(getWireValue(payloads.compression)).putInt(indexBytes).putInt(payloadBytes);
      appendViews(target, indexes);
      appendViews(target, payloads.parts);
    }
    Batch.writeEnvelope(target.rewind(), encodedHeader);
    return target;
  }

  /** Frees the native compression context. */
  @Override
  public void close() {
    compressor.close();
    frameCompressor.close();
  }

  private EncodedSection encodePayloads(List<MessageBlock> blocks, boolean hasTrailer) {
    // Concatenated zstd frames are valid zstd, so what a client has compressed is used as it is.
    List<ByteBuffer> frames = new ArrayList<>();
    List<ByteBuffer> plain = new ArrayList<>(blocks.size());
    for (MessageBlock block : blocks) {
      if (block.getCompression() == Compression.NONE) {
        plain.add(block.getEncodedPayloads());
      } else {
        moveToFrame(plain, frames);
        frames.add(block.getEncodedPayloads());
      }
    }
    if (!frames.isEmpty()) {
      moveToFrame(plain, frames);
      return new EncodedSection(Compression.ZSTD, frames);
    }
    // LZ4 rejects bytes after its input.
    boolean requiresZstd = hasTrailer && compression == Compression.LZ4;
    ByteBuffer compressed = (requiresZstd ? frameCompressor : compressor).tryCompress(plain);
    if (compressed == null) {
      return new EncodedSection(Compression.NONE, plain);
    }
    frames.add(compressed);
    return new EncodedSection(requiresZstd ? Compression.ZSTD : compression, frames);
  }

  private void moveToFrame(List<ByteBuffer> plain, List<ByteBuffer> frames) {
    if (!plain.isEmpty()) {
      ByteBuffer frame = frameCompressor.compress(plain);
      frames.add(ByteBuffer.allocate(frame.remaining()).put(frame).flip());
      plain.clear();
    }
  }

  @SuppressWarnings("EnumOrdinal") // Compression specifies that the ordinal is the wire value.
  private static byte getWireValue(Compression compression) {
    return (byte) compression.ordinal();
  }

  private record EncodedSection(Compression compression, List<ByteBuffer> parts) {}
}
