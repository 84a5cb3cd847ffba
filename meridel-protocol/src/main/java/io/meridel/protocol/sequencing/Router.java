package io.meridel.protocol.sequencing;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.LoadSignals;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the runs of some of this server's producers to one shared stream at a time, without
 * waiting for a view.
 *
 * <p>A planned change of sequencer first lets the outstanding runs finish. After a failure the
 * epoch changes, and the sessions submit their unacknowledged runs again. Those are stored twice,
 * so lateness is no failure: a sequencer fails when its link does, or when it makes no progress
 * although the rest of the view does.
 *
 * <p>A run completes when this server has received its batch and that batch's past, so that later
 * runs can follow it wherever a split falls. Until then a failure treats it as unacknowledged.
 */
final class Router {
  /** A planned change of stream waits this long for arrivals, and then resends those runs. */
  private static final long MAX_DRAIN_WAIT_MICROS = 500 * Context.MILLISECOND;

  /** The index of the router for fenced producers, which follows those of the stripes. */
  static final int FENCED_INDEX = Stripes.MAX_COUNT;

  private record Outstanding(
      int byteCount, long submittedAt, Consumer<Submission.Receipt> onStored) {}

  private final int routerIndex;
  private final Context context;
  private final Links links;
  private final Admission admission;
  private final Sequencer sequencer;
  private final SequencerSelector selector;
  private final Runnable onFailure;
  private final ArrayDeque<Outstanding> outstanding = new ArrayDeque<>();
  private final AwaitedArrivals arrivals;
  private long outstandingBytes;
  private long target;
  private int targetStripeIndex;
  private int selectedStripeIndex;
  private @Nullable Peer remote;
  private @Nullable StreamWriter local;
  private long epoch;
  private long nextIndex;
  private Frontier sentDependencies = Frontier.EMPTY;
  private long progressAt;

  private final RouteTimeout timeout = new RouteTimeout();
  private boolean draining;
  private boolean connectionLost;

  Router(
      int routerIndex,
      Context context,
      Links links,
      StreamTable streams,
      Admission admission,
      Sequencer sequencer,
      SequencerSelector selector,
      Runnable onFailure) {
    this.routerIndex = routerIndex;
    this.context = context;
    this.links = links;
    this.arrivals = new AwaitedArrivals(streams);
    this.admission = admission;
    this.sequencer = sequencer;
    this.selector = selector;
    this.onFailure = onFailure;
    connect(routerIndex == FENCED_INDEX ? adaptSelection(selector.select()) : context.getSelfId());
  }

  long getEpoch() {
    return epoch;
  }

  /** Returns whether submissions must wait for a planned change of stream. */
  boolean isDraining() {
    return draining;
  }

  /** Returns the age of the oldest run without an acknowledgement. */
  long getDelayMicros() {
    return outstanding.isEmpty() ? 0 : context.getAge(outstanding.element().submittedAt());
  }

  boolean hasLateArrivals() {
    return arrivals.hasStoredBefore(context.getNow() - MAX_DRAIN_WAIT_MICROS);
  }

  long getOutstandingBytes() {
    return outstandingBytes;
  }

  void submit(Submission submission, Frontier dependencies) {
    if (outstanding.isEmpty()) {
      progressAt = context.getNow();
    }
    outstanding.add(
        new Outstanding(submission.block().size(), context.getNow(), submission.onStored()));
    outstandingBytes += submission.block().size();
    if (remote != null) {
      Frontier changed = dependencies.equals(sentDependencies) ? Frontier.EMPTY : dependencies;
      sentDependencies = dependencies;
      remote.send(
          Lane.LIVE,
          new SequencingFrame.Forward(
              routerIndex,
              epoch,
              nextIndex++,
              routerIndex == FENCED_INDEX ? remote.getPingTimestamp() : 0,
              changed,
              submission.run(),
              submission.user(),
              submission.controlRecords(),
              submission.block()));
    } else if (local != null) {
      long submittedEpoch = epoch;
      local.append(
          new Submission(
              submission.run(),
              submission.user(),
              submission.controlRecords(),
              submission.block(),
              receipt -> {
                if (epoch == submittedEpoch) {
                  complete(receipt);
                  completeReceived();
                }
              }),
          dependencies,
          epoch);
    }
  }

  void onStored(SequencingFrame.ForwardStored stored) {
    if (stored.epoch() != epoch) {
      return;
    }
    if (stored.firstIndex() != nextIndex - outstanding.size()
        || stored.streamSequences().size() > outstanding.size()) {
      fail(false);
      return;
    }
    for (long sequence : stored.streamSequences()) {
      complete(
          new Submission.Receipt(
              stored.stream(), sequence, stored.dependencies(), stored.storedOn()));
    }
    completeReceived();
  }

  void onRejected(SequencingFrame.ForwardRejected rejected) {
    if (rejected.epoch() == epoch) {
      fail(false);
    }
  }

  void onConnectionLost(Peer peer) {
    if (peer.equals(remote)) {
      fail(false);
      connectionLost = peer.equals(remote);
    }
  }

  /** Follows the {@code selected} sequencer, which writes {@code stripeCount} streams. */
  void tick(long selected, int stripeCount) {
    selectedStripeIndex = routerIndex % stripeCount;
    boolean moving = selected != target || selectedStripeIndex != targetStripeIndex;
    boolean stalled =
        !outstanding.isEmpty() && context.getAge(progressAt) > computeTimeoutMicros(moving);
    if ((local != null && local.isClosed()) || (remote != null && !remote.isLive())) {
      fail(false);
    } else if (remote != null
        ? stalled || (connectionLost && !remote.isResponsive())
        : stalled && selected != target) {
      fail(remote != null);
    } else if (moving && isIdle()) {
      connect(selected);
    } else if (moving && outstanding.isEmpty() && hasLateArrivals()) {
      fail(false);
    } else {
      draining = moving;
    }
  }

  /** Completes the stored runs that have arrived here. */
  void completeReceived() {
    if (arrivals.completeReceived() && draining && isIdle()) {
      connect(adaptSelection(selector.select()));
    }
  }

  /** A run in this server's own stream would outlast a cut, and be stored at the heal. */
  long adaptSelection(long selected) {
    return routerIndex == FENCED_INDEX && selected == context.getSelfId()
        ? selector.selectPeer()
        : selected;
  }

  private boolean isIdle() {
    return outstanding.isEmpty() && arrivals.isEmpty();
  }

  private long computeTimeoutMicros(boolean moving) {
    LoadSignals load = context.getLoad();
    long commonDelayMicros = Math.max(load.getMedianLagMicros(), load.getRecentQueueDelayMicros());
    return timeout.computeMicros(commonDelayMicros, !moving);
  }

  private void complete(Submission.Receipt receipt) {
    progressAt = context.getNow();
    timeout.recordAcknowledgement();
    connectionLost = false;
    Outstanding run = outstanding.remove();
    outstandingBytes -= run.byteCount();
    arrivals.add(receipt, context.getNow(), run.onStored());
  }

  private void fail(boolean stalled) {
    if (stalled) {
      timeout.recordTimeout();
      selector.suspect(target);
      if (remote != null && remote.isResponsive() && timeout.hasRepeated()) {
        remote.reconnect();
      }
    }
    boolean resubmit = !isIdle();
    outstanding.clear();
    arrivals.clear();
    outstandingBytes = 0;
    if (local != null) {
      local.discardRoute(epoch);
    }
    connect(adaptSelection(selector.select()));
    if (resubmit) {
      context.logDebug("resending unacknowledged runs to sequencer " + Ids.format(target));
      onFailure.run();
    }
  }

  private void connect(long server) {
    boolean sequencerLost = remote != null && !remote.isResponsive();
    target = server;
    connectionLost = false;
    remote = links.find(server);
    // What the previous sequencer acknowledged may be unreachable now. A remote sequencer stalls on
    // such a dependency, and this server's own writer would put it in front of every producer.
    if (sequencerLost || remote == null || timeout.hasRepeated()) {
      admission.forgetUnreceivedAcknowledgements();
    }
    targetStripeIndex = selectedStripeIndex;
    local = remote == null ? sequencer.getSharedWriter(targetStripeIndex) : null;
    epoch = context.generateId();
    nextIndex = 0;
    sentDependencies = Frontier.EMPTY;
    draining = false;
  }
}
