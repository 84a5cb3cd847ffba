package io.meridel.core.custody;

import io.meridel.core.retention.Custody;
import io.meridel.core.stream.RangeSet;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamTable;
import java.util.function.LongUnaryOperator;

/**
 * Learns again, from other servers' custody records, what a lost disk had recorded of substitutes.
 *
 * <p>If two others have a record, they have relieved this server, which needs the space for its own
 * custody. They cannot rely on it in turn, since a server with a record never releases. If one has,
 * this server logs a record too: after a restart, that shows that the header may name the wrong
 * partner.
 */
final class Substitutions {
  private final StreamTable streams;
  private final Custody custody;

  /** The custody that this server took while it was catching up, and so did not acknowledge. */
  private final RangeSet refetched = new RangeSet();

  private RangeSet recordedOnce = new RangeSet();
  private RangeSet recordedTwice = new RangeSet();

  Substitutions(StreamTable streams, Custody custody) {
    this.streams = streams;
    this.custody = custody;
  }

  void addRefetched(StreamRange range) {
    refetched.add(range);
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
      if (range.lastSequence() <= streams.get(range.stream()).getAcknowledged()) {
        refetched.listOverlaps(range).forEach(this::releaseRange);
      }
    }
    recordedOnce.listRanges().forEach(range -> custody.accept(range, true, () -> {}));
    recordedOnce = new RangeSet();
    recordedTwice = new RangeSet();
  }

  void removePrefixes(LongUnaryOperator prefixByStream) {
    refetched.removePrefixes(prefixByStream);
  }

  private void releaseRange(StreamRange range) {
    recordedOnce.remove(range);
    custody.withdraw(range, true);
  }
}
