package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.storage.SegmentInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The byte counters of all segments, their sums, and the order in which segments are cleaned. A
 * change to one segment takes logarithmic time.
 */
public final class SegmentTable {
  private final Map<Long, SegmentUsage> segmentsById = new HashMap<>();
  private final ByteCounts totals = new ByteCounts();

  /** The segments that are counted and checkpointed. Only they enter the sums and sets below. */
  private final NavigableSet<SegmentUsage> byJournalEnd =
      new TreeSet<>(
          Comparator.comparingLong((SegmentUsage segment) -> segment.journalEnd)
              .thenComparingLong(segment -> segment.id));

  private final NavigableSet<SegmentUsage> cheapCandidates = createCandidateSet();
  private final NavigableSet<SegmentUsage> costlyCandidates = createCandidateSet();
  private final SegmentMergePolicy mergePolicy = new SegmentMergePolicy(byJournalEnd);

  private long floorIndex;
  private long pinIndex = Long.MAX_VALUE;
  private long indexBytes;
  private long uncountedBytes;
  private long thirdCopyBytes;

  /** The freeable bytes of the segments that have journal records from {@link #floorIndex} on. */
  private long historyOverheadBytes;

  /** The freeable bytes of the segments that reach {@link #pinIndex} or are blocked. */
  private long pinnedOverheadBytes;

  /** Returns the record bytes of the batches with {@code need} in the whole log. */
  public long getBytes(Need need) {
    return totals.get(need);
  }

  /** Returns the record bytes of the batches with {@code need} in {@code segment}. */
  public long getBytes(long segment, Need need) {
    SegmentUsage usage = segmentsById.get(segment);
    return usage == null ? 0 : usage.batches.get(need);
  }

  /** Returns the record bytes of the batches that are delivered and above the history floor. */
  public long getReadableBytes() {
    return totals.getReadableBytes();
  }

  /** Returns the bytes of segments that neither the history floor nor a compaction can free. */
  long getPinnedBytes() {
    return totals.getPinnedBytes() + indexBytes + pinnedOverheadBytes;
  }

  /**
   * Returns the bytes that a pin at the head would no longer pin, and those of blocked segments.
   */
  public long getBytesAfterPin() {
    return totals.get(Need.SUBSCRIPTION) + pinnedOverheadBytes;
  }

  /** Returns the lag of a subscriber at the history floor: batches and their delivery records. */
  public long getHistoryBytes() {
    return totals.getReadableBytes() + historyOverheadBytes;
  }

  /** Returns the size of the segments whose indexes have not been read since the start. */
  long getUncountedBytes() {
    return uncountedBytes;
  }

  void addUncountedBytes(long byteCount) {
    uncountedBytes += byteCount;
  }

  long getThirdCopyBytes() {
    return thirdCopyBytes;
  }

  /** Returns the best segment that frees at least as much as it copies, and copies no history. */
  @Nullable SegmentUsage findCheapCandidate() {
    return cheapCandidates.isEmpty() ? null : cheapCandidates.first();
  }

  /** Returns the best other segment below the floor that has freeable bytes. */
  @Nullable SegmentUsage findCostlyCandidate() {
    return costlyCandidates.isEmpty() ? null : costlyCandidates.first();
  }

  /** See {@link SegmentMergePolicy#findInputs}. */
  List<SegmentUsage> findMergeInputs(long maxBytes) {
    return mergePolicy.findInputs(maxBytes);
  }

  /** Returns the segments that have journal records from {@code index} on, oldest first. */
  Iterable<SegmentUsage> listSegmentsAfter(long index) {
    return byJournalEnd.tailSet(createUpperBound(index), false);
  }

  @Nullable SegmentUsage find(long segment) {
    return segmentsById.get(segment);
  }

  SegmentUsage add(long segment, boolean counted) {
    SegmentUsage usage = new SegmentUsage(segment);
    usage.counted = counted;
    segmentsById.put(segment, usage);
    return usage;
  }

  void remove(long segment) {
    SegmentUsage usage = segmentsById.remove(segment);
    if (usage != null) {
      exclude(usage);
      byJournalEnd.remove(usage);
      mergePolicy.remove(usage);
      totals.addAll(usage.batches, -1);
    }
  }

  void addBytes(SegmentUsage segment, Need need, boolean readable, long byteCount) {
    exclude(segment);
    segment.batches.add(need, readable, byteCount);
    totals.add(need, readable, byteCount);
    include(segment);
  }

  /** Applies the changes of several batches with one update of the order. */
  void addBytes(SegmentUsage segment, ByteCounts change) {
    exclude(segment);
    segment.batches.addAll(change, 1);
    totals.addAll(change, 1);
    include(segment);
  }

  /** Completes a segment whose batches are all added. */
  void describe(SegmentUsage segment, SegmentInfo info) {
    segment.counted = true;
    segment.describe(info);
    if (isListed(segment)) {
      byJournalEnd.add(segment);
      mergePolicy.markChanged(segment);
      include(segment);
    }
  }

  boolean isCompacting(long segment) {
    SegmentUsage usage = segmentsById.get(segment);
    return usage != null && usage.compacting;
  }

  void setCompacting(SegmentUsage segment, boolean compacting) {
    exclude(segment);
    segment.compacting = compacting;
    include(segment);
  }

  boolean isBlocked(long segment) {
    SegmentUsage usage = segmentsById.get(segment);
    return usage != null && usage.blocked;
  }

  void setBlocked(SegmentUsage segment, boolean blocked) {
    exclude(segment);
    segment.blocked = blocked;
    mergePolicy.markChanged(segment);
    include(segment);
  }

  /** Sets the first journal index that must stay readable, and the first that is pinned. */
  void setBoundaries(long newFloorIndex, long newPinIndex) {
    moveBoundary(floorIndex, newFloorIndex, () -> floorIndex = newFloorIndex);
    moveBoundary(pinIndex, newPinIndex, () -> pinIndex = newPinIndex);
  }

  private void moveBoundary(long oldIndex, long newIndex, Runnable assignment) {
    if (oldIndex != newIndex) {
      List<SegmentUsage> crossed =
          List.copyOf(
              byJournalEnd.subSet(
                  createUpperBound(Math.min(oldIndex, newIndex)),
                  createUpperBound(Math.max(oldIndex, newIndex))));
      crossed.forEach(this::exclude);
      assignment.run();
      crossed.forEach(this::include);
    }
  }

  private void include(SegmentUsage segment) {
    if (isListed(segment)) {
      addToSums(segment, 1);
      if (isBelowFloor(segment) && !segment.compacting && !segment.blocked && isFreeable(segment)) {
        (isCheap(segment) ? cheapCandidates : costlyCandidates).add(segment);
      }
    }
  }

  private void exclude(SegmentUsage segment) {
    if (isListed(segment)) {
      addToSums(segment, -1);
      if (isBelowFloor(segment)) {
        (isCheap(segment) ? cheapCandidates : costlyCandidates).remove(segment);
      }
    }
  }

  private void addToSums(SegmentUsage segment, int sign) {
    indexBytes += sign * segment.getIndexBytes();
    thirdCopyBytes += sign * segment.getThirdCopyBytes();
    if (!isBelowFloor(segment)) {
      historyOverheadBytes += sign * segment.getFreeableBytes();
      pinnedOverheadBytes += segment.journalEnd > pinIndex ? sign * segment.getFreeableBytes() : 0;
    } else if (segment.blocked) {
      pinnedOverheadBytes += sign * segment.getFreeableBytes();
    }
  }

  /** Returns whether {@code segment} has no journal record that a compaction would have to keep. */
  boolean isCompactable(SegmentUsage segment) {
    return isListed(segment) && isBelowFloor(segment);
  }

  private boolean isBelowFloor(SegmentUsage segment) {
    return segment.compacted || segment.journalEnd <= floorIndex;
  }

  private static boolean isListed(SegmentUsage segment) {
    return segment.counted && segment.checkpointed;
  }

  /** A compaction that found every kept batch damaged leaves a segment with none. */
  private static boolean isFreeable(SegmentUsage segment) {
    return segment.getFreeableBytes() > 0 || segment.batches.getTotalBytes() == 0;
  }

  private static boolean isCheap(SegmentUsage segment) {
    return segment.batches.get(Need.HISTORY) == 0
        && segment.getFreeableBytes() - segment.getThirdCopyBytes()
            >= segment.batches.getRequiredBytes() + segment.getThirdCopyBytes();
  }

  /** Returns a key above all segments whose journal ends at or before {@code index}. */
  private static SegmentUsage createUpperBound(long index) {
    SegmentUsage bound = new SegmentUsage(Long.MAX_VALUE);
    bound.journalEnd = index;
    return bound;
  }

  /** Orders by the fraction that a compaction must copy, and then by age. */
  private static NavigableSet<SegmentUsage> createCandidateSet() {
    return new TreeSet<>(
        Comparator.comparingDouble(
                (SegmentUsage segment) ->
                    (double) segment.batches.getRequiredBytes() / segment.sizeBytes)
            .thenComparingLong(segment -> segment.id));
  }

  /**
   * Returns the journal end of the segment that follows the first ones after {@code index} that
   * together exceed {@code byteCount}, or the maximum.
   */
  long findBoundary(long index, long byteCount) {
    long sizeBytes = 0;
    for (SegmentUsage segment : listSegmentsAfter(index)) {
      if (sizeBytes > byteCount) {
        return segment.journalEnd;
      }
      sizeBytes += segment.sizeBytes;
    }
    return Long.MAX_VALUE;
  }
}
