package io.meridel.storage;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes ascending marks as the payloads of blocks. An entry is a key and a value, in 24 bytes. If
 * the value's sign bit is set, a count follows, and then that many digests of the name's next
 * numbers, in 5 bytes each. Every payload except the last is padded to {@link #PAYLOAD_BYTES}.
 */
final class MarkBlocks implements Iterator<ByteBuffer> {
  static final int ENTRY_BYTES = 3 * Long.BYTES;
  static final int MIN_MARK_COUNT = 170;
  static final int PAYLOAD_BYTES = MIN_MARK_COUNT * ENTRY_BYTES;

  private static final int VALUE_OFFSET = 2 * Long.BYTES;
  private static final int MAX_DIGEST_COUNT = 255;
  private static final long TAG_MASK = -1L << (Byte.SIZE * NamedIds.DIGEST_BYTES);

  private final Iterator<Map.Entry<ProducerId, Long>> marks;
  private Map.@Nullable Entry<ProducerId, Long> next;

  MarkBlocks(Iterator<Map.Entry<ProducerId, Long>> marks) {
    this.marks = marks;
    advance();
  }

  /** Returns whether {@code mark} is the digest of the number after that of {@code previous}. */
  private static boolean isNextDigest(
      Map.Entry<ProducerId, Long> previous, Map.Entry<ProducerId, Long> mark) {
    return mark.getValue() == previous.getValue() + 1
        && mark.getKey().high() == previous.getKey().high() + 1
        && NamedIds.isDigestId(mark.getKey())
        && NamedIds.isDigestId(previous.getKey());
  }

  static void forEachMark(ByteBuffer payload, Consumer<Map.Entry<ProducerId, Long>> visitor) {
    for (int offset = 0; hasEntry(payload, offset); offset = skipEntry(payload, offset)) {
      for (int index = 0; index <= getDigestCount(payload, offset); index++) {
        ProducerId key =
            new ProducerId(payload.getLong(offset) + index, getLow(payload, offset, index));
        visitor.accept(Map.entry(key, getValue(payload, offset, index)));
      }
    }
  }

  static @Nullable Long findValue(ByteBuffer payload, ProducerId key) {
    for (int offset = 0; hasEntry(payload, offset); offset = skipEntry(payload, offset)) {
      long index = key.high() - payload.getLong(offset);
      if (index >= 0
          && index <= getDigestCount(payload, offset)
          && getLow(payload, offset, (int) index) == key.low()) {
        return getValue(payload, offset, (int) index);
      }
    }
    return null;
  }

  @Override
  public boolean hasNext() {
    return next != null;
  }

  @Override
  public ByteBuffer next() {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    while (next != null && payload.remaining() >= ENTRY_BYTES) {
      writeEntry(payload, next);
    }
    return next == null ? payload.flip() : payload.rewind();
  }

  private void writeEntry(ByteBuffer payload, Map.Entry<ProducerId, Long> first) {
    int offset = payload.position();
    payload.putLong(first.getKey().high()).putLong(first.getKey().low()).putLong(first.getValue());
    int maxCount = Math.min(MAX_DIGEST_COUNT, (payload.remaining() - 1) / NamedIds.DIGEST_BYTES);
    Map.Entry<ProducerId, Long> previous = first;
    advance();
    for (int count = 1;
        count <= maxCount && next != null && isNextDigest(previous, next);
        count++) {
      payload.putLong(offset + VALUE_OFFSET, first.getValue() | Long.MIN_VALUE);
      payload.put(offset + ENTRY_BYTES, (byte) count);
      long low = next.getKey().low();
      payload.position(getDigestOffset(offset, count));
      payload.put((byte) (low >> Integer.SIZE)).putInt((int) low);
      previous = next;
      advance();
    }
  }

  private void advance() {
    next = marks.hasNext() ? marks.next() : null;
  }

  private static boolean hasEntry(ByteBuffer payload, int offset) {
    return offset + ENTRY_BYTES <= payload.limit();
  }

  private static int skipEntry(ByteBuffer payload, int offset) {
    int count = getDigestCount(payload, offset);
    return count == 0 ? offset + ENTRY_BYTES : getDigestOffset(offset, count + 1);
  }

  private static int getDigestCount(ByteBuffer payload, int offset) {
    return payload.getLong(offset + VALUE_OFFSET) < 0
        ? Byte.toUnsignedInt(payload.get(offset + ENTRY_BYTES))
        : 0;
  }

  /** Index 0 is the entry's own mark, and its digests count from 1. */
  private static int getDigestOffset(int offset, int index) {
    return offset + ENTRY_BYTES + 1 + (index - 1) * NamedIds.DIGEST_BYTES;
  }

  private static long getLow(ByteBuffer payload, int offset, int index) {
    long firstLow = payload.getLong(offset + Long.BYTES);
    return index == 0
        ? firstLow
        : (firstLow & TAG_MASK)
            | (payload.getLong(getDigestOffset(offset, index + 1) - Long.BYTES) & ~TAG_MASK);
  }

  private static long getValue(ByteBuffer payload, int offset, int index) {
    return (payload.getLong(offset + VALUE_OFFSET) & Long.MAX_VALUE) + index;
  }
}
