package io.meridel.protocol.custody;

import io.meridel.protocol.retention.Custody;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;

/**
 * Learns again, from other servers' custody records, what a lost disk had recorded of substitutes.
 *
 * <p>If two others have a record, they have relieved this server, which needs the space for its own
 * custody. It releases only late arrivals: a copy that an acknowledgement may count is kept until
 * it is stable, whoever else has one. If one other has a record, this server logs one too: after a
 * restart, that shows that the header may name the wrong partner.
 */
final class Substitutions {
  private final Custody custody;

  private RangeSet recordedOnce = new RangeSet();
  private RangeSet recordedTwice = new RangeSet();

  Substitutions(Custody custody) {
    this.custody = custody;
  }

  /** Takes a part of this server's custody. One server's ranges in a round must be disjoint. */
  void addRemoteRecord(StreamRange range) {
    recordedOnce.listOverlaps(range).forEach(recordedTwice::add);
    recordedOnce.add(range);
  }

  void finishRound() {
    if (recordedOnce.isEmpty()) {
      return;
    }
    for (StreamRange range : recordedOnce.listRanges()) {
      custody.listRecorded(range).forEach(recordedOnce::remove);
      custody.listRecorded(range).forEach(recordedTwice::remove);
    }
    for (StreamRange range : recordedTwice.listRanges()) {
      custody.listLateArrivals(range).forEach(this::releaseRange);
    }
    recordedOnce.listRanges().forEach(range -> custody.accept(range, true, () -> {}));
    recordedOnce = new RangeSet();
    recordedTwice = new RangeSet();
  }

  private void releaseRange(StreamRange range) {
    recordedOnce.remove(range);
    custody.withdraw(range, true);
  }
}
