package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The held runs that one accepting server, possibly this one, forwards in one epoch. */
final class InboundHeldRoute {

  private final long epoch;
  private final @Nullable Peer sender;
  private final long senderEpoch;
  private final Consumer<SequencingFrame> replyChannel;
  private final List<Submission> incomplete = new ArrayList<>();
  private long nextIndex;
  private long acceptedAt;
  private boolean closed;

  /** {@code sender} is null for this server. */
  InboundHeldRoute(long epoch, @Nullable Peer sender, Consumer<SequencingFrame> replyChannel) {
    this.epoch = epoch;
    this.sender = sender;
    this.senderEpoch = sender == null ? 0 : sender.getEpoch();
    this.replyChannel = replyChannel;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isContinuedBy(SequencingFrame.ForwardHeld forward) {
    return !closed && forward.epoch() == epoch && forward.index() == nextIndex;
  }

  /** Takes the next run and retains its block. Returns its group if it is the last one of that. */
  @Nullable HeldRuns accept(SequencingFrame.ForwardHeld forward, long now) {
    acceptedAt = now;
    long index = nextIndex++;
    forward.block().retain();
    incomplete.add(
        new Submission(
            forward.run(),
            forward.user(),
            List.of(),
            forward.block(),
            receipt -> sendReceipt(index, receipt)));
    if (!forward.endsGroup()) {
      return null;
    }
    HeldRuns runs =
        new HeldRuns(
            List.copyOf(incomplete),
            forward.dependencies(),
            forward.missing(),
            forward.producerGap());
    incomplete.clear();
    return runs;
  }

  /** Returns false once the route is closed. */
  boolean tick(long now) {
    if ((sender != null && sender.getEpoch() != senderEpoch)
        || (!incomplete.isEmpty() && now - acceptedAt > Timing.TRANSFER_TIMEOUT_MICROS)) {
      reject();
    }
    return !closed;
  }

  /** Makes the accepting server send its unacknowledged runs again. */
  void reject() {
    if (!closed) {
      close();
      replyChannel.accept(new SequencingFrame.ForwardRejected(epoch));
    }
  }

  void close() {
    closed = true;
    incomplete.forEach(submission -> submission.block().release());
    incomplete.clear();
  }

  private void sendReceipt(long index, Submission.Receipt receipt) {
    replyChannel.accept(
        new SequencingFrame.ForwardStored(
            epoch,
            index,
            receipt.stream(),
            receipt.dependencies(),
            receipt.storedOn(),
            List.of(receipt.streamSequence())));
  }
}
