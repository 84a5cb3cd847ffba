package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Batch;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The fetch of one stream: its request, its standbys, and the search for a batch that none has. */
final class StreamFetch {
  /** A complete stream's request ends after this long without a batch. */
  static final long IDLE_TIMEOUT_MICROS = 10 * SECOND;

  /** Without news of a holder for this long, the missing data is taken as unreachable. */
  private static final long OFFER_VALIDITY_MICROS = 5 * SECOND / 2;

  private final Context context;
  private final StreamState stream;
  private final FetchRequest request;
  private final Standbys standbys;
  private final ParentSelector selector;
  private final Searches searches;
  private Route route = Route.TREE;

  /** When the stream last advanced, or began to lack a batch. */
  private long activeAt;

  private long liveAppendedAt;
  private long offeredAt;
  private long requiredAt;

  /** A batch that a parent had received and no longer has. Prefixes do not show who has it. */
  private long releasedSequence;

  private String releasingSite = "";
  private @Nullable BooleanSupplier resumeCondition;

  StreamFetch(
      Context context,
      Links links,
      StreamState stream,
      Searches searches,
      SiteQueues siteQueues,
      LinkRates linkRates,
      int windowBytes) {
    this.context = context;
    this.stream = stream;
    this.searches = searches;
    this.request = new FetchRequest(context, stream, windowBytes);
    this.standbys = new Standbys(context, stream);
    this.selector =
        new ParentSelector(context, links, stream, request, standbys, siteQueues, linkRates);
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

  /** Returns whether subscribers may be waiting for the stream's next batch. */
  boolean isLive() {
    return context.getAge(liveAppendedAt) < IDLE_TIMEOUT_MICROS
        && (!stream.isSideStream() || stream.getSequencer() != context.getSelfId());
  }

  /** Returns whether backlog that arrives now only fills a short outage of a live stream. */
  boolean wasLiveRecently() {
    return context.getAge(liveAppendedAt) < SECOND;
  }

  boolean isMissingBacklog() {
    return request.isBacklog() && isIncomplete();
  }

  /** Returns whether backlog is missing, and is arriving unless the window is closed. */
  boolean isReceivingBacklog() {
    return isMissingBacklog() && request.getIdleDuration() < ParentSelector.BACKLOG_STALL_MICROS;
  }

  /** Returns whether a reachable server has lately had missing data. */
  boolean isOffered() {
    return context.getAge(offeredAt) < OFFER_VALIDITY_MICROS
        || request.isParentAhead()
        || (!isReleased() && standbys.isAnyAhead());
  }

  /** Returns whether some neighbour is expected to supply the next batch. */
  boolean hasSupplier() {
    return !isReleased() && !needsSearch();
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

  /** Notes that a live batch of {@code site} has waited for this stream for {@code heldMicros}. */
  void onDependentHeld(String site, long heldMicros) {
    if (!isReleased()) {
      selector.moveToDependentSite(site, heldMicros);
    }
  }

  void recordAppend(Batch batch, boolean backlog) {
    // A side stream is live only if it is delivered as it arrives.
    if (!backlog && (!stream.isSideStream() || stream.getDeliveryAppended() > 0)) {
      liveAppendedAt = context.getNow();
    }
    request.recordAppend(batch);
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
      Source source = Source.createDirect(holder);
      standbys.recordProgress(source, holding.received());
      if (isReleased() && holding.received() >= holding.sequence()) {
        onFound(source, holding.sequence());
      }
      selector.onHolding(holder, holding);
    }
  }

  /** Takes the first answer to a search for {@code sequence}. */
  void onFound(Source source, long sequence) {
    if (searches.isSearching(stream, sequence)) {
      searches.cancel(stream);
      releasedSequence = 0;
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
    if (!isIncomplete()) {
      return SECOND;
    }
    return request.getSource() == null && isOffered()
        ? ParentSelector.LIVE_LEAD_MICROS
        : ParentSelector.PROBE_INTERVAL_MICROS;
  }

  /** Returns whether the stream is complete and idle. */
  boolean isFinished() {
    return !isIncomplete() && !lacksSecondCopy() && context.getAge(activeAt) > IDLE_TIMEOUT_MICROS;
  }

  void close() {
    request.cancel();
    request.getReorderBuffer().clear();
    searches.cancel(stream);
  }

  /** Chooses the parent, and searches if no neighbour is known to have the next batch. */
  void updateRoute() {
    // An adopted baseline moves the received prefix with no arrival.
    request.getReorderBuffer().dropBefore(stream.getReceived() + 1);
    if (resumeCondition != null && !resumeCondition.getAsBoolean()) {
      route = Route.NONE;
      return;
    }
    resumeCondition = null;
    request.cancelIfParentFailed();
    Source source = request.getSource();
    if (source != null && request.isExhausted()) {
      releasedSequence = stream.getReceived() + 1;
      releasingSite = source.isRemote() ? source.peer().getInfo().site() : "";
      offeredAt = context.getNow();
      request.cancel();
    } else if (source != null) {
      source.peer().requireFastPings();
    }
    if (isIncomplete() || (isLive() && stream.getSequencer() != context.getSelfId())) {
      if (isIncomplete() || wasLiveRecently() || request.getSource() == null) {
        selector.updateTree();
      }
      if (!isReleased()) {
        selector.selectParent(isLive() && !request.isBacklog());
        if (!selector.isQueued()) {
          request.retryIfStalled();
        }
      }
      route = Objects.requireNonNullElse(selector.computeRoute(), route);
    } else {
      route = Route.TREE;
    }
    if (isReleased()) {
      searches.search(
          stream,
          isGateway() || !releasingSite.isEmpty()
              ? List.of(stream.getSite(), releasingSite)
              : List.of(),
          isOffered());
    } else if (source != null
        && request.isParentSlow()
        && !source.peer().isLocal()
        && !source.isForwarded()) {
      searches.search(stream, List.of(source.peer().getInfo().site()), false);
    } else if (needsSearch()) {
      searches.search(stream, List.of(), isOffered());
    } else {
      searches.cancel(stream);
    }
  }

  boolean isReleased() {
    return releasedSequence == stream.getReceived() + 1 && isIncomplete();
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
