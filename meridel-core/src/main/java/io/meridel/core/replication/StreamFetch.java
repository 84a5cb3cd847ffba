package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Batch;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the parent of one stream. It follows the relay tree, searches for a server that is ahead
 * when known data does not arrive, and returns to the tree once the preferred parent has caught up.
 */
final class StreamFetch {

  private static final long ROOTED_STALL_TIMEOUT = 5 * SECOND;

  private static final long SEARCH_INTERVAL = 200 * MILLISECOND;
  private static final long COLD_SEARCH_INTERVAL = 5 * SECOND;

  private static final long PROBE_INTERVAL = SECOND;
  private static final long IDLE_TIMEOUT = 10 * SECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final FetchRequest request;
  private final MissingRange missing;
  private final BacklogRoute backlogRoute;
  private final StallDetector stallDetector;
  private final OutageDetector outage;
  private final LagDetector lagDetector;
  private final SubstituteGateway substitute;
  private RelayTree tree = RelayTree.NONE;
  private long treeInputs;
  private long activeAt;

  private long searchedAt;
  private boolean searching;
  private boolean searchingOtherSites;
  private boolean treeStalled;
  private boolean parentLackedBatch;
  private String lackingSite = "";
  private long probedAt;
  private long probedSequence;
  private long copySearchedAt;
  private long sampledDurable;

  private @Nullable BooleanSupplier resumeCondition;

  StreamFetch(
      Context context, Links links, StreamState stream, LinkRates linkRates, int windowBytes) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.request = new FetchRequest(context, stream, windowBytes);
    this.backlogRoute = new BacklogRoute(context, stream, request, linkRates);
    this.missing = new MissingRange(context, links, stream, request);
    this.stallDetector = new StallDetector(context, stream, request, missing, backlogRoute);
    this.outage = new OutageDetector(context, links, stream, request);
    this.lagDetector = new LagDetector(context, stream);
    this.substitute = new SubstituteGateway(context, links, stream, missing);
    this.activeAt = context.getNow();
  }

  StreamState getStream() {
    return stream;
  }

  FetchRequest getRequest() {
    return request;
  }

  MissingRange getMissingRange() {
    return missing;
  }

  boolean isMissingBacklog() {
    return request.isBacklog() && stream.getKnown() > stream.getReceived();
  }

  /** Returns whether backlog is missing, and is arriving unless the window is closed. */
  boolean isReceivingBacklog() {
    return isMissingBacklog() && outage.getIdleDuration() < SECOND;
  }

  /** Returns whether the backlog's other streams wait for this one. */
  boolean isLimitingDelivery() {
    return isReceivingBacklog() && request.getReadAhead().hasShortLead();
  }

  /** Notes that a held batch waits for {@code sequence}, which no server is known to have. */
  void markUnconfirmed(long sequence) {
    if (sequence > missing.getEnd()) {
      markOffered(sequence, "");
    }
    missing.markUnconfirmed(sequence);
  }

  boolean isUnclaimed() {
    return missing.isUnclaimed() && resumeCondition == null;
  }

  /** Returns whether children can rely on this server without forming a cycle. */
  boolean isRooted() {
    return stream.getSequencer() == context.getSelfId()
        || request.hasRemoteParent()
        || (request.hasParent(tree.parent()) && request.isParentRooted());
  }

  /** Notes news of a holder of missing data, in {@code site} if that is not empty. */
  void markOffered(long sequence, String site) {
    if (stream.getKnown() <= stream.getReceived() || !missing.isOffered()) {
      stallDetector.restartTimer(Math.max(0, -stallDetector.getWaitDuration()));
    }
    missing.markOffered(sequence, site);
  }

  /** Returns whether backlog that arrives now only fills a short outage of a live stream. */
  boolean wasLiveRecently() {
    return outage.wasLiveRecently();
  }

  /** Notes an appended batch, and returns the time since the previous one. */
  long recordProgress(Batch batch, boolean backlog) {
    request.recordAppend(batch);
    long idleDuration = outage.getIdleDuration();
    outage.recordAppend(backlog);
    activeAt = context.getNow();
    stallDetector.recordProgress();
    searching = false;
    return idleDuration;
  }

  void onTransfer(Peer sender, ReplicationFrame.Transfer transfer, long nextSequence) {
    sender.recordBatch(transfer.backlog() ? Lane.BACKLOG : Lane.LIVE);
    if (request.isCurrent(sender, transfer.requestId())) {
      request.onTransfer(transfer);
      if (transfer.batch().header().firstSequence() > nextSequence) {
        fetchFrom(sender);
      }
    } else if (transfer.backlog()) {
      // A previous parent gets no credit, so its backlog would occupy the link's window.
      request.cancelPreviousParent();
    }
  }

  void onFeedEnded(Peer sender, ReplicationFrame.FeedEnded ended) {
    if (!request.isCurrent(sender, ended.requestId())) {
      return;
    }
    if (ended.missing()) {
      request.cancel();
      parentLackedBatch = true;
      missing.markOffered(0, "");
      stallDetector.restartTimer(0);
      lackingSite = sender.getInfo().site();
      search(tree.gateway() || !sender.isLocal());
    } else {
      fetchFrom(sender);
    }
  }

  /** {@code idleLink} is whether no other backlog needs the link to the holder's site. */
  void onHolding(Peer holder, ReplicationFrame.Holding holding, boolean idleLink) {
    if (!holding.available() || request.hasParent(holder) || resumeCondition != null) {
      return;
    }
    boolean found =
        searching
            && holding.sequence() == stream.getReceived() + 1
            && holding.received() >= holding.sequence()
            && (holder.isLocal() || searchingOtherSites);
    if (found || (!holding.slow() && selectBetterParent(holder, holding, idleLink))) {
      // Servers with different rosters can take each other as parents, and both seem rooted.
      treeStalled =
          !holder.equals(tree.parent())
              && (treeStalled
                  || (found
                      && request.hasLocalParent()
                      && request.isParentRooted()
                      && stallDetector.getWaitDuration() > ROOTED_STALL_TIMEOUT));
      fetchFrom(holder, holding.received(), false);
    }
  }

  void onRelayOffer(Peer sender) {
    followTree();
    Peer parent = request.getParent();
    // The sender's link probably lacks a released batch too, and a custodian is about to answer.
    boolean awaitingCustodian =
        parentLackedBatch && stallDetector.getWaitDuration() < 2 * SEARCH_INTERVAL;
    if (tree.gateway()
        && resumeCondition == null
        && !awaitingCustodian
        && (parent == null
            || !parent.isResponsive()
            || (!parent.isLocal() && outage.hasLostPath(tree)))) {
      fetchFrom(sender);
    }
  }

  void onFetch(Peer child) {
    Peer link = substitute.takeOfferedLink(child);
    if (link != null && resumeCondition == null) {
      fetchFrom(link);
      // The tree seems rooted until the gateway's change has passed through it.
      probedAt = context.getNow();
    }
  }

  /** Stops the transfer until {@code condition} holds. */
  void suspend(BooleanSupplier condition) {
    resumeCondition = condition;
    request.cancel();
  }

  /** Repeats the request, since frames of the current one may be lost. */
  void restart() {
    Peer parent = request.getParent();
    if (parent != null) {
      fetchFrom(parent);
    }
  }

  /** Asks the neighbours what they have synced, if the parent and children have not said so. */
  void findSecondCopy() {
    boolean siteCopyOverdue = stream.getCopiedInSite() < sampledDurable;
    sampledDurable = stream.getDurable();
    if (Math.min(outage.getIdleDuration(), context.getAge(copySearchedAt))
        > (context.getAge(activeAt) < IDLE_TIMEOUT ? SEARCH_INTERVAL : SECOND)) {
      copySearchedAt = context.getNow();
      PeerFrame locate = createLocate(false);
      links.getLivePeers().forEach(peer -> peer.send(locate));
    } else if (request.hasRemoteParent()
        && siteCopyOverdue
        && !request.isBacklog()
        && outage.getIdleDuration() < SEARCH_INTERVAL) {
      // Two servers of a site that both have remote parents exchange no offers or credits.
      links.getLiveSitePeers().stream()
          .filter(peer -> tree.gateway() ? peer.isResponsive() : peer.equals(tree.parent()))
          .limit(context.getConfig().relayFanout())
          .forEach(peer -> peer.send(createLocate(false)));
    }
  }

  /** Runs the timers. Returns false once the stream is complete and idle. */
  boolean tick() {
    boolean incomplete = missing.getEnd() > stream.getReceived();
    treeStalled &= incomplete;
    if (!incomplete
        && stream.getLogged() == stream.getReceived()
        && context.getAge(activeAt) > IDLE_TIMEOUT) {
      request.cancel();
      return false;
    }
    if (resumeCondition != null) {
      if (!resumeCondition.getAsBoolean()) {
        return true;
      }
      resumeCondition = null;
      stallDetector.restartTimer(0);
    }
    followTree();
    Peer parent = request.getParent();
    if (parent != null) {
      parent.requireFastPings();
      if (request.isParentSlow() && request.isBacklog() && request.isParentAhead()) {
        replaceSlowParent(parent);
      } else if (!parent.isLocal()
          && isMissingBacklog()
          && request.isWindowOpen()
          && context.isEnabled(Rule.BACKLOG_AVOIDS_NARROW_LINK)
          && backlogRoute.sampleRate(parent)) {
        links.getSiteLinks().forEach(peer -> peer.send(createLocate(false)));
      }
    }
    if (!request.isWindowOpen()) {
      stallDetector.restartTimer(0);
    } else if (incomplete) {
      handleStall();
    }
    handleOutage();
    if (!request.isBacklog()
        && request.isWindowOpen()
        && request.hasLocalParent()
        && lagDetector.sampleLag(request.getParentRoundTrip(), tree.computeDepthDelay())) {
      links.getLiveSitePeers().forEach(peer -> peer.send(createLocate(false)));
    }
    return true;
  }

  void followTree() {
    if (stream.getSite().isEmpty() || resumeCondition != null) {
      return;
    }
    request.cancelIfParentFailed();
    Peer parent = request.getParent();
    Peer previousPreferred = tree.parent();
    Peer sequencer = links.find(stream.getSequencer());
    long inputs =
        Ids.mix(
            links.listRelays().hashCode() + links.getRoster().getSiteDigest(),
            sequencer != null && sequencer.isResponsive() ? 1 : 2);
    if (inputs == treeInputs && tree.gateway()) {
      tree = RelayTree.createGateway(links, stream);
    } else if (inputs != treeInputs || previousPreferred == null || !previousPreferred.isLive()) {
      treeInputs = inputs;
      tree = RelayTree.compute(context, links, stream);
    }
    Peer preferred = tree.parent();
    if (preferred == null || preferred.equals(parent) || !preferred.isResponsive()) {
      return;
    }
    // Another link to the site of a silent parent is likely cut too, so it must answer a probe
    // first.
    boolean likelyCut = !preferred.isLocal() && request.hasRemoteParent();
    if (parent == null ? !parentLackedBatch : parent.equals(previousPreferred) && !likelyCut) {
      fetchFrom(preferred);
    } else if (context.getAge(probedAt)
            > (isNewSecondGateway() || !preferred.equals(previousPreferred)
                ? SEARCH_INTERVAL
                : PROBE_INTERVAL)
        && !(tree.gateway() && backlogRoute.isDetour())) {
      probedAt = context.getNow();
      probedSequence = stream.getReceived() + 1;
      preferred.send(createLocate(false));
    }
  }

  /**
   * Returns whether this server has just begun to fetch from another site in place of the gateway.
   */
  private boolean isNewSecondGateway() {
    return !tree.gateway()
        && request.hasRemoteParent()
        && context.getAge(request.getStartedAt()) < 3 * SECOND;
  }

  /** Returns whether to leave a parent that is still sending for {@code holder}. */
  private boolean selectBetterParent(
      Peer holder, ReplicationFrame.Holding holding, boolean idleLink) {
    boolean isReply = holding.sequence() > 0;
    boolean replacesSlowParent =
        request.isParentSlow()
            && request.isBacklog()
            && holder.isLocal() == request.hasLocalParent()
            && holding.received() > stream.getReceived();
    return (isReply && holder.isLocal() && lagDetector.startBypass(holding.received()))
        || (isReply && replacesSlowParent)
        || (holder.equals(tree.parent()) && canRejoinTree(holder, holding))
        || backlogRoute.selectParent(holder, holding.received(), idleLink);
  }

  private boolean canRejoinTree(Peer preferred, ReplicationFrame.Holding holding) {
    return !(lagDetector.isBypassing() && request.hasLocalParent())
        && (holding.rooted() || !preferred.isLocal())
        && holding.sequence() == probedSequence
        && (!treeStalled || holding.received() > stream.getReceived())
        // Early in a backlog, waiting for the gateway costs less than sharing the link with it.
        && (holding.received() + 1 >= probedSequence
            || (request.isBacklog() && isNewSecondGateway()));
  }

  /** Looks for another path for a live stream, without waiting for news of a missing batch. */
  private void handleOutage() {
    Peer link = outage.selectHedgeLink();
    if (link != null) {
      fetchFrom(link, 0, true);
      // All sites may have left a paused parent for each other, and must return when it resumes.
      probedAt = 0;
    } else if (outage.hasGatewayLostParent(tree)) {
      substitute.offerLink(tree.root());
    } else if (!wasLiveRecently()) {
      // Gateways that have hedged to each other would seem rooted for the whole split.
      if (request.isHedged() && !request.isParentAhead()) {
        request.cancel();
      }
    } else if (outage.hasLostPath(tree)
        && (context.getAge(searchedAt) > SEARCH_INTERVAL
            || links.getSiteLinks().stream().anyMatch(peer -> peer.getLiveSince() > searchedAt))) {
      search(true);
    }
  }

  private void handleStall() {
    Peer parent = request.getParent();
    switch (stallDetector.diagnoseWait(tree)) {
      case EXPECTED_DELAY -> {}
      case SILENT_CONNECTION -> {
        Objects.requireNonNull(parent).reconnect();
        fetchFrom(parent);
      }
      case LATE -> offerLinkToGateway();
      case STALLED -> {
        offerLinkToGateway();
        replaceStalledParent();
      }
    }
  }

  private void offerLinkToGateway() {
    long timeout =
        request.isParentRooted() ? StallDetector.GATEWAY_STALL_TIMEOUT : Links.TICK_INTERVAL;
    if (!request.isCrossingSites(tree)
        && missing.isOffered()
        && stallDetector.getWaitDuration() > timeout) {
      substitute.offerLink(tree.root());
    }
  }

  private void replaceStalledParent() {
    boolean crossesSites = request.isCrossingSites(tree);
    Peer holder = missing.findHolder();
    missing.forgetHolder();
    if (crossesSites && missing.isOffered() && !parentLackedBatch && holder != null) {
      // That site sent a batch that depends on the missing one, which saves a round trip.
      fetchFrom(holder);
    } else if (context.getAge(searchedAt) > computeSearchInterval()) {
      // The others leave the wide-area link to the gateway, so that a batch enters the site once.
      // A degraded server is more likely the cause of its stall than the gateway is.
      long gatewayTimeout =
          request.isParentRooted() || links.getState(context.getSelfId()).degraded()
              ? ROOTED_STALL_TIMEOUT
              : 500 * MILLISECOND + 150 * MILLISECOND * tree.index();
      search(
          crossesSites
              || parentLackedBatch
              || (missing.isOffered() && stallDetector.getWaitDuration() > gatewayTimeout));
    }
  }

  /** Asks the other servers of the parent's site to take over, while the transfer goes on. */
  private void replaceSlowParent(Peer slowParent) {
    if (context.getAge(searchedAt) > PROBE_INTERVAL) {
      searchedAt = context.getNow();
      if (slowParent.isLocal()) {
        links.getLiveSitePeers().forEach(peer -> peer.send(createLocate(false)));
      } else {
        slowParent.send(createLocate(true));
      }
    }
  }

  private long computeSearchInterval() {
    if (!missing.isOffered()) {
      return COLD_SEARCH_INTERVAL;
    }
    if (parentLackedBatch && !searchingOtherSites) {
      return 0;
    }
    return stallDetector.getWaitDuration() > 2 * SECOND ? SECOND : SEARCH_INTERVAL;
  }

  /**
   * Asks who has the next batch. Only with {@code otherSites} may a remote holder become the
   * parent; otherwise its answer just names the stream's origin and keeps the search going.
   */
  private void search(boolean otherSites) {
    searchedAt = context.getNow();
    searching = true;
    searchingOtherSites = otherSites;
    PeerFrame locate = createLocate(false);
    links.getLiveSitePeers().forEach(peer -> peer.send(locate));
    boolean wide = stallDetector.getWaitDuration() > SECOND;

    if (otherSites || wide || stream.getSite().isEmpty()) {
      // A released batch is left only at its custodians, which are mostly in the stream's site.
      for (Peer peer : links.getSiteLinks()) {
        String site = peer.getInfo().site();
        boolean likely =
            site.equals(stream.getSite())
                || site.equals(lackingSite)
                || stallDetector.getWaitDuration() >= SEARCH_INTERVAL;
        // A remote parent that answers and lacks the batch has fallen behind its own site.
        boolean behind = request.hasParent(peer) && peer.isResponsive();
        peer.send(createLocate((wide && otherSites) || (parentLackedBatch && likely) || behind));
      }
    }
  }

  private PeerFrame createLocate(boolean relay) {
    return new ReplicationFrame.Locate(
        stream.getId(), stream.getReceived() + 1, context.getSelfId(), relay);
  }

  private void fetchFrom(Peer peer) {
    fetchFrom(peer, 0, false);
  }

  private void fetchFrom(Peer peer, long knownPrefix, boolean hedged) {
    request.start(peer, knownPrefix, hedged);
    searching = false;
    parentLackedBatch = false;
    stallDetector.recordRequest();
  }
}
