package io.meridel.client.protocol;

import io.meridel.wire.Codec;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The stored form of an outbox's data: a CRC32C, and then the record. The codec is positional, so a
 * change of any component needs a new tag.
 */
public sealed interface OutboxRecord {
  Codec<OutboxRecord> CODEC = Codec.derive(OutboxRecord.class);

  /** An entry whose first message has {@code position}. */
  @Tag(1)
  record Entry(long position, OutboxEntry entry) implements OutboxRecord {}

  /** The relay's state. */
  @Tag(2)
  record State(long version, OutboxState state) implements OutboxRecord {}

  /** The clients' context. */
  @Tag(3)
  record Context(OutboxContext context) implements OutboxRecord {}

  /** Returns the stored form after {@code prefixBytes} bytes that the caller may fill. */
  default byte[] encode(int prefixBytes) {
    WireWriter fields = new WireWriter();
    CODEC.write(fields, this);
    ByteBuffer block =
        this instanceof Entry stored ? stored.entry().block().getView() : ByteBuffer.allocate(0);
    int contentOffset = prefixBytes + Integer.BYTES;
    ByteBuffer bytes = ByteBuffer.allocate(contentOffset + fields.size() + block.remaining());
    bytes.position(contentOffset).put(fields.getView()).put(block);
    return bytes.putInt(prefixBytes, computeChecksum(bytes.position(contentOffset))).array();
  }

  /** Decodes a record that borrows {@code bytes}, or throws {@link MalformedDataException}. */
  static OutboxRecord decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length <= Integer.BYTES || buffer.getInt() != computeChecksum(buffer.slice())) {
      throw new MalformedDataException("checksum mismatch");
    }
    return CODEC.decode(SharedBuffer.wrap(buffer));
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
