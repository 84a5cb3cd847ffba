package io.meridel.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Encodes primitive values into a growing array. Integers are unsigned LEB128 unless named fixed.
 */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(256);
  private @Nullable SharedBuffer attachment;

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

  /** Names the bytes that follow the encoded fields. They are borrowed, not copied. */
  public void setAttachment(SharedBuffer attachment) {
    this.attachment = attachment;
  }

  public @Nullable SharedBuffer getAttachment() {
    return attachment;
  }

  /** Returns the number of bytes written, without the attachment. */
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
    attachment = null;
  }

  private void ensureCapacity(int length) {
    if (buffer.remaining() < length) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + length)).put(buffer.flip());
    }
  }
}
