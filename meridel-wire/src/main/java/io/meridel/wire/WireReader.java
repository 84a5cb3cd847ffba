package io.meridel.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Decodes what {@link WireWriter} wrote. Invalid input raises {@link MalformedDataException}. */
public final class WireReader {
  private final SharedBuffer source;
  private final ByteBuffer buffer;

  public WireReader(SharedBuffer source) {
    this.source = source;
    this.buffer = source.getView();
  }

  public WireReader(byte[] bytes) {
    this(SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      requireBytes(1);
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  /** Reads a varint in the range of a non-negative {@code int}. */
  public int readInt() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("integer " + value + " is outside 0.." + Integer.MAX_VALUE);
    }
    return (int) value;
  }

  /** Reads an element count, which the remaining input bounds so that allocation is bounded too. */
  public int readCount(int minElementBytes) {
    int count = readInt();
    requireBytes((long) count * minElementBytes);
    return count;
  }

  public long readFixedLong() {
    requireBytes(Long.BYTES);
    return buffer.getLong();
  }

  public byte[] readBytes() {
    byte[] bytes = new byte[readCount(1)];
    buffer.get(bytes);
    return bytes;
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  /** Returns all remaining bytes as a borrowed slice of the source. */
  public SharedBuffer readAttachment() {
    return readAttachment(buffer.remaining());
  }

  /** Returns the next {@code length} bytes as a borrowed slice of the source. */
  SharedBuffer readAttachment(int length) {
    requireBytes(length);
    SharedBuffer attachment = source.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return attachment;
  }

  void skipBytes(int length) {
    requireBytes(length);
    buffer.position(buffer.position() + length);
  }

  int getPosition() {
    return buffer.position();
  }

  /** Copies what was read since {@link #getPosition} returned {@code startPosition}. */
  byte[] copyBytesSince(int startPosition) {
    byte[] bytes = new byte[buffer.position() - startPosition];
    buffer.get(startPosition, bytes);
    return bytes;
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  /** Fails unless the whole input has been read. */
  public void requireEnd() {
    if (buffer.hasRemaining()) {
      throw new MalformedDataException(buffer.remaining() + " bytes follow the last field");
    }
  }

  private void requireBytes(long length) {
    if (buffer.remaining() < length) {
      throw new MalformedDataException(
          "field needs " + length + " bytes but " + buffer.remaining() + " remain");
    }
  }
}
