package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.Tag;
import java.util.List;

/** A frame between an accepting server and a sequencer. */
public sealed interface SequencingFrame extends PeerFrame {
  /**
   * One run from an accepting server to a sequencer. Indexes are consecutive from 0 in an epoch.
   *
   * @param routerIndex which of the sender's routes this is; a new epoch replaces only that one
   * @param dependencies those of this run and the epoch's later runs; empty if unchanged
   */
  @Tag(13)
  record Forward(
      int routerIndex,
      long epoch,
      long index,
      Frontier dependencies,
      ProducerRun run,
      List<ControlRecord> controlRecords,
      SharedBuffer block)
      implements SequencingFrame {
    @Override
    public SharedBuffer getAttachment() {
      return block;
    }
  }

  /** The runs from {@code firstIndex} on are on two disks, at the given stream sequence numbers. */
  @Tag(14)
  record ForwardStored(
      long epoch,
      long firstIndex,
      long stream,
      Frontier dependencies,
      List<String> storedOn,
      List<Long> streamSequences)
      implements SequencingFrame {}

  /** The sequencer appends no more runs of this epoch. */
  @Tag(15)
  record ForwardRejected(long epoch) implements SequencingFrame {}
}
