package io.meridel.server.peer;

import io.meridel.protocol.Network;
import io.meridel.wire.peer.Lane;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads the frames of one lane that need no order over as many connections as their rate needs.
 * Packet loss and socket buffers limit each connection over a long round trip.
 */
final class RoutePool {
  /** Smaller frames of one cycle share a connection, and so a system call. */
  private static final int SHARED_WRITE_BYTES = 32 << 10;

  /** The most that the node's thread copies to one peer in a cycle, in about 0.1 ms. */
  private static final int MAX_NODE_THREAD_BYTES = 128 << 10;

  private final Peer peer;
  private final Lane lane;
  private final int maxRouteCount;
  private final List<Route> routes = new ArrayList<>();
  private int replacementCount;

  RoutePool(Peer peer, Lane lane, int maxRouteCount) {
    this.peer = peer;
    this.lane = lane;
    this.maxRouteCount = maxRouteCount;
    addRoute();
  }

  /**
   * Returns whether the node's thread serves this connection, which is for frames whose copy costs
   * less than the wake-up of an I/O thread.
   */
  static boolean isForSmallFrames(Lane lane, int index) {
    return lane == Lane.LIVE && index == 0;
  }

  /** Returns the first idle route, or else the least loaded. If all are busy, the pool doubles. */
  Route selectRoute(int attachmentBytes) {
    if (routes.getFirst().isRoundTripOutdated()) {
      // The low indexes may have been connected over the old route too.
      int index = maxRouteCount - 1 - replacementCount++ % (maxRouteCount / 2);
      routes.clear();
      routes.add(peer.getRoute(new Route.Key(lane, index)));
    }
    Route first = routes.getFirst();
    boolean skipsFirst = false;
    if (isForSmallFrames(lane, 0)) {
      skipsFirst = first.getPendingBytes() + attachmentBytes > MAX_NODE_THREAD_BYTES;
      if (!skipsFirst && first.isEstablished() && first.getUnwrittenBytes() == 0) {
        return first;
      }
    }
    Route best = null;
    boolean growing = false;
    for (Route route : routes.subList(skipsFirst ? 1 : 0, routes.size())) {
      if (!route.isEstablished()) {
        route.open();
        growing = true;
      } else if (route.getUnwrittenBytes() == 0 && route.getPendingBytes() < SHARED_WRITE_BYTES) {
        return route;
      } else if (best == null || route.getPendingBytes() < best.getPendingBytes()) {
        best = route;
      }
    }
    if (!growing && routes.size() < maxRouteCount && !isPathFull()) {
      int routeCount = Math.min(2 * routes.size(), maxRouteCount);
      while (routes.size() < routeCount) {
        addRoute().open();
      }
    }
    return best == null ? first : best;
  }

  /** Live batches need a few connections on any path, to pass a large one. */
  private boolean isPathFull() {
    return lane == Lane.BACKLOG
        ? routes.getFirst().fillsPath()
        : routes.size() >= Network.MAX_CONNECTIONS_PER_LANE
            && routes.stream().anyMatch(Route::fillsPath);
  }

  private Route addRoute() {
    routes.add(peer.getRoute(new Route.Key(lane, routes.size())));
    return routes.getLast();
  }
}
