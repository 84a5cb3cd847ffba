package io.meridel.protocol.retention;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;

/**
 * Counts the history of a reading subscriber as pinned, from when it stops the history floor until
 * it is back within the history that is always kept. So sends wait or are refused while the reserve
 * is still free for those in flight.
 */
public final class ReaderPin {
  /** A pin that rises frees some space at each step. */
  private static final long MAX_UNBLOCKED_MICROS = Timing.REFRESH_INTERVAL_MICROS / 2;

  private final Context context;
  private final Journal journal;
  private final SegmentTable segments;
  private final Budget budget;
  private final HistoryLeases leases;
  private long index = Long.MAX_VALUE;

  /** The index one segment ahead of the subscriber, and the time at which it was set. */
  private long targetIndex;

  private long targetSetAtMicros;

  private long fullUntilMicros;
  private long blockedSinceMicros;
  private long blockedUntilMicros;

  public ReaderPin(
      Context context,
      Journal journal,
      SegmentTable segments,
      Budget budget,
      HistoryLeases leases) {
    this.context = context;
    this.journal = journal;
    this.segments = segments;
    this.budget = budget;
    this.leases = leases;
  }

  /** Returns the first pinned journal index, or the maximum. */
  public long getIndex() {
    return index;
  }

  /** Returns whether the subscriber reads a segment a second, so that sends wait for it. */
  public boolean isAdvancing() {
    return context.getAge(targetSetAtMicros) < Timing.REFRESH_INTERVAL_MICROS;
  }

  /** Returns whether the history of subscribers has kept backlog out of the log for a second. */
  public boolean isBlockingLog() {
    return context.getNow() < blockedUntilMicros
        && blockedUntilMicros - MAX_UNBLOCKED_MICROS - blockedSinceMicros
            >= Timing.REFRESH_INTERVAL_MICROS;
  }

  /** {@code missingBytes} is the free space that cleaning lacks. */
  public void tick(long missingBytes) {
    updateIndex(missingBytes);
    boolean pinning =
        index != Long.MAX_VALUE || budget.getSubscriptionBytes() > budget.getLimitBytes() / 2;
    boolean full = pinning && !budget.hasFreeSpace();
    fullUntilMicros = full ? context.getNow() + MAX_UNBLOCKED_MICROS : fullUntilMicros;
    leases.updateStall(
        context.getNow() < fullUntilMicros,
        index == Long.MAX_VALUE ? journal.getFirstIndex() : index);
    if (full || leases.isPausingBacklog()) {
      if (context.getNow() >= blockedUntilMicros) {
        blockedSinceMicros = context.getNow();
      }
      blockedUntilMicros = context.getNow() + MAX_UNBLOCKED_MICROS;
    }
  }

  private void updateIndex(long missingBytes) {
    boolean pinned = index != Long.MAX_VALUE;
    if (!pinned && missingBytes <= 0) {
      return;
    }
    long readerIndex = leases.findProtectedIndex();
    long minHistoryBytes = new Watermarks(budget).getMinHistoryBytes();
    boolean needed =
        (pinned || readerIndex <= segments.findBoundary(journal.getFirstIndex(), 0))
            && segments.findBoundary(readerIndex, minHistoryBytes) != Long.MAX_VALUE;
    index = needed ? readerIndex : Long.MAX_VALUE;
    if (needed && (!pinned || index >= targetIndex)) {
      targetIndex = segments.findBoundary(index, -1);
      targetSetAtMicros = context.getNow();
    }
  }
}
