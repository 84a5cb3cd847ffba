package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import io.meridel.wire.Tag;

/** A frame with which site peers keep history for each other's subscribers. */
public sealed interface RetentionFrame extends PeerFrame {
  /** The {@code cursor} of the sender's slowest subscriber, if the lease is {@code active}. */
  @Tag(90)
  record HistoryLease(boolean active, Frontier cursor) implements RetentionFrame {}

  /** Asks for a current {@link HistoryLease}. */
  @Tag(91)
  record HistoryLeaseQuery() implements RetentionFrame {}
}
