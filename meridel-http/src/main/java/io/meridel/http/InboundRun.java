package io.meridel.http;

import io.meridel.protocol.Publisher;
import io.meridel.server.session.IssuedProducer;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive messages of a request that have one producer and the same dependencies. */
final class InboundRun {
  final MessageId firstId;

  /** That of the first message. */
  final IssuedProducer.@Nullable Numbering numbering;

  Publisher.@Nullable Stored stored;

  private final Frontier after;
  private final List<InboundMessage> messages = new ArrayList<>();
  private int count;
  private int blockBytes;

  InboundRun(MessageId firstId, InboundMessage first) {
    this.firstId = firstId;
    this.numbering = first.numbering();
    this.after = first.after();
    add(first);
  }

  /** Returns false if {@code message} must start another run. */
  boolean tryAdd(MessageId id, InboundMessage message) {
    IssuedProducer.Numbering other = message.numbering();
    boolean fits =
        id.equals(getNextId())
            && after.covers(message.after())
            && (numbering == null
                || (other != null && numbering.firstToken().equals(other.firstToken())))
            && MessageBlock.PREFIX_BYTES + blockBytes + message.computeBlockBytes()
                <= MessageLimits.MAX_RUN_BYTES;
    if (fits) {
      add(message);
    }
    return fits;
  }

  int getCount() {
    return count;
  }

  MessageId getNextId() {
    return new MessageId(firstId.producer(), firstId.sequence() + count);
  }

  Frontier computeToken() {
    return numbering == null ? after : after.join(numbering.firstToken());
  }

  /** Returns the block, and drops the messages. */
  SharedBuffer takeBlock() {
    MessageBlockBuilder builder = new MessageBlockBuilder(ByteBuffer.allocate(blockBytes));
    messages.forEach(
        message -> builder.add(message.subject(), message.encodedHeaders(), message.payload()));
    messages.clear();
    return builder.build();
  }

  private void add(InboundMessage message) {
    messages.add(message);
    count++;
    blockBytes += message.computeBlockBytes();
  }
}
