package io.meridel.core.log;

import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRuns;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The producer marks: one array in memory, with linear probing and a bitmap of the changed slots,
 * over the runs on disk. Raising a mark that is in memory takes one probe and allocates nothing.
 *
 * <p>Invariant: a mark that the runs of the newest checkpoint lack is in memory.
 */
final class MarkTable {
  private static final int HIGH = 0;
  private static final int LOW = 1;

  /** A slot has one more than the mark, and an empty slot 0. */
  private static final int MARK = 2;

  private static final int FIELD_COUNT = 3;
  private static final int MIN_SLOT_COUNT = 8;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final RunTable<ProducerId, Long> runs;
  private final long hashSeed;
  private final int cachedMarkCount;

  /** Copies of the changed slots, for each checkpoint in progress. */
  private final Deque<long[]> captures = new ArrayDeque<>();

  /** Slots of the last checkpoint. Their producers are active, so an eviction keeps them. */
  private long[] recentSlots = new long[0];

  private long[] slots = new long[MIN_SLOT_COUNT * FIELD_COUNT];
  private int slotCount = MIN_SLOT_COUNT;
  private BitSet dirtySlots = new BitSet();
  private int size;
  private int dirtyCount;
  private long capturedCount;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /**
   * Clients choose their ids, so {@code hashSeed} must be a value that they cannot predict. At most
   * twice {@code cachedMarkCount} unchanged marks stay in memory.
   */
  MarkTable(RunTable<ProducerId, Long> runs, long hashSeed, int cachedMarkCount) {
    this.runs = runs;
    this.hashSeed = hashSeed;
    this.cachedMarkCount = cachedMarkCount;
  }

  /** Raises a mark to at least {@code sequence}, and returns the previous one. */
  long raiseMark(long high, long low, long sequence) {
    int slot = findSlot(slots, slotCount, high, low);
    if (slots[slot * FIELD_COUNT + MARK] == 0) {
      slot = loadMark(high, low);
    }
    long previous = slots[slot * FIELD_COUNT + MARK] - 1;
    if (sequence > previous) {
      slots[slot * FIELD_COUNT + MARK] = sequence + 1;
      if (!dirtySlots.get(slot)) {
        dirtySlots.set(slot);
        dirtyCount++;
      }
    }
    return previous;
  }

  /** No branch depends on these loads, so the processor runs several at a time. */
  void prefetchMarks(ProducerRuns producerRuns) {
    long sum = 0;
    for (ProducerRuns.Cursor run = producerRuns.createCursor(); run.advance(); ) {
      int offset = FIELD_COUNT * hashId(slotCount, run.getProducerHigh(), run.getProducerLow());
      sum += slots[offset + HIGH] + slots[offset + MARK];
    }
    prefetchedSum = sum;
  }

  int getDirtyCount() {
    return dirtyCount;
  }

  /** Counts the changed marks that the manifest's runs do not have yet. */
  long countUnwrittenMarks() {
    return dirtyCount + capturedCount;
  }

  /** Copies the changed marks for a checkpoint, whose thread sorts and encodes them. */
  RunTable<ProducerId, Long>.Capture capture() {
    long[] changed = new long[dirtyCount * FIELD_COUNT];
    for (int slot = dirtySlots.nextSetBit(0), offset = 0;
        slot >= 0;
        slot = dirtySlots.nextSetBit(slot + 1), offset += FIELD_COUNT) {
      System.arraycopy(slots, slot * FIELD_COUNT, changed, offset, FIELD_COUNT);
    }
    int count = dirtyCount;
    captures.add(changed);
    capturedCount += count;
    dirtySlots.clear();
    dirtyCount = 0;
    return runs.capture(
        () -> IntStream.range(0, count).mapToObj(slot -> createEntry(changed, slot)),
        this::finishCapture);
  }

  private void finishCapture() {
    long[] written = captures.remove();
    capturedCount -= written.length / FIELD_COUNT;
    recentSlots = Arrays.copyOf(written, Math.min(written.length, cachedMarkCount * FIELD_COUNT));
    evictIfFull();
  }

  /** Returns the slot of a producer that was not in memory. */
  private int loadMark(long high, long low) {
    long mark = runs.readValue(new ProducerId(high, low));
    evictIfFull();
    if (2 * (size + 1) > slotCount) {
      BitSet usedSlots = new BitSet(slotCount);
      IntStream.range(0, slotCount)
          .filter(slot -> slots[slot * FIELD_COUNT + MARK] != 0)
          .forEach(usedSlots::set);
      rebuild(usedSlots);
    }
    int slot = findSlot(slots, slotCount, high, low);
    slots[slot * FIELD_COUNT + HIGH] = high;
    slots[slot * FIELD_COUNT + LOW] = low;
    slots[slot * FIELD_COUNT + MARK] = mark + 1;
    size++;
    return slot;
  }

  private void evictIfFull() {
    if (size - countUnwrittenMarks() <= 2L * cachedMarkCount) {
      return;
    }
    BitSet keptSlots = (BitSet) dirtySlots.clone();
    captures.forEach(copies -> selectSlots(copies, keptSlots));
    selectSlots(recentSlots, keptSlots);
    rebuild(keptSlots);
  }

  /** Sets the bits of the slots of the producers in {@code copies} that are in memory. */
  private void selectSlots(long[] copies, BitSet selectedSlots) {
    for (int offset = 0; offset < copies.length; offset += FIELD_COUNT) {
      int slot = findSlot(slots, slotCount, copies[offset + HIGH], copies[offset + LOW]);
      if (slots[slot * FIELD_COUNT + MARK] != 0) {
        selectedSlots.set(slot);
      }
    }
  }

  /** Moves {@code keptSlots} to a new array, of which they fill a quarter. */
  private void rebuild(BitSet keptSlots) {
    size = keptSlots.cardinality();
    int newSlotCount = Math.max(MIN_SLOT_COUNT, 4 * size);
    long[] newSlots = new long[Math.multiplyExact(newSlotCount, FIELD_COUNT)];
    BitSet newDirtySlots = new BitSet(newSlotCount);
    for (int slot = keptSlots.nextSetBit(0); slot >= 0; slot = keptSlots.nextSetBit(slot + 1)) {
      int offset = slot * FIELD_COUNT;
      int newSlot = findSlot(newSlots, newSlotCount, slots[offset + HIGH], slots[offset + LOW]);
      System.arraycopy(slots, offset, newSlots, newSlot * FIELD_COUNT, FIELD_COUNT);
      newDirtySlots.set(newSlot, dirtySlots.get(slot));
    }
    slots = newSlots;
    slotCount = newSlotCount;
    dirtySlots = newDirtySlots;
  }

  /** Returns the producer's slot, or the empty slot that it would take. */
  private int findSlot(long[] table, int tableSlotCount, long high, long low) {
    int slot = hashId(tableSlotCount, high, low);
    while (table[slot * FIELD_COUNT + MARK] != 0
        && (table[slot * FIELD_COUNT + HIGH] != high || table[slot * FIELD_COUNT + LOW] != low)) {
      slot = slot + 1 == tableSlotCount ? 0 : slot + 1;
    }
    return slot;
  }

  private int hashId(int tableSlotCount, long high, long low) {
    long hash = mixBits(mixBits(high ^ hashSeed) ^ low) * GOLDEN_RATIO;
    return (int) Math.unsignedMultiplyHigh(hash, tableSlotCount);
  }

  private static long mixBits(long value) {
    return (value * GOLDEN_RATIO) ^ Math.unsignedMultiplyHigh(value, GOLDEN_RATIO);
  }

  private static Map.Entry<ProducerId, Long> createEntry(long[] table, int slot) {
    int offset = slot * FIELD_COUNT;
    return Map.entry(
        new ProducerId(table[offset + HIGH], table[offset + LOW]), table[offset + MARK] - 1);
  }
}
