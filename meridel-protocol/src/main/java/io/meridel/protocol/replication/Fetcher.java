package io.meridel.protocol.replication;

import io.meridel.protocol.backlog.Backlog;
import io.meridel.protocol.delivery.Deliverer;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import io.meridel.wire.peer.ReplicationFrame.StreamProgress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of replication. A fetch is visited when an event concerns it, in each tick
 * while batches flow, and otherwise only at its timer.
 */
final class Fetcher implements InventorySender.Upstreams {
  private static final int MAX_WINDOW_BYTES = 32 << 20;
  private static final int MAX_SITE_WINDOW_BYTES = 16 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final long MIN_HELD_BYTES = 1 << 20;
  private static final long MAX_HELD_BYTES = 4L << 30;

  private final Context context;
  private final StreamTable streams;
  private final Links links;
  private final ReserveGate gate;
  private final Deliverer deliverer;
  private final Backlog backlog;
  private final Consumer<StreamState> routeListener;
  private final Searches searches;
  private final SiteQueues siteQueues;

  private final Map<Long, StreamFetch> fetches = new LinkedHashMap<>();
  private final TimerQueue<Long> timers = new TimerQueue<>();
  private final Set<StreamFetch> liveFetches = new LinkedHashSet<>();

  /** The fetches whose route is updated in this cycle. */
  private final SequencedSet<StreamFetch> changedFetches = new LinkedHashSet<>();

  /**
   * The fetches whose credit is checked in this cycle. Shared streams stay while they have none.
   */
  private final Set<StreamFetch> creditFetches = new LinkedHashSet<>();

  /** {@code routeListener} gets each stream whose {@link #getRoute route} has changed. */
  Fetcher(
      Context context,
      StreamTable streams,
      Links links,
      ReserveGate gate,
      Deliverer deliverer,
      Backlog backlog,
      Consumer<StreamState> routeListener) {
    this.context = context;
    this.streams = streams;
    this.links = links;
    this.gate = gate;
    this.deliverer = deliverer;
    this.backlog = backlog;
    this.routeListener = routeListener;
    this.siteQueues = new SiteQueues(context, links);
    this.searches = new Searches(context, links);
  }

  StreamFetch activate(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    if (fetch == null) {
      fetch =
          new StreamFetch(
              context, links, stream, searches, siteQueues, backlog, computeWindowBytes(stream));
      fetches.put(stream.getId(), fetch);
      changedFetches.add(fetch);
    }
    return fetch;
  }

  /** Asks for a prefix that a reachable server has. */
  void request(StreamState stream, long sequence) {
    if (sequence > stream.getReceived()) {
      StreamFetch fetch = activate(stream);
      if (!fetch.isIncomplete() && !liveFetches.contains(fetch)) {
        changedFetches.add(fetch);
      }
      fetch.markOffered();
      streams.advanceKnown(stream, sequence);
    }
  }

  /** Asks for a prefix that may be unreachable. */
  void requestQuietly(StreamState stream, long sequence) {
    if (sequence > stream.getKnown()) {
      request(stream, sequence);
    }
    if (sequence > stream.getReceived()) {
      activate(stream).markRequired();
    }
  }

  /** Notes a neighbour's position. Returns whether it is the first news of a stream that starts. */
  boolean onProgress(StreamState stream, Peer peer, StreamProgress progress) {
    boolean starts = stream.getKnown() <= stream.getReceived() && isIdle(stream);
    boolean hasUpstream =
        progress.upstreamReceived() > stream.getReceived()
            && progress.upstream() != context.getSelfId();
    request(stream, Math.max(progress.received(), hasUpstream ? progress.upstreamReceived() : 0));
    StreamFetch fetch = fetches.get(stream.getId());
    if (fetch != null && fetch.isIncomplete()) {
      starts |= fetch.getRoute() == Route.NONE && !fetch.getStandbys().isAnyAhead();
      fetch.recordProgress(Source.createDirect(peer), progress.received());
      if (hasUpstream) {
        fetch.recordProgress(
            new Source(peer, progress.upstream()),
            isUsefulRelay(stream, peer, progress) ? progress.upstreamReceived() : 0);
      }
      if (fetch.getRoute() == Route.NONE || fetch.isLive()) {
        changedFetches.add(fetch);
      }
    }
    return starts;
  }

  /** Returns whether the requests for {@code stream} may have ended, here or at a neighbour. */
  boolean isIdle(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch == null
        || fetch.getRequest().getIdleDuration() > StreamFetch.IDLE_TIMEOUT_MICROS / 2;
  }

  /** Passes the batches that are now next in their stream to {@code receiver}, in order. */
  void onTransfer(
      StreamState stream,
      Peer sender,
      ReplicationFrame.Transfer transfer,
      Consumer<ReserveGate.Arrival> receiver) {
    BatchHeader header = transfer.batch().header();
    StreamFetch fetch = activate(stream);
    FetchRequest request = fetch.getRequest();
    if (request.isOverdueAfterCancel(sender, transfer.requestId())) {
      siteQueues.recordOverdueBatch(sender);
      request.repeatCancel(sender, transfer.requestId());
    }
    request.onTransfer(sender, transfer);
    ReserveGate.Arrival arrival = new ReserveGate.Arrival(transfer.batch(), false);
    long nextSequence = gate.getNextSequence(stream);
    if (header.firstSequence() == nextSequence) {
      receiver.accept(arrival);
    } else if (header.firstSequence() > nextSequence) {
      if (!fetch.isFetchingRanges()) {
        request.bufferEarlyBatch(arrival);
      }
      request(stream, header.computeLastSequence());
      if (sender.getId() == header.sequencer()) {
        fetch.recordProgress(Source.createDirect(sender), header.computeLastSequence());
      }
    }
    while (request.getReorderBuffer().pollNext(gate.getNextSequence(stream), receiver)) {}
  }

  void recordAppend(StreamFetch fetch, int byteCount, boolean isBacklog) {
    fetch.recordAppend(byteCount, isBacklog);
    if ((fetch.isLive() && liveFetches.add(fetch)) || fetch.getRequest().isExhausted()) {
      changedFetches.add(fetch);
    }
  }

  /** Has the credit of {@code stream} checked in this cycle. */
  void scheduleCredit(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    if (fetch != null) {
      creditFetches.add(fetch);
    }
  }

  /** Stops fetching until the log can admit {@code rejected}. */
  void suspend(StreamState stream, Batch rejected) {
    BatchHeader header = rejected.header();
    int length = rejected.bytes().size();
    activate(stream)
        .suspend(
            () ->
                stream.getReceived() >= header.firstSequence()
                    || gate.isAdmissible(stream, header, length));
  }

  void onOffer(Peer parent, ReplicationFrame.Offer offer) {
    StreamFetch fetch = fetches.get(offer.stream());
    if (fetch != null) {
      if (offer.route() != fetch.getRequest().getParentRoute()) {
        changedFetches.add(fetch);
      }
      request(fetch.getStream(), offer.received());
      fetch.onOffer(parent, offer);
    }
  }

  /** Applies {@code event} to the fetch of {@code stream}, if there is one. */
  void applyEvent(long stream, Consumer<StreamFetch> event) {
    StreamFetch fetch = fetches.get(stream);
    if (fetch != null) {
      event.accept(fetch);
      if (fetch.isLive()) {
        liveFetches.add(fetch);
      }
      changedFetches.add(fetch);
    }
  }

  void restartAll(Peer parent) {
    for (StreamFetch fetch : fetches.values()) {
      if (fetch.getRequest().hasParent(parent)) {
        fetch.getRequest().restart();
      }
    }
  }

  void forgetStandby(Peer peer) {
    fetches
        .values()
        .forEach(fetch -> fetch.getStandbys().removeIf(source -> source.peer().equals(peer)));
  }

  @Override
  public InventorySender.@Nullable Upstream findUpstream(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    if (fetch == null) {
      return null;
    }
    Standbys standbys = fetch.getStandbys();
    Source best = standbys.findBestRemote();
    return best == null
        ? null
        : new InventorySender.Upstream(best.peer().getId(), standbys.getSequence(best));
  }

  Route getRoute(StreamState stream) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch == null ? Route.TREE : fetch.getRoute();
  }

  /** Returns whether {@code stream} has a fetch that meets {@code condition}. */
  boolean hasFetch(StreamState stream, Predicate<StreamFetch> condition) {
    StreamFetch fetch = fetches.get(stream.getId());
    return fetch != null && condition.test(fetch);
  }

  boolean isGateway() {
    return fetches.values().stream().anyMatch(fetch -> fetch.getRequest().hasRemoteParent());
  }

  Collection<StreamFetch> getLiveFetches() {
    return liveFetches;
  }

  /**
   * With {@code allPresent}, the view is the whole roster, so what nobody offers does not exist.
   */
  void tick(boolean allPresent) {
    siteQueues.tick();
    liveFetches.removeIf(fetch -> !fetch.isLive());
    changedFetches.addAll(liveFetches);
    for (long stream : timers.pollDue(context.getNow())) {
      StreamFetch fetch = Objects.requireNonNull(fetches.get(stream));
      if (allPresent && fetch.isIncomplete() && fetch.isUnclaimed()) {
        // Its unacknowledged batches vanished with a power loss or a disk.
        streams.resetKnown(fetch.getStream());
        fetch.getRequest().getReorderBuffer().clear();
      }
      if (fetch.isFinished()) {
        fetch.close();
        fetches.remove(stream);
        changedFetches.remove(fetch);
        creditFetches.remove(fetch);
      } else {
        changedFetches.add(fetch);
      }
    }
  }

  /** Updates the fetches that changed, and returns whether the route of a live one did. */
  boolean runCycle() {
    boolean liveRouteChanged = false;
    WorkCounter.addVisits(changedFetches.size() + creditFetches.size());
    while (!changedFetches.isEmpty()) {
      StreamFetch fetch = changedFetches.removeFirst();
      fetch.updateRoute();
      if (fetch.pollRouteChange()) {
        liveRouteChanged |= fetch.isLive();
        routeListener.accept(fetch.getStream());
      }
      creditFetches.add(fetch);
      timers.schedule(fetch.getStream().getId(), context.getNow() + fetch.computeTimerInterval());
    }
    creditFetches.removeIf(this::sendCredit);
    return liveRouteChanged;
  }

  /** Bounds how far the transfer of {@code stream} runs ahead of its delivery. */
  long computeHoldableBytes(StreamState stream) {
    long allHeldBytes = Math.min(context.getLog().getBudgetBytes() / 4, MAX_HELD_BYTES);
    long heldLimit =
        Math.max(
            Math.min(MIN_HELD_BYTES, allHeldBytes / 16),
            (long) (allHeldBytes * deliverer.computeHeldShare(stream, fetches.size())));
    // A side stream is acknowledged while it is held, so its copies must not wait for delivery.
    return stream.isSideStream() ? heldLimit : heldLimit - deliverer.getHeldBytes(stream);
  }

  private int computeWindowBytes(StreamState stream) {
    boolean diskBehind = context.getLog().getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
    return diskBehind || gate.hasWaiting(stream)
        ? 0
        : Math.clamp(computeHoldableBytes(stream), 0, MAX_WINDOW_BYTES);
  }

  /**
   * A relay in another site fetches the same batches for itself, so its link would carry them
   * twice. That pays only if it is further behind this server than this one is behind the source.
   */
  private static boolean isUsefulRelay(StreamState stream, Peer relay, StreamProgress progress) {
    long received = stream.getReceived();
    return relay.isLocal()
        || received - progress.received() >= progress.upstreamReceived() - received;
  }

  /** Returns false if the call must be repeated in the next cycle. */
  private boolean sendCredit(StreamFetch fetch) {
    FetchRequest request = fetch.getRequest();
    StreamState stream = fetch.getStream();
    request.sendCredit(
        Math.min(
            request.hasLocalParent() ? MAX_SITE_WINDOW_BYTES : MAX_WINDOW_BYTES,
            computeWindowBytes(stream)),
        fetch.isChildOfRoot());
    return request.getWindowBytes() > 0 || stream.isSideStream() || request.getSource() == null;
  }
}
