package io.meridel.protocol.retention;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.runtime.Context;
import io.meridel.storage.Log;

/**
 * Lowers the log's budget to a target in steps, each of which takes only space that is free.
 *
 * <p>So the log is always within its current budget and has its reserve, appends go on, and
 * segments shrink before the old ones must be freed. While the pinned bytes exceed the limit of the
 * target, the budget stays above it and the server refuses sends like any full one.
 */
public final class BudgetAdjuster {
  /** Subscribers have left a large segment by the time that it no longer fits. */
  private static final long STEP_INTERVAL_MICROS = 100 * MILLISECOND;

  private static final int MAX_STEP_DIVISOR = 8;

  private final Context context;
  private final Log log;
  private final Budget budget;
  private final Watermarks watermarks;
  private final SpaceLedger ledger;
  private volatile long targetBytes;
  private long steppedAt;

  public BudgetAdjuster(Context context, Budget budget, SpaceLedger ledger) {
    this.context = context;
    this.log = context.getLog();
    this.budget = budget;
    this.watermarks = new Watermarks(budget);
    this.ledger = ledger;
    this.targetBytes = log.getBudgetBytes();
  }

  /** Returns the budget that the cluster file or an operator has set. Thread-safe. */
  public long getTargetBytes() {
    return targetBytes;
  }

  /** Returns whether the budget is above its target. Each step may then make the log full. */
  public boolean isLowering() {
    return log.getBudgetBytes() > targetBytes;
  }

  public void setTargetBytes(long budgetBytes) {
    targetBytes = budgetBytes;
    log.setBudgetBytes(Math.max(budgetBytes, log.getBudgetBytes()));
  }

  public void completeRecovery() {
    restoreTargetBytes(targetBytes);
  }

  /** Sets the target at a start. The steps begin at the size of the data directory. */
  public void restoreTargetBytes(long budgetBytes) {
    targetBytes = budgetBytes;
    long usedBytes = log.getUsedBytes();
    log.setBudgetBytes(
        usedBytes > budgetBytes ? usedBytes + usedBytes / MAX_STEP_DIVISOR : budgetBytes);
  }

  public void tick() {
    long currentBytes = log.getBudgetBytes();
    if (currentBytes == targetBytes
        || context.getAge(steppedAt) < STEP_INTERVAL_MICROS
        || !ledger.hasCountedAllSegments()
        || isWaitingForCleaning()) {
      return;
    }
    steppedAt = context.getNow();
    long stepBytes =
        Math.min(
            Math.min(currentBytes / MAX_STEP_DIVISOR, budget.getFreeBytes() / 2),
            budget.getLimitBytes() - budget.getPinnedBytes() + budget.getUnitBytes() / 4);
    if (stepBytes >= budget.getUnitBytes() / 4) {
      log.setBudgetBytes(Math.max(targetBytes, currentBytes - stepBytes));
    }
  }

  /** Above the minimum of free bytes, the floor does not pass the end of a very large segment. */
  private boolean isWaitingForCleaning() {
    return budget.getFreeBytes()
        < Math.min(watermarks.getHeadroomBytes() / 3, watermarks.getMinFreeBytes());
  }
}
