package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.delivery.Deliverer;
import io.meridel.core.delivery.DeliveryRule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.membership.CurrentView;
import io.meridel.core.retention.Budget;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncQueue;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stores batches, from this server's sequencer or from parents, and passes them to children. */
public final class Replicator {
  /** A stream that resumes after this long is announced, since requests for it may have lapsed. */
  private static final long ANNOUNCE_AFTER_IDLE = 5 * SECOND;

  /** Backlog follows a heal, after which this server may be another site's only source. */
  private static final long ANNOUNCE_BACKLOG_AFTER_IDLE = SECOND;

  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final SyncQueue syncQueue;
  private final Deliverer deliverer;
  private final ReserveGate gate;
  private final Fetcher fetcher;
  private final Feeder feeder;
  private final Announcer announcer;
  private final PendingSearches pendingSearches;
  private final Set<StreamState> syncedStreams = new LinkedHashSet<>();
  private final Set<StreamState> custodyStreams = new LinkedHashSet<>();
  private final Set<Peer> disconnectedPeers = new LinkedHashSet<>();
  private long custodianAt;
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
      Budget budget,
      ReserveGate gate,
      CurrentView view) {
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.syncQueue = syncQueue;
    this.deliverer = deliverer;
    this.gate = gate;
    this.fetcher =
        new Fetcher(context, streams, links, syncQueue.getSyncDelay(), deliverer, gate, budget);
    this.feeder = new Feeder(context, fetcher, links, view, syncQueue.getSyncDelay());
    this.pendingSearches = new PendingSearches(context, this::describe);
    this.announcer = new Announcer(context, links, stream -> describe(stream, 0));
  }

  public void setCopyListener(CopyListener listener) {
    copyListener = listener;
  }

  /** Appends the next batch of a stream that this server writes. */
  public void appendOwn(Batch batch) {
    append(streams.get(batch.header().stream()), batch, null, false);
  }

  /** Notes that a reachable server holds the literal frontier {@code available} durably. */
  public void onAvailable(Frontier available) {
    available.forEach((stream, sequence) -> fetcher.request(streams.get(stream), sequence, ""));
  }

  /** Notes that another server has delivered {@code compact}, so two copies of it existed. */
  public void onDeliveredElsewhere(Frontier compact) {
    Frontier delivered = streams.expandUndelivered(compact);
    onAvailable(delivered);
    delivered.forEach((stream, sequence) -> streams.get(stream).advanceSecured(sequence));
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

  public void onTransfer(Peer sender, ReplicationFrame.Transfer transfer) {
    Batch batch = transfer.batch();
    BatchHeader header = batch.header();
    StreamState stream = streams.get(header.stream());
    if (!fetcher.acceptTransfer(stream, sender, transfer)) {
      return;
    }
    // A side stream's dependencies come from a client and may not exist, so tick asks for one at a
    // time.
    if (!header.sideStream()) {
      requestDependencies(header);
    }
    ReserveGate.Arrival arrival = new ReserveGate.Arrival(sender, batch, transfer.backlog());
    if (!gate.hasWaiting(stream) && gate.isAdmissible(stream, arrival)) {
      admit(stream, arrival);
      return;
    }
    streams.advanceKnown(stream, header.computeLastSequence());
    if (!gate.offer(stream, arrival)) {
      fetcher.suspend(stream, batch);
    }
  }

  /** Appends the batches that waited for room. Must precede delivery in a cycle. */
  public void admitWaiting() {
    gate.drain(this::admit);
  }

  public void onFetch(Peer child, ReplicationFrame.Fetch fetch) {
    StreamState stream = streams.get(fetch.stream());
    fetcher.activate(stream).onFetch(child);
    feeder.open(child, stream, fetch);
  }

  public void onRelayOffer(Peer sender, ReplicationFrame.RelayOffer offer) {
    StreamState stream = streams.get(offer.stream());
    stream.setOrigin(offer.sequencer(), offer.site());
    fetcher.request(stream, offer.known(), "");
    fetcher.activate(stream).onRelayOffer(sender);
  }

  public void onCredit(Peer child, ReplicationFrame.Credit credit) {
    recordCopy(child, credit.stream(), credit.durable(), credit.kept());
    feeder.onCredit(child, credit);
  }

  public void onCancel(Peer child, ReplicationFrame.Cancel cancel) {
    feeder.onCancel(child, cancel);
  }

  public void onOffer(Peer parent, ReplicationFrame.Offer offer) {
    recordSecondCopy(parent, offer.stream(), offer.durable());
    streams.get(offer.stream()).advanceAcknowledged(offer.acknowledged());
    fetcher.onOffer(parent, offer);
  }

  public void onFeedEnded(Peer parent, ReplicationFrame.FeedEnded ended) {
    fetcher.onFeedEnded(parent, ended);
  }

  public void onSynced(Peer custodian, ReplicationFrame.Synced synced) {
    recordCopy(custodian, synced.stream(), synced.durable(), synced.kept());
  }

  public void onLocate(Peer sender, ReplicationFrame.Locate locate) {
    if (locate.relay()) {
      PeerFrame relayed =
          new ReplicationFrame.Locate(
              locate.stream(), locate.sequence(), locate.requester(), false);
      links.getLiveSitePeers().forEach(peer -> peer.send(relayed));
    }
    StreamState stream = streams.find(locate.stream());
    if (stream == null || stream.getReceived() == 0) {
      return;
    }
    ReplicationFrame.Holding holding = describe(stream, locate.sequence());
    if (locate.requester() == sender.getId()) {
      sender.send(holding);
      if (!sender.isLocal() && holding.received() < locate.sequence()) {
        pendingSearches.addSearch(sender, stream, locate.sequence());
      }
    } else if (holding.available() && holding.received() >= locate.sequence()) {
      Peer requester = links.require(locate.requester());
      if (requester != null) {
        requester.send(holding);
      }
    }
  }

  public void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    StreamState stream = streams.get(holding.stream());
    if (holding.sequencer() != Ids.NONE) {
      stream.setOrigin(holding.sequencer(), holding.site());
    }
    recordCopy(holder, holding.stream(), holding.durable(), holding.kept());
    fetcher.onHolding(stream, holder, holding);
  }

  /**
   * A peer's connections mostly end together, so its requests are repeated once, at the next tick.
   */
  public void onConnectionLost(Peer peer) {
    disconnectedPeers.add(peer);
  }

  /**
   * Resumes the search for what the held batches wait for, and for their second copies. With {@code
   * allPresent}, the view is the whole roster, so what nobody offers does not exist.
   */
  public void tick(boolean allPresent) {
    disconnectedPeers.forEach(feeder::closeAll);
    disconnectedPeers.forEach(fetcher::restartAll);
    disconnectedPeers.clear();
    for (Deliverer.HeldStream held : deliverer.listHeld()) {
      if (held.obstacle() instanceof DeliveryRule.MissingDependency missing) {
        StreamState stream = held.stream();
        requestAwaited(
            !stream.isSideStream() || stream.hasRealDependencies(stream.getLogged() + 1),
            missing.stream(),
            missing.sequence());
      } else if (held.obstacle() instanceof DeliveryRule.NoSecondCopy) {
        fetcher.findSecondCopy(held.stream());
      }
    }
    if (allPresent) {
      fetcher.forgetUnclaimed();
    }
    gate.forEachWaiting(
        header -> {
          boolean real =
              !header.sideStream()
                  || streams.get(header.stream()).hasRealDependencies(header.firstSequence());
          (real ? streams.expandUndelivered(header.dependencies()) : header.dependencies())
              .forEach((id, sequence) -> requestAwaited(real, id, sequence));
        });
    fetcher.tick();
    feeder.tick();
    announcer.tick();
    pendingSearches.removeExpired();
  }

  /** Reports this cycle's finished syncs to parents, children and sequencers. */
  public void runCycle() {
    for (StreamState stream : syncedStreams) {
      feeder.sendOffers(stream);
      copyListener.onCopy(context.getSelfId(), stream.getId(), stream.getKept());
    }
    for (StreamState stream : custodyStreams) {
      Peer sequencer = links.require(stream.getSequencer());
      if (sequencer != null && !fetcher.isParent(stream, sequencer)) {
        sequencer.send(
            new ReplicationFrame.Synced(stream.getId(), stream.getDurable(), stream.getKept()));
      }
    }
    syncedStreams.clear();
    custodyStreams.clear();
    fetcher.sendCredits();
    feeder.runCycle();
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
    return fetcher.isOffered(stream);
  }

  public boolean isRelay() {
    return feeder.isFeeding();
  }

  private void admit(StreamState stream, ReserveGate.Arrival arrival) {
    gate.recordAdmission(stream, arrival);
    append(stream, arrival.batch(), arrival.parent(), arrival.backlog());
  }

  private void append(StreamState stream, Batch batch, @Nullable Peer parent, boolean backlog) {
    BatchHeader header = batch.header();
    long lastSequence = header.computeLastSequence();
    context.getLog().appendBatch(batch);
    stream.describe(header);
    streams.advanceReceived(stream, lastSequence);
    StreamFetch fetch = fetcher.activate(stream);
    deliverer.add(stream, batch, backlog && !fetch.wasLiveRecently());
    feeder.onAppended(stream, backlog);
    announcer.recordAppend(stream);
    pendingSearches.answerSearches(stream);
    if (fetch.recordProgress(batch, backlog)
        > (backlog ? ANNOUNCE_BACKLOG_AFTER_IDLE : ANNOUNCE_AFTER_IDLE)) {
      PeerFrame announcement = describe(stream, 0);
      links.getSiteLinks().forEach(peer -> peer.send(announcement));
      if (parent == null || !parent.isLocal()) {
        links.getLiveSitePeers().forEach(peer -> peer.send(announcement));
      }
    }
    boolean custodian = !backlog && header.custodians().contains(context.getSelfId());
    syncQueue.runWhenDurable(
        () -> {
          stream.advanceDurable(lastSequence);
          syncedStreams.add(stream);
          if (custodian) {
            custodyStreams.add(stream);
            custodianAt = context.getNow();
          }
        });
  }

  private void requestDependencies(BatchHeader header) {
    header
        .dependencies()
        .forEach(
            (id, sequence) -> {
              StreamState dependency = streams.get(id);

              // A shared stream depends only on what some server had delivered or acknowledged.
              fetcher.request(dependency, sequence, header.site());
              dependency.advanceSecured(sequence);
              if (context.isEnabled(Rule.DELIVERY_ELSEWHERE_PROVES_COPY)) {
                dependency.advanceCopied(sequence, false);
              }
            });
  }

  private void requestAwaited(boolean real, long id, long sequence) {
    StreamState stream = streams.get(id);
    if (real) {
      stream.advanceSecured(sequence);
      fetcher.requestQuietly(stream, sequence);
    } else {
      fetcher.requestUnconfirmed(stream, sequence);
    }
  }

  private void recordCopy(Peer peer, long stream, long durable, long kept) {
    recordSecondCopy(peer, stream, durable);
    copyListener.onCopy(peer.getId(), stream, kept);
  }

  private ReplicationFrame.Holding describe(StreamState stream, long sequence) {
    boolean available =
        sequence > stream.getReceived()
            || (sequence > 0 && context.getLog().findBatch(stream.getId(), sequence) != null);
    return new ReplicationFrame.Holding(
        stream.getId(),
        stream.getSequencer(),
        stream.getSite(),
        sequence,
        available,
        stream.getReceived(),
        stream.getDurable(),
        stream.getKept(),
        fetcher.isRooted(stream),
        feeder.isSlow() || feeder.hasExcessChildren(stream));
  }
}
