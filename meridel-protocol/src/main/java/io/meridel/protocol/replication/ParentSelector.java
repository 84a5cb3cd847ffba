package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.ReplicationFrame.Route;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the parent of one stream. It follows the relay tree, and leaves a parent only for a
 * standby that is strictly ahead: at once if the parent is unreachable, and otherwise when the lead
 * has lasted for a timeout. If all servers are late, none is ahead and nothing moves. A server that
 * is ahead is no descendant, so such a move forms no cycle. See journal/relative-routing.md.
 */
final class ParentSelector {
  /** The lead that is tolerated on a live stream, beyond the round trip that a move costs. */
  static final long LIVE_LEAD_MICROS = 100 * MILLISECOND;

  /** A stream that is not live, or that crosses sites, counts as stopped after this long. */
  static final long STALL_MICROS = SECOND;

  /**
   * How long a stream may stop while its route seems intact, and how long a late parent is avoided.
   */
  static final long HOLD_DOWN_MICROS = 5 * SECOND;

  static final long PROBE_INTERVAL_MICROS = 250 * MILLISECOND;

  private static final int MAX_BACKOFF_EXPONENT = 6;

  private final Context context;
  private final Links links;
  private final StreamState stream;
  private final FetchRequest request;
  private final Standbys standbys;
  private final SiteQueues siteQueues;

  private RelayTree tree = RelayTree.NONE;
  private long treeInputs;

  /** The moves since this server last had all that its parent and standbys had. */
  private int moveCount;

  /**
   * Whether the parent has had a live batch for a whole timeout, in which none has arrived. Between
   * sites, the transport first gets time to replace a dead flow, and TCP to start again.
   */
  private boolean parentSilent;

  /** The last parent that {@link #moveToDependentSite} chose. */
  private @Nullable Peer dependentParent;

  private long nextProbeAt;
  private long probedSequence;
  private long previousProbedSequence;

  ParentSelector(
      Context context,
      Links links,
      StreamState stream,
      FetchRequest request,
      Standbys standbys,
      SiteQueues siteQueues) {
    this.context = context;
    this.links = links;
    this.stream = stream;
    this.request = request;
    this.siteQueues = siteQueues;
    this.standbys = standbys;
  }

  RelayTree getTree() {
    return tree;
  }

  /** Returns whether no other server of this site is expected to bring the stream in. */
  boolean isGateway() {
    return tree.index() == 0;
  }

  /**
   * Returns whether the parent's batches are probably waiting on a full link, and so are not lost.
   */
  boolean isQueued() {
    Source current = request.getSource();
    return request.isReceiving()
        || (current != null && request.isParentAhead() && isBehindFullLink(current));
  }

  /** Recomputes the tree. A server that was in it follows a change inside the site at once. */
  void updateTree() {
    if (stream.getSite().isEmpty()) {
      return;
    }
    boolean inTree = request.hasLocalParent() && request.hasParent(tree.findParent(links));
    Peer sequencer = links.find(stream.getSequencer());
    long inputs =
        2 * (links.listRelays().hashCode() + links.getRoster().getSiteDigest())
            + (sequencer != null && sequencer.isLocal() && sequencer.isResponsive() ? 1 : 0);
    if (inputs != treeInputs) {
      treeInputs = inputs;
      tree = RelayTree.compute(context, links, stream);
      Source preferred = findPreferred();
      if (inTree && preferred != null && !preferred.equals(request.getSource())) {
        moveTo(preferred);
      }
    }
  }

  /** Applies the rule. {@code live} is whether the stream's newest batches are awaited. */
  void selectParent(boolean live) {
    Source current = request.getSource();
    Source preferred = findPreferred();
    if (preferred != null
        && (current == null
            || (!preferred.isRemote() && (!current.peer().isResponsive() || isPrivateCopy())))) {
      moveTo(preferred);
      return;
    }
    // An ejected server is more likely the cause of its own stall than its parent is.
    parentSilent =
        live
            && !links.getState(context.getSelfId()).ejected()
            && current != null
            && request.isParentAhead()
            && request.getReorderBuffer().isEmpty()
            && request.getIdleDuration() >= standbys.measureLeadDuration(current)
            && !isQueued()
            && isLeadExcessive(current, true)
            && (!current.isRemote() || hasStopped());
    boolean unreachable =
        current == null
            || isUnreachable(current.peer())
            || request.isParentFailing()
            || (!request.isParentAhead() && isLikelyCutOff(current, live));
    Source standby =
        standbys.findBest(
            source ->
                !source.equals(current)
                    && isEligible(source)
                    && (unreachable
                        ? live || hasLastingLead(source)
                        : !(mayBeInFlight() && isBehindFullLink(source))
                            && (parentSilent || isLeadExcessive(source, live))));
    if (standby == null) {
      moveCount = request.isParentAhead() || standbys.isAnyAhead() ? moveCount : 0;
      probe(preferred);
    } else if (unreachable && !request.isParentFailing()) {
      moveTo(standby);
    } else {
      moveTo(standby);
      moveCount++;
      nextProbeAt = context.getNow() + HOLD_DOWN_MICROS;
    }
  }

  /**
   * Moves to a probed server that has kept up and does not depend on this one, unless it would
   * repeat the batches in flight on a full link.
   */
  void onHolding(Peer holder, ReplicationFrame.Holding holding) {
    Source source = Source.createDirect(holder);
    if (!source.equals(findProbeTarget(findPreferred()))
        || holding.sequence() != probedSequence
        || holding.route() != Route.TREE
        || (source.isRemote() && request.isParentAhead() && isBehindFullLink(source))) {
      return;
    }
    boolean slow =
        holder.isLocal() && holder.getRoundTrip() > request.getParentRoundTrip() + LIVE_LEAD_MICROS;
    if (!slow && holding.received() + 1 >= previousProbedSequence) {
      moveTo(source);
    }
  }

  /**
   * Fetches from the site of {@code link}, whose live batch has waited here for this stream for
   * {@code heldMicros}. That site is ahead, and its messages are as late as this server is behind
   * it, so this move has no backoff. Only the moves away from that parent do, which bounds both.
   */
  void moveToDependentSite(Peer link, long heldMicros) {
    Source current = request.getSource();
    if (current == null
        || !(current.isRemote() || isGateway())
        || request.hasParent(dependentParent)
        || current.peer().getInfo().site().equals(link.getInfo().site())) {
      return;
    }
    Source source = Source.createDirect(link);
    if (link.isResponsive()
        && !siteQueues.isFull(source)
        && Math.min(heldMicros, context.getAge(request.getStartedAt()))
            > LIVE_LEAD_MICROS + link.getRoundTrip() + request.computeLocalDelay()) {
      moveTo(source);
      dependentParent = link;
      nextProbeAt = context.getNow() + HOLD_DOWN_MICROS;
    }
  }

  /** Returns null while a new request awaits its answer. */
  @Nullable Route computeRoute() {
    Source current = request.getSource();
    if (current == null
        || isUnreachable(current.peer())
        || parentSilent
        || (moveCount > 0
            && !isQueued()
            && request.getIdleDuration() > computeStallTimeout() + request.computeLocalDelay())) {
      return Route.NONE;
    }
    Route parentRoute = request.getParentRoute();
    if (parentRoute == null) {
      return null;
    }
    if (request.isParentUnrouted() && !request.isParentAhead()) {
      return Route.NONE;
    }
    boolean inTree =
        current.isRemote()
            ? isGateway() && !stream.getSite().equals(context.getSelf().site())
            : (parentRoute == Route.TREE || parentRoute == Route.RECEIVING)
                && current.equals(findPreferred());
    if (!inTree) {
      return Route.DETOUR;
    }
    return request.isReceiving() && request.getIdleDuration() > STALL_MICROS / 2
        ? Route.RECEIVING
        : Route.TREE;
  }

  void moveTo(Source source) {
    request.start(source, standbys.getSequence(source));
    probedSequence = 0;
    parentSilent = false;
  }

  /**
   * Another request would only add to that link's queue, unless the stream has stopped for long.
   */
  private boolean isBehindFullLink(Source source) {
    return (request.isReceiving() && sharesParentLink(source))
        || (siteQueues.isFull(source)
            && Math.min(request.getIdleDuration(), context.getAge(request.getStartedAt()))
                < 2 * HOLD_DOWN_MICROS);
  }

  /** Only the gateway knows over which link a batch arrives. */
  private boolean sharesParentLink(Source source) {
    Source current = request.getSource();
    return current != null
        && source.isRemote()
        && (!current.isRemote()
            || siteQueues.findSite(source).equals(siteQueues.findSite(current)));
  }

  private boolean hasStopped() {
    return request.getIdleDuration() > computeStallTimeout();
  }

  private long computeStallTimeout() {
    return STALL_MICROS + request.getParentAllowance();
  }

  /** Returns whether the next batch may be on its way to this server, or to its site's gateway. */
  private boolean mayBeInFlight() {
    return request.isParentAhead() || !(isGateway() || request.hasRemoteParent());
  }

  /**
   * Returns whether this server fetches from another site while it is in sync with none of its own.
   * Its links in the site may not last until a probe is answered, so it returns without one.
   */
  private boolean isPrivateCopy() {
    return request.hasRemoteParent()
        && links.getState(context.getSelfId()).singleton()
        && context.getAge(request.getStartedAt()) > STALL_MICROS;
  }

  private @Nullable Source findPreferred() {
    Peer parent = tree.findParent(links);
    return parent != null && parent.isResponsive() ? Source.createDirect(parent) : null;
  }

  /**
   * Weak signs suffice for a parent that has nothing in flight, since a move then repeats nothing.
   */
  private boolean isLikelyCutOff(Source current, boolean live) {
    return (live && current.peer().hasMissedPing())
        || (isGateway()
            && request.isParentUnrouted()
            && request.getOpenDuration() > LIVE_LEAD_MICROS);
  }

  /** A link that was pinged slowly seems responsive long after a cut, but answers no request. */
  private boolean isUnreachable(Peer parent) {
    if (isQueued()) {
      return false;
    }
    return (parent.isLive() && !parent.isResponsive())
        || (request.getParentRoute() == null
            && parent.getRoundTrip() > 0
            && Math.min(parent.getSilenceDuration(), context.getAge(request.getStartedAt()))
                > parent.getRoundTrip() + LIVE_LEAD_MICROS + parent.getPathAllowance());
  }

  /** A batch enters a site once, unless the gateway fails to bring it in. */
  private boolean isEligible(Source source) {
    if (!source.isRemote() || isGateway() || request.hasRemoteParent() || parentSilent) {
      return true;
    }
    // The servers replace a failed gateway in turn, so that the others can follow the first.
    long timeout = computeRoute() == Route.NONE ? STALL_MICROS : HOLD_DOWN_MICROS;
    return !source.isForwarded()
        && !isBehindFullLink(source)
        && Math.min(standbys.measureLeadDuration(source), request.getIdleDuration())
            > timeout + tree.index() * LIVE_LEAD_MICROS + 2 * source.peer().getPathAllowance();
  }

  /** The links to a site heal together, so the preferred parent probably follows. */
  private boolean hasLastingLead(Source standby) {
    return !standby.isRemote() || standbys.measureLeadDuration(standby) >= LIVE_LEAD_MICROS;
  }

  private boolean isLeadExcessive(Source standby, boolean live) {
    long duration = Math.min(standbys.measureLeadDuration(standby), request.getOpenDuration());
    // A delay reaches a whole subtree. Its top moves first, so that the rest keep their parents.
    long timeout =
        LIVE_LEAD_MICROS * (2 + tree.depth()) / 2
            + Math.max(
                standby.peer().getRoundTrip(),
                request.getParentRoute() == null ? request.getParentRoundTrip() : 0)
            + standby.peer().getPathAllowance()
            + request.computeLocalDelay();
    if (standby.isForwarded() && request.isParentAhead() && !standby.equals(request.getSource())) {
      // That path probably shares the slow link.
      return false;
    }
    if (!live) {
      if (request.isParentAhead()) {
        return false;
      }
      duration = Math.min(duration, request.getIdleDuration());
      timeout += STALL_MICROS;
    } else if (request.isParentAhead() && request.getIdleDuration() < timeout) {
      // A burst takes several round trips on any path.
      timeout *= 3;
    }
    return duration > timeout << Math.min(moveCount, live ? MAX_BACKOFF_EXPONENT : 1);
  }

  private void probe(@Nullable Source preferred) {
    Source target = findProbeTarget(preferred);
    if (target != null && context.getNow() >= nextProbeAt) {
      nextProbeAt =
          context.getNow() + Math.max(PROBE_INTERVAL_MICROS, 2 * target.peer().getRoundTrip());
      previousProbedSequence = probedSequence == 0 ? stream.getReceived() + 1 : probedSequence;
      probedSequence = stream.getReceived() + 1;
      target
          .peer()
          .send(
              new ReplicationFrame.Locate(
                  stream.getId(), probedSequence, context.getSelfId(), false));
    }
  }

  /** Returns the tree's parent, or else the log of a remote server that is only forwarding. */
  private @Nullable Source findProbeTarget(@Nullable Source preferred) {
    Source current = request.getSource();
    if (current == null || current.equals(preferred)) {
      return null;
    }
    return preferred == null && current.isForwarded() && !current.peer().isLocal()
        ? Source.createDirect(current.peer())
        : preferred;
  }
}
