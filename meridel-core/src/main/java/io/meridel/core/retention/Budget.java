package io.meridel.core.retention;

import io.meridel.core.log.Log;
import io.meridel.wire.RefusalReason;

/** Divides the log's free space between new sends and the reserve for replication. */
public final class Budget {
  private static final int RESERVE_DIVISOR = 8;
  private static final long JOURNAL_MARGIN_BYTES = 1 << 20;

  private final Log log;

  public Budget(Log log) {
    this.log = log;
  }

  /** Returns whether there is room outside the reserve. */
  public boolean hasRoom() {
    return !log.isDiskFull() && log.getAppendableBytes() > log.getBudgetBytes() / RESERVE_DIVISOR;
  }

  /** Returns whether a batch fits into the reserve and leaves room for journal records. */
  public boolean hasReserve(int batchBytes) {
    return log.getAppendableBytes() > batchBytes + JOURNAL_MARGIN_BYTES;
  }

  /** Returns the reason for refusing sends while there is no room. */
  public RefusalReason getRefusalReason() {
    return log.isDiskFull() ? RefusalReason.DISK_FULL : RefusalReason.BUDGET_FULL;
  }

  /** Returns the bytes that cannot be freed. */
  public long getPinnedBytes() {
    return log.getUsedBytes();
  }

  /** Returns the unpinned share of the budget in thousandths, or 0 if there is no room. */
  public int getFreePermille() {
    return hasRoom()
        ? Math.clamp(1000 - 1000 * getPinnedBytes() / log.getBudgetBytes(), 1, 1000)
        : 0;
  }
}
