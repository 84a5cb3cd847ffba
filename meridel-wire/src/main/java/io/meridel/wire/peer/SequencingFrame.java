package io.meridel.wire.peer;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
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
   * @param echoMicros on the route of fenced producers, the timestamp of the sequencer's latest
   *     ping, which this frame follows; otherwise 0
   * @param dependencies those of this run and the epoch's later runs; empty if unchanged
   */
  @Tag(13)
  record Forward(
      int routerIndex,
      long epoch,
      long index,
      long echoMicros,
      Frontier dependencies,
      ProducerRun run,
      String user,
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

  /**
   * One run with unreachable predecessors. Indexes are consecutive from 0 in an epoch. A group is
   * consecutive runs of one producer, and its last frame has the frontiers of all of them.
   *
   * @param dependencies the predecessors that the sender has delivered or acknowledged
   * @param missing the other entries of the producer's token
   * @param producerGap whether neither frontier is known to cover the producer's previous message
   */
  @Tag(80)
  record ForwardHeld(
      long epoch,
      long index,
      boolean endsGroup,
      Frontier dependencies,
      Frontier missing,
      boolean producerGap,
      ProducerRun run,
      String user,
      SharedBuffer block)
      implements SequencingFrame {
    @Override
    public SharedBuffer getAttachment() {
      return block;
    }
  }

  /** Asks which messages the receiver can provide, in each stream from {@code nextSequences} on. */
  @Tag(81)
  record PredecessorQuery(long id, Frontier nextSequences, List<ProducerId> producers)
      implements SequencingFrame {}

  /** The prefixes that the sender has delivered or is about to, and its mark of each producer. */
  @Tag(82)
  record PredecessorAnswer(long id, Frontier available, List<Long> marks)
      implements SequencingFrame {}
}
