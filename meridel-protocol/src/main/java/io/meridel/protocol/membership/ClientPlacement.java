package io.meridel.protocol.membership;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.view.CurrentView;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.GrantBasis;
import io.meridel.wire.peer.ServerState;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the clients of this server would be better off at a site peer, and whether it
 * takes those of another server. A server that would send its own clients away takes none.
 */
public final class ClientPlacement {
  /** Clients leave a nearly full log while it still takes their sends and delivers to them. */
  private static final int LOW_FREE_PERMILLE = 200;

  private static final int HIGH_FREE_PERMILLE = 2 * LOW_FREE_PERMILLE;

  private final Context context;
  private final Links links;
  private final CurrentView view;
  private final Election election;
  private final ProgressExchange exchange;

  public ClientPlacement(
      Context context,
      Links links,
      CurrentView view,
      Election election,
      ProgressExchange exchange) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.election = election;
    this.exchange = exchange;
  }

  /** Returns why clients should move to a site peer, or null if they should stay. */
  public @Nullable String findMoveReason() {
    int freePermille = links.getState(context.getSelfId()).freePermille();
    if (isLagging() && isSiteMostlyHealthy()) {
      return "the server lags behind its site";
    }
    if (freePermille == 0 && hasHealthyPeer(_ -> true)) {
      return "the server is leaving, or its log is full";
    }
    return freePermille < LOW_FREE_PERMILLE && hasHealthyPeer(free -> free >= HIGH_FREE_PERMILLE)
        ? "the log of the server is nearly full"
        : null;
  }

  /** Returns whether a client of {@code server} gains from a move here, and crosses no split. */
  public boolean canTakeClientOf(String server) {
    long id = Ids.hashName(server);
    Peer peer = links.find(id);
    return (view.contains(id) || (peer != null && peer.isLocal() && peer.isLive()))
        && !links.getState(context.getSelfId()).ejected()
        && !isLagging()
        && findMoveReason() == null;
  }

  /** Returns whether {@code server} is in this site, even if its link is not up yet. */
  public boolean isSitePeer(String server) {
    Peer peer = links.find(Ids.hashName(server));
    return peer != null && peer.isLocal();
  }

  /** Returns whether the history of subscribers keeps backlog out of the log. */
  public boolean isBlocked() {
    return context.getLoad().getGrantBasis() == GrantBasis.BLOCKED;
  }

  /** The lag of a single subscriber may be that of its app. */
  private boolean isLagging() {
    ServerState state = links.getState(context.getSelfId());
    GrantBasis basis = context.getLoad().getGrantBasis();
    return isBlocked()
        || (basis == GrantBasis.SEVERAL_SUBSCRIBERS
            && context.getLoad().getPacingLagMicros() >= OutlierDetector.MIN_OUTLIER_DELAY_MICROS)
        || ((state.ejected() || election.isCatchingUp())
            && exchange.getLagMicros() >= OutlierDetector.MIN_OUTLIER_DELAY_MICROS);
  }

  /** If most servers lag, their clients would overload the others, and the site has no outlier. */
  private boolean isSiteMostlyHealthy() {
    List<Peer> peers = links.getLiveSitePeers();
    return 2 * peers.stream().filter(ClientPlacement::isHealthy).count() > peers.size();
  }

  private boolean hasHealthyPeer(IntPredicate acceptsFreePermille) {
    return links.getLiveSitePeers().stream()
        .anyMatch(
            peer -> isHealthy(peer) && acceptsFreePermille.test(peer.getState().freePermille()));
  }

  /** A follower that is in sync with nobody is catching up itself. */
  private static boolean isHealthy(Peer peer) {
    return Links.isFit(peer) && (peer.isLeader() || !peer.getState().singleton());
  }
}
