package io.meridel.wire.peer;

import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame that restores damaged, released or trimmed data. */
public sealed interface RepairFrame extends PeerFrame {
  /** Asks for the first batches of a range that the sender has lost or released. */
  @Tag(30)
  record RangeRequest(long stream, long firstSequence, long lastSequence) implements RepairFrame {}

  /**
   * One batch in answer to a {@link RangeRequest}.
   *
   * @param hasNext whether the sender also has the range's next batch
   */
  @Tag(31)
  record RangeBatch(boolean endsReply, boolean hasNext, Batch batch) implements RepairFrame {
    @Override
    public SharedBuffer getAttachment() {
      return batch.bytes();
    }

    @Override
    public long getOrderingKey() {
      return batch.header().stream();
    }
  }

  /** Asks who has trimmed {@code sequence}. With {@code relay} the receiver also asks its site. */
  @Tag(32)
  record BaselineQuery(long stream, long sequence, long requester, boolean relay)
      implements RepairFrame {}

  /** The sender has trimmed {@code sequence}, and its baseline {@code checkpoint} covers it. */
  @Tag(33)
  record BaselineOffer(long stream, long sequence, long checkpoint) implements RepairFrame {}

  /**
   * Asks for the next page of a baseline: its state, then its archived streams, then its marks.
   *
   * @param afterStream the last archived stream of the earlier pages, or none
   * @param afterProducer the last producer of the previous page, or empty
   */
  @Tag(34)
  record BaselineRequest(
      long requestId,
      long checkpoint,
      int stateOffset,
      long afterStream,
      List<ProducerId> afterProducer)
      implements RepairFrame {}

  /**
   * A page with a part of the state, archived streams or marks. An empty page ends the baseline.
   */
  @Tag(35)
  @SuppressWarnings("ArrayRecordComponent")
  record BaselinePage(
      long requestId, byte[] statePart, List<byte[]> streams, List<BaselineMark> marks)
      implements RepairFrame {}

  /** Asks what a server with an empty log must deliver to have caught up with the receiver. */
  @Tag(104)
  record CatchUpQuery(long queryId) implements RepairFrame {}

  /** Answers a {@link CatchUpQuery}. */
  @Tag(105)
  record CatchUpAnswer(long queryId, Frontier delivered) implements RepairFrame {}

  /** The highest sequence number of a producer that a baseline covers. */
  record BaselineMark(ProducerId producer, long sequence) {}
}
