package io.meridel.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes primitive values into a growing array. Integers are unsigned LEB128 unless named fixed.
 */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(256);
  private final List<SharedBuffer> attachments = new ArrayList<>(1);

  public void writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer.put((byte) (remaining | 0x80));
      remaining >>>= 7;
    }
    buffer.put((byte) remaining);
  }

  public void writeFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    buffer.putLong(value);
  }

  /** Writes a length and then {@code bytes}. */
  public void writeBytes(byte[] bytes) {
    writeVarint(bytes.length);
    writeEncoded(bytes);
  }

  /** Writes {@code bytes} with no length. */
  void writeEncoded(byte[] bytes) {
    ensureCapacity(bytes.length);
    buffer.put(bytes);
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Names bytes that follow the encoded fields and earlier attachments. They are borrowed, not
   * copied.
   */
  public void addAttachment(SharedBuffer attachment) {
    attachments.add(attachment);
  }

  /** Returns the attachments, in a list that is valid until {@link #clear}. */
  public List<SharedBuffer> getAttachments() {
    return attachments;
  }

  public int sumAttachmentBytes() {
    int byteCount = 0;
    for (SharedBuffer attachment : attachments) {
      byteCount += attachment.size();
    }
    return byteCount;
  }

  /** Copies the bytes written and then the attachments into one array. */
  public byte[] joinWithAttachments() {
    ByteBuffer joined = ByteBuffer.allocate(size() + sumAttachmentBytes()).put(getView());
    attachments.forEach(attachment -> joined.put(attachment.getView()));
    return joined.array();
  }

  /** Returns the number of bytes written, without the attachments. */
  public int size() {
    return buffer.position();
  }

  /** Returns a view of the bytes written, valid until the next write. */
  public ByteBuffer getView() {
    return buffer.slice(0, buffer.position());
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[size()];
    buffer.get(0, bytes);
    return bytes;
  }

  /** Empties this writer for reuse. */
  public void clear() {
    buffer.clear();
    attachments.clear();
  }

  private void ensureCapacity(int length) {
    if (buffer.remaining() < length) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + length)).put(buffer.flip());
    }
  }
}
