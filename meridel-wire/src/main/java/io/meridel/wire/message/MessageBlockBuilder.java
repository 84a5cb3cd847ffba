package io.meridel.wire.message;

import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.List;

/** Builds a block. It does not validate subjects or apply {@link MessageLimits}. */
public final class MessageBlockBuilder {
  private ByteBuffer index = ByteBuffer.allocate(128).position(MessageBlock.PREFIX_BYTES);
  private ByteBuffer payloads;
  private int count;

  public MessageBlockBuilder() {
    this(ByteBuffer.allocate(0));
  }

  /** Writes the payload section into the cleared buffer {@code payloads} for as long as it fits. */
  public MessageBlockBuilder(ByteBuffer payloads) {
    this.payloads = payloads;
  }

  public void add(String subject, List<Header> headers, byte[] payload) {
    add(Subjects.encode(subject), Header.encodeAll(headers), ByteBuffer.wrap(payload));
  }

  /** Appends a message. The position of {@code payload} does not change. */
  public void add(byte[] subject, byte[] encodedHeaders, ByteBuffer payload) {
    addEntry(subject, encodedHeaders.length, payload.remaining());
    appendView(payloads.put(encodedHeaders), payload);
  }

  /** Appends a copy of the reader's current message. */
  public void add(MessageReader reader) {
    addEntry(reader.copySubject(), reader.getHeadersLength(), reader.getPayloadLength());
    payloads.put(reader.getHeadersView()).put(reader.getPayloadView());
  }

  public int getCount() {
    return count;
  }

  /** Returns the length of the block in bytes. */
  public int size() {
    return index.position() + payloads.position();
  }

  /** Returns views whose concatenation is the block, for a gathering write with no copy. */
  public List<ByteBuffer> getSections() {
    index.putInt(0, index.position() - MessageBlock.PREFIX_BYTES);
    return List.of(index.slice(0, index.position()), payloads.slice(0, payloads.position()));
  }

  /** Copies the block to the position of {@code target}, and advances that. */
  public void writeTo(ByteBuffer target) {
    getSections().forEach(target::put);
  }

  /** Copies the block to the heap. */
  public SharedBuffer build() {
    ByteBuffer block = ByteBuffer.allocate(size());
    writeTo(block);
    return SharedBuffer.wrap(block.flip());
  }

  /** Empties this builder for reuse. */
  public void clear() {
    index.position(MessageBlock.PREFIX_BYTES);
    payloads.clear();
    count = 0;
  }

  private void addEntry(byte[] subject, int headersLength, int payloadLength) {
    MessageLimits.checkLength("subject", subject.length, Character.MAX_VALUE);
    MessageLimits.checkLength("header section", headersLength, MessageLimits.MAX_HEADERS_BYTES);
    index = ensureRemaining(index, MessageBlock.ENTRY_PREFIX_BYTES + subject.length);
    payloads = ensureRemaining(payloads, headersLength + payloadLength);
    index
        .putChar((char) subject.length)
        .putChar((char) headersLength)
        .putInt(payloadLength)
        .put(subject);
    count++;
  }

  /** Appends the remaining bytes of {@code source} without changing its position. */
  static void appendView(ByteBuffer target, ByteBuffer source) {
    target.put(target.position(), source, source.position(), source.remaining());
    target.position(target.position() + source.remaining());
  }

  static void appendViews(ByteBuffer target, List<ByteBuffer> sources) {
    for (ByteBuffer source : sources) {
      appendView(target, source);
    }
  }

  static int sumLengths(List<ByteBuffer> sections) {
    int length = 0;
    for (ByteBuffer section : sections) {
      length = Math.addExact(length, section.remaining());
    }
    return length;
  }

  private static ByteBuffer ensureRemaining(ByteBuffer buffer, int length) {
    if (buffer.remaining() >= length) {
      return buffer;
    }
    return ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + length))
        .put(buffer.flip());
  }
}
