package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.Rule;
import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.PeerFrame;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the parent of one stream. It follows the relay tree, searches for a server that is ahead
 * when known data does not arrive, and returns to the tree once the preferred parent has caught up.
 */
final class StreamFetch {
  private static final long GATEWAY_STALL_TIMEOUT = 150 * MILLISECOND;
  private static final long SITE_STALL_TIMEOUT = 250 * MILLISECOND;
  private static final long ROOTED_STALL_TIMEOUT = 5 * SECOND;
  private static final long TRANSFER_TIMEOUT = 3 * SECOND / 2;
  private static final long SEARCH_INTERVAL = 200 * MILLISECOND;
  private static final long COLD_SEARCH_INTERVAL = 5 * SECOND;

  /** Without news of a reachable holder for this long, the missing data is taken as unreachable. */
  private static final long HOT_DURATION = 5 * SECOND / 2;

  private static final long KEEPALIVE_INTERVAL = SECOND;
  private static final long IDLE_TIMEOUT = 10 * SECOND;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final Detour detour;
  private final LagDetector lagDetector;
  private final ReadAhead readAhead = new ReadAhead();
  private RelayTree tree = new RelayTree(null, false, 0);
  private long treeInputs;
  private @Nullable Peer parent;
  private long parentEpoch;
  private long requestId;
  private long fetchedAt;
  private @Nullable Runnable cancelPrevious;
  private long offered;
  private boolean parentRooted;
  private boolean backlog;
  private int windowBytes;
  private long creditedDurable;
  private long creditSentAt;
  private int creditedLeadMillis;
  private long activeAt;
  private long appendedAt;
  private long waitingSince;
  private long holderSequence;
  private boolean parentSlow;
  private long hotAt;
  private long requiredAt;
  private long unconfirmedSequence;
  private String holderSite = "";
  private long searchedAt;
  private boolean searching;
  private boolean searchingOtherSites;
  private boolean treeStalled;
  private boolean parentLackedBatch;
  private String lackingSite = "";
  private long probedAt;
  private long probedSequence;
  private long copySearchedAt;
  private int timeoutCount;
  private @Nullable BooleanSupplier resumeCondition;

  StreamFetch(Context context, Links links, StreamState stream, int windowBytes) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.detour = new Detour(context, stream);
    this.windowBytes = windowBytes;
    this.lagDetector = new LagDetector(context, stream);
    this.activeAt = context.getNow();
    this.waitingSince = activeAt;
  }

  StreamState getStream() {
    return stream;
  }

  boolean isBacklog() {
    return backlog;
  }

  /** Returns whether backlog is missing, and is arriving unless the window is closed. */
  boolean isReceivingBacklog() {
    return backlog
        && stream.getKnown() > stream.getReceived()
        && context.getAge(appendedAt) < SECOND;
  }

  /** Returns whether delivery keeps up with the transfer of this stream's backlog. */
  boolean isLimitingDelivery() {
    return isReceivingBacklog() && readAhead.getLeadMillis() < ReadAhead.LONG_LEAD_MILLIS / 2;
  }

  ReadAhead getReadAhead() {
    return readAhead;
  }

  long getParentRoundTrip() {
    return parent == null ? 0 : parent.getRoundTrip();
  }

  boolean isHot() {
    return context.getAge(hotAt) < HOT_DURATION;
  }

  /** Notes that a held batch waits for the missing data. */
  void markRequired() {
    requiredAt = context.getNow();
  }

  /** Notes that a held batch waits for {@code sequence}, which no server is known to have. */
  void markUnconfirmed(long sequence) {
    if (sequence > Math.max(unconfirmedSequence, stream.getKnown())) {
      markHot(stream.getKnown() <= stream.getReceived(), sequence, "");
      unconfirmedSequence = sequence;
    }
    markRequired();
  }

  /** Returns whether nobody has offered or needed the missing data for some time. */
  boolean isUnclaimed() {
    return context.getAge(Math.max(hotAt, requiredAt)) > 2 * HOT_DURATION
        && resumeCondition == null;
  }

  boolean hasParent(Peer peer) {
    return peer.equals(parent);
  }

  boolean hasLocalParent() {
    return parent != null && parent.isLocal();
  }

  boolean hasRemoteParent() {
    return parent != null && !parent.isLocal();
  }

  /** Returns whether children can rely on this server without forming a cycle. */
  boolean isRooted() {
    return stream.getSequencer() == context.getSelfId()
        || hasRemoteParent()
        || (parent != null && parent.equals(tree.parent()) && parentRooted);
  }

  /** Notes news of a holder of missing data, in {@code site} if that is not empty. */
  void markHot(boolean wasComplete, long sequence, String site) {
    if (wasComplete || !isHot()) {
      waitingSince = Math.max(waitingSince, context.getNow());
    }
    hotAt = context.getNow();
    // The latest news is the least likely to have come over a link that is cut by now.
    Peer link = links.findSiteLink(site);
    if (link != null && !link.equals(parent) && (link.isSteady() || findHolder() == null)) {
      holderSite = site;
      holderSequence = sequence;
    }
  }

  /** Notes an appended batch, and returns the time since the previous one. */
  long recordProgress(int length) {
    readAhead.recordAppend(length);
    long idleDuration = context.getAge(appendedAt);
    appendedAt = context.getNow();
    activeAt = appendedAt;
    waitingSince = appendedAt;
    searching = false;
    timeoutCount = 0;
    return idleDuration;
  }

  void onTransfer(Peer sender, PeerFrame.Transfer transfer, long nextSequence) {
    sender.recordBatch(transfer.backlog() ? Lane.BACKLOG : Lane.LIVE);
    if (isCurrent(sender, transfer.requestId())) {
      backlog = transfer.backlog();
      cancelPreviousParent();
      if (transfer.batch().header().firstSequence() > nextSequence) {
        fetchFrom(sender);
      }
    }
  }

  void onOffer(Peer sender, PeerFrame.Offer offer) {
    if (isCurrent(sender, offer.requestId())) {
      offered = offer.received();
      parentRooted = offer.rooted();
      parentSlow = offer.slow();
    }
  }

  void onFeedEnded(Peer sender, PeerFrame.FeedEnded ended) {
    if (!isCurrent(sender, ended.requestId())) {
      return;
    }
    if (ended.missing()) {
      parent = null;
      parentLackedBatch = true;
      hotAt = context.getNow();
      waitingSince = context.getNow();
      lackingSite = sender.getInfo().site();
      search(tree.gateway() || !sender.isLocal());
    } else {
      fetchFrom(sender);
    }
  }

  /** {@code idleLink} is whether no other backlog needs the link to the holder's site. */
  void onHolding(Peer holder, PeerFrame.Holding holding, boolean idleLink) {
    if (!holding.available() || holder.equals(parent) || resumeCondition != null) {
      return;
    }
    boolean preferredIsLevel =
        holder.equals(tree.parent())
            && !(lagDetector.isBypassing() && hasLocalParent())
            && (holding.rooted() || !holder.isLocal())
            && holding.sequence() == probedSequence
            && (!treeStalled || holding.received() > stream.getReceived())
            && (holding.received() + 1 >= probedSequence || isDuplicatingGateway());
    boolean found =
        searching
            && holding.sequence() == stream.getReceived() + 1
            && holding.received() >= holding.sequence()
            && (holder.isLocal() || searchingOtherSites);
    boolean faster =
        parent != null
            && parentSlow
            && backlog
            && holder.isLocal() == parent.isLocal()
            && holding.sequence() > 0
            && holding.received() > stream.getReceived();
    if (found
        || (holder.isLocal()
            && holding.sequence() > 0
            && lagDetector.startBypass(holding.received()))
        || (!holding.slow()
            && (preferredIsLevel || faster || (idleLink && startDetour(holder, holding))))) {
      // Servers with different rosters can take each other as parents, and both seem rooted.
      treeStalled =
          !holder.equals(tree.parent())
              && (treeStalled
                  || (found
                      && hasLocalParent()
                      && parentRooted
                      && context.getAge(waitingSince) > ROOTED_STALL_TIMEOUT));
      fetchFrom(holder);
      offered = holding.received();
    }
  }

  /** Stops the transfer until {@code condition} holds. */
  void suspend(BooleanSupplier condition) {
    resumeCondition = condition;
    cancel();
  }

  /** Repeats the request, since frames of the current one may be lost. */
  void restart() {
    if (parent != null) {
      fetchFrom(parent);
    }
  }

  /** Asks the neighbours what they have synced, if the parent and children have not said so. */
  void findSecondCopy() {
    if (context.getAge(Math.max(appendedAt, copySearchedAt))
        > (context.getAge(activeAt) < IDLE_TIMEOUT ? SEARCH_INTERVAL : SECOND)) {
      copySearchedAt = context.getNow();
      PeerFrame locate = createLocate(false);
      links.getLivePeers().forEach(peer -> peer.send(locate));
    }
  }

  /** Tells the parent of a new durable prefix, a much larger window or a much shorter lead. */
  void sendCredit(int newWindowBytes) {
    int leadMillis =
        backlog && hasRemoteParent() && context.isEnabled(Rule.STREAMS_ADVANCE_TOGETHER)
            ? readAhead.getLeadMillis()
            : 0;
    boolean due =
        stream.getDurable() > creditedDurable
            || newWindowBytes > 2L * windowBytes
            || leadMillis < creditedLeadMillis * 0.8 - 50
            || context.getAge(creditSentAt) > KEEPALIVE_INTERVAL;
    if (windowBytes == 0) {
      waitingSince = context.getNow();
    }
    if (parent == null) {
      windowBytes = newWindowBytes;
    } else if (due) {
      windowBytes = newWindowBytes;
      creditedDurable = stream.getDurable();
      creditSentAt = context.getNow();
      creditedLeadMillis = leadMillis;
      parent.send(
          new PeerFrame.Credit(
              stream.getId(), requestId, creditedDurable, windowBytes, leadMillis));
    }
  }

  /** Runs the timers. Returns false once the stream is complete and idle. */
  boolean tick() {
    unconfirmedSequence = context.getAge(requiredAt) < SECOND ? unconfirmedSequence : 0;
    boolean incomplete = Math.max(stream.getKnown(), unconfirmedSequence) > stream.getReceived();
    treeStalled &= incomplete;
    if (!incomplete
        && stream.getLogged() == stream.getReceived()
        && context.getAge(activeAt) > IDLE_TIMEOUT) {
      cancel();
      return false;
    }
    if (resumeCondition != null) {
      if (!resumeCondition.getAsBoolean()) {
        return true;
      }
      resumeCondition = null;
      waitingSince = context.getNow();
    }
    followTree();
    if (parent != null) {
      parent.requireFastPings();
      if (parentSlow && backlog && incomplete) {
        replaceSlowParent(parent);
      } else if (!parent.isLocal() && isReceivingBacklog() && detour.sample()) {
        reviewRoute(parent);
      }
    }
    if (incomplete && windowBytes > 0) {
      handleStall();
    }
    if (!backlog
        && windowBytes > 0
        && parent != null
        && parent.isLocal()
        && lagDetector.sampleLag(parent.getRoundTrip())) {
      links.getLiveSitePeers().forEach(peer -> peer.send(createLocate(false)));
    }
    return true;
  }

  void followTree() {
    if (stream.getSite().isEmpty() || resumeCondition != null) {
      return;
    }
    if (parent != null && (!parent.isUsable() || parent.getEpoch() != parentEpoch)) {
      cancel();
    }
    Peer previousPreferred = tree.parent();
    Peer sequencer = links.find(stream.getSequencer());
    long inputs =
        Ids.mix(
            links.getServingSiteMembers().hashCode() + links.getRoster().getSiteDigest(),
            sequencer != null && sequencer.isResponsive() ? 1 : 2);
    if (inputs != treeInputs
        || tree.gateway()
        || previousPreferred == null
        || !previousPreferred.isLive()) {
      treeInputs = inputs;
      tree = RelayTree.compute(context, links, stream);
    }
    Peer preferred = tree.parent();
    if (preferred == null || preferred.equals(parent)) {
      return;
    }
    // Another link to the site of a silent parent is likely cut too, so it must answer a probe
    // first.
    boolean likelyCut = !preferred.isLocal() && hasRemoteParent();
    if (parent == null ? !parentLackedBatch : parent.equals(previousPreferred) && !likelyCut) {
      fetchFrom(preferred);
    } else if (context.getAge(probedAt)
            > (isDuplicatingGateway() || !preferred.equals(previousPreferred)
                ? SEARCH_INTERVAL
                : KEEPALIVE_INTERVAL)
        && !(backlog && tree.gateway() && detour.isThrough(parent))) {
      probedAt = context.getNow();
      probedSequence = stream.getReceived() + 1;
      preferred.send(createLocate(false));
    }
  }

  /**
   * Returns whether this server has just begun to fetch backlog in place of a late gateway. It is
   * not far ahead yet, so waiting for the gateway costs less than sharing the link with it.
   */
  private boolean isDuplicatingGateway() {
    return backlog
        && !tree.gateway()
        && hasRemoteParent()
        && context.getAge(fetchedAt) < 3 * SECOND;
  }

  private void handleStall() {
    long stallDuration = context.getAge(waitingSince);
    boolean responsive = parent != null && (parent.isResponsive() || !parent.isLive());
    if (parent != null && responsive && offered > stream.getReceived()) {
      // The parent answers pings and has the data, so the data connection is slow or silent.
      // While batches of other streams arrive it is most likely slow, and a new request would only
      // add to its queue.
      boolean busy =
          context.getAge(parent.getBatchReceivedAt(backlog ? Lane.BACKLOG : Lane.LIVE))
              < TRANSFER_TIMEOUT;
      if (busy && creditedLeadMillis > ReadAhead.LONG_LEAD_MILLIS) {
        waitingSince = context.getNow();
      } else if (stallDuration
          > (backlog ? 2L : 1L)
              * (busy ? 3 : 1)
              * (TRANSFER_TIMEOUT << Math.min(timeoutCount, 3))) {
        timeoutCount++;
        parent.reconnect();
        fetchFrom(parent);
      }
      return;
    }
    if (backlog
        && responsive
        && parentRooted
        && hasLocalParent()
        && !stream.isSideStream()
        && stream.getReceived() > stream.getLogged()) {
      // A stream that is ahead of its delivery yields the gateway's link, which is no stall.
      waitingSince = context.getNow();
      return;
    }
    boolean crossesSites = tree.gateway() || hasRemoteParent();
    if (responsive && stallDuration < (crossesSites ? GATEWAY_STALL_TIMEOUT : SITE_STALL_TIMEOUT)) {
      return;
    }
    Peer holder = findHolder();
    boolean hot = isHot();
    holderSite = "";
    if (crossesSites && hot && !parentLackedBatch && holder != null) {
      // That site sent a batch that depends on the missing one, which saves a round trip.
      fetchFrom(holder);
    } else if (context.getAge(searchedAt) > computeSearchInterval()) {
      // The others leave the wide-area link to the gateway, so that a batch enters the site once.
      long gatewayTimeout =
          parent != null && parentRooted
              ? ROOTED_STALL_TIMEOUT
              : 500 * MILLISECOND + 150 * MILLISECOND * tree.index();
      search(crossesSites || parentLackedBatch || (hot && stallDuration > gatewayTimeout));
    }
  }

  /** Returns a link, other than the parent, to a site that is known to have the next batch. */
  private @Nullable Peer findHolder() {
    Peer link = holderSequence > stream.getReceived() ? links.findSiteLink(holderSite) : null;
    return link != null && link.isResponsive() && !link.equals(parent) ? link : null;
  }

  /** Asks the other servers of the parent's site to take over, while the transfer goes on. */
  private void replaceSlowParent(Peer slowParent) {
    if (context.getAge(searchedAt) > KEEPALIVE_INTERVAL) {
      searchedAt = context.getNow();
      if (slowParent.isLocal()) {
        links.getLiveSitePeers().forEach(peer -> peer.send(createLocate(false)));
      } else {
        slowParent.send(createLocate(true));
      }
    }
  }

  private void reviewRoute(Peer current) {
    Peer fallback = detour.finishTrial(current);
    if (fallback != null) {
      fetchFrom(fallback);
    } else if (isLimitingDelivery() && detour.isTrialDue()) {
      links.getSiteLinks().forEach(peer -> peer.send(createLocate(false)));
    }
  }

  private boolean startDetour(Peer holder, PeerFrame.Holding holding) {
    return parent != null
        && !parent.isLocal()
        && !holder.isLocal()
        && !holder.getInfo().site().equals(parent.getInfo().site())
        && isLimitingDelivery()
        && context.isEnabled(Rule.BACKLOG_AVOIDS_NARROW_LINK)
        && detour.startTrial(parent, holder, holding.received());
  }

  private long computeSearchInterval() {
    if (!isHot()) {
      return COLD_SEARCH_INTERVAL;
    }
    if (parentLackedBatch && !searchingOtherSites) {
      return 0;
    }
    return context.getAge(waitingSince) > 2 * SECOND ? SECOND : SEARCH_INTERVAL;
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
    boolean wide = context.getAge(waitingSince) > SECOND;

    if (otherSites || wide || stream.getSite().isEmpty()) {
      // A released batch is left only at its custodians, which are mostly in the stream's site.
      for (Peer peer : links.getSiteLinks()) {
        String site = peer.getInfo().site();
        boolean likely =
            site.equals(stream.getSite())
                || site.equals(lackingSite)
                || context.getAge(waitingSince) >= SEARCH_INTERVAL;
        // A remote parent that answers and lacks the batch has fallen behind its own site.
        boolean behind = peer.equals(parent) && peer.isResponsive();
        peer.send(createLocate((wide && otherSites) || (parentLackedBatch && likely) || behind));
      }
    }
  }

  private PeerFrame createLocate(boolean relay) {
    return new PeerFrame.Locate(
        stream.getId(), stream.getReceived() + 1, context.getSelfId(), relay);
  }

  /** Switches parents. The previous one keeps sending until the new one's first batch arrives. */
  private void fetchFrom(Peer peer) {
    cancelPreviousParent();
    Peer previous = parent;
    if (previous != null && !previous.equals(peer)) {
      PeerFrame cancel = new PeerFrame.Cancel(stream.getId(), requestId);
      cancelPrevious = () -> previous.send(cancel);
      if (backlog) {
        cancelPreviousParent();
      }
    }
    parent = peer;
    parentEpoch = peer.getEpoch();
    fetchedAt = context.getNow();
    requestId = context.generateId() >>> Integer.SIZE;
    offered = 0;
    parentRooted = false;
    parentSlow = false;
    searching = false;
    parentLackedBatch = false;
    waitingSince = context.getNow() + peer.getRoundTrip();
    creditedDurable = 0;
    creditSentAt = context.getNow();
    peer.requireFastPings();
    peer.send(
        new PeerFrame.Fetch(stream.getId(), requestId, stream.getReceived() + 1, windowBytes));
  }

  private void cancel() {
    cancelPreviousParent();
    if (parent != null) {
      parent.send(new PeerFrame.Cancel(stream.getId(), requestId));
      parent = null;
    }
  }

  private void cancelPreviousParent() {
    if (cancelPrevious != null) {
      cancelPrevious.run();
      cancelPrevious = null;
    }
  }

  private boolean isCurrent(Peer sender, long frameRequestId) {
    return sender.equals(parent) && frameRequestId == requestId;
  }
}
