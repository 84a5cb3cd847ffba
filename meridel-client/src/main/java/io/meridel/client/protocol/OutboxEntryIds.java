package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.message.EntryId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Gives a unique header to each message that an outbox stores before it has an id. Only such a
 * message can get two ids, from two copies of the store. Entries must enter the store in the order
 * in which they get their headers.
 */
public final class OutboxEntryIds {
  /** What the header adds to a message. */
  public static final int HEADER_BYTES = encodeHeader(new EntryId(0, 0)).length;

  private final long writer;
  private final AtomicLong counter;

  public OutboxEntryIds(RandomGenerator random) {
    writer = random.nextLong();
    counter = new AtomicLong(random.nextLong(Frontier.MAX_SEQUENCE / 2));
  }

  /**
   * Encodes {@code headers} without an entry id that the app has forwarded from another message.
   */
  public static byte[] encodeOtherHeaders(List<Header> headers) {
    return Header.encodeAll(
        headers.isEmpty()
            ? headers
            : headers.stream()
                .filter(header -> !header.name().equals(EntryId.HEADER_NAME))
                .toList());
  }

  /** Returns a copy of {@code entry} in which each message has the header. */
  public OutboxEntry addHeaders(OutboxEntry entry) {
    MessageBlockBuilder block = new MessageBlockBuilder();
    for (MessageReader reader = entry.createReader(); reader.advance(); ) {
      byte[] headers =
          ByteBuffer.allocate(reader.getHeadersLength() + HEADER_BYTES)
              .put(reader.getHeadersView())
              .put(encodeHeader(new EntryId(writer, counter.incrementAndGet())))
              .array();
      block.add(reader.copySubject(), headers, reader.getPayloadView());
    }
    return new OutboxEntry(entry.count(), entry.hasRetained(), entry.token(), block.build());
  }

  private static byte[] encodeHeader(EntryId id) {
    return Header.encodeAll(List.of(id.toHeader()));
  }
}
