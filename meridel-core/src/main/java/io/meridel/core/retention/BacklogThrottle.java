package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.Context;

/** Pauses backlog while it would take the log space that sends and live batches need. */
final class BacklogThrottle {
  /** The space that backlog leaves to live traffic while space is being freed. */
  private static final double SEND_ROOM_SHARES = 0.75;

  /** The time in which the sends that were accepted before the log became full are stored. */
  private static final long SEND_DRAIN_DURATION = 3 * SECOND / 10;

  /** Freeing may itself wait for backlog, so after a pause this long it flows in intervals. */
  private static final long PERIOD = SECOND / 2;

  private static final long OPEN_DURATION = SECOND / 20;

  private final Context context;
  private final Budget budget;
  private long backlogRoomAt;
  private long acceptingAt;

  BacklogThrottle(Context context, Budget budget) {
    this.context = context;
    this.budget = budget;
  }

  /** Follows a search for space, before the budget decides whether the log is full. */
  void sampleRoom() {
    backlogRoomAt = hasBacklogRoom() ? context.getNow() : backlogRoomAt;
    acceptingAt = budget.isFull() ? acceptingAt : context.getNow();
  }

  boolean hasBacklogRoom() {
    return budget.getRoomBytes() >= SEND_ROOM_SHARES * budget.getShareBytes();
  }

  /**
   * Backlog enters the reserve only when no accepted send needs that. {@code freeing} is whether
   * more space is about to come, and {@code roomAt} is when the log last had room.
   */
  boolean isPaused(boolean freeing, long roomAt) {
    boolean diskFull = context.getLog().isDiskFull();
    if (diskFull || (budget.isFull() && (budget.isMostlyPinned() || !freeing))) {
      return context.getAge(acceptingAt) < SEND_DRAIN_DURATION
          || (freeing && !diskFull && isReserveKeptForLiveBatches() && !isOverdue(roomAt));
    }
    return budget.getRoomBytes() <= 0
        ? !isOverdue(roomAt)
        : freeing && !hasBacklogRoom() && !isOverdue(backlogRoomAt);
  }

  /** Other servers may still take sends, which must not wait here for space to be freed. */
  private boolean isReserveKeptForLiveBatches() {
    return budget.getReplicationRoomBytes() < SEND_ROOM_SHARES * budget.getShareBytes();
  }

  private boolean isOverdue(long pausedAt) {
    return context.getAge(pausedAt) > PERIOD && context.getNow() % PERIOD < OPEN_DURATION;
  }
}
