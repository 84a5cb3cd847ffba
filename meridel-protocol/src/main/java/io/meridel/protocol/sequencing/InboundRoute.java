package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Peer;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs that one accepting server forwards in one epoch. A run is admitted, in order, once the
 * sequencer has received all of its dependencies, so that no other producer ever waits behind it
 * for data that this site lacks.
 */
final class InboundRoute {
  private final StreamTable streams;
  private final Peer sender;
  private final long senderEpoch;
  private final long epoch;
  private final StreamWriter writer;
  private final ArrayDeque<SequencingFrame.Forward> waiting = new ArrayDeque<>();
  private final List<Submission.Receipt> receipts = new ArrayList<>();
  private Frontier dependencies = Frontier.EMPTY;
  private long nextIndex;
  private long nextStoredIndex;
  private boolean closed;

  InboundRoute(StreamTable streams, Peer sender, long epoch, StreamWriter writer) {
    this.streams = streams;
    this.sender = sender;
    this.senderEpoch = sender.getEpoch();
    this.epoch = epoch;
    this.writer = writer;
  }

  /** Queues a run. Returns false if it does not continue this route. */
  boolean offer(SequencingFrame.Forward forward) {
    if (closed || forward.epoch() != epoch || forward.index() != nextIndex) {
      return false;
    }
    nextIndex++;
    forward.block().retain();
    waiting.add(forward);
    return true;
  }

  void runCycle() {
    sendReceipts();
    while (!waiting.isEmpty() && hasReceived(waiting.element().dependencies())) {
      SequencingFrame.Forward forward = waiting.remove();
      if (!forward.dependencies().isEmpty()) {
        dependencies = forward.dependencies();
      }
      writer.append(
          new Submission(
              forward.run(),
              forward.user(),
              forward.controlRecords(),
              forward.block(),
              this::addReceipt),
          dependencies,
          epoch);
      forward.block().release();
    }
  }

  /** Returns false once the route is closed. */
  boolean tick() {
    if (!closed && (writer.isClosed() || sender.getEpoch() != senderEpoch)) {
      reject();
    }
    return !closed;
  }

  /** Closes the route, and tells the sender. */
  void reject() {
    sender.send(new SequencingFrame.ForwardRejected(epoch));
    close();
  }

  void close() {
    closed = true;
    writer.discardRoute(epoch);
    waiting.forEach(forward -> forward.block().release());
    waiting.clear();
  }

  private boolean hasReceived(Frontier closedFrontier) {
    return closedFrontier.isEmpty()
        || streams.covers(StreamState::getReceived, streams.expandUndelivered(closedFrontier));
  }

  private void addReceipt(Submission.Receipt receipt) {
    if (!receipts.isEmpty()) {
      Submission.Receipt first = receipts.getFirst();
      if (first.stream() != receipt.stream()
          || !first.dependencies().equals(receipt.dependencies())
          || !first.storedOn().equals(receipt.storedOn())) {
        sendReceipts();
      }
    }
    receipts.add(receipt);
  }

  private void sendReceipts() {
    if (!receipts.isEmpty()) {
      Submission.Receipt first = receipts.getFirst();
      sender.send(
          new SequencingFrame.ForwardStored(
              epoch,
              nextStoredIndex,
              first.stream(),
              first.dependencies(),
              first.storedOn(),
              receipts.stream().map(Submission.Receipt::streamSequence).toList()));
      nextStoredIndex += receipts.size();
      receipts.clear();
    }
  }
}
