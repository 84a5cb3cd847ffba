package io.meridel.wire.message;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of messages, as an index section and a payload section. It borrows the bytes that it
 * was parsed from, and is thread-safe.
 *
 * <p>An index entry is the subject's length (16 bits), the header section's length (16 bits), the
 * payload's length (32 bits) and the subject. The payload section holds each message's headers and
 * then its payload. A <em>block</em> is the index's length (32 bits) and the two sections. If the
 * length's highest bit is set, the payload section is zstd and its uncompressed length (32 bits)
 * precedes the index. A <em>batch body</em> is a {@link Compression} byte, the uncompressed lengths
 * of both sections (32 bits each), the index, and the compressed payload section. Integers are
 * big-endian.
 */
public final class MessageBlock {
  /** The bytes of a block before its index. */
  public static final int PREFIX_BYTES = Integer.BYTES;

  static final int ENTRY_PREFIX_BYTES = 8;
  static final int BODY_PREFIX_BYTES = 9;
  static final int COMPRESSED_PREFIX_BYTES = 8;
  static final int COMPRESSED_FLAG = Integer.MIN_VALUE;

  /** Batches are sized by their blocks' lengths, so this bounds their uncompressed length. */
  static final int MAX_BLOCK_RATIO = 32;

  private static final Compression[] COMPRESSIONS = Compression.values();

  private final ByteBuffer index;
  private final ByteBuffer encodedPayloads;
  private final Compression compression;
  private final int payloadBytes;
  private final IntFunction<byte[]> allocator;
  private @Nullable ByteBuffer decompressedPayloads;

  private MessageBlock(
      ByteBuffer bytes,
      int indexOffset,
      int indexBytes,
      Compression compression,
      int payloadBytes,
      IntFunction<byte[]> allocator) {
    if (indexBytes < 0 || indexBytes > bytes.limit() - indexOffset) {
      throw new MalformedDataException(
          "index length " + indexBytes + " does not fit a block of " + bytes.limit() + " bytes");
    }
    int payloadOffset = indexOffset + indexBytes;
    this.index = bytes.slice(indexOffset, indexBytes);
    int restBytes = bytes.limit() - payloadOffset;
    boolean isPlain = compression == Compression.NONE;
    // The trailer of a retained batch follows the payload section.
    this.payloadBytes = isPlain ? Math.min(payloadBytes, restBytes) : payloadBytes;
    this.encodedPayloads = bytes.slice(payloadOffset, isPlain ? this.payloadBytes : restBytes);
    this.compression = compression;
    this.allocator = allocator;
  }

  /** Returns the bytes that one message adds to a block. */
  public static int computeMessageBytes(int subjectBytes, int headersBytes, int payloadBytes) {
    return ENTRY_PREFIX_BYTES + subjectBytes + headersBytes + payloadBytes;
  }

  /** Parses a block in constant time. A reader checks each entry's bounds as it reaches it. */
  public static MessageBlock parse(SharedBuffer block) {
    ByteBuffer bytes = requirePrefix(block, PREFIX_BYTES);
    int prefix = bytes.getInt(0);
    if ((prefix & COMPRESSED_FLAG) == 0) {
      return new MessageBlock(
          bytes, PREFIX_BYTES, prefix, Compression.NONE, bytes.limit(), byte[]::new);
    }
    int payloadBytes = requirePrefix(block, COMPRESSED_PREFIX_BYTES).getInt(PREFIX_BYTES);
    checkPayloadBytes(
        payloadBytes,
        Math.min(MessageLimits.MAX_BATCH_BYTES, (long) MAX_BLOCK_RATIO * block.size()));
    return new MessageBlock(
        bytes,
        COMPRESSED_PREFIX_BYTES,
        prefix & ~COMPRESSED_FLAG,
        Compression.ZSTD,
        payloadBytes,
        byte[]::new);
  }

  /** Returns a block with no messages, whose payload section is {@code bytes}. */
  static MessageBlock wrapPayloads(byte[] bytes) {
    return new MessageBlock(
        ByteBuffer.wrap(bytes), 0, 0, Compression.NONE, bytes.length, byte[]::new);
  }

  /**
   * Parses the body of a batch of application messages. The payload section is decompressed once,
   * when a reader first asks for headers or a payload.
   */
  public static MessageBlock parseBody(SharedBuffer body) {
    return parseBody(body, byte[]::new);
  }

  /**
   * Parses a body; {@code allocator} returns an array of at least the given length to decompress
   * into.
   */
  public static MessageBlock parseBody(SharedBuffer body, IntFunction<byte[]> allocator) {
    ByteBuffer bytes = requirePrefix(body, BODY_PREFIX_BYTES);
    int compression = Byte.toUnsignedInt(bytes.get(0));
    int payloadBytes = bytes.getInt(5);
    if (compression >= COMPRESSIONS.length) {
      throw new MalformedDataException("unknown compression " + compression);
    }
    checkPayloadBytes(payloadBytes, MessageLimits.MAX_BATCH_BYTES);
    return new MessageBlock(
        bytes,
        BODY_PREFIX_BYTES,
        bytes.getInt(1),
        COMPRESSIONS[compression],
        payloadBytes,
        allocator);
  }

  /**
   * Checks a block from an untrusted source, and returns whether it has a retained message.
   *
   * @throws MalformedDataException if it is not exactly {@code count} well-formed messages
   * @throws InvalidMessageException if a subject is invalid or a size is over its limit
   */
  public static boolean validate(SharedBuffer block, int count, MessageLimits limits) {
    MessageBlock parsed = parse(block);
    int plainBytes = PREFIX_BYTES + parsed.index.limit() + parsed.payloadBytes;
    if (parsed.compression != Compression.NONE) {
      MessageLimits.checkLength("uncompressed block", plainBytes, limits.computeMaxBlockBytes());
      // An invalid section would make the whole batch unreadable, for every subscriber.
      parsed.decompress();
    }
    MessageReader reader = parsed.createReader();
    boolean hasRetained = false;
    while (reader.advance()) {
      hasRetained |= reader.validate(limits);
    }
    if (reader.getIndex() + 1 != count || reader.getPayloadEnd() != parsed.payloadBytes) {
      throw new MalformedDataException(
          "block has "
              + (reader.getIndex() + 1)
              + " messages and "
              + (parsed.payloadBytes - reader.getPayloadEnd())
              + " trailing bytes, expected "
              + count
              + " messages");
    }
    if (count > 1) {
      MessageLimits.checkLength("run", plainBytes, MessageLimits.MAX_RUN_BYTES);
    }
    return hasRetained;
  }

  /** Returns a reader that is positioned before the first message. */
  public MessageReader createReader() {
    return new MessageReader(this);
  }

  /** Returns a view of what follows the last message in the payload section. */
  public ByteBuffer findTrailingBytes() {
    MessageReader reader = createReader();
    while (reader.advance()) {
      // Only the index says where the payloads end.
    }
    return getPayloads().slice(reader.getPayloadEnd(), payloadBytes - reader.getPayloadEnd());
  }

  /** Decompresses the payload section now, so that no reader has to. */
  public void decompress() {
    getPayloads();
  }

  public Compression getCompression() {
    return compression;
  }

  /** Returns the uncompressed length of the payload section. */
  public int getPayloadBytes() {
    return payloadBytes;
  }

  ByteBuffer getIndex() {
    return index;
  }

  ByteBuffer getEncodedPayloads() {
    return encodedPayloads;
  }

  ByteBuffer getPayloads() {
    return compression == Compression.NONE ? encodedPayloads : decompressPayloads();
  }

  private synchronized ByteBuffer decompressPayloads() {
    if (decompressedPayloads == null) {
      byte[] target = allocator.apply(payloadBytes);
      compression.decompress(encodedPayloads, target, payloadBytes);
      decompressedPayloads = ByteBuffer.wrap(target, 0, payloadBytes);
    }
    return decompressedPayloads;
  }

  private static void checkPayloadBytes(int payloadBytes, long limit) {
    if (payloadBytes < 0 || payloadBytes > limit) {
      throw new MalformedDataException(
          "payload section length " + payloadBytes + " is outside 0.." + limit);
    }
  }

  private static ByteBuffer requirePrefix(SharedBuffer buffer, int prefixBytes) {
    if (buffer.size() < prefixBytes) {
      throw new MalformedDataException(
          "message block of "
              + buffer.size()
              + " bytes is shorter than its "
              + prefixBytes
              + "-byte prefix");
    }
    return buffer.getView();
  }
}
