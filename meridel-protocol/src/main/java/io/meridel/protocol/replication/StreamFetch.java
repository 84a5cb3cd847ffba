package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.backlog.Backlog;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The fetch of one stream: its request, its standbys, and the search for a batch that none has. It
 * has no request while the {@link Backlog} fetches the stream.
 */
final class StreamFetch {
  /** A complete stream's request ends after this long without a batch. */
  static final long IDLE_TIMEOUT_MICROS = 10 * SECOND;

  /** Without news of a holder for this long, the missing data is taken as unreachable. */
  private static final long OFFER_VALIDITY_MICROS = 5 * SECOND / 2;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final FetchRequest request;
  private final Standbys standbys;
  private final ParentSelector selector;
  private final Searches searches;
  private final Backlog backlog;
  private Route route = Route.TREE;
  private Route polledRoute = Route.TREE;

  /** When the stream last advanced, or began to lack a batch. */
  private long activeAt;

  private long liveAppendedAt;
  private long offeredAt;
  private long requiredAt;

  /** The known prefix at the start of the last range fetch. */
  private long rangeStartKnown;

  private long caughtUpAt;
  private boolean caughtUpGrowing;
  private @Nullable BooleanSupplier resumeCondition;

  StreamFetch(
      Context context,
      Links links,
      StreamState stream,
      Searches searches,
      SiteQueues siteQueues,
      Backlog backlog,
      int windowBytes) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.searches = searches;
    this.backlog = backlog;
    this.request = new FetchRequest(context, stream, windowBytes);
    this.standbys = new Standbys(context, stream);
    this.selector = new ParentSelector(context, links, stream, request, standbys, siteQueues);
    this.activeAt = context.getNow();
  }

  StreamState getStream() {
    return stream;
  }

  FetchRequest getRequest() {
    return request;
  }

  Standbys getStandbys() {
    return standbys;
  }

  Route getRoute() {
    return route;
  }

  /** Returns whether the route has changed since the previous call. */
  boolean pollRouteChange() {
    boolean changed = route != polledRoute;
    polledRoute = route;
    return changed;
  }

  boolean isGateway() {
    return selector.isGateway();
  }

  /** The root has no parent in its site that would tell it of a second copy there. */
  boolean isChildOfRoot() {
    Source source = request.getSource();
    return source != null && source.peer().getId() == selector.getTree().root();
  }

  boolean isIncomplete() {
    return stream.getKnown() > stream.getReceived();
  }

  /**
   * Returns whether subscribers may be waiting for the stream's next batch. One that has grown
   * during its range fetch needs standbys from the end of that on.
   */
  boolean isLive() {
    boolean growing = !stream.isSideStream() && !isFetchingRanges() && caughtUpGrowing;
    return context.getAge(Math.max(liveAppendedAt, growing ? caughtUpAt : 0)) < IDLE_TIMEOUT_MICROS
        && (!stream.isSideStream() || stream.getSequencer() != context.getSelfId());
  }

  /** Returns whether backlog that arrives now only fills a short outage of a live stream. */
  boolean wasLiveRecently() {
    return context.getAge(liveAppendedAt) < SECOND;
  }

  boolean isFetchingRanges() {
    return route == Route.RANGES;
  }

  /** Returns whether a reachable server has lately had missing data. */
  boolean isOffered() {
    return context.getAge(offeredAt) < OFFER_VALIDITY_MICROS
        || (isFetchingRanges()
            ? backlog.hasHolder(stream)
            : request.isParentAhead() || standbys.isAnyAhead());
  }

  /** Returns whether some neighbour is expected to supply the next batch. */
  boolean hasSupplier() {
    return isFetchingRanges() ? backlog.hasHolder(stream) : !needsSearch();
  }

  /** Returns whether nobody has offered or needed the missing data for some time. */
  boolean isUnclaimed() {
    return context.getAge(Math.max(offeredAt, requiredAt)) > 2 * OFFER_VALIDITY_MICROS
        && resumeCondition == null
        && !isOffered();
  }

  /** Notes news of a reachable holder. Must precede the change of the stream's known prefix. */
  void markOffered() {
    activeAt = isIncomplete() ? activeAt : context.getNow();
    offeredAt = context.getNow();
  }

  /** Notes that a held batch waits for the missing data. */
  void markRequired() {
    requiredAt = context.getNow();
  }

  /**
   * Notes that a live batch of {@code link}'s site has waited {@code heldMicros} for {@code
   * sequence}.
   */
  void onDependentHeld(Peer link, long sequence, long heldMicros) {
    if (isFetchingRanges()) {
      backlog.onDependentHeld(stream, link, sequence);
    } else {
      selector.moveToDependentSite(link, heldMicros);
    }
  }

  /** Notes that {@code source} has the prefix {@code sequence}. */
  void recordProgress(Source source, long sequence) {
    standbys.recordProgress(source, sequence);
    if (isFetchingRanges()) {
      backlog.recordPrefix(stream, source.toHolderPath(), sequence);
    }
  }

  /** Fetches the ranges that a site peer has delegated, unless they are about to arrive live. */
  void onDelegated() {
    if (context.getAge(caughtUpAt)
        > SECOND
            + 2 * (request.getParentRoundTrip() + links.getTransferAllowance(stream.getSite()))) {
      joinRangeFetch();
    }
  }

  void onCaughtUp() {
    caughtUpAt = context.getNow();
    caughtUpGrowing = stream.getKnown() > rangeStartKnown;
    activeAt = context.getNow();
    route = Route.NONE;
  }

  void recordAppend(int byteCount, boolean isBacklog) {
    // A side stream is live only if it is delivered as it arrives.
    if (!isBacklog
        && !isFetchingRanges()
        && (!stream.isSideStream() || stream.getDeliveryAppended() > 0)) {
      liveAppendedAt = context.getNow();
    }
    request.recordAppend(byteCount);
    activeAt = context.getNow();
  }

  void onOffer(Peer sender, ReplicationFrame.Offer offer) {
    Source source = request.getSource();
    if (source != null && request.isCurrent(sender, offer.requestId())) {
      request.onOffer(offer);
      standbys.recordProgress(source, offer.received());
    }
  }

  void onSessionEnded(Peer sender, ReplicationFrame.SessionEnded ended) {
    Source source = request.getSource();
    if (source == null || !request.isCurrent(sender, ended.requestId())) {
      return;
    }
    if (ended.missingSequence() > 0) {
      request.recordMissing(ended.missingSequence());
    } else if (source.isForwarded()) {
      standbys.removeIf(source::equals);
      request.cancel();
    } else {
      request.restartAfterLoss();
    }
  }

  void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    if (holding.available()) {
      recordProgress(Source.createDirect(holder), holding.received());
      if (!isFetchingRanges()) {
        selector.onHolding(holder, holding);
      }
    } else if (searches.isSearching(stream, holding.sequence()) && isIncomplete()) {
      startRangeFetch();
    }
  }

  /** Takes the first answer to a search for {@code sequence}. */
  void onFound(Source source, long sequence) {
    if (searches.isSearching(stream, sequence)) {
      searches.cancel(stream);
      selector.moveTo(source);
    }
  }

  /** Stops the transfer until {@code condition} holds. */
  void suspend(BooleanSupplier condition) {
    resumeCondition = condition;
    close();
  }

  /** Returns the longest time until the next {@link #updateRoute}. */
  long computeTimerInterval() {
    if (!isIncomplete() || isFetchingRanges()) {
      return SECOND;
    }
    return request.getSource() == null && isOffered()
        ? ParentSelector.LIVE_LEAD_MICROS
        : ParentSelector.PROBE_INTERVAL_MICROS;
  }

  /** Returns whether the stream is complete and idle. */
  boolean isFinished() {
    return !isIncomplete()
        && !isFetchingRanges()
        && !lacksSecondCopy()
        && context.getAge(activeAt) > IDLE_TIMEOUT_MICROS;
  }

  void close() {
    request.cancel();
    request.getReorderBuffer().clear();
    searches.cancel(stream);
  }

  /** Chooses the parent, and searches if no neighbour is known to have the next batch. */
  void updateRoute() {
    if (isFetchingRanges()) {
      return;
    }
    // An adopted baseline moves the received prefix with no arrival.
    request.getReorderBuffer().dropBefore(stream.getReceived() + 1);
    if (request.isExhausted() && isIncomplete()) {
      offeredAt = context.getNow();
      startRangeFetch();
    } else if (request.getParentRoute() == Route.RANGES && !request.isParentAhead()) {
      joinRangeFetch();
    } else if (!request.isReceiving()
        && ((request.getIdleDuration() > IDLE_TIMEOUT_MICROS && backlog.isFarBehind(stream))
            || isStalledOutsideView())) {
      startRangeFetch();
    }
    if (isFetchingRanges()) {
      return;
    }
    if (resumeCondition != null && !resumeCondition.getAsBoolean()) {
      route = Route.NONE;
      return;
    }
    resumeCondition = null;
    request.cancelIfParentFailed();
    Source source = request.getSource();
    if (source != null && request.isExhausted()) {
      request.cancel();
    } else if (source != null) {
      source.peer().requireFastPings();
    }
    if (isIncomplete() || (isLive() && stream.getSequencer() != context.getSelfId())) {
      if (isIncomplete() || wasLiveRecently() || request.getSource() == null) {
        selector.updateTree();
      }
      selector.selectParent(isLive());
      if (!selector.isQueued()) {
        request.retryIfStalled();
      }
      route = Objects.requireNonNullElse(selector.computeRoute(), route);
    } else {
      route = Route.TREE;
    }
    if (needsSearch()) {
      searches.search(stream, isOffered());
    } else {
      searches.cancel(stream);
    }
  }

  /** Returns whether a server has released the next batch, and no holder is found. */
  boolean isReleased() {
    return backlog.isScattered(stream) && !backlog.hasHolder(stream);
  }

  /** No live traffic waits for such a stream, and the timeouts of its tree would stop a merge. */
  private boolean isStalledOutsideView() {
    return isIncomplete()
        && context.getAge(activeAt)
            > ParentSelector.STALL_MICROS + links.getTransferAllowance(stream.getSite())
        && !stream.isSideStream()
        && backlog.isForeign(stream)
        && standbys.isAnyAhead();
  }

  private void joinRangeFetch() {
    if (isIncomplete() && !wasLiveRecently()) {
      startRangeFetch();
    }
  }

  private void startRangeFetch() {
    if (isFetchingRanges()) {
      return;
    }
    Source parent = request.getSource();
    if (parent != null) {
      standbys.recordProgress(parent, request.getOffered());
    }
    close();
    resumeCondition = null;
    route = Route.RANGES;
    rangeStartKnown = stream.getKnown();
    backlog.start(stream);
    standbys.forEach(
        (source, sequence) -> backlog.recordPrefix(stream, source.toHolderPath(), sequence));
  }

  /** Inventories omit stable streams, which a server with an empty or damaged log still needs. */
  private boolean needsSearch() {
    long stallDuration = context.getAge(activeAt);
    if (!isIncomplete()) {
      return lacksSecondCopy() && stallDuration > ParentSelector.HOLD_DOWN_MICROS;
    }
    long timeout =
        request.getSource() == null
            ? ParentSelector.PROBE_INTERVAL_MICROS / 2
            : ParentSelector.HOLD_DOWN_MICROS;
    return stallDuration > timeout && !request.isParentAhead() && !standbys.isAnyAhead();
  }

  private boolean lacksSecondCopy() {
    return Math.max(stream.getCopied(), stream.getDeliveryAppended()) < stream.getReceived();
  }
}
