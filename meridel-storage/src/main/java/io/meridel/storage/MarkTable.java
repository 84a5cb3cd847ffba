package io.meridel.storage;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRuns;
import io.meridel.wire.ProducerTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The producer marks: a dense array in memory, with a hash index and a bitmap of the changed
 * entries, over the runs on disk. Raising a mark that is in memory allocates nothing. Producers
 * that appear together stay adjacent, so a batch touches few cache lines.
 *
 * <p>Invariant: a mark that the runs of the newest checkpoint lack is in memory.
 *
 * <p>A <b>claim</b> raises the marks for all batches of a {@link ProducerTotals} at the delivery of
 * the first. Nobody sees a mark that is ahead: any other access to a claimed entry first revokes
 * the claim, which lowers its marks to those of the delivered batches. A checkpoint lowers its own
 * copies, on its thread.
 */
final class MarkTable {
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int MARK = 2;
  private static final int CLAIM_ID = 3;
  private static final int FIELD_COUNT = 4;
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

  /** The claims with undelivered batches. An entry keeps the id of one that has ended. */
  private final Map<Long, Claim> claimsById = new HashMap<>();

  private final Map<Long, Claim> claimsByStream = new LinkedHashMap<>();
  private long lastClaimId;

  /** The id of some claim that has ended. Most entries of a batch have the same. */
  private long endedClaimId;

  private BitSet dirtyEntries = new BitSet();
  private int size;
  private int dirtyCount;
  private long capturedCount;

  private static final class Claim {
    final long id;
    final ProducerTotals totals;

    /** The stream sequence number of the first batch that is not delivered. */
    long nextSequence;

    /** The value of {@code nextSequence} at the last checkpoint, or 0. */
    long capturedSequence;

    Claim(long id, ProducerTotals totals) {
      this.id = id;
      this.totals = totals;
      this.nextSequence = totals.getFirstSequence();
    }
  }

  /** The batches of a claim that precede the stream sequence number {@code endSequence}. */
  private record DeliveredPrefix(ProducerTotals totals, long endSequence) {
    /** Visits the runs in their order. */
    void forEachRun(Consumer<ProducerRuns.Cursor> visitor) {
      for (BatchHeader header : totals.getHeaders()) {
        if (header.firstSequence() >= endSequence) {
          return;
        }
        for (ProducerRuns.Cursor run = ProducerRuns.copyOf(header.runs()).createCursor();
            run.advance(); ) {
          visitor.accept(run);
        }
      }
    }

    /** Puts the mark that each producer of the claim has after this prefix. */
    void putMarks(Map<ProducerId, Long> marks) {
      long[] decoded = totals.getDecodedRuns();
      for (int offset = 0; offset < decoded.length; offset += RUN_FIELD_COUNT) {
        marks.put(
            new ProducerId(decoded[offset + HIGH], decoded[offset + LOW]),
            decoded[offset + FIRST_SEQUENCE] - 1);
      }
      forEachRun(
          run ->
              marks.put(
                  new ProducerId(run.getProducerHigh(), run.getProducerLow()),
                  run.getFirstSequence() + run.getCount() - 1));
    }
  }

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
    long previous = readMark(index);
    if (sequence > previous) {
      setMark(index, sequence);
    }
    return previous;
  }

  /** See {@link Log#extendProducerMarks(ProducerRuns)}. */
  int extendMarks(ProducerRuns producerRuns) {
    return extendMarks(decode(producerRuns), producerRuns.size(), 0);
  }

  /** See {@link Log#extendProducerMarks(ProducerTotals, long, long)}. */
  @SuppressWarnings("ReferenceEquality") // A claim is of one instance.
  boolean extendMarks(ProducerTotals totals, long firstSequence, long lastSequence) {
    Claim claim = claimsByStream.get(totals.getStream());
    if (claim != null && (claim.totals != totals || claim.nextSequence != firstSequence)) {
      revokeClaim(claim);
      claim = null;
    }
    if (claim == null && firstSequence == totals.getFirstSequence()) {
      claim = openClaim(totals);
    }
    if (claim != null) {
      claim.nextSequence = lastSequence + 1;
      if (lastSequence == totals.getLastSequence()) {
        removeClaim(claim);
      }
    }
    return claim != null;
  }

  /** Returns null, with no mark changed, unless each producer's range follows its mark. */
  private @Nullable Claim openClaim(ProducerTotals totals) {
    Claim claim = new Claim(++lastClaimId, totals);
    long[] decoded = totals.getDecodedRuns();
    int runCount = decoded.length / RUN_FIELD_COUNT;
    int extendedCount = extendMarks(decoded, runCount, claim.id);
    if (extendedCount < runCount) {
      resetMarks(decoded, extendedCount);
      return null;
    }
    claimsById.put(claim.id, claim);
    claimsByStream.put(totals.getStream(), claim);
    return claim;
  }

  private void removeClaim(Claim claim) {
    claimsById.remove(claim.id);
    claimsByStream.remove(claim.totals.getStream());
  }

  /** The entries of an open claim are dirty, so none is loaded, evicted or moved. */
  private void revokeClaim(Claim claim) {
    removeClaim(claim);
    long[] totals = claim.totals.getDecodedRuns();
    resetMarks(totals, totals.length / RUN_FIELD_COUNT);
    new DeliveredPrefix(claim.totals, claim.nextSequence)
        .forEachRun(
            run ->
                setMark(
                    findOrLoadEntry(run.getProducerHigh(), run.getProducerLow()),
                    run.getFirstSequence() + run.getCount() - 1));
  }

  /** Undoes the extension by the first {@code runCount} of the {@code decoded} runs. */
  private void resetMarks(long[] decoded, int runCount) {
    for (int offset = 0; offset < runCount * RUN_FIELD_COUNT; offset += RUN_FIELD_COUNT) {
      int index = findOrLoadEntry(decoded[offset + HIGH], decoded[offset + LOW]);
      long mark = decoded[offset + FIRST_SEQUENCE] - 1;
      entries[index * FIELD_COUNT + MARK] = mark;
      if (mark == 0) {
        dirtyEntries.clear(index);
        dirtyCount--;
      }
    }
  }

  private long[] decode(ProducerRuns producerRuns) {
    if (producerRuns.size() * RUN_FIELD_COUNT > decodedRuns.length) {
      decodedRuns = new long[2 * producerRuns.size() * RUN_FIELD_COUNT];
    }
    producerRuns.decodeTo(decodedRuns);
    return decodedRuns;
  }

  /** Returns the number of leading runs that have extended their marks. */
  private int extendMarks(long[] decoded, int runCount, long claimId) {
    findCandidates(decoded, runCount);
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
      long mark = readMark(index);
      if (decoded[run * RUN_FIELD_COUNT + FIRST_SEQUENCE] != mark + 1) {
        return run;
      }
      setMark(index, mark + decoded[run * RUN_FIELD_COUNT + COUNT]);
      entries[index * FIELD_COUNT + CLAIM_ID] = claimId;
    }
    return runCount;
  }

  /**
   * Loads the slots of the {@code decoded} runs, and then their entries. No branch depends on these
   * loads, so their cache misses overlap, which those of successive lookups do not.
   */
  private void findCandidates(long[] decoded, int runCount) {
    candidates = candidates.length < runCount ? new int[2 * runCount] : candidates;
    for (int run = 0; run < runCount; run++) {
      candidates[run] =
          hashId(decoded[run * RUN_FIELD_COUNT + HIGH], decoded[run * RUN_FIELD_COUNT + LOW]);
    }
    for (int run = 0; run < runCount; run++) {
      candidates[run] = Math.max(0, slots[candidates[run]] - 1);
    }
    long sum = 0;
    for (int run = 0; run < runCount && size > 0; run++) {
      sum +=
          entries[candidates[run] * FIELD_COUNT + HIGH]
              + entries[candidates[run] * FIELD_COUNT + CLAIM_ID];
    }
    loadedSum = sum;
  }

  private long readMark(int index) {
    long claimId = entries[index * FIELD_COUNT + CLAIM_ID];
    if (claimId != 0 && claimId != endedClaimId) {
      Claim claim = claimsById.get(claimId);
      if (claim != null) {
        revokeClaim(claim);
      }
      endedClaimId = claimId;
    }
    return entries[index * FIELD_COUNT + MARK];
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

  /**
   * Copies the changed marks for a checkpoint, whose thread sorts and encodes them. The entries of
   * an open claim stay dirty, so a claim that has not advanced since the last checkpoint ends.
   */
  RunTable<ProducerId, Long>.Capture capture() {
    List<DeliveredPrefix> prefixes = new ArrayList<>();
    for (Claim claim : List.copyOf(claimsByStream.values())) {
      if (claim.nextSequence == claim.capturedSequence) {
        revokeClaim(claim);
      } else {
        claim.capturedSequence = claim.nextSequence;
        prefixes.add(new DeliveredPrefix(claim.totals, claim.nextSequence));
      }
    }
    long[] changed = copyEntries(dirtyEntries, dirtyCount);
    captures.add(changed);
    capturedCount += dirtyCount;
    cleanUnclaimedEntries();
    return runs.capture(() -> listDeliveredMarks(changed, prefixes), this::finishCapture);
  }

  private void cleanUnclaimedEntries() {
    long claimId = 0;
    boolean open = false;
    for (int index = dirtyEntries.nextSetBit(0);
        index >= 0;
        index = dirtyEntries.nextSetBit(index + 1)) {
      if (entries[index * FIELD_COUNT + CLAIM_ID] != claimId) {
        claimId = entries[index * FIELD_COUNT + CLAIM_ID];
        open = claimsById.containsKey(claimId);
      }
      if (!open) {
        dirtyEntries.clear(index);
        dirtyCount--;
      }
    }
  }

  private static Stream<Map.Entry<ProducerId, Long>> listDeliveredMarks(
      long[] copies, List<DeliveredPrefix> prefixes) {
    Map<ProducerId, Long> claimedMarks = new HashMap<>();
    prefixes.forEach(prefix -> prefix.putMarks(claimedMarks));
    return IntStream.range(0, copies.length / FIELD_COUNT)
        .mapToObj(
            index -> {
              int offset = index * FIELD_COUNT;
              ProducerId id = new ProducerId(copies[offset + HIGH], copies[offset + LOW]);
              return Map.entry(id, claimedMarks.getOrDefault(id, copies[offset + MARK]));
            })
        .filter(entry -> entry.getValue() > 0);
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
    entries[size * FIELD_COUNT + CLAIM_ID] = 0;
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
}
