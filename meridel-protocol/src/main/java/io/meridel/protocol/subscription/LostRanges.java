package io.meridel.protocol.subscription;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.LostRange;
import java.util.ArrayList;
import java.util.List;

/** Extracts the losses that subscribers are told of. */
public final class LostRanges {
  private LostRanges() {}

  /**
   * Returns what a cursor covers once its reader has been told of the losses in {@code batch}.
   * Covering lost messages is not enough: the reader may have got them from a server that no longer
   * has them.
   */
  static Frontier getNoticePosition(DeliveredBatch batch) {
    Frontier end = Frontier.of(batch.stream(), batch.lastSequence());
    return batch.isLoss()
            && batch.controlRecords().getFirst() instanceof ControlRecord.LostStreamRange range
        ? end.join(range.declaration())
        : end;
  }

  /**
   * Returns the losses that {@code batch} reports to a reader who has its stream up to {@code
   * coveredSequence}.
   */
  public static List<LostRange> listRanges(DeliveredBatch batch, long coveredSequence) {
    if (batch.controlRecords().isEmpty() || coveredSequence >= batch.lastSequence()) {
      return List.of();
    }
    List<LostRange> ranges = new ArrayList<>();
    for (ControlRecord record : batch.controlRecords()) {
      if (record instanceof ControlRecord.LostStreamRange range && batch.isLoss()) {
        ranges.add(
            new LostRange(
                LostRange.Kind.STREAM,
                Ids.format(range.stream()),
                Math.max(range.firstSequence(), coveredSequence + 1),
                range.lastSequence()));
      } else if (record instanceof ControlRecord.LostProducerRange range) {
        ranges.add(
            new LostRange(
                LostRange.Kind.PRODUCER,
                range.producer().toString(),
                range.firstSequence(),
                range.lastSequence()));
      }
    }
    return List.copyOf(ranges);
  }
}
