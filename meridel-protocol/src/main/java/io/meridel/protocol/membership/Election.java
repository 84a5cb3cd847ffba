package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.progress.PeerReports;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.MembershipFrame;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns this server to a membership group: a leader and the servers of its site that follow it. A
 * connected site is one group. Several leaders in a site are safe, so this needs no vote.
 *
 * <p>Lag never adds a leader. A server leads only if it reaches none, if it has a link to a group
 * that its leader cannot reach, or if its leader hands over to it. A leader yields to a better one
 * unless other groups are connected only through it.
 */
public final class Election {
  private static final long STAGGER_MICROS = 300 * MILLISECOND;

  private final Context context;
  private final Links links;
  private final PeerReports reports;
  private final LeaderOverlay overlay;

  /** Orders the servers of a site as leaders, best first. */
  private final Comparator<Long> ranking;

  private @Nullable Peer leader;
  private long group;
  private List<Peer> followers = List.of();
  private List<Peer> inSyncFollowers = List.of();
  private List<Long> reachableGroups = List.of();
  private long successor;
  private long leaderlessSince;
  private long unbridgedGroup;
  private long unbridgedSince;
  private long leadUntil;
  private long inSyncAt;
  private boolean singleton = true;
  private boolean hasJoinedGroup;

  public Election(Context context, Links links, PeerReports reports, LeaderOverlay overlay) {
    this.context = context;
    this.links = links;
    this.reports = reports;
    this.overlay = overlay;
    this.ranking =
        Comparator.comparing(this::isUnfit)
            .thenComparing((Long server) -> links.getState(server).singleton())
            .thenComparing(Comparator.naturalOrder());
    this.leaderlessSince = context.getNow() + Peer.MIN_FAILURE_TIMEOUT_MICROS;
  }

  public boolean isLeader() {
    return overlay.getOwnGroup() != Ids.NONE;
  }

  public boolean isLedBy(Peer peer) {
    return peer.equals(leader);
  }

  /** Returns the leader of this server's group, or none. */
  public long getLeaderId() {
    return isLeader() ? context.getSelfId() : leader == null ? Ids.NONE : leader.getId();
  }

  public long getGroup() {
    return group;
  }

  /** Returns whether this server is in sync with none of its group. Losing a leader keeps this. */
  public boolean isSingleton() {
    return singleton;
  }

  /** Returns whether this server follows a leader with which it has long been out of sync. */
  public boolean isCatchingUp() {
    return leader != null && context.getAge(inSyncAt) > 3 * computeHandshakeMicros();
  }

  /** Returns the other members of the group that this server leads. Each has a summary. */
  public List<Peer> getFollowers() {
    return followers;
  }

  /** Returns the followers that are in sync with this leader. The others are catching up. */
  List<Peer> getInSyncFollowers() {
    return inSyncFollowers;
  }

  /** Returns whether this leader is in sync with no follower and no other group. */
  boolean isIsolatedByLag() {
    return inSyncFollowers.isEmpty() && overlay.getInSyncGroups().size() == 1;
  }

  @Nullable Peer getLeader() {
    return leader;
  }

  /** Returns the latest report of this server's leader, or null. */
  MembershipFrame.@Nullable SiteProgress findLeaderReport() {
    return leader != null && reports.find(leader) instanceof MembershipFrame.SiteProgress report
        ? report
        : null;
  }

  /** Returns the follower that this leader asks to take over, or none. */
  long getSuccessor() {
    return successor;
  }

  /** Asks the best fit follower to lead, unless the site has a fit leader. */
  void requestHandover() {
    if (listLeaders().stream().allMatch(peer -> isUnfit(peer.getId()))
        && followers.stream().noneMatch(peer -> peer.getId() == successor)) {
      successor =
          followers.stream()
              .map(Peer::getId)
              .filter(server -> !isUnfit(server))
              .min(ranking)
              .orElse(Ids.NONE);
    }
  }

  void setReachableGroups(List<Long> groups) {
    reachableGroups = groups;
  }

  /** Returns the time in which a new leader and a follower exchange reports and pings. */
  private long computeHandshakeMicros() {
    return STAGGER_MICROS + 4 * reports.getIntervalMicros();
  }

  public void tick() {
    hasJoinedGroup |= group != Ids.NONE;
    if (isLeader()) {
      updateFollowers();
      yieldToBetterLeader();
    } else {
      selectLeader();
    }
    if (leader == null || !singleton) {
      inSyncAt = context.getNow();
    }
  }

  private void updateFollowers() {
    followers =
        links.getLiveSitePeers().stream()
            .filter(
                peer ->
                    peer.getState().group() == group
                        && reports.find(peer) instanceof MembershipFrame.Summary)
            .toList();
    inSyncFollowers =
        followers.stream()
            .filter(peer -> peer.isPastHoldDown() && reports.isMutuallyInSync(peer))
            .toList();
    singleton = inSyncFollowers.isEmpty() && (singleton || context.getNow() > leadUntil);
    successor = isUnfit(context.getSelfId()) ? successor : findSuccessorOfFullLeader();
  }

  /**
   * Full servers can stop at one message and stay in sync, so that none is an outlier. Returns a
   * follower that is ahead of this leader if those would form a view of at least its size, or none.
   */
  private long findSuccessorOfFullLeader() {
    if (links.getState(context.getSelfId()).freePermille() > 0) {
      return Ids.NONE;
    }
    List<Long> ahead =
        followers.stream()
            .filter(
                peer ->
                    peer.getState().freePermille() > 0
                        && reports.getLagMicros(peer) > Timing.MAX_MEMBER_LAG_MICROS)
            .map(Peer::getId)
            .sorted(ranking)
            .toList();
    return ahead.size() > Math.max(1, inSyncFollowers.size()) ? ahead.getFirst() : Ids.NONE;
  }

  /**
   * When two parts of a site reconnect, each needs its own view and grants until they are in sync.
   * So the second best leader stays for that time, if it is in sync with anybody else.
   */
  private void yieldToBetterLeader() {
    List<Peer> betterLeaders =
        listLeaders().stream()
            .filter(
                peer ->
                    peer.isPastHoldDown()
                        && (peer.getId() == successor
                            || ranking.compare(peer.getId(), context.getSelfId()) < 0))
            .toList();
    boolean dispensable = betterLeaders.size() > 1 || successor != Ids.NONE || isIsolatedByLag();
    for (Peer peer : betterLeaders) {
      if (context.getNow() > leadUntil
          && (dispensable || reports.isMutuallyInSync(peer))
          && overlay.isReplaceableBy(peer.getState().group())) {
        follow(peer);
        return;
      }
    }
  }

  private void selectLeader() {
    if (leader != null
        && !(leader.isLive() && leader.isLeader() && leader.getState().group() == group)) {
      leader = null;
      group = Ids.NONE;
      leaderlessSince = context.getNow();
    }
    Comparator<Peer> preference =
        Comparator.comparing(
                (Peer peer) -> !peer.isPastHoldDown() || !reports.isMutuallyInSync(peer))
            .thenComparing(peer -> isUnfit(peer.getId()));
    Peer best = listLeaders().stream().min(preference).orElse(null);
    MembershipFrame.SiteProgress leaderReport = findLeaderReport();
    if (best != null && (leader == null || preference.compare(best, leader) < 0)) {
      follow(best);
    } else if (leader == null
        ? context.getAge(leaderlessSince) >= computeCandidacyDelayMicros()
        : leaderReport != null && leaderReport.successor()) {
      lead(computeHandshakeMicros());
    } else if (leader != null && isBridgeNeeded(leader)) {
      singleton = true;
      lead(4 * Timing.DISCOVERY_TIMEOUT_MICROS);
    }
    if (leader != null) {
      singleton = !reports.isMutuallyInSync(leader);
    }
  }

  /** Returns the other leaders of this site that this server reaches, best first. */
  private List<Peer> listLeaders() {
    return links.getLiveSitePeers().stream()
        .filter(Peer::isLeader)
        .sorted(Comparator.comparing(Peer::getId, ranking))
        .toList();
  }

  /**
   * The best leaderless server goes first. At a start, better ones may only be slow to connect, and
   * each step may only double the candidates; see journal/leader-storm.md.
   */
  private long computeCandidacyDelayMicros() {
    long betterCount =
        links.getLiveSitePeers().stream()
            .filter(peer -> ranking.compare(peer.getId(), context.getSelfId()) < 0)
            .count();
    long rank = hasJoinedGroup ? betterCount : Math.max(betterCount, links.getRank());
    long stepCount = Math.min(rank, Long.SIZE + 1 - Long.numberOfLeadingZeros(rank));
    // Such a server has more likely lost its links than its site has lost the leader.
    boolean suspect = isUnfit(context.getSelfId()) || links.hasRecentProcessPause();
    return (suspect ? stepCount + 2 : stepCount) * computeHandshakeMicros();
  }

  private boolean isBridgeNeeded(Peer currentLeader) {
    NavigableMap<Long, Long> pingTimesByGroup = new TreeMap<>();
    for (Peer peer : links.getLivePeers()) {
      long peerGroup = peer.getState().group();
      if (peerGroup != Ids.NONE
          && peerGroup != group
          && !reachableGroups.contains(peerGroup)
          && context.getAge(Math.max(peer.getLiveSince(), peer.getGroupSince()))
              > Timing.DISCOVERY_TIMEOUT_MICROS) {
        pingTimesByGroup.merge(peerGroup, peer.getPingReceivedAt(), Math::max);
      }
    }
    // One group must stay unreachable, since each dissolved one is so until its members have moved.
    long lastPingAt = pingTimesByGroup.getOrDefault(unbridgedGroup, 0L);
    if (lastPingAt == 0 && !pingTimesByGroup.isEmpty()) {
      unbridgedGroup = pingTimesByGroup.firstKey();
    }
    // A slow leader reports a new group late, and a slow follower reads that report late.
    if (lastPingAt == 0
        || !currentLeader.isResponsive()
        || context.getLoad().getQueueDelayMicros() > STAGGER_MICROS / 2) {
      unbridgedSince = context.getNow();
    }
    // Only a new ping proves the link, since an idle link is slower to fail than the leader's.
    return lastPingAt - unbridgedSince
        > 2 * reports.getIntervalMicros() + STAGGER_MICROS + links.getRank() * STAGGER_MICROS / 2;
  }

  private boolean isUnfit(Long server) {
    return links.isLeaving(server) || links.getState(server).ejected();
  }

  private void follow(Peer newLeader) {
    overlay.setOwnGroup(Ids.NONE);
    leader = newLeader;
    group = newLeader.getState().group();
    followers = List.of();
    inSyncFollowers = List.of();
    successor = Ids.NONE;
    unbridgedSince = context.getNow() + Timing.REFRESH_INTERVAL_MICROS;
    context.logDebug("following leader " + newLeader.getInfo().name());
  }

  private void lead(long minTenureMicros) {
    leader = null;
    // Each ping carries the id, and it need only differ from those of recent groups.
    group = 1 + (context.generateId() >>> Integer.SIZE);
    leadUntil = context.getNow() + minTenureMicros;
    overlay.setOwnGroup(group);
    context.logDebug("leading group " + Ids.format(group));
  }
}
