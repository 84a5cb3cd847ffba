package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.Codec;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import org.jspecify.annotations.Nullable;

/** A message between two servers. The protocol tolerates the loss of any frame. */
public sealed interface PeerFrame {
  Codec<PeerFrame> CODEC = Codec.derive(PeerFrame.class);

  /** Returns the bytes that follow the encoded fields, which a queue must retain, or null. */
  default @Nullable SharedBuffer getAttachment() {
    return null;
  }

  /** Returns a key. Only frames of one lane with equal keys must share a connection. */
  default long getOrderingKey() {
    return 0;
  }

  /** One batch of a stream. */
  @Tag(1)
  record Transfer(long requestId, boolean backlog, Batch batch) implements PeerFrame {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public long getOrderingKey() {
      return batch.header().stream();
    }
  }
}
