package io.meridel.protocol.retention;

import io.meridel.protocol.journal.Journal;
import org.jspecify.annotations.Nullable;

/**
 * Raises the history floor in delivery order, by about the bytes that cleaning asks for.
 *
 * <p>Invariant: the floor passes a delivery record only if the history from that record on exceeds
 * {@link Watermarks#getMinHistoryBytes}, or if the log would otherwise stop for good. It passes the
 * {@link HistoryLeases} only if live traffic needs the space, and never {@link
 * HistoryLeases#findTrimLimitIndex}. It never passes a subscriber of this server that keeps
 * reading.
 */
public final class HistoryTrimmer {
  private final Journal journal;
  private final HistoryFloor floor;
  private final SegmentTable segments;
  private final SpaceLedger ledger;
  private final Budget budget;
  private final Watermarks watermarks;
  private final HistoryLeases leases;
  private boolean trimming;

  /** The mean over the last step that the bisection has accepted, or 0. */
  private double bytesPerRecord;

  public HistoryTrimmer(
      Journal journal,
      HistoryFloor floor,
      SegmentTable segments,
      SpaceLedger ledger,
      Budget budget,
      HistoryLeases leases) {
    this.leases = leases;
    this.journal = journal;
    this.floor = floor;
    this.segments = segments;
    this.ledger = ledger;
    this.budget = budget;
    this.watermarks = new Watermarks(budget);
  }

  /**
   * Passes up to {@code requestedBytes} of history, and no record from {@code pinIndex} on. Returns
   * whether a step of the floor is in progress, after which the counters change.
   */
  boolean trim(long requestedBytes, long pinIndex, long expectedFreeBytes) {
    if (trimming || !ledger.isCurrent()) {
      return true;
    }
    long limitIndex = Math.min(pinIndex, leases.findTrimLimitIndex());
    HistoryFloor.Point point =
        findStep(
            requestedBytes,
            watermarks.getMinHistoryBytes(),
            Math.min(limitIndex, leases.getLeasedIndex()),
            expectedFreeBytes);
    if (point == null && expectedFreeBytes < watermarks.getLiveMarginBytes() / 2) {
      point =
          findStep(requestedBytes, budget.getUnpinnedBytes() / 2, limitIndex, expectedFreeBytes);
    }
    if (point == null) {
      return false;
    }
    startStep(point);
    return true;
  }

  /**
   * Passes history below its minimum, for a log in which nothing else can make space for a batch.
   * Returns false if there is none left. A reading subscriber only delays the step.
   */
  boolean trimBelowMinimum(long pinIndex) {
    if (segments.getHistoryBytes() >= watermarks.getMinHistoryBytes() + budget.getUnitBytes() / 2) {
      return true;
    }
    long limitIndex = Math.min(pinIndex, leases.findTrimLimitIndex());
    HistoryFloor.Point point =
        findStep(budget.getUnitBytes(), 0, limitIndex, budget.getFreeBytes());
    if (point != null) {
      startStep(point);
    }
    return point != null || limitIndex < pinIndex;
  }

  boolean isTrimming() {
    return trimming;
  }

  private void startStep(HistoryFloor.Point point) {
    trimming = true;
    floor.advance(point, () -> trimming = false);
  }

  private HistoryFloor.@Nullable Point findStep(
      long requestedBytes, long minHistoryBytes, long limitIndex, long expectedFreeBytes) {
    long excessBytes = segments.getHistoryBytes() - minHistoryBytes;
    // Each step appends a journal record, so a step must be much larger than one.
    if (excessBytes < budget.getUnitBytes() / 2) {
      return null;
    }
    long endIndex = Math.clamp(limitIndex, journal.getFirstIndex(), journal.getDurableEnd());
    HistoryFloor.Point point = findPoint(Math.min(requestedBytes, excessBytes), endIndex);
    if (point != null) {
      return point;
    }
    // A first record that is too large by itself is passed alone.
    point = findFirstPoint(endIndex);
    boolean appendsWait = expectedFreeBytes <= watermarks.getMinFreeBytes();
    return point != null && (appendsWait || sumPassedBytes(point, excessBytes) <= excessBytes)
        ? point
        : null;
  }

  /**
   * Bisects the journal for a point that passes most of {@code maxBytes} and no more. Each probe
   * visits the passed batches, so the first is where the previous step suggests.
   */
  private HistoryFloor.@Nullable Point findPoint(long maxBytes, long limitIndex) {
    long floorIndex = floor.getIndex();
    long low = floorIndex;
    long high = Math.min(limitIndex, segments.findBoundary(floorIndex, maxBytes));
    HistoryFloor.Point best = null;
    long firstProbe =
        bytesPerRecord == 0
            ? high
            : Math.min(high, low + 1 + (long) (maxBytes * 0.85 / bytesPerRecord));
    for (long probe = firstProbe; low < high; probe = (low + high + 1) >>> 1) {
      HistoryFloor.Point point = floor.readPoint(probe);
      long passedBytes = point == null ? Long.MAX_VALUE : sumPassedBytes(point, maxBytes);
      if (passedBytes > maxBytes) {
        high = probe - 1;
      } else if (passedBytes >= maxBytes / 4 * 3) {
        bytesPerRecord = (double) passedBytes / (probe - floorIndex);
        return point;
      } else {
        best = point;
        low = probe;
      }
    }
    return best;
  }

  /** Damaged records have no position, and are passed with the first readable one. */
  private HistoryFloor.@Nullable Point findFirstPoint(long limitIndex) {
    HistoryFloor.Point point = null;
    long firstIndex = Math.max(floor.getIndex() + 1, journal.getFirstIndex());
    for (long index = firstIndex; point == null && index <= limitIndex; index++) {
      point = floor.readPoint(index);
    }
    return point;
  }

  private long sumPassedBytes(HistoryFloor.Point point, long maxBytes) {
    long overheadBytes = 0;
    for (SegmentUsage segment : segments.listSegmentsAfter(floor.getIndex())) {
      if (segment.journalEnd > point.index()) {
        break;
      }
      overheadBytes += segment.getFreeableBytes();
    }
    return overheadBytes + ledger.sumReadableBytes(point.delivered(), maxBytes);
  }
}
