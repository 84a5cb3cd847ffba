package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.SequencingFrame;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries this server's held runs to a sequencer, so that the producers of a site can share side
 * streams. Unlike on a {@link Router}, groups of runs are acknowledged in any order.
 *
 * <p>Only a side stream's writer knows what its messages wait for. So a route that is in use stays
 * with its sequencer for as long as that can serve it.
 */
final class HeldRouter {

  private static final long MAX_OUTSTANDING_BYTES = 64 << 20;

  /** Each is an entry of all frontiers for a moment after a heal. */
  private static final int MAX_HELD_SIDE_STREAMS = 1024;

  private record Outstanding(
      int byteCount,
      boolean startsGroup,
      boolean startsHolding,
      long sentAt,
      Consumer<Submission.Receipt> onStored) {}

  private final Context context;
  private final Links links;
  private final Sequencer sequencer;
  private final Runnable onFailure;
  private final LinkedHashMap<Long, Outstanding> outstanding = new LinkedHashMap<>();
  private long outstandingBytes;
  private int startingProducerCount;
  private long target;
  private @Nullable Peer remote;
  private long linkEpoch;
  private long epoch;
  private long nextIndex;
  private long usedAt;

  HeldRouter(Context context, Links links, Sequencer sequencer, Runnable onFailure) {
    this.context = context;
    this.links = links;
    this.sequencer = sequencer;
    this.onFailure = onFailure;
    this.target = context.getSelfId();
  }

  /** Returns whether no further producer may start to be held. */
  boolean isAtLimit() {
    return sequencer.countHeldSideStreams() >= MAX_HELD_SIDE_STREAMS;
  }

  /** Returns whether runs may be submitted now. Each producer that starts may need a stream. */
  boolean isOpen(boolean startsHolding) {
    return outstandingBytes < MAX_OUTSTANDING_BYTES
        && (!startsHolding
            || sequencer.countHeldSideStreams() + startingProducerCount < MAX_HELD_SIDE_STREAMS);
  }

  void submit(HeldRuns runs, boolean startsHolding) {
    usedAt = context.getNow();
    if (nextIndex == 0) {
      epoch = context.generateId();
    }
    for (int offset = 0; offset < runs.submissions().size(); offset++) {
      Submission submission = runs.submissions().get(offset);
      Outstanding run =
          new Outstanding(
              submission.block().size(),
              offset == 0,
              offset == 0 && startsHolding,
              usedAt,
              submission.onStored());
      outstanding.put(nextIndex, run);
      countOutstanding(run, 1);
      boolean last = offset == runs.submissions().size() - 1;
      SequencingFrame.ForwardHeld forward =
          new SequencingFrame.ForwardHeld(
              epoch,
              nextIndex++,
              last,
              last ? runs.dependencies() : Frontier.EMPTY,
              last ? runs.missing() : Frontier.EMPTY,
              runs.producerGap(),
              submission.run(),
              submission.user(),
              submission.block());
      if (remote != null) {
        remote.send(Lane.LIVE, forward);
      } else {
        sequencer.onForwardHeld(context.getSelfId(), forward, this::onReply);
      }
    }
  }

  void onReply(SequencingFrame reply) {
    if (reply instanceof SequencingFrame.ForwardStored stored && stored.epoch() == epoch) {
      complete(stored);
    } else if (reply instanceof SequencingFrame.ForwardRejected rejected
        && rejected.epoch() == epoch) {
      connect(target);
    }
  }

  void onConnectionLost(Peer peer) {
    sequencer.rejectHeldRoute(peer);
    if (peer.equals(remote)) {
      connect(target);
    }
  }

  /** {@code selected} is the sequencer of this server's other runs. */
  void tick(long selected) {
    // A route can lose a frame without losing its connection.
    boolean failed =
        (remote != null && remote.getEpoch() != linkEpoch)
            || (!outstanding.isEmpty()
                && context.getAge(outstanding.firstEntry().getValue().sentAt())
                    > Timing.LEASE_DURATION_MICROS);
    if (failed
        || (selected != target
            && (context.getAge(usedAt) > Timing.LEASE_DURATION_MICROS || !isTargetServing()))) {
      connect(selected);
    } else if (remote != null && !outstanding.isEmpty()) {
      remote.requireFastPings();
    }
  }

  private boolean isTargetServing() {
    return links.getServingSiteMembers().contains(target)
        && links.getState(target).freePermille() > 0;
  }

  private void complete(SequencingFrame.ForwardStored stored) {
    Outstanding run = outstanding.get(stored.firstIndex());
    if (run == null || (!run.startsGroup() && outstanding.containsKey(stored.firstIndex() - 1))) {
      connect(target);
      return;
    }
    outstanding.remove(stored.firstIndex());
    countOutstanding(run, -1);
    run.onStored()
        .accept(
            new Submission.Receipt(
                stored.stream(),
                stored.streamSequences().getFirst(),
                stored.dependencies(),
                stored.storedOn()));
  }

  private void countOutstanding(Outstanding run, int sign) {
    outstandingBytes += (long) sign * run.byteCount();
    startingProducerCount += run.startsHolding() ? sign : 0;
  }

  private void connect(long server) {
    target = server;
    remote = links.find(server);
    linkEpoch = remote == null ? 0 : remote.getEpoch();
    epoch = Ids.NONE;
    nextIndex = 0;
    outstandingBytes = 0;
    startingProducerCount = 0;
    if (!outstanding.isEmpty()) {
      outstanding.clear();
      onFailure.run();
    }
  }
}
