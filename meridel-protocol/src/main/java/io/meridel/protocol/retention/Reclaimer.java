package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.Log;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log's headroom free. It compacts the segments below the history floor that free more
 * than they copy, and raises the floor when there is none. Only with the floor at its limit and
 * most of the headroom gone does it copy more than it frees, and drop third copies. It also merges
 * the small segments that compactions leave.
 */
public final class Reclaimer {
  private static final int MAX_COMPACTIONS = 16;

  /** A step of the floor visits the batches that it passes several times, within one cycle. */
  private static final int MAX_SEGMENTS_PER_TRIM = 8;

  /** Bounds the bytes of a compacted segment and its index that belong to no batch. */
  private static final int SEGMENT_FRAMING_BYTES = 256;

  private static final int MAX_INDEX_BYTES_PER_BATCH = 80;

  private static final long MAX_RETRY_DELAY_MICROS = 16 * Timing.REFRESH_INTERVAL_MICROS;

  /** When the compaction of a blocked segment is attempted again. */
  private record Retry(long dueAt, long delayMicros) {}

  private final Context context;
  private final Log log;
  private final SegmentTable segments;
  private final SpaceLedger ledger;
  private final Budget budget;
  private final Watermarks watermarks;
  private final KeepRule keepRule;
  private final HistoryFloor floor;
  private final HistoryTrimmer trimmer;
  private final NavigableMap<Long, Retry> retriesBySegment = new TreeMap<>();
  private long pinIndex = Long.MAX_VALUE;
  private int compactionCount;
  private boolean merging;

  /** The free bytes that the compactions in progress will add. */
  private long pendingBytes;

  public Reclaimer(
      Context context,
      SegmentTable segments,
      SpaceLedger ledger,
      Budget budget,
      KeepRule keepRule,
      HistoryFloor floor,
      HistoryTrimmer trimmer) {
    this.context = context;
    this.log = context.getLog();
    this.segments = segments;
    this.ledger = ledger;
    this.budget = budget;
    this.watermarks = new Watermarks(budget);
    this.keepRule = keepRule;
    this.floor = floor;
    this.trimmer = trimmer;
  }

  /** Returns whether batches of {@code segment} may vanish although they are readable now. */
  public boolean isCompacting(long segment) {
    return segments.isCompacting(segment);
  }

  /**
   * Schedules the compaction of {@code segment}, in which a damaged batch has been replaced. Both
   * copies count as pinned until then.
   */
  public void releaseDamagedCopy(long segment) {
    SegmentUsage usage = segments.find(segment);
    if (usage != null && segments.isCompactable(usage)) {
      segments.setBlocked(usage, true);
      retriesBySegment.put(segment, computeRetry(null));
    }
  }

  /**
   * Returns whether the repairs of {@code segment} may exceed the reserve for custody. One segment
   * at a time may, since its compaction then returns the space.
   */
  public boolean mayRepairBeyondReserve(long segment) {
    SegmentUsage usage = segments.find(segment);
    return usage != null
        && segments.isCompactable(usage)
        && (retriesBySegment.isEmpty() || retriesBySegment.firstKey() == segment);
  }

  /** Counts all that is delivered from {@code index} on as pinned. The maximum stands for none. */
  public void setPinIndex(long index) {
    if (index == pinIndex) {
      return;
    }
    HistoryFloor.Point point = index == Long.MAX_VALUE ? null : floor.readPoint(index);
    if (point != null || index == Long.MAX_VALUE) {
      pinIndex = index;
      ledger.setUnpinned(point == null ? null : point.delivered());
    }
  }

  /**
   * Starts what cleaning is due. The floor stays at or below {@code limitIndex}, and the journal
   * records from {@code stagingIndex} on stay in the log even below the floor.
   */
  public void runCycle(LongSupplier limitIndex, long stagingIndex) {
    segments.setBoundaries(Math.min(floor.getIndex(), stagingIndex), pinIndex);
    retryBlockedSegment();
    startCleaning(limitIndex, stagingIndex);
    startMerge();
    budget.setExhausted(
        isStalled() && !trimmer.trimBelowMinimum(Math.min(limitIndex.getAsLong(), stagingIndex)));
    log.setSpaceExpected(compactionCount > 0 || trimmer.isTrimming() || !ledger.isCurrent());
  }

  /** Returns whether a batch may have to wait, and no work in progress will change that. */
  private boolean isStalled() {
    return budget.getFreeBytes() <= budget.getMaxBatchBytes()
        && compactionCount == 0
        && !trimmer.isTrimming()
        && ledger.isCurrent()
        && ledger.hasCountedAllSegments()
        && !budget.isEncoding()
        && !log.isFreeingSpace();
  }

  private void startCleaning(LongSupplier limitIndex, long stagingIndex) {
    while (getMissingBytes() > 0 && compactionCount < MAX_COMPACTIONS) {
      SegmentUsage segment = segments.findCheapCandidate();
      boolean cheap = segment != null;
      if (!cheap) {
        long requestedBytes =
            Math.min(
                getMissingBytes() + budget.getUnitBytes(),
                MAX_SEGMENTS_PER_TRIM * log.getSegmentBytes());
        if (trimmer.trim(
            requestedBytes,
            Math.min(limitIndex.getAsLong(), stagingIndex),
            budget.getFreeBytes() + pendingBytes)) {
          return;
        }
        segment = segments.findCostlyCandidate();
      }
      if (segment == null || !(cheap || isCostJustified(segment)) || !tryStart(segment, cheap)) {
        return;
      }
    }
  }

  /** A merge frees little, so one runs at a time, and only in space that is free. */
  private void startMerge() {
    List<SegmentUsage> inputs =
        merging ? List.of() : segments.findMergeInputs(log.getSegmentBytes() / 2);
    long copiedBytes = inputs.stream().mapToLong(segment -> segment.sizeBytes).sum();
    if (!inputs.isEmpty()
        && budget.getFreeBytes() > copiedBytes + watermarks.getMinFreeBytes()
        && canCopy(copiedBytes)) {
      merging = true;
      startCompaction(inputs, true, copiedBytes, copiedBytes);
    }
  }

  /** Returns whether delivery records must wait for the space that cleaning is about to free. */
  public boolean mustDeliveryWait() {
    return budget.getFreeBytes() < -budget.getUnitBytes() / 2
        && (compactionCount > 0 || trimmer.isTrimming());
  }

  /** Returns by how much the free bytes will miss the headroom after the pending compactions. */
  public long getMissingBytes() {
    return watermarks.getHeadroomBytes() - budget.getFreeBytes() - pendingBytes;
  }

  /** A blocked segment counts as pinned, so it is retried even if no space is missing. */
  private void retryBlockedSegment() {
    // An index repair counts a segment anew, which ends its block.
    retriesBySegment.keySet().removeIf(id -> !segments.isBlocked(id));
    for (Map.Entry<Long, Retry> retry : retriesBySegment.entrySet()) {
      if (retry.getValue().dueAt() <= context.getNow()
          && !segments.isCompacting(retry.getKey())
          && compactionCount < MAX_COMPACTIONS) {
        tryStart(Objects.requireNonNull(segments.find(retry.getKey())), false);
        return;
      }
    }
  }

  private Retry computeRetry(@Nullable Retry previous) {
    long delayMicros =
        previous == null
            ? Timing.RETRY_INTERVAL_MICROS
            : Math.min(2 * previous.delayMicros(), MAX_RETRY_DELAY_MICROS);
    return new Retry(context.getNow() + delayMicros, delayMicros);
  }

  /** History is copied, and third copies within their quota are dropped, only if appends wait. */
  private boolean isCostJustified(SegmentUsage segment) {
    boolean lastResort =
        segment.batches.get(Need.HISTORY) > 0
            || (segment.getThirdCopyBytes() > 0 && isWithinThirdCopyQuota());
    return lastResort
        ? compactionCount == 0 && budget.getFreeBytes() <= watermarks.getMinFreeBytes()
        : budget.getFreeBytes() + pendingBytes <= watermarks.getLowWatermarkBytes();
  }

  private boolean isWithinThirdCopyQuota() {
    return segments.getThirdCopyBytes() < watermarks.getThirdCopyQuotaBytes();
  }

  private boolean tryStart(SegmentUsage segment, boolean cheap) {
    boolean keepsThirdCopies =
        cheap
            && isWithinThirdCopyQuota()
            && (segment.compacted || budget.getFreeBytes() > watermarks.getMinFreeBytes());
    long keptBytes =
        segment.batches.getRequiredBytes()
            + (keepsThirdCopies ? segment.batches.get(Need.SPARE) : 0);
    long indexBytes =
        Math.min(keptBytes, MAX_INDEX_BYTES_PER_BATCH * segment.batches.getBatchCount());
    long copiedBytes =
        keptBytes == 0
            ? 0
            : Math.min(segment.sizeBytes, keptBytes + indexBytes + SEGMENT_FRAMING_BYTES);
    if (copiedBytes > 0 && !canCopy(copiedBytes)) {
      return false;
    }
    startCompaction(
        List.of(segment), keepsThirdCopies, copiedBytes, copiedBytes + segment.getFreeableBytes());
    return true;
  }

  private void startCompaction(
      List<SegmentUsage> inputs, boolean keepsThirdCopies, long copiedBytes, long returnedBytes) {
    compactionCount++;
    pendingBytes += returnedBytes;
    budget.addCopiedBytes(copiedBytes);
    inputs.forEach(segment -> segments.setCompacting(segment, true));
    List<Long> ids = inputs.stream().map(segment -> segment.id).toList();
    log.compactSegments(
        ids,
        location -> keepRule.isKept(location, keepsThirdCopies),
        completed -> {
          compactionCount--;
          merging &= ids.size() == 1;
          pendingBytes -= returnedBytes;
          budget.addCopiedBytes(-copiedBytes);
          ids.forEach(id -> finishCompaction(id, completed));
        });
  }

  /** The inputs of a failed merge are retried one by one, so only a damaged one stays blocked. */
  private void finishCompaction(long segment, boolean completed) {
    SegmentUsage rewritten = segments.find(segment);
    if (rewritten != null) {
      segments.setCompacting(rewritten, false);
      segments.setBlocked(rewritten, !completed);
    }
    retriesBySegment.compute(segment, (_, previous) -> completed ? null : computeRetry(previous));
  }

  /** The log keeps back the space of one copy. Further ones take free bytes. */
  private boolean canCopy(long byteCount) {
    long missingBytes =
        budget.getCopiedBytes() + byteCount + budget.getUnitBytes() / 2 - log.getCopyableBytes();
    // A file that is being deleted is not free until the deletion ends.
    long deletedBytes = missingBytes > 0 ? missingBytes + 2 * budget.getUnitBytes() : 0;
    if (budget.getCopiedBytes() > 0
        && budget.getFreeBytes() <= Math.max(byteCount, deletedBytes) + budget.getUnitBytes() / 2) {
      return false;
    }
    // With nothing left to delete, only a copy can make space.
    return missingBytes <= 0 || (!log.deleteFreeFiles(missingBytes) && compactionCount == 0);
  }
}
