package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame of an operator's command. */
public sealed interface AdminFrame extends PeerFrame {
  /** Asks how the receiver's drain stands, and with {@code start} begins it. */
  @Tag(50)
  record DrainQuery(long queryId, List<Long> leavingServers, boolean start) implements AdminFrame {}

  /** {@code done}: no message depends on the copies of the query's leaving servers. */
  @Tag(51)
  record DrainProgress(
      long queryId, boolean done, long transferredBytes, long remainingBytes, String blockReason)
      implements AdminFrame {}

  /** Asks what the receiver has of {@code stream} or, if that is none, of {@code producer}. */
  @Tag(52)
  record LossQuery(long queryId, long stream, ProducerId producer, long firstSequence)
      implements AdminFrame {}

  /**
   * Answers a {@link LossQuery}.
   *
   * @param storedSequence the lowest queried sequence number that the sender can provide
   * @param writing whether the sender may still append to the stream
   * @param rosterChanges those that the sender has delivered, which may follow the lost messages
   */
  @Tag(53)
  record LossAnswer(
      long queryId,
      long storedSequence,
      long received,
      boolean writing,
      Frontier opening,
      List<ControlRecord> rosterChanges)
      implements AdminFrame {
    public static final long NOT_STORED = Long.MAX_VALUE;
  }
}
