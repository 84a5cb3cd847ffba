package io.meridel.protocol.retention;

/**
 * Divides the unpinned part of {@code budget} between history, third copies and free space. As the
 * free bytes fall, they pass the headroom, the low watermark and the margin of live traffic.
 */
record Watermarks(Budget budget) {
  private static final int MIN_HEADROOM_UNITS = 4;
  private static final int MAX_HEADROOM_UNITS = 32;

  /** Returns the history that is always kept: half of the unpinned budget. */
  long getMinHistoryBytes() {
    long unpinnedBytes = budget.getUnpinnedBytes();
    return Math.max(0, Math.min(unpinnedBytes / 2, unpinnedBytes - budget.getWorkingBytes()));
  }

  /** Third copies guard against losing both custodians while some server lacks the batch. */
  long getThirdCopyQuotaBytes() {
    return budget.isRosterInView() ? 0 : budget.getPinnableBytes() / 2;
  }

  /** Returns the free bytes that cleaning maintains, so that appends do not wait for it. */
  long getHeadroomBytes() {
    return Math.clamp(
        (budget.getUnpinnedBytes() - budget.getThirdCopyBytes()) * 3 / 10,
        getMinHeadroomBytes(),
        MAX_HEADROOM_UNITS * budget.getUnitBytes());
  }

  /** Returns the free bytes at or below which cleaning may copy more than it frees. */
  long getLowWatermarkBytes() {
    return Math.max(getMinHeadroomBytes(), getHeadroomBytes() * 2 / 5);
  }

  /** Returns the free bytes that backlog leaves to live traffic and to concurrent copies. */
  long getLiveMarginBytes() {
    long headroomBytes = getHeadroomBytes();
    return Math.clamp(
        (headroomBytes - getMinHeadroomBytes()) * 2 / 3,
        budget.getUnitBytes() / 2,
        Math.max(3 * budget.getUnitBytes(), headroomBytes / 4));
  }

  /** Returns the free bytes at or below which a batch may have to wait. */
  long getMinFreeBytes() {
    return getLiveMarginBytes() + budget.getMaxBatchBytes() * 9 / 8;
  }

  boolean hasBacklogSpace(long batchBytes) {
    return budget.getFreeBytes() > batchBytes + getLiveMarginBytes();
  }

  private long getMinHeadroomBytes() {
    return MIN_HEADROOM_UNITS * budget.getUnitBytes();
  }
}
