package io.meridel.protocol.journal;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;

/**
 * The state of the delivery order between two journal records. Each record stores the position
 * before it, so a reader can start at any record.
 *
 * @param delivered the compact frontier of all earlier deliveries
 * @param viewIndex the index of the record that installed {@code viewId}
 * @param flushingViewId the view of the open flush round, or none
 * @param duplicateEnd one more than the index of the last record with a duplicate, or 0
 */
public record JournalPosition(
    Frontier delivered, long viewId, long viewIndex, long flushingViewId, long duplicateEnd) {
  public static final JournalPosition INITIAL =
      new JournalPosition(Frontier.EMPTY, Ids.NONE, 0, Ids.NONE, 0);
}
