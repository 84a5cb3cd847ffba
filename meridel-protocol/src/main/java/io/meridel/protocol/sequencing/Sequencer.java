package io.meridel.protocol.sequencing;

import io.meridel.protocol.BatchEncoder;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.replication.Replicator;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.stream.Stripes;
import io.meridel.protocol.view.CurrentView;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.CustodyFrame;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Owns this server's stream writers, and admits the runs that other servers forward to it. */
public final class Sequencer {

  private interface WriterFactory {
    StreamWriter createWriter(boolean sideStream, int stripeIndex);
  }

  private record RouteKey(Peer sender, int routerIndex) {}

  private final Context context;
  private final Links links;
  private final StreamTable streams;
  private final Custody custody;
  private final Replicator replicator;
  private final WriterFactory writerFactory;
  private final SideStreams sideStreams;
  private final Map<Long, InboundHeldRoute> heldRoutesBySender = new HashMap<>();
  private final Map<RouteKey, InboundRoute> routes = new LinkedHashMap<>();
  private final List<StreamWriter> sharedWriters = new ArrayList<>();

  public Sequencer(
      Context context,
      Roster roster,
      Links links,
      StreamTable streams,
      CurrentView view,
      Budget budget,
      Custody custody,
      Replicator replicator,
      BatchEncoder encoder,
      Admission admission) {
    this.context = context;
    this.links = links;
    this.streams = streams;
    this.custody = custody;
    this.replicator = replicator;
    this.writerFactory =
        (sideStream, stripeIndex) ->
            new StreamWriter(
                context,
                roster,
                links,
                streams,
                view,
                budget,
                custody,
                replicator,
                encoder,
                sideStream,
                stripeIndex);
    this.sideStreams =
        new SideStreams(
            context, streams, admission, index -> writerFactory.createWriter(true, index));
    for (int index = 0; index < Stripes.MAX_COUNT; index++) {
      sharedWriters.add(writerFactory.createWriter(false, index));
    }

    replicator.setCopyListener(
        (server, stream, durable) ->
            withTracker(stream, tracker -> tracker.onCopy(server, durable)));
  }

  /** Returns whether this server has sealed a batch of its shared stream lately. */
  public boolean isActive() {
    return sharedWriters.stream().anyMatch(StreamWriter::isActive);
  }

  /** Returns whether this server may still append to {@code stream}. */
  public boolean isWriting(long stream) {
    StreamWriter writer = findWriter(stream);
    return writer != null && !writer.isClosed();
  }

  /**
   * Stops writing {@code stream} if {@code sequence} is unacknowledged. Its runs are sent again.
   */
  public void closeIfUnacknowledged(long stream, long sequence) {
    StreamWriter writer = findWriter(stream);
    if (writer != null && writer.getTracker().getAcknowledgedSequence() < sequence) {
      writer.close();
    }
  }

  public void onForward(Peer sender, SequencingFrame.Forward forward) {
    RouteKey key =
        new RouteKey(sender, Math.floorMod(forward.routerIndex(), Router.FENCED_INDEX + 1));
    InboundRoute route = routes.get(key);
    if (forward.index() == 0
        && !(key.routerIndex() == Router.FENCED_INDEX && sender.isFenced(forward.echoMicros()))) {
      if (route != null) {
        route.close();
      }
      route = new InboundRoute(streams, sender, forward.epoch(), getSharedWriter(0));
      routes.put(key, route);
    }
    if (route == null || !route.offer(forward)) {
      sender.send(new SequencingFrame.ForwardRejected(forward.epoch()));
    }
  }

  /**
   * Rejects the runs of fenced producers that {@code server} has sent so far, and that are not in a
   * batch. It sends those again whose fence confirms them.
   */
  public void fenceRuns(long server) {
    Peer sender = links.find(server);
    if (sender != null) {
      sender.fence();
      InboundRoute route = routes.remove(new RouteKey(sender, Router.FENCED_INDEX));
      if (route != null) {
        route.reject();
      }
    }
  }

  /** Takes a held run from {@code sender}, which may be this server. */
  public void onForwardHeld(
      long sender, SequencingFrame.ForwardHeld forward, Consumer<SequencingFrame> replyChannel) {
    if (forward.index() == 0) {
      InboundHeldRoute replaced =
          heldRoutesBySender.put(
              sender, new InboundHeldRoute(forward.epoch(), links.find(sender), replyChannel));
      if (replaced != null) {
        replaced.close();
      }
    }
    InboundHeldRoute route = heldRoutesBySender.get(sender);
    if (route == null || !route.isContinuedBy(forward)) {
      replyChannel.accept(new SequencingFrame.ForwardRejected(forward.epoch()));
      return;
    }
    HeldRuns runs = route.accept(forward, context.getNow());
    if (runs != null) {
      sideStreams.add(runs, route);
    }
  }

  public void onCustodyRequest(Peer sequencer, CustodyFrame.CustodyRequest request) {
    replicator.onAvailable(Frontier.of(request.stream(), request.lastSequence()));
    custody.accept(
        new StreamRange(request.stream(), request.firstSequence(), request.lastSequence()),
        request.withdrawable(),
        () ->
            sequencer.send(
                new CustodyFrame.CustodyGrant(
                    request.stream(), request.firstSequence(), request.lastSequence())));
  }

  public void onCustodyGrant(Peer custodian, CustodyFrame.CustodyGrant grant) {
    replicator.recordSecondCopy(custodian, grant.stream(), grant.lastSequence());
    withTracker(
        grant.stream(),
        tracker -> tracker.onGrant(custodian.getId(), grant.firstSequence(), grant.lastSequence()));
  }

  public void runCycle() {
    routes.values().forEach(InboundRoute::runCycle);
    sharedWriters.forEach(StreamWriter::runCycle);
    sideStreams.runCycle();
  }

  public void tick() {
    sharedWriters.forEach(StreamWriter::tick);
    sideStreams.tick();
    heldRoutesBySender.values().removeIf(route -> !route.tick(context.getNow()));
    routes.values().removeIf(route -> !route.tick());
  }

  /** Ends the held route from {@code sender}, whose frames may be lost. */
  void rejectHeldRoute(Peer sender) {
    InboundHeldRoute route = heldRoutesBySender.remove(sender.getId());
    if (route != null) {
      route.reject();
    }
  }

  StreamWriter getSharedWriter(int stripeIndex) {
    if (sharedWriters.get(stripeIndex).isClosed()) {
      sharedWriters.set(stripeIndex, writerFactory.createWriter(false, stripeIndex));
    }
    return sharedWriters.get(stripeIndex);
  }

  /** Counts the side streams of all sequencers that are held here. */
  int countHeldSideStreams() {
    return sideStreams.countHeld();
  }

  SideStreams getSideStreams() {
    return sideStreams;
  }

  private void withTracker(long stream, Consumer<AcknowledgementTracker> action) {
    StreamWriter writer = findWriter(stream);
    if (writer != null) {
      action.accept(writer.getTracker());
    }
  }

  private @Nullable StreamWriter findWriter(long stream) {
    for (StreamWriter writer : sharedWriters) {
      if (writer.getTracker().getStream() == stream) {
        return writer;
      }
    }
    return sideStreams.findWriter(stream);
  }
}
