package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.Network;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.ServerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's neighbours: every server of its site, one server of each other site, and any server
 * that some role needs. Servers of equal rank in two sites are each other's counterparts, which
 * spreads wide-area traffic over all servers.
 */
public final class Links {
  /** The period of all protocol timers. */
  public static final long TICK_INTERVAL = 20 * MILLISECOND;

  private static final long PAUSE_THRESHOLD_MICROS = 100 * MILLISECOND;

  private static final long IDLE_PING_INTERVAL_PER_SERVER_MICROS = 3 * MILLISECOND;

  private static final int MAX_PROBE_BACKOFF_EXPONENT = 5;

  /** {@code failureCount} counts the preceding alternates, since the site was last unreachable. */
  private record Alternate(long server, int offset, long since, int failureCount) {}

  private final Context context;
  private final Network network;
  private final Roster roster;
  private final Map<Long, Peer> peers = new LinkedHashMap<>();
  private final Map<String, Peer> peersByName = new HashMap<>();
  private final Map<String, Alternate> alternates = new HashMap<>();
  private final Map<String, Peer> siteLinks = new TreeMap<>();
  private final List<Peer> reconnectedPeers = new ArrayList<>();
  private List<Peer> livePeers = List.of();
  private List<Peer> liveSitePeers = List.of();
  private List<Long> servingSiteMembers = List.of();
  private ServerState ownState = ServerState.UNKNOWN;
  private long observedAt;
  private long resumedAt;
  private long connectedAt;
  private long cloneWarnedAt;

  public Links(Context context, Network network, Roster roster) {
    this.context = context;
    this.network = network;
    this.roster = roster;
    this.observedAt = context.getNow();
  }

  /** Returns the sender of a frame, or null if the frame must be ignored. */
  public @Nullable Peer acceptFrame(ServerInfo sender, long incarnation) {
    Peer peer = getOrCreate(sender);
    if (peer.getId() != context.getSelfId() && peer.acceptFrame(incarnation)) {
      return peer;
    }
    if (context.getAge(cloneWarnedAt) > 10 * SECOND) {
      cloneWarnedAt = context.getNow();
      context.logWarning(
          "a second process claims to be server " + sender.name() + " and is ignored");
    }
    return null;
  }

  public void onConnected(ServerInfo server, long roundTripMicros) {
    getOrCreate(server).onConnected(roundTripMicros);
  }

  public void onPing(Peer peer, LinkFrame.Ping ping) {
    ServerState state = ping.state();
    // Until its addition is delivered here, a server is in no group and so in no view of this one.
    peer.onPing(ping, roster.find(peer.getId()) == null ? state.withoutGroup() : state);
  }

  /** Must precede the events that queued up while this process was paused. */
  public void detectOwnPause() {
    long gap = context.getAge(observedAt);
    observedAt = context.getNow();
    if (gap > PAUSE_THRESHOLD_MICROS) {
      peers.values().forEach(peer -> peer.discountPause(gap));
      connectedAt += gap;
      resumedAt = gap > Peer.MIN_FAILURE_TIMEOUT_MICROS ? observedAt : resumedAt;
    }
  }

  /** Returns whether a pause that failed this server's links has just ended. */
  public boolean hasRecentProcessPause() {
    return context.getAge(resumedAt) < Peer.MIN_FAILURE_TIMEOUT_MICROS;
  }

  public void tick(ServerState state) {
    if (state.group() != ownState.group()
        || state.ready() != ownState.ready()
        || Integer.highestOneBit(state.offeredKibibytes())
            != Integer.highestOneBit(ownState.offeredKibibytes())
        || state.leaving() != ownState.leaving()
        || state.singleton() != ownState.singleton()
        || state.ejected() != ownState.ejected()
        || (state.freePermille() == 0) != (ownState.freePermille() == 0)) {
      peers.values().forEach(Peer::schedulePing);
    }
    ownState = state;
    List<Long> siteMembers = roster.getSiteMembers(context.getSelf().site());
    siteMembers.forEach(this::require);
    siteLinks.clear();
    int rank = getRank();
    for (String site : roster.getSites()) {
      if (!site.equals(context.getSelf().site())) {
        maintainSiteLink(site, rank);
      }
    }
    // Membership rests on the links of leaders, so the idle links of a large cluster can ping
    // slowly.
    long idleInterval =
        Math.clamp(
            roster.getMembers().size() * IDLE_PING_INTERVAL_PER_SERVER_MICROS,
            Peer.ACTIVE_PING_INTERVAL_MICROS,
            SECOND);
    long followerInterval =
        Math.max(
            Peer.ACTIVE_PING_INTERVAL_MICROS,
            siteMembers.size() * IDLE_PING_INTERVAL_PER_SERVER_MICROS);
    boolean leading = state.leader() == context.getSelfId();
    List<Peer> live = new ArrayList<>();
    List<Peer> liveInSite = new ArrayList<>();
    for (Iterator<Peer> iterator = peers.values().iterator(); iterator.hasNext(); ) {
      Peer peer = iterator.next();
      long activeInterval =
          peer.isLocal() && leading ? followerInterval : Peer.ACTIVE_PING_INTERVAL_MICROS;
      boolean active = peer.isLocal() ? leading || peer.isLeader() : leading && peer.isLeader();
      if (!peer.tick(
          active ? activeInterval : idleInterval, state, roster.find(peer.getId()) != null)) {
        iterator.remove();
        peersByName.remove(peer.getInfo().name());
      } else if (peer.isLive()) {
        live.add(peer);
        if (peer.isLocal()) {
          liveInSite.add(peer);
        } else {
          siteLinks.putIfAbsent(peer.getInfo().site(), peer);
        }
      }
    }
    livePeers = live;
    liveSitePeers = liveInSite;
    if (!live.isEmpty()) {
      connectedAt = context.getNow();
    }
    List<Long> serving = selectServingSiteMembers();
    if (!serving.equals(servingSiteMembers)) {
      servingSiteMembers = serving;
    }
  }

  /** Opens or keeps a link to a known server. Returns null for this server or an unknown id. */
  public @Nullable Peer require(long server) {
    Peer peer = peers.get(server);
    if (peer == null) {
      ServerInfo info = roster.find(server);
      if (info == null || server == context.getSelfId()) {
        return null;
      }
      peer = getOrCreate(info);
    }
    peer.require();
    return peer;
  }

  /** Opens or keeps a link to another server, which need not be in the roster. */
  public Peer require(ServerInfo server) {
    Peer peer = getOrCreate(server);
    peer.require();
    return peer;
  }

  public @Nullable Peer find(long server) {
    return peers.get(server);
  }

  public Roster getRoster() {
    return roster;
  }

  public List<Peer> getLivePeers() {
    return livePeers;
  }

  public List<Peer> getLiveSitePeers() {
    return liveSitePeers;
  }

  /** Returns the live peers whose connections this server has replaced since the previous call. */
  public List<Peer> pollReconnectedPeers() {
    List<Peer> reconnected = List.copyOf(reconnectedPeers);
    reconnectedPeers.clear();
    return reconnected;
  }

  /** Returns one live link to each other site that has one. */
  public Collection<Peer> getSiteLinks() {
    return siteLinks.values();
  }

  public @Nullable Peer findSiteLink(String site) {
    return siteLinks.get(site);
  }

  /** Notes that backlog from {@code site} arrives near its highest rate. See {@link PathDelays}. */
  public void recordFullRate(String site) {
    getLivePeers().stream()
        .filter(peer -> peer.getInfo().site().equals(site))
        .forEach(Peer::recordFullRate);
  }

  /**
   * Returns the servers of this site, possibly with this one, that are fit for roles, in ascending
   * order. Connected servers compute the same list.
   */
  public List<Long> getServingSiteMembers() {
    return servingSiteMembers;
  }

  /**
   * Returns the servers of this site that may be parents in this server's relay trees. For a server
   * whose links are all unreliable, any that is in sync is better than a second wide-area copy.
   */
  public List<Long> listRelays() {
    if (!ownState.singleton() || !servingSiteMembers.equals(List.of(context.getSelfId()))) {
      return servingSiteMembers;
    }
    List<Long> inSync =
        liveSitePeers.stream()
            .filter(peer -> !peer.getState().singleton())
            .map(Peer::getId)
            .toList();
    return inSync.isEmpty() ? servingSiteMembers : inSync;
  }

  /** Returns the state of this server or of a neighbour. */
  public ServerState getState(long server) {
    Peer peer = peers.get(server);
    return server == context.getSelfId()
        ? ownState
        : peer == null ? ServerState.UNKNOWN : peer.getState();
  }

  /** Returns whether this server or a neighbour is draining or retired. */
  public boolean isLeaving(long server) {
    return roster.isRetired(server) || getState(server).leaving();
  }

  /**
   * Returns whether a copy at {@code peer} permits delivery here. Two leaving servers can vanish
   * together, and a cursor after a batch that only they had could resume nowhere.
   */
  public boolean countsAsSecondCopy(Peer peer) {
    return !isLeaving(peer.getId()) || !isLeaving(context.getSelfId());
  }

  /** Returns the name of a server, also of a neighbour whose addition is not delivered here. */
  public String getName(long server) {
    Peer peer = peers.get(server);
    return peer == null ? roster.getName(server) : peer.getInfo().name();
  }

  /**
   * Returns whether {@code peer} can keep this server's sends, and others can fetch them from it.
   */
  public boolean isSecondServer(Peer peer) {
    return peer.isListingSelf() && !isLeaving(peer.getId());
  }

  /** Returns this server's index among the roster's servers of its site. */
  public int getRank() {
    return Math.max(
        0, roster.getSiteMembers(context.getSelf().site()).indexOf(context.getSelfId()));
  }

  /** Returns for how long this server has had no live link. */
  public long getIsolationDuration() {
    return context.getAge(connectedAt);
  }

  public long getMaxRoundTrip() {
    return streamPathPeers().mapToLong(Peer::getRoundTrip).max().orElse(0);
  }

  /**
   * Returns the {@link Peer#getTransferAllowance} of the link to {@code site}, or 0 without one.
   */
  public long getTransferAllowance(String site) {
    Peer link = siteLinks.get(site);
    return link == null ? 0 : link.getTransferAllowance();
  }

  public boolean isLongPath(String site) {
    Peer link = siteLinks.get(site);
    return link != null && link.isLongPath();
  }

  public long getMaxPathAllowance() {
    return streamPathPeers().mapToLong(Peer::getPathAllowance).max().orElse(0);
  }

  /**
   * Returns the live peers whose delays stand for their paths. The long cycles of a server that is
   * catching up look like a slow path, and would lengthen the timeouts of all its neighbours.
   */
  private Stream<Peer> streamPathPeers() {
    return livePeers.stream()
        .filter(
            peer ->
                peer.isLocal()
                    || peer.getState().ready()
                    || peer.equals(siteLinks.get(peer.getInfo().site())));
  }

  private Peer getOrCreate(ServerInfo info) {
    Peer peer = peersByName.get(info.name());
    if (peer == null) {
      peer = new Peer(context, network, info, reconnectedPeers::add);
      peersByName.put(info.name(), peer);
      peers.put(peer.getId(), peer);
    }
    return peer;
  }

  /**
   * Prefers the counterpart. While that is unfit, probes the site's other servers in turn. Each
   * probe costs both sides several handshakes, so in a site that is reachable, and whose servers
   * may all be starting or overloaded, the probes back off.
   */
  private void maintainSiteLink(String site, int rank) {
    List<Long> members = roster.getSiteMembers(site);
    Peer counterpart = require(members.get(rank % members.size()));
    if (counterpart != null && counterpart.isLive()) {
      siteLinks.put(site, counterpart);
    }
    if (members.size() == 1
        || (counterpart != null && (isFit(counterpart) || isFoundingWith(counterpart)))) {
      alternates.remove(site);
      return;
    }
    Alternate alternate = alternates.get(site);
    Peer peer = alternate == null ? null : require(alternate.server());
    // Late pings open no link. When the whole site returns, an alternate is no more reliable than
    // the counterpart.
    if (counterpart != null
        && (alternate == null ? canTakeRoles(counterpart) : isHealthy(counterpart))
        && (peer == null
            || !peer.isLive()
            || peer.getLiveSince() > counterpart.getLiveSince() - SECOND / 2)) {
      return;
    }
    if (peer != null && peer.isLive() && (isFit(peer) || !siteLinks.containsKey(site))) {
      siteLinks.put(site, peer);
      return;
    }
    long allowanceMicros =
        Math.max(
            counterpart == null ? 0 : 2 * counterpart.getPathAllowance(),
            peer == null ? 0 : 2 * peer.getPathAllowance());
    int failureCount =
        alternate != null && siteLinks.containsKey(site) ? alternate.failureCount() : 0;
    if (alternate == null
        || context.getAge(alternate.since())
            > (Timing.DISCOVERY_TIMEOUT_MICROS + allowanceMicros)
                << Math.min(failureCount, MAX_PROBE_BACKOFF_EXPONENT)) {
      // Each site starts at another offset, so that no server takes over all links of a failed one.
      int previousOffset =
          alternate == null
              ? List.copyOf(roster.getSites()).indexOf(context.getSelf().site()) + 1
              : alternate.offset();
      int offset = previousOffset % (members.size() - 1) + 1;
      alternates.put(
          site,
          new Alternate(
              members.get((rank + offset) % members.size()),
              offset,
              context.getNow(),
              alternate == null ? 0 : failureCount + 1));
    }
  }

  /** No server is ready before the cluster is founded, so no alternate would be fitter. */
  private boolean isFoundingWith(Peer peer) {
    return peer.isLive() && !ownState.established() && !peer.getState().established();
  }

  /** Returns whether {@code peer} and its link are fit to carry streams between sites. */
  public static boolean isFit(Peer peer) {
    return peer.isPastHoldDown() && isHealthy(peer);
  }

  /** Returns whether {@code peer} answers and can take roles, whatever its link's history. */
  public static boolean isHealthy(Peer peer) {
    return peer.isResponsive() && canTakeRoles(peer);
  }

  private static boolean canTakeRoles(Peer peer) {
    ServerState state = peer.getState();
    return peer.isLive()
        && state.ready()
        && !state.leaving()
        && state.freePermille() > 0
        && !state.ejected();
  }

  /** Applies each preference in turn, unless it would leave nobody. */
  private List<Long> selectServingSiteMembers() {
    List<Long> members = new ArrayList<>();
    members.add(context.getSelfId());
    // If most links have just failed, the cause is this server or an overload of the whole site.
    boolean commonFailure =
        liveSitePeers.size() > 1
            && 2 * liveSitePeers.stream().filter(Peer::isPastHoldDown).count()
                < liveSitePeers.size();
    for (Peer peer : liveSitePeers) {
      if (peer.isResponsive() && (peer.isPastHoldDown() || commonFailure)) {
        members.add(peer.getId());
      }
    }
    members.sort(null);
    retainIfAny(members, roster::contains);
    retainIfAny(members, server -> !isLeaving(server));
    retainIfAny(members, server -> getState(server).ready());
    retainIfAny(members, server -> getState(server).freePermille() > 0);
    // Servers that are catching up keep their roles if the rest would get over twice their load.
    if (2 * members.stream().filter(server -> getState(server).singleton()).count()
        <= members.size()) {
      members.removeIf(server -> getState(server).singleton());
    }
    retainIfAny(members, server -> !getState(server).ejected());
    return members;
  }

  private static void retainIfAny(List<Long> servers, Predicate<Long> preference) {
    if (servers.stream().anyMatch(preference)) {
      servers.removeIf(preference.negate());
    }
  }
}
