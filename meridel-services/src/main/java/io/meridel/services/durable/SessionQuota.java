package io.meridel.services.durable;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.storage.Log;

/**
 * The part of the budget for the spill files of persistent sessions. While such a session exists,
 * the unused part is <em>reserved</em>: it lowers the limit for sends, so that a full log still has
 * the whole quota beside the reserve that a merge passes through.
 */
final class SessionQuota {
  private static final int BUDGET_DIVISOR = 8;

  private final Context context;
  private final DurablePins pins;
  private final LogSpace space;

  /** The used and the reserved bytes. It grows only into free space, and is -1 at a start. */
  private long guaranteedBytes = -1;

  private long usedBytes;
  private long countedAtMicros = Long.MIN_VALUE / 2;

  SessionQuota(Context context, DurablePins pins, LogSpace space) {
    this.context = context;
    this.pins = pins;
    this.space = space;
  }

  /** Returns the bytes beyond which a session is given up. */
  long getLimitBytes() {
    Log log = context.getLog();
    return space.isFullAtTargetBudget()
        ? Math.min(getQuotaBytes(), guaranteedBytes + log.getNominalSegmentBytes())
        : getQuotaBytes();
  }

  void updateReservation(boolean hasPersistentSessions) {
    if (context.getAge(countedAtMicros) >= Timing.RETRY_INTERVAL_MICROS) {
      countedAtMicros = context.getNow();
      usedBytes = pins.countSessionBytes();
    }
    long freeBytes = space.getUnreservedBytes();
    if (guaranteedBytes < 0 || freeBytes > 0 || !space.isFullAtTargetBudget()) {
      guaranteedBytes = Math.max(guaranteedBytes, usedBytes + Math.max(0, freeBytes));
    }
    guaranteedBytes =
        Math.min(guaranteedBytes, hasPersistentSessions ? getQuotaBytes() : usedBytes);
    space.reserveSessionBytes(Math.max(0, guaranteedBytes - usedBytes));
  }

  private long getQuotaBytes() {
    return context.getLog().getBudgetBytes() / BUDGET_DIVISOR;
  }
}
