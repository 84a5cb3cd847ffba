package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.ServerState;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns this server to a cell: a leader and the servers of its site that are linked and level
 * with it. A healthy site is one cell. Several leaders in a site are safe, so this needs no vote.
 *
 * <p>A server leads if it finds no level leader, or if it has a link to a cell that its leader
 * cannot reach. A leader yields to a better one unless other cells are connected only through it.
 */
public final class Election {
  private static final long STARTUP_DELAY = 400 * MILLISECOND;
  private static final long STAGGER = 300 * MILLISECOND;
  private static final long BRIDGE_DELAY = 3 * SECOND / 2;
  private static final long BRIDGE_TENURE = 6 * SECOND;

  private final Context context;
  private final Links links;
  private final Summaries summaries;
  private final Backbone backbone;
  private @Nullable Peer leader;
  private long cell;
  private List<Peer> followers = List.of();
  private List<Long> reachableCells = List.of();
  private long leaderlessSince;
  private long unbridgedSince;
  private long leadUntil;
  private boolean solitary = true;
  private boolean hasJoinedCell;

  public Election(Context context, Links links, Summaries summaries, Backbone backbone) {
    this.context = context;
    this.links = links;
    this.summaries = summaries;
    this.backbone = backbone;
    this.leaderlessSince = context.getNow() + STARTUP_DELAY;
  }

  public boolean isLeader() {
    return backbone.getOwnCell() != Ids.NONE;
  }

  public boolean isLedBy(Peer peer) {
    return peer.equals(leader);
  }

  /** Returns the leader of this server's cell, or none. */
  public long getLeaderId() {
    return isLeader() ? context.getSelfId() : leader == null ? Ids.NONE : leader.getId();
  }

  public long getCell() {
    return cell;
  }

  /** Returns whether this server is alone in its cell. Losing a leader does not change this. */
  public boolean isSolitary() {
    return solitary;
  }

  /** Returns the other members of the cell that this server leads. Each has a summary. */
  public List<Peer> getFollowers() {
    return followers;
  }

  void setReachableCells(List<Long> cells) {
    reachableCells = cells;
  }

  public void tick() {
    hasJoinedCell |= cell != Ids.NONE;
    Peer best =
        links.getLiveSitePeers().stream()
            .filter(peer -> peer.isLeader() && summaries.isMutuallyLevel(peer))
            .min(
                Comparator.comparing((Peer peer) -> peer.getState().solitary())
                    .thenComparingLong(Peer::getId))
            .orElse(null);
    if (isLeader()) {
      followers =
          links.getLiveSitePeers().stream()
              .filter(
                  peer ->
                      peer.getState().cell() == cell
                          && peer.isSteady()
                          && summaries.isMutuallyLevel(peer))
              .toList();
      solitary = followers.isEmpty() && (solitary || context.getNow() > leadUntil);
      if (best != null
          && best.isSteady()
          && outranksSelf(best)
          && context.getNow() > leadUntil
          && backbone.isReplaceableBy(best.getState().cell())) {
        follow(best);
      } else if (!canLead(context.getSelfId())
          && followers.stream().anyMatch(peer -> canLead(peer.getId()))) {
        resign();
      }
      return;
    }
    if (leader != null
        && !(leader.isLive()
            && leader.getState().cell() == cell
            && leader.isLeader()
            && summaries.isMutuallyLevel(leader))) {
      leader = null;
      cell = Ids.NONE;
      leaderlessSince = context.getNow();
    }
    if (leader == null && best != null) {
      follow(best);
    } else if (leader == null && context.getAge(leaderlessSince) >= computeCandidacyDelay()) {
      lead(0);
    } else if (leader != null && isBridgeNeeded()) {
      solitary = true;
      lead(BRIDGE_TENURE);
    }
  }

  private boolean outranksSelf(Peer other) {
    return other.getState().solitary() != followers.isEmpty()
        ? followers.isEmpty()
        : other.getId() < context.getSelfId();
  }

  /** The lowest leaderless server goes first, and the others get time to become level with it. */
  private long computeCandidacyDelay() {
    long handshake = STAGGER + 4 * summaries.getReportInterval();
    long lowerCount =
        links.getLiveSitePeers().stream()
            .filter(
                peer ->
                    peer.getState().leader() == Ids.NONE
                        || (peer.getState().leader() != peer.getId()
                            && !isLiveLeader(peer.getState().leader())))
            .filter(peer -> peer.getId() < context.getSelfId() && canLead(peer.getId()))
            .count();
    boolean leaderExists = links.getLiveSitePeers().stream().anyMatch(Peer::isLeader);
    long unfitDelay = canLead(context.getSelfId()) ? 0 : 6 * handshake;
    // At a start, lower servers may only be slow to connect. Leaders' traffic grows with the cube
    // of their number, so each step may only double the candidates; see journal/leader-storm.md.
    long rank = hasJoinedCell ? lowerCount : Math.max(lowerCount, links.getRank());
    long stepCount = Math.min(rank, Long.SIZE + 1 - Long.numberOfLeadingZeros(rank));
    return unfitDelay + (leaderExists ? 2 * handshake : 0) + stepCount * handshake;
  }

  private boolean isLiveLeader(long server) {
    Peer peer = links.find(server);
    return peer != null && peer.isLive() && peer.isLeader();
  }

  private boolean isBridgeNeeded() {
    long lastPingAt = 0;
    for (Peer peer : links.getLivePeers()) {
      long peerCell = peer.getState().cell();
      if (peerCell != Ids.NONE
          && peerCell != cell
          && !reachableCells.contains(peerCell)
          && context.getAge(Math.max(peer.getLiveSince(), peer.getCellSince())) > BRIDGE_DELAY) {
        lastPingAt = Math.max(lastPingAt, peer.getPingReceivedAt());
      }
    }
    if (lastPingAt == 0) {
      unbridgedSince = context.getNow();
    }
    // Only a new ping proves the link, since an idle link is slower to fail than the leader's.
    return lastPingAt - unbridgedSince
        > 2 * summaries.getReportInterval() + STAGGER + links.getRank() * STAGGER / 2;
  }

  private boolean canLead(long server) {
    ServerState state = links.getState(server);
    return !links.isLeaving(server) && !(state.degraded() && state.hasStalledDisk());
  }

  /** Lets a follower take over from a server that is leaving or whose disk is stalled. */
  private void resign() {
    backbone.setOwnCell(Ids.NONE);
    cell = Ids.NONE;
    followers = List.of();
    leaderlessSince = context.getNow();
  }

  private void follow(Peer newLeader) {
    backbone.setOwnCell(Ids.NONE);
    leader = newLeader;
    cell = newLeader.getState().cell();
    followers = List.of();
    solitary = false;
    unbridgedSince = context.getNow() + SECOND;
    context.logDebug("following leader " + newLeader.getInfo().name());
  }

  private void lead(long minTenure) {
    leader = null;
    cell = context.generateId();
    leadUntil = context.getNow() + Math.max(minTenure, STAGGER + 4 * summaries.getReportInterval());
    backbone.setOwnCell(cell);
    context.logDebug("leading cell " + Ids.format(cell));
  }
}
