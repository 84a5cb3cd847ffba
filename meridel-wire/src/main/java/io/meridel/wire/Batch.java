package io.meridel.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The unit of storage, transfer and delivery: the same immutable bytes on every link and disk.
 *
 * <p>The bytes start with four big-endian 32-bit fields: the header's length, the body's length,
 * the body's CRC32C, and the CRC32C of those three fields and the header. The header and the body
 * follow.
 */
public record Batch(BatchHeader header, SharedBuffer bytes) {
  public static final int PREFIX_BYTES = 16;

  private static final int BODY_LENGTH_OFFSET = 4;
  private static final int BODY_CHECKSUM_OFFSET = 8;
  private static final int HEADER_CHECKSUM_OFFSET = 12;

  /** Verifies both checksums and decodes the header. The result borrows {@code bytes}. */
  public static Batch parse(SharedBuffer bytes) {
    Batch batch = new Batch(parseHeader(bytes), bytes);
    ByteBuffer view = bytes.getView();
    ByteBuffer body = batch.getBody().getView();
    if (body.remaining() != view.getInt(BODY_LENGTH_OFFSET)
        || computeBodyChecksum(body) != view.getInt(BODY_CHECKSUM_OFFSET)) {
      throw new MalformedDataException(
          "body length or checksum mismatch in batch "
              + Ids.format(batch.header.stream())
              + ":"
              + batch.header.firstSequence());
    }
    return batch;
  }

  /** Verifies and decodes the header from bytes that reach at least to the start of the body. */
  public static BatchHeader parseHeader(SharedBuffer bytes) {
    ByteBuffer view = bytes.getView();
    int headerLength = view.limit() < PREFIX_BYTES ? -1 : view.getInt(0);
    if (headerLength < 0 || headerLength > view.limit() - PREFIX_BYTES) {
      throw new MalformedDataException(
          "batch of " + view.limit() + " bytes is shorter than its header");
    }
    if (computeHeaderChecksum(view, headerLength) != view.getInt(HEADER_CHECKSUM_OFFSET)) {
      throw new MalformedDataException("batch header checksum mismatch");
    }
    return BatchHeader.CODEC.decode(bytes.slice(PREFIX_BYTES, headerLength));
  }

  /**
   * Completes a batch in place. From index 0 to its limit, {@code target} holds space for the
   * prefix and {@code encodedHeader}, and then the body.
   */
  public static void writeEnvelope(ByteBuffer target, byte[] encodedHeader) {
    int bodyOffset = PREFIX_BYTES + encodedHeader.length;
    int bodyLength = target.limit() - bodyOffset;
    target.putInt(0, encodedHeader.length).putInt(BODY_LENGTH_OFFSET, bodyLength);
    target.putInt(BODY_CHECKSUM_OFFSET, computeBodyChecksum(target.slice(bodyOffset, bodyLength)));
    target.put(PREFIX_BYTES, encodedHeader);
    target.putInt(HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(target, encodedHeader.length));
  }

  /** Returns the body, borrowed from {@link #bytes}. */
  public SharedBuffer getBody() {
    int bodyOffset = PREFIX_BYTES + bytes.getView().getInt(0);
    return bytes.slice(bodyOffset, bytes.size() - bodyOffset);
  }

  private static int computeHeaderChecksum(ByteBuffer batch, int headerLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch.slice(0, HEADER_CHECKSUM_OFFSET));
    checksum.update(batch.slice(PREFIX_BYTES, headerLength));
    return (int) checksum.getValue();
  }

  private static int computeBodyChecksum(ByteBuffer body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }
}
