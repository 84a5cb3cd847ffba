package io.meridel.wire.message;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;

/** The name of a message. Its text form is {@code <producer hex>:<sequence>}. */
public record MessageId(ProducerId producer, long sequence) {
  /** Computes the id of the one message in {@code block}, which the producer {@code name} sends. */
  public static MessageId computeNamed(ProducerId name, long sequence, SharedBuffer block) {
    MessageReader reader = MessageBlock.parse(block).createReader();
    reader.advanceTo(0);
    return new MessageId(
        NamedIds.computeDigestId(
            name,
            sequence,
            ByteBuffer.wrap(reader.copySubject()),
            reader.getHeadersView(),
            reader.getPayloadView()),
        sequence);
  }

  @Override
  public String toString() {
    return producer + ":" + sequence;
  }
}
