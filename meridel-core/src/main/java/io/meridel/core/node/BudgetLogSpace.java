package io.meridel.core.node;

import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.BudgetAdjuster;
import io.meridel.protocol.retention.SegmentTable;
import io.meridel.services.durable.LogSpace;

/** Answers the questions of durable subscriptions from the log's byte counters. */
record BudgetLogSpace(Budget budget, BudgetAdjuster adjuster, SegmentTable segments)
    implements LogSpace {
  @Override
  public long getPinnedBytes() {
    return budget.getPinnedBytes();
  }

  @Override
  public long getBytesAfterPin() {
    return segments.getBytesAfterPin();
  }

  @Override
  public boolean isFull() {
    return budget.isFull() || !budget.hasFreeSpace();
  }

  @Override
  public boolean isFullAtTargetBudget() {
    return budget.isFull() && !adjuster.isLowering();
  }

  @Override
  public boolean hasFreeSpace() {
    return budget.hasFreeSpace();
  }

  @Override
  public boolean canWriteState() {
    return budget.canPublishState();
  }

  @Override
  public long getPinnableBytes() {
    return budget.getLimitBytes() - budget.getPinnedBytes();
  }

  @Override
  public long getUnreservedBytes() {
    return budget.getUnreservedBytes();
  }

  @Override
  public void reserveSessionBytes(long byteCount) {
    budget.setSessionReserveBytes(byteCount);
  }
}
