package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive messages of an outbox. A stored entry never changes.
 *
 * @param token what the app had seen when it enqueued them
 * @param block an uncompressed message block
 * @param entryMarks what a relay declares with its transmission. It is not stored.
 */
public record OutboxEntry(
    int count, boolean hasRetained, Frontier token, SharedBuffer block, Frontier entryMarks)
    implements RunBlock {
  public OutboxEntry(int count, boolean hasRetained, Frontier token, SharedBuffer block) {
    this(count, hasRetained, token, block, Frontier.EMPTY);
  }

  @Override
  public List<ByteBuffer> getSections() {
    return List.of(block.getView());
  }

  public OutboxEntry joinToken(Frontier other) {
    return new OutboxEntry(count, hasRetained, token.join(other), block, entryMarks);
  }

  OutboxEntry withEntryMarks(Frontier marks) {
    return new OutboxEntry(count, hasRetained, token, block, marks);
  }

  /** Returns a reader that is positioned before the first message. */
  public MessageReader createReader() {
    return MessageBlock.parse(block).createReader();
  }

  /** Returns an entry for each message. */
  List<OutboxEntry> splitMessages() {
    List<OutboxEntry> parts = new ArrayList<>();
    for (MessageReader reader = createReader(); reader.advance(); ) {
      MessageBlockBuilder builder = new MessageBlockBuilder();
      builder.add(reader);
      parts.add(new OutboxEntry(1, reader.isRetained(), token, builder.build(), entryMarks));
    }
    return parts;
  }
}
