package io.meridel.wire.message;

import io.meridel.wire.MalformedDataException;
import io.meridel.wire.RefusalReason;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over the messages of a block, for one thread. The getters describe the message that
 * the last {@link #advance} reached. Only those for headers and payloads cause decompression.
 */
public final class MessageReader {
  private final MessageBlock block;
  private final ByteBuffer index;
  private @Nullable ByteBuffer payloads;
  private int messageIndex = -1;
  private int subjectOffset;
  private int subjectLength;
  private int headersOffset;
  private int headersLength;
  private int payloadLength;

  MessageReader(MessageBlock block) {
    this.block = block;
    this.index = block.getIndex();
  }

  /** Moves to the next message. Returns false after the last one. */
  public boolean advance() {
    int entryOffset = subjectOffset + subjectLength;
    if (entryOffset == index.limit()) {
      return false;
    }
    messageIndex++;
    subjectOffset = entryOffset + MessageBlock.ENTRY_PREFIX_BYTES;
    if (subjectOffset > index.limit()) {
      throw createBoundsError();
    }
    headersOffset = getPayloadEnd();
    subjectLength = index.getChar(entryOffset);
    headersLength = index.getChar(entryOffset + 2);
    payloadLength = index.getInt(entryOffset + 4);
    if (subjectLength > index.limit() - subjectOffset
        || payloadLength < 0
        || payloadLength > block.getPayloadBytes() - headersOffset - headersLength) {
      throw createBoundsError();
    }
    return true;
  }

  /** Moves forward to the message at {@code targetIndex}, which must exist. */
  public void advanceTo(int targetIndex) {
    while (messageIndex < targetIndex && advance()) {
      // Entries have variable length, so each one is visited.
    }
    if (messageIndex != targetIndex) {
      throw new MalformedDataException(
          "cannot advance from message " + messageIndex + " to message " + targetIndex);
    }
  }

  /** Returns the zero-based index of the message in its block. */
  public int getIndex() {
    return messageIndex;
  }

  public boolean matches(SubjectFilter filter) {
    return filter.matches(index, subjectOffset, subjectLength);
  }

  /** Puts the levels of the subject into {@code levels}, and returns that. */
  public SubjectLevels readLevels(SubjectLevels levels) {
    return levels.parse(index, subjectOffset, subjectLength);
  }

  public int getSubjectLength() {
    return subjectLength;
  }

  public byte[] copySubject() {
    return copyRange(index, subjectOffset, subjectLength);
  }

  public String getSubject() {
    return new String(copySubject(), StandardCharsets.UTF_8);
  }

  public int getHeadersLength() {
    return headersLength;
  }

  public ByteBuffer getHeadersView() {
    return getPayloads().slice(headersOffset, headersLength);
  }

  public List<Header> getHeaders() {
    return headersLength == 0 ? List.of() : Header.decodeAll(getHeadersView());
  }

  public boolean isRetained() {
    return headersLength > 0 && getHeaders().contains(RetainedBlocks.MARKER);
  }

  public int getPayloadLength() {
    return payloadLength;
  }

  /** Returns the payload, borrowed from the block. */
  public ByteBuffer getPayloadView() {
    return getPayloads().slice(headersOffset + headersLength, payloadLength);
  }

  public byte[] copyPayload() {
    return copyRange(getPayloads(), headersOffset + headersLength, payloadLength);
  }

  private int prefetchedOffset;
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  /** Loads the next 64 KiB of payloads into this core's cache, unless that is done. */
  public void prefetchPayloads() {
    if (getPayloadEnd() > prefetchedOffset && block.getCompression() == Compression.NONE) {
      ByteBuffer bytes = getPayloads();
      int end = Math.min(bytes.limit(), headersOffset + (64 << 10));
      int sum = 0;
      for (int offset = Math.max(prefetchedOffset, headersOffset); offset < end; offset += 64) {
        sum += bytes.get(offset);
      }
      prefetchedOffset = end;
      prefetchSum += sum;
    }
  }

  int getPayloadEnd() {
    return headersOffset + headersLength + payloadLength;
  }

  /** Checks the message, and returns whether it is retained. */
  boolean validate(MessageLimits limits) {
    limits.checkLengths(subjectLength, headersLength, payloadLength);
    Subjects.validate(index, subjectOffset, subjectLength);
    List<Header> headers = getHeaders();
    boolean replaced = false;
    for (Header header : headers) {
      // Decoding replaces invalid bytes by U+FFFD, which a valid header may contain too.
      replaced |= header.name().indexOf(0xFFFD) >= 0 || header.value().indexOf(0xFFFD) >= 0;
    }
    if (replaced && !ByteBuffer.wrap(Header.encodeAll(headers)).equals(getHeadersView())) {
      throw new InvalidMessageException(
          RefusalReason.INVALID_MESSAGE, "a header's name or value is not valid UTF-8");
    }
    return headers.contains(RetainedBlocks.MARKER);
  }

  private ByteBuffer getPayloads() {
    if (payloads == null) {
      payloads = block.getPayloads();
    }
    return payloads;
  }

  private MalformedDataException createBoundsError() {
    return new MalformedDataException(
        "message " + messageIndex + " extends past the end of its block");
  }

  private static byte[] copyRange(ByteBuffer source, int offset, int length) {
    byte[] bytes = new byte[length];
    source.get(offset, bytes);
    return bytes;
  }
}
