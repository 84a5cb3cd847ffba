package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Rule;
import io.meridel.protocol.backlog.Backlog;
import io.meridel.protocol.backlog.BatchSink;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.delivery.DeliveryRule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.StreamProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Stores batches, from this server's sequencer, from parents or from the {@link Backlog}, and
 * passes live ones to children.
 */
public final class Replicator {
  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final SyncQueue syncQueue;
  private final Deliverer deliverer;
  private final ReserveGate gate;
  private final Backlog backlog;
  private final Fetcher fetcher;
  private final ReplicationSender replicationSender;
  private final Forwarder forwarder;
  private final SearchResponder searchResponder;
  private final InventorySender inventorySender;
  private final InventoryReceiver inventoryReceiver;
  private final Watches watches;
  private final CustodyPusher custodyPusher;
  private final Set<StreamState> syncedStreams = new LinkedHashSet<>();
  private final Set<StreamState> custodyStreams = new LinkedHashSet<>();
  private final Set<Peer> disconnectedPeers = new LinkedHashSet<>();
  private final Set<StreamState> expandedStreams = new HashSet<>();
  private long expandedSince;
  private long custodianAt;
  private long unsyncedBacklogBytes;

  private CopyListener copyListener = (server, stream, durable) -> {};

  /** Learns which prefix of a stream a server, possibly this one, has synced as a custodian. */
  public interface CopyListener {
    void onCopy(long server, long stream, long durable);
  }

  public Replicator(
      Context context,
      StreamTable streams,
      Links links,
      SyncQueue syncQueue,
      Deliverer deliverer,
      ReserveGate gate,
      CurrentView view) {
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.syncQueue = syncQueue;
    this.deliverer = deliverer;
    this.gate = gate;
    this.backlog =
        new Backlog(context, streams, links, view, syncQueue.getSyncDelay(), new BacklogSink());
    deliverer.setArrivalReasons(backlog::findWaitReason);
    this.fetcher =
        new Fetcher(context, streams, links, gate, deliverer, backlog, this::onRouteChanged);
    this.replicationSender = new ReplicationSender(context, fetcher::getRoute, view, links);
    this.custodyPusher = new CustodyPusher(context, links, replicationSender);
    this.forwarder = new Forwarder(context, links);
    this.searchResponder = new SearchResponder(context, streams, links, fetcher);
    this.inventorySender = new InventorySender(context, links, streams.openChangeFeed(), fetcher);
    this.inventoryReceiver = new InventoryReceiver(links, fetcher::forgetStandby);
    this.watches = new Watches(context, links, streams);
  }

  public Backlog getBacklog() {
    return backlog;
  }

  public void setCopyListener(CopyListener listener) {
    copyListener = listener;
  }

  /** Appends the next batch of a stream that this server writes. */
  public void appendOwn(Batch batch) {
    StreamState stream = streams.get(batch.header().stream());
    append(stream, new ReserveGate.Arrival(batch, false));
    custodyPusher.addBatch(stream, batch.header());
  }

  /** Notes that a reachable server holds the literal frontier {@code available} durably. */
  public void onAvailable(Frontier available) {
    available.forEach((stream, sequence) -> fetcher.request(streams.get(stream), sequence));
  }

  /** Notes that another server has delivered {@code compact}, so two copies of it existed. */
  public void onDeliveredElsewhere(Frontier compact) {
    Frontier delivered = expandOnce(compact);
    onAvailable(delivered);
    delivered.forEach((stream, sequence) -> streams.get(stream).advanceCommitted(sequence));
    if (context.isEnabled(Rule.DELIVERY_ELSEWHERE_PROVES_COPY)) {
      delivered.forEach((stream, sequence) -> streams.get(stream).advanceCopied(sequence, false));
    }
  }

  /** Notes for the delivery rule that {@code peer} has synced a prefix of {@code stream}. */
  public void recordSecondCopy(Peer peer, long stream, long durable) {
    if (links.countsAsSecondCopy(peer)) {
      streams.get(stream).advanceCopied(durable, peer.isLocal());
    }
  }

  public void onFrame(Peer sender, ReplicationFrame frame) {
    if (frame instanceof ReplicationFrame.Transfer) {
      sender.recordBatch();
    }
    if (forwarder.forward(sender, frame)) {
      return;
    }
    switch (frame) {
      case ReplicationFrame.Transfer transfer -> {
        StreamState stream = streams.get(transfer.stream());
        fetcher.onTransfer(stream, sender, transfer, arrival -> receiveLive(stream, arrival));
      }
      case ReplicationFrame.TransferWithProgress progress -> {
        progress.durable().forEach((stream, durable) -> recordSecondCopy(sender, stream, durable));
        onFrame(sender, progress.transfer());
      }
      case ReplicationFrame.Fetch fetch -> onFetch(sender, fetch);
      case ReplicationFrame.Credit credit -> {
        if (!credit.forwarded()) {
          recordCopy(sender, credit.stream(), credit.durable(), credit.custodySequence());
        }
        replicationSender.onCredit(sender, credit);
      }
      case ReplicationFrame.Offer offer -> {
        recordSecondCopy(sender, offer.stream(), offer.durable());
        streams.get(offer.stream()).advanceAcknowledged(offer.acknowledged());
        fetcher.onOffer(sender, offer);
      }
      case ReplicationFrame.Resend resend -> replicationSender.onResend(sender, resend);
      case ReplicationFrame.Cancel cancel -> replicationSender.onCancel(sender, cancel);
      case ReplicationFrame.SessionEnded ended -> {
        fetcher.request(streams.get(ended.stream()), ended.missingSequence());
        fetcher.applyEvent(ended.stream(), fetch -> fetch.onSessionEnded(sender, ended));
      }
      case ReplicationFrame.Locate locate -> searchResponder.onLocate(sender, locate);
      case ReplicationFrame.Referral referral -> searchResponder.onReferral(sender, referral);
      case ReplicationFrame.Holding holding -> onHolding(sender, holding);
      case ReplicationFrame.Synced synced ->
          recordCopy(sender, synced.stream(), synced.durable(), synced.custodySequence());
      case ReplicationFrame.Inventory inventory -> {
        inventoryReceiver.onInventory(sender, inventory);
        WorkCounter.addVisits(inventory.streams().size());
        inventory.streams().forEach(progress -> onProgress(sender, progress));
      }
      case ReplicationFrame.InventoryGap gap -> inventorySender.onGap(sender, gap);
      case ReplicationFrame.Watch watch -> inventorySender.onWatch(sender, watch);
    }
  }

  /**
   * Appends the batches that waited for space, and then backlog. Must precede delivery in a cycle.
   */
  public void admitWaiting() {
    gate.drain(this::admit);
    backlog.appendBatches();
  }

  /**
   * A peer's connections mostly end together, so its requests are repeated once, at the next tick.
   */
  public void onConnectionLost(Peer peer) {
    disconnectedPeers.add(peer);
  }

  /**
   * With {@code allPresent}, the view is the whole roster, so what nobody offers does not exist.
   */
  public void tick(boolean allPresent) {
    disconnectedPeers.forEach(replicationSender::closeAll);
    disconnectedPeers.forEach(forwarder::closeAll);
    disconnectedPeers.forEach(fetcher::restartAll);
    disconnectedPeers.forEach(backlog::onConnectionLost);
    disconnectedPeers.clear();
    deliverer.visitRealDependencies(this::requestAwaited);
    gate.forEachWaiting(
        header -> {
          if (!header.sideStream()
              || streams.get(header.stream()).hasRealDependencies(header.firstSequence())) {
            streams.expandUndelivered(header.dependencies()).forEach(this::requestAwaited);
          }
        });
    fetcher.tick(allPresent);
    fetcher.getLiveFetches().forEach(this::rerouteBlocker);
    backlog.tick();
    replicationSender.tick();
    forwarder.tick();
    custodyPusher.tick();
    inventoryReceiver.tick();
    inventorySender.tick();
    updateWatches();
  }

  /** Reports this cycle's finished syncs to parents, children and sequencers. */
  public void runCycle() {
    for (StreamState stream : syncedStreams) {
      replicationSender.reportSync(stream);
      fetcher.scheduleCredit(stream);
      copyListener.onCopy(context.getSelfId(), stream.getId(), stream.getCustodySequence());
    }
    for (StreamState stream : custodyStreams) {
      Peer sequencer = links.require(stream.getSequencer());
      if (sequencer != null) {
        sequencer.send(
            new ReplicationFrame.Synced(
                stream.getId(), stream.getDurable(), stream.getCustodySequence()));
      }
    }
    syncedStreams.clear();
    custodyStreams.clear();
    backlog.runCycle();
    if (fetcher.runCycle()) {
      updateWatches();
    }
    replicationSender.runCycle();
    inventorySender.runCycle();
  }

  public boolean isGateway() {
    return fetcher.isGateway();
  }

  /** Returns whether a recent batch named this server as a custodian. */
  public boolean isCustodian() {
    return context.getAge(custodianAt) < SECOND;
  }

  /** Returns whether a reachable server has lately offered missing data of {@code stream}. */
  public boolean isOffered(StreamState stream) {
    return fetcher.hasFetch(stream, StreamFetch::isOffered);
  }

  /**
   * Returns false if the next batch of {@code stream} needs a search, and so is not merely late.
   */
  public boolean hasSupplier(StreamState stream) {
    return fetcher.hasFetch(stream, StreamFetch::hasSupplier);
  }

  /**
   * Returns whether a server has released the next batch of {@code stream}, and no holder is found.
   */
  public boolean isReleased(StreamState stream) {
    return fetcher.hasFetch(stream, StreamFetch::isReleased);
  }

  public boolean isRelay() {
    return replicationSender.isSending() || backlog.isSending();
  }

  /**
   * Follows the opening frontier of each undelivered stream once in an interval. Far behind, those
   * are many, and each report of each neighbour implies them all.
   */
  private Frontier expandOnce(Frontier compact) {
    if (context.getAge(expandedSince) >= Timing.RETRY_INTERVAL_MICROS) {
      expandedSince = context.getNow();
      expandedStreams.clear();
    }
    return streams.canExpand(compact)
        ? compact
        : streams.expand(
            compact, stream -> stream.getDeliveryAppended() > 0 || !expandedStreams.add(stream));
  }

  private void updateWatches() {
    watches.update(fetcher.getLiveFetches(), inventorySender.listUnroutedStreams());
  }

  private void onRouteChanged(StreamState stream) {
    replicationSender.sendOffers(stream);
  }

  private void onFetch(Peer child, ReplicationFrame.Fetch fetch) {
    if (fetch.upstream() == Ids.NONE) {
      replicationSender.open(child, streams.get(fetch.stream()), fetch);
    } else {
      forwarder.open(child, fetch);
    }
  }

  private void onProgress(Peer neighbour, StreamProgress progress) {
    StreamState stream = streams.get(progress.stream());
    ServerInfo sequencer =
        stream.getSite().isEmpty() ? links.getRoster().find(progress.sequencer()) : null;
    if (sequencer != null) {
      stream.setOrigin(progress.sequencer(), sequencer.site());
    }
    recordSecondCopy(neighbour, progress.stream(), progress.durable());
    boolean starts = fetcher.onProgress(stream, neighbour, progress);
    if (!neighbour.isLocal() && progress.received() > stream.getReceived()) {
      // This server can now forward a request, and its site's gateway may have no other route.
      inventorySender.onUpstreamProgress(stream, neighbour, progress.received());
      if (starts) {
        inventorySender.announce(stream, true, false);
      }
    }
  }

  private void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    StreamState stream = streams.get(holding.stream());
    if (holding.sequencer() != Ids.NONE) {
      stream.setOrigin(holding.sequencer(), holding.site());
    }
    recordCopy(holder, holding.stream(), holding.durable(), holding.custodySequence());
    if (holding.available()) {
      fetcher.request(stream, holding.received());
    }
    fetcher.applyEvent(holding.stream(), fetch -> fetch.onHolding(holder, holding));
  }

  private void receiveLive(StreamState stream, ReserveGate.Arrival arrival) {
    if (!receive(stream, arrival)) {
      fetcher.suspend(stream, arrival.batch());
    }
  }

  /** Takes the next batch of {@code stream}. Returns false if neither log nor memory has space. */
  private boolean receive(StreamState stream, ReserveGate.Arrival arrival) {
    BatchHeader header = arrival.batch().header();
    requestDependencies(header.dependencies(), header.sideStream());
    if (!gate.hasWaiting(stream) && gate.isAdmissible(stream, arrival)) {
      admit(stream, arrival);
      return true;
    }
    stream.describeOrigin(header);
    streams.advanceKnown(stream, header.computeLastSequence());
    return gate.offer(stream, arrival);
  }

  private void admit(StreamState stream, ReserveGate.Arrival arrival) {
    gate.recordAdmission(stream, arrival);
    append(stream, arrival);
  }

  private void append(StreamState stream, ReserveGate.Arrival arrival) {
    context.getLog().appendBatch(arrival.batch());
    onAppended(stream, Batches.of(arrival.batch()), arrival.backlog());
  }

  /** Notes the next batches of {@code stream}, which are now in the log. */
  private void onAppended(StreamState stream, Batches batches, boolean isBacklog) {
    long lastSequence = batches.getLastSequence();
    int backlogBytes = isBacklog ? batches.sumBytes() : 0;
    if (batches.getFirstSequence() == 1) {
      stream.describe(batches.getHeader(0));
    }
    stream.describe(batches.getHeader(batches.size() - 1));
    streams.advanceReceived(stream, lastSequence);
    StreamFetch fetch = fetcher.activate(stream);
    deliverer.add(stream, batches, isBacklog && !fetch.wasLiveRecently());
    replicationSender.onAppended(stream, batches.getFirstSequence(), isBacklog);
    backlog.onAppended(stream);
    inventorySender.assignVersion(stream);
    // Backlog follows a heal, after which this server may be another site's only source.
    if (fetcher.isIdle(stream) || (isBacklog && fetch.getRequest().getIdleDuration() > SECOND)) {
      inventorySender.announce(stream, !fetch.getRequest().hasLocalParent(), true);
    }
    fetcher.recordAppend(fetch, batches.sumBytes(), isBacklog);
    boolean custodian = namesSelfAbove(batches, isBacklog ? stream.getCommitted() : 0);

    unsyncedBacklogBytes += backlogBytes;
    syncQueue.runWhenDurable(
        () -> {
          unsyncedBacklogBytes -= backlogBytes;
          stream.advanceDurable(lastSequence);
          syncedStreams.add(stream);
          if (custodian) {
            custodyStreams.add(stream);
            custodianAt = context.getNow();
          }
        });
  }

  /** Returns whether a batch that ends above {@code sequence} names this server as a custodian. */
  private boolean namesSelfAbove(Batches batches, long sequence) {
    for (int index = batches.size() - 1;
        index >= 0 && batches.getLastSequence(index) > sequence;
        index--) {
      if (batches.hasCustodian(index, context.getSelfId())) {
        return true;
      }
    }
    return false;
  }

  private void requestDependencies(Frontier dependencies, boolean sideStream) {
    // A side stream's dependencies come from a client and may not exist.
    if (sideStream) {
      return;
    }
    dependencies.forEach(
        (id, sequence) -> {
          StreamState dependency = streams.get(id);

          // A shared stream depends only on what some server had delivered or acknowledged.
          fetcher.request(dependency, sequence);
          dependency.advanceCommitted(sequence);
          if (context.isEnabled(Rule.DELIVERY_ELSEWHERE_PROVES_COPY)) {
            dependency.advanceCopied(sequence, false);
          }
        });
  }

  private void requestAwaited(long id, long sequence) {
    StreamState stream = streams.get(id);
    stream.advanceCommitted(sequence);
    fetcher.requestQuietly(stream, sequence);
  }

  /** The site of a live batch has all that the batch waits for here. */
  private void rerouteBlocker(StreamFetch liveFetch) {
    StreamState blocked = liveFetch.getStream();
    long heldMicros = deliverer.getHeldMicros(blocked);
    Peer link = links.findSiteLink(blocked.getSite());
    if (heldMicros > ParentSelector.LIVE_LEAD_MICROS
        && link != null
        && !blocked.isSideStream()
        && !liveFetch.isFetchingRanges()
        && deliverer.findRootBlockReason(blocked.getId())
            instanceof DeliveryRule.MissingDependency missing) {
      fetcher.applyEvent(
          missing.stream(), fetch -> fetch.onDependentHeld(link, missing.sequence(), heldMicros));
    }
  }

  private void recordCopy(Peer peer, long stream, long durable, long custodySequence) {
    recordSecondCopy(peer, stream, durable);
    custodyPusher.recordCopy(peer.getId(), stream, durable);
    copyListener.onCopy(peer.getId(), stream, custodySequence);
  }

  /** Backlog goes to a bulk segment, unless it has to wait at the gate or is urgent. */
  private final class BacklogSink implements BatchSink {
    /** The end of the batches that the log has queued, for each stream that has any. */
    private final Map<StreamState, Long> queuedSequences = new HashMap<>();

    @Override
    public long getNextSequence(StreamState stream) {
      return Math.max(gate.getNextSequence(stream), queuedSequences.getOrDefault(stream, 0L) + 1);
    }

    @Override
    public int offer(StreamState stream, Batches batches, boolean urgent) {
      if (!urgent && !gate.hasWaiting(stream) && gate.isFarFromLimit(batches)) {
        // The rest stays in the fetch's buffer. From the gate it would go to the main segments.
        int count = gate.admitLeading(stream, batches);
        if (count > 0) {
          appendBacklog(stream, batches.slice(0, count));
        }
        if (count > 0 || !gate.isAwaitedForCustody(batches.getHeader(0))) {
          return count;
        }
      }
      ReserveGate.Arrival arrival = new ReserveGate.Arrival(batches.get(0), !urgent);
      if (urgent || gate.hasWaiting(stream) || !gate.isAdmissible(stream, arrival)) {
        return !queuedSequences.containsKey(stream) && receive(stream, arrival) ? 1 : 0;
      }
      gate.recordAdmission(stream, arrival);
      appendBacklog(stream, Batches.of(arrival.batch()));
      return 1;
    }

    private void appendBacklog(StreamState stream, Batches batches) {
      requestDependencies(batches.getDependencies(), batches.getHeader(0).sideStream());
      queuedSequences.put(stream, batches.getLastSequence());
      context.getLog().appendBacklog(batches, appended -> onBacklogAppended(stream, appended));
    }

    private void onBacklogAppended(StreamState stream, Batches batches) {
      queuedSequences.remove(stream, batches.getLastSequence());
      // A pushed copy, a baseline or damage may have moved the received prefix.
      int index = batches.countStartingUpTo(stream.getReceived());
      if (index < batches.size() && batches.getFirstSequence(index) == stream.getReceived() + 1) {
        onAppended(stream, batches.slice(index, batches.size()), true);
      }
    }

    @Override
    public long getUnsyncedBytes() {
      return unsyncedBacklogBytes + context.getLog().getQueuedBacklogBytes();
    }

    @Override
    public long computeCreditBytes(StreamState stream) {
      return Math.min(fetcher.computeHoldableBytes(stream), gate.computeBacklogCreditBytes(stream));
    }

    @Override
    public long getHeldBytes(StreamState stream) {
      return deliverer.getHeldBytes(stream);
    }

    @Override
    public void recordSecondCopy(Peer peer, long stream, long durable) {
      Replicator.this.recordSecondCopy(peer, stream, durable);
    }

    @Override
    public void onAvailable(StreamState stream, long sequence) {
      fetcher.request(stream, sequence);
    }

    @Override
    public void onDelegated(StreamState stream, long sequence) {
      fetcher.requestQuietly(stream, sequence);
      fetcher.applyEvent(stream.getId(), StreamFetch::onDelegated);
    }

    @Override
    public void onCaughtUp(StreamState stream) {
      fetcher.applyEvent(stream.getId(), StreamFetch::onCaughtUp);
    }
  }
}
