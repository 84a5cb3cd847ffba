package io.meridel.core.log;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRuns;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The producer marks: a dense array in memory, with a hash index and a bitmap of the changed
 * entries, over the runs on disk. Raising a mark that is in memory allocates nothing. Producers
 * that appear together stay adjacent, so a batch touches few cache lines.
 *
 * <p>Invariant: a mark that the runs of the newest checkpoint lack is in memory.
 */
final class MarkTable {
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int MARK = 2;
  private static final int FIELD_COUNT = 3;
  private static final int MIN_CAPACITY = 8;
  private static final int SLOTS_PER_ENTRY = 4;
  private static final int RUN_FIELD_COUNT = ProducerRuns.DECODED_FIELD_COUNT;
  private static final int FIRST_SEQUENCE = 2;
  private static final int COUNT = 3;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final RunTable<ProducerId, Long> runs;
  private final long hashSeed;
  private final int cachedMarkCount;

  /** The runs of the last batch, and for each the index of the entry that its hash selects. */
  private long[] decodedRuns = new long[0];

  private int[] candidates = new int[0];

  /** Keeps the compiler from removing the loads of {@link #findCandidates}. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Copies of the changed entries, for each checkpoint in progress. */
  private final Deque<long[]> captures = new ArrayDeque<>();

  /** Entries of the last checkpoint. Their producers are active, so an eviction keeps them. */
  private long[] recentEntries = new long[0];

  private long[] entries = new long[0];

  /** One more than the index of an entry, or 0, with linear probing. */
  private int[] slots = new int[1];

  private BitSet dirtyEntries = new BitSet();
  private int size;
  private int dirtyCount;
  private long capturedCount;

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
    int index = findOrLoadEntry(high, low);
    long previous = entries[index * FIELD_COUNT + MARK];
    if (sequence > previous) {
      setMark(index, sequence);
    }
    return previous;
  }

  /** See {@link Log#extendProducerMarks}. */
  int extendMarks(ProducerRuns producerRuns) {
    int runCount = producerRuns.size();
    if (runCount > candidates.length) {
      candidates = new int[2 * runCount];
      decodedRuns = new long[candidates.length * RUN_FIELD_COUNT];
    }
    long[] decoded = decodedRuns;
    producerRuns.decodeTo(decoded);
    findCandidates(runCount);
    for (int run = 0; run < runCount; run++) {
      long high = decoded[run * RUN_FIELD_COUNT + HIGH];
      long low = decoded[run * RUN_FIELD_COUNT + LOW];
      if (NamedIds.hasNameTag(low)) {
        return run;
      }
      int index = candidates[run];
      if (index >= size
          || entries[index * FIELD_COUNT + HIGH] != high
          || entries[index * FIELD_COUNT + LOW] != low) {
        index = findOrLoadEntry(high, low);
      }
      long mark = entries[index * FIELD_COUNT + MARK];
      if (decoded[run * RUN_FIELD_COUNT + FIRST_SEQUENCE] != mark + 1) {
        return run;
      }
      setMark(index, mark + decoded[run * RUN_FIELD_COUNT + COUNT]);
    }
    return runCount;
  }

  /**
   * Loads the slots of the decoded runs, and then their entries. No branch depends on these loads,
   * so their cache misses overlap, which those of successive lookups do not.
   */
  private void findCandidates(int runCount) {
    for (int run = 0; run < runCount; run++) {
      int slot =
          hashId(
              decodedRuns[run * RUN_FIELD_COUNT + HIGH], decodedRuns[run * RUN_FIELD_COUNT + LOW]);
      candidates[run] = Math.max(0, slots[slot] - 1);
    }
    long sum = 0;
    for (int run = 0; run < runCount && size > 0; run++) {
      sum +=
          entries[candidates[run] * FIELD_COUNT + HIGH]
              + entries[candidates[run] * FIELD_COUNT + MARK];
    }
    loadedSum = sum;
  }

  private int findOrLoadEntry(long high, long low) {
    int index = slots[findSlot(high, low)] - 1;
    return index < 0 ? loadMark(high, low) : index;
  }

  private void setMark(int index, long sequence) {
    entries[index * FIELD_COUNT + MARK] = sequence;
    if (!dirtyEntries.get(index)) {
      dirtyEntries.set(index);
      dirtyCount++;
    }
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
    int count = dirtyCount;
    long[] changed = copyEntries(dirtyEntries, count);
    captures.add(changed);
    capturedCount += count;
    dirtyEntries.clear();
    dirtyCount = 0;
    return runs.capture(
        () -> IntStream.range(0, count).mapToObj(index -> createEntry(changed, index)),
        this::finishCapture);
  }

  private void finishCapture() {
    long[] written = captures.remove();
    capturedCount -= written.length / FIELD_COUNT;
    int maxLength = cachedMarkCount * FIELD_COUNT;
    recentEntries = written.length <= maxLength ? written : Arrays.copyOf(written, maxLength);
    evictIfFull();
  }

  /** Adds the entry of a producer that was not in memory, and returns its index. */
  private int loadMark(long high, long low) {
    long mark = runs.readValue(new ProducerId(high, low));
    evictIfFull();
    if (size * FIELD_COUNT == entries.length) {
      entries = Arrays.copyOf(entries, computeCapacity(size) * FIELD_COUNT);
      rebuildSlots();
    }
    entries[size * FIELD_COUNT + HIGH] = high;
    entries[size * FIELD_COUNT + LOW] = low;
    entries[size * FIELD_COUNT + MARK] = mark;
    slots[findSlot(high, low)] = size + 1;
    return size++;
  }

  private void evictIfFull() {
    if (size - countUnwrittenMarks() <= 2L * cachedMarkCount) {
      return;
    }
    BitSet kept = (BitSet) dirtyEntries.clone();
    captures.forEach(copies -> selectEntries(copies, kept));
    selectEntries(recentEntries, kept);
    BitSet keptDirty = new BitSet();
    size = 0;
    kept.stream().forEach(index -> keptDirty.set(size++, dirtyEntries.get(index)));
    dirtyEntries = keptDirty;
    entries = copyEntries(kept, computeCapacity(size));
    rebuildSlots();
  }

  /** Sets the bits of the producers in {@code copies} that are in memory. */
  private void selectEntries(long[] copies, BitSet selected) {
    for (int offset = 0; offset < copies.length; offset += FIELD_COUNT) {
      int index = slots[findSlot(copies[offset + HIGH], copies[offset + LOW])] - 1;
      if (index >= 0) {
        selected.set(index);
      }
    }
  }

  private long[] copyEntries(BitSet selected, int capacity) {
    long[] copies = new long[capacity * FIELD_COUNT];
    int offset = 0;
    for (int start = selected.nextSetBit(0), end; start >= 0; start = selected.nextSetBit(end)) {
      end = selected.nextClearBit(start);
      System.arraycopy(entries, start * FIELD_COUNT, copies, offset, (end - start) * FIELD_COUNT);
      offset += (end - start) * FIELD_COUNT;
    }
    return copies;
  }

  private void rebuildSlots() {
    slots = new int[entries.length / FIELD_COUNT * SLOTS_PER_ENTRY];
    for (int index = 0; index < size; index++) {
      int offset = index * FIELD_COUNT;
      slots[findSlot(entries[offset + HIGH], entries[offset + LOW])] = index + 1;
    }
  }

  /** Returns the producer's slot, or the empty slot that it would take. */
  private int findSlot(long high, long low) {
    int slot = hashId(high, low);
    while (true) {
      int offset = (slots[slot] - 1) * FIELD_COUNT;
      if (offset < 0 || (entries[offset + HIGH] == high && entries[offset + LOW] == low)) {
        return slot;
      }
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
  }

  private int hashId(long high, long low) {
    long hash = mixBits(mixBits(high ^ hashSeed) ^ low) * GOLDEN_RATIO;
    return (int) Math.unsignedMultiplyHigh(hash, slots.length);
  }

  private static int computeCapacity(int entryCount) {
    return Math.max(MIN_CAPACITY, 2 * entryCount);
  }

  private static long mixBits(long value) {
    return (value * GOLDEN_RATIO) ^ Math.unsignedMultiplyHigh(value, GOLDEN_RATIO);
  }

  private static Map.Entry<ProducerId, Long> createEntry(long[] table, int index) {
    int offset = index * FIELD_COUNT;
    return Map.entry(
        new ProducerId(table[offset + HIGH], table[offset + LOW]), table[offset + MARK]);
  }
}
