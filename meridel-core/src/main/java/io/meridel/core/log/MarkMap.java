package io.meridel.core.log;

import io.meridel.wire.ProducerId;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Positive producer marks in one array, with linear probing and no removal. A key is next to its
 * value, so a lookup and the update after it cost one cache miss and retain no object.
 */
final class MarkMap extends AbstractMap<ProducerId, Long> {
  private static final int HIGH = 0;
  private static final int LOW = 1;

  /** The mark of an empty slot is 0. */
  private static final int MARK = 2;

  private static final int FIELD_COUNT = 3;
  private static final int MIN_SLOT_COUNT = 8;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final long hashSeed;
  private long[] slots;
  private int size;

  /** Clients choose their ids, so {@code hashSeed} must be a value that they cannot predict. */
  MarkMap(int expectedSize, long hashSeed) {
    this.hashSeed = hashSeed;
    slots = new long[Math.max(MIN_SLOT_COUNT, 2 * expectedSize) * FIELD_COUNT];
  }

  @Override
  public @Nullable Long get(Object key) {
    long mark = key instanceof ProducerId id ? slots[findOffset(id.high(), id.low()) + MARK] : 0;
    return mark == 0 ? null : mark;
  }

  @Override
  public @Nullable Long put(ProducerId id, Long mark) {
    if (mark < 1) {
      throw new IllegalArgumentException("mark " + mark + " of " + id + " must be positive");
    }
    long previous = storeMark(id.high(), id.low(), mark);
    if (previous != 0) {
      return previous;
    }
    if (2 * ++size > slots.length / FIELD_COUNT) {
      doubleCapacity();
    }
    return null;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Set<Entry<ProducerId, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<ProducerId, Long>> iterator() {
        return streamUsedOffsets(slots).mapToObj(MarkMap.this::createEntry).iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  private Entry<ProducerId, Long> createEntry(int offset) {
    return Map.entry(
        new ProducerId(slots[offset + HIGH], slots[offset + LOW]), slots[offset + MARK]);
  }

  /** Returns the previous mark, or 0. */
  private long storeMark(long high, long low, long mark) {
    int offset = findOffset(high, low);
    long previous = slots[offset + MARK];
    slots[offset + HIGH] = high;
    slots[offset + LOW] = low;
    slots[offset + MARK] = mark;
    return previous;
  }

  /** Returns the offset of the id's slot, or of the empty slot that it would take. */
  private int findOffset(long high, long low) {
    long hash = mixBits(mixBits(high ^ hashSeed) ^ low) * GOLDEN_RATIO;
    int offset = (int) Math.unsignedMultiplyHigh(hash, slots.length / FIELD_COUNT) * FIELD_COUNT;
    while (slots[offset + MARK] != 0
        && (slots[offset + HIGH] != high || slots[offset + LOW] != low)) {
      offset = offset + FIELD_COUNT == slots.length ? 0 : offset + FIELD_COUNT;
    }
    return offset;
  }

  private void doubleCapacity() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    streamUsedOffsets(oldSlots)
        .forEach(
            offset ->
                storeMark(
                    oldSlots[offset + HIGH], oldSlots[offset + LOW], oldSlots[offset + MARK]));
  }

  private static long mixBits(long value) {
    return (value * GOLDEN_RATIO) ^ Math.unsignedMultiplyHigh(value, GOLDEN_RATIO);
  }

  private static IntStream streamUsedOffsets(long[] slots) {
    return IntStream.range(0, slots.length / FIELD_COUNT)
        .map(index -> index * FIELD_COUNT)
        .filter(offset -> slots[offset + MARK] != 0);
  }
}
