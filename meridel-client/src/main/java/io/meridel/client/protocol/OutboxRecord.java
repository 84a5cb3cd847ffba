package io.meridel.client.protocol;

import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import io.meridel.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The stored form of an outbox's data: a CRC32C, and then the record. The codec is positional, so a
 * change of any component needs a new tag.
 */
public sealed interface OutboxRecord {
  Codec<OutboxRecord> CODEC = Codec.derive(OutboxRecord.class);

  /** An entry whose first message has {@code position}. */
  @Tag(1)
  record Entry(long position, int count, boolean hasRetained, Frontier token, SharedBuffer block)
      implements OutboxRecord {
    public Entry(long position, OutboxEntry entry) {
      this(position, entry.count(), entry.hasRetained(), entry.token(), entry.block());
    }

    public OutboxEntry entry() {
      return new OutboxEntry(count, hasRetained, token, block);
    }
  }

  /** The relay's state. */
  @Tag(2)
  record State(long version, OutboxState state) implements OutboxRecord {}

  /** The clients' context. */
  @Tag(3)
  record Context(OutboxContext context) implements OutboxRecord {}

  /** Returns views whose concatenation is the stored form. An entry's block is not copied. */
  default List<ByteBuffer> encodeSections() {
    WireWriter fields = new WireWriter();
    CODEC.write(fields, this);
    List<ByteBuffer> sections = new ArrayList<>(List.of(fields.getView()));
    fields.getAttachments().forEach(block -> sections.add(block.getView()));
    sections.add(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(sections)));
    return sections;
  }

  default byte[] encode() {
    List<ByteBuffer> sections = encodeSections();
    ByteBuffer bytes = ByteBuffer.allocate(sections.stream().mapToInt(ByteBuffer::remaining).sum());
    sections.forEach(bytes::put);
    return bytes.array();
  }

  /** Decodes a record that borrows {@code bytes}, or throws {@link MalformedDataException}. */
  static OutboxRecord decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length <= Integer.BYTES || buffer.getInt() != computeChecksum(List.of(buffer))) {
      throw new MalformedDataException("checksum mismatch");
    }
    return CODEC.decode(SharedBuffer.wrap(buffer));
  }

  private static int computeChecksum(List<ByteBuffer> sections) {
    CRC32C checksum = new CRC32C();
    sections.forEach(section -> checksum.update(section.duplicate()));
    return (int) checksum.getValue();
  }
}
