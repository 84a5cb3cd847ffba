package io.meridel.protocol.subscription;

import io.meridel.protocol.runtime.Context;

/** The subscriptions of this server, as far as the history floor depends on them. */
public interface HistoryReaders {
  /** A subscriber that has made no progress for this long no longer stops the history floor. */
  long STALL_TIMEOUT_MICROS = 30 * Context.SECOND;

  /** Returns the lowest journal index that one needs that has not stalled, or the maximum. */
  long findProtectedIndex();

  /** Returns whether one follows the deliveries, and needs nothing up to {@code journalIndex}. */
  boolean hasLiveReaderAfter(long journalIndex);
}
