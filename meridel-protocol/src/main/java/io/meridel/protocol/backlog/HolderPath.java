package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Peer;
import java.util.List;

/**
 * A path to a server that has backlog.
 *
 * @param hops the servers through which {@code peer} forwards a request, the holder last. It is
 *     empty if {@code peer} is the holder.
 */
public record HolderPath(Peer peer, List<Long> hops) {
  public static HolderPath createDirect(Peer peer) {
    return new HolderPath(peer, List.of());
  }

  boolean isThroughSitePeer() {
    return peer.isLocal() && !hops.isEmpty();
  }

  boolean isRemote() {
    return countRemoteHops() > 0;
  }

  /** Returns 0 inside the site, and more for each link that the batches cross outside it. */
  int countRemoteHops() {
    return peer.isLocal() && hops.isEmpty() ? 0 : 1 + hops.size();
  }
}
