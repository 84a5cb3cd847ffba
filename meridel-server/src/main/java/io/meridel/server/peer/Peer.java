package io.meridel.server.peer;

import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The routes to one other server. Used on the node's thread only. */
final class Peer {
  /** Longer than the slowest ping interval. */
  private static final long INCUMBENT_TIMEOUT_MICROS = 1_500_000;

  private final PeerContext context;
  private final PeerConnector connector;
  private final Map<Route.Key, Route> routes = new HashMap<>();
  private final Map<Lane, RoutePool> pools = new EnumMap<>(Lane.class);
  private ServerInfo info;

  /** The address that the peer has published, which the cluster file may lack or have replaced. */
  private @Nullable String announcedAddress;

  /** The address in the peer's last hello. */
  private @Nullable String confirmedAddress;

  private long epoch;
  private long frameReceivedMicros;
  private long roundTripMillis;

  Peer(PeerContext context, PeerConnector connector, ServerInfo info) {
    this.context = context;
    this.connector = connector;
    this.info = info;
  }

  ServerInfo getInfo() {
    return info;
  }

  /** Sets the address for later connections, which a roster change can move. */
  void setInfo(ServerInfo info) {
    this.info = info;
  }

  void setAnnouncedAddress(String address) {
    announcedAddress = address;
    confirmedAddress = address.equals(confirmedAddress) ? address : null;
  }

  /** Until the peer has been heard, each attempt takes one of its two known addresses at random. */
  ServerInfo selectDestination() {
    String address =
        confirmedAddress != null
            ? confirmedAddress
            : announcedAddress != null && ThreadLocalRandom.current().nextBoolean()
                ? announcedAddress
                : info.address();
    return new ServerInfo(info.name(), info.site(), address);
  }

  long getEpoch() {
    return epoch;
  }

  Route getRoute(Route.Key key) {
    return routes.computeIfAbsent(key, _ -> new Route(context, connector, this, key));
  }

  Route selectRoute(Lane lane, int maxRouteCount, int attachmentBytes) {
    return pools
        .computeIfAbsent(lane, _ -> new RoutePool(this, lane, maxRouteCount))
        .selectRoute(attachmentBytes);
  }

  /**
   * Replaces all connections, unless some data connection has had an acknowledgement since {@code
   * silenceStartMillis}. A NAT forgets idle flows together, and each would cost another timeout.
   */
  void replaceConnectionsIfSilent(long silenceStartMillis) {
    boolean anyAcknowledged =
        routes.entrySet().stream()
            .filter(entry -> entry.getKey().lane() != Lane.CONTROL)
            .flatMap(entry -> entry.getValue().getEstablished().stream())
            .anyMatch(connection -> connection.wasAcknowledgedAfter(silenceStartMillis));
    if (!anyAcknowledged) {
      // Many new connections together pass the accumulated batches in fewer round trips.
      List<Route> used = routes.values().stream().filter(Route::isEstablished).toList();
      resetRoutes();
      used.forEach(Route::open);
    }
  }

  void recordFrame() {
    frameReceivedMicros = context.loop().getUptimeMicros();
  }

  /** Returns the round trip time before the last disconnection, or 0. */
  long getRoundTripMillis() {
    return roundTripMillis;
  }

  void disconnect(long roundTripMicros) {
    roundTripMillis = Math.ceilDiv(roundTripMicros, 1000);
    pools.clear();
    resetRoutes();
  }

  private void resetRoutes() {
    epoch++;
    routes.values().forEach(Route::reset);
  }

  /**
   * Closes the connections that {@code hello} shows the peer to have dropped. Their resets may have
   * been lost in a cut, and this side would otherwise hear the peer on the new connection while it
   * sends into the old ones. Returns false if {@code hello} is itself from a dropped connection, or
   * from a clone of a process that is still sending.
   */
  boolean admit(PeerHello hello) {
    for (Route route : List.copyOf(routes.values())) {
      for (PeerConnection connection : route.getEstablished()) {
        PeerHello known = connection.getRemoteHello();
        if (known.incarnation() != hello.incarnation()
            && context.loop().getUptimeMicros() - frameReceivedMicros < INCUMBENT_TIMEOUT_MICROS) {
          context
              .warnings()
              .logWarning(
                  "refused a connection: a second process claims to be server " + info.name());
          return false;
        }
        if (known.incarnation() != hello.incarnation() || known.epoch() < hello.epoch()) {
          route.onClosed(connection);
        } else if (known.epoch() > hello.epoch()) {
          return false;
        }
      }
    }
    confirmedAddress = hello.sender().address();
    return true;
  }
}
