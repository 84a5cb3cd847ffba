package io.meridel.server.peer;

import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.Lane;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The routes to one other server. A stalled connection is replaced only when a later connection
 * attempt has overtaken it, which shows that the path works and that flow does not. On a path that
 * has become slow, its acknowledgement arrives first. Used on the node's thread only.
 */
final class Peer {
  /** Longer than the slowest ping interval. */
  private static final long INCUMBENT_TIMEOUT_MICROS = 1_500_000;

  private static final Route.Key CONTROL_KEY = new Route.Key(Lane.CONTROL, 0);

  /** A replacement has not helped if the next stall begins within this many of its timeouts. */
  private static final int TIMEOUTS_PER_REPLACEMENT = 8;

  private static final int MAX_BACKOFF_EXPONENT = 4;

  private record StalledConnection(
      Route route, PeerConnection connection, WideAreaSocket.Stall stall) {}

  private final PeerContext context;
  private final PeerConnector connector;
  private final Map<Route.Key, Route> routes = new HashMap<>();
  private final Map<Lane, RoutePool> pools = new EnumMap<>(Lane.class);
  private final PathProbe attempts;
  private ServerInfo info;

  /** The address that the peer has published, which the cluster file may lack or have replaced. */
  private @Nullable String announcedAddress;

  /** The address in the peer's last hello. */
  private @Nullable String confirmedAddress;

  private long epoch;
  private long frameReceivedMicros;
  private long roundTripMicros;

  /** Whether the node has sent a control frame since it last had no use for the peer. */
  private boolean required;

  /** Whether the peer may have a connection of the current epoch. */
  private boolean epochUsed;

  private long replacedAtMicros = Long.MIN_VALUE / 2;
  private int backoffExponent;

  Peer(PeerContext context, PeerConnector connector, ServerInfo info) {
    this.context = context;
    this.connector = connector;
    this.info = info;
    this.attempts = new PathProbe(context, connector, this);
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

  void requestConnectAttempt() {
    required = true;
    attempts.requestAttempt();
  }

  boolean needsConnectAttempt() {
    return required
        && (!getRoute(CONTROL_KEY).isOpen()
            || !listStalledConnections(context.loop().getUptimeMicros()).isEmpty());
  }

  void onConnectFailed() {
    getRoute(CONTROL_KEY).discardUnlessOpen();
  }

  /** Takes a new TCP connection, whose attempt began at {@code startMicros}. */
  void onPathOpen(PeerConnection connection, long startMicros) {
    Route control = getRoute(CONTROL_KEY);
    List<StalledConnection> overtaken = listStalledConnections(startMicros);
    Route route = overtaken.isEmpty() ? control : closeOvertaken(overtaken);
    if (route.isOpen()) {
      connection.abandon();
    } else {
      route.onConnected(connection);
    }
    overtaken.forEach(stalled -> stalled.route().open());
    overtaken.forEach(stalled -> stalled.route().reportLoss(stalled.connection()));
  }

  void onEstablished(PeerConnection connection, Lane lane) {
    epochUsed = true;
    if (lane == Lane.CONTROL) {
      attempts.cancelAll();
      roundTripMicros = connection.getRoundTripMicros();
      context.loop().getNode().onConnected(connection.getRemoteHello().sender(), roundTripMicros);
    }
  }

  void recordFrame() {
    frameReceivedMicros = context.loop().getUptimeMicros();
  }

  /** Returns the round trip that a handshake or the node has last measured, or 0. */
  long getRoundTripMicros() {
    return roundTripMicros;
  }

  /**
   * Closes the connections. It leaves a handshake in progress, a backlog that is flowing, and a
   * stalled control connection, which only a later attempt can show to be dead.
   */
  void reconnect(long newRoundTripMicros) {
    roundTripMicros = newRoundTripMicros;
    long nowMicros = context.loop().getUptimeMicros();
    if (epochUsed
        && !hasReceivedSince(
            Lane.BACKLOG, nowMicros - StallDetector.MIN_RETRANSMISSION_MARGIN_MICROS)
        && getRoute(CONTROL_KEY).getEstablished().stream()
            .allMatch(connection -> connection.findStall() == null)) {
      pools.clear();
      resetRoutes();
    }
  }

  void disconnect() {
    required = false;
    roundTripMicros = 0;
    attempts.cancelAll();
    pools.clear();
    resetRoutes();
  }

  private void resetRoutes() {
    epoch++;
    epochUsed = false;
    routes.values().forEach(Route::reset);
  }

  /** Returns the connections whose stall had outlasted the backoff at {@code timeMicros}. */
  private List<StalledConnection> listStalledConnections(long timeMicros) {
    List<StalledConnection> stalled = new ArrayList<>();
    for (Route route : routes.values()) {
      for (PeerConnection connection : route.getEstablished()) {
        WideAreaSocket.Stall stall = connection.findStall();
        if (stall != null && timeMicros - stall.detectedAtMicros() >= computeDelay(route, stall)) {
          stalled.add(new StalledConnection(route, connection, stall));
        }
      }
    }
    return stalled;
  }

  /** A connection that stalls while another carries data most likely loses packets in a queue. */
  private long computeDelay(Route route, WideAreaSocket.Stall stall) {
    int exponent = computeBackoffExponent(stall);
    if (hasDataFlowed(stall)) {
      exponent = route.getLane() == Lane.CONTROL ? MAX_BACKOFF_EXPONENT : Math.max(1, exponent);
    }
    return stall.timeoutMicros() * ((1L << exponent) - 1);
  }

  private boolean hasDataFlowed(WideAreaSocket.Stall stall) {
    return hasReceivedSince(Lane.LIVE, stall.detectedAtMicros())
        || hasReceivedSince(Lane.BACKLOG, stall.detectedAtMicros());
  }

  private boolean hasReceivedSince(Lane lane, long timeMicros) {
    return routes.values().stream()
        .filter(route -> route.getLane() == lane)
        .flatMap(route -> route.getEstablished().stream())
        .anyMatch(connection -> connection.hasReceivedSince(timeMicros));
  }

  private int computeBackoffExponent(WideAreaSocket.Stall stall) {
    long limitMicros = (TIMEOUTS_PER_REPLACEMENT * stall.timeoutMicros()) << backoffExponent;
    return stall.silenceStartMicros() - replacedAtMicros < limitMicros
        ? Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT)
        : 0;
  }

  /**
   * Returns the route that needs a new connection most. All connections are replaced unless a data
   * connection works, since a NAT forgets idle flows together and each would cost another timeout.
   */
  private Route closeOvertaken(List<StalledConnection> overtaken) {
    StalledConnection first = overtaken.getFirst();
    context
        .warnings()
        .logWarning(
            "replacing a connection to "
                + info.name()
                + " on lane "
                + first.route().getLane()
                + ", whose packets are not acknowledged while those of a new one are");
    backoffExponent = computeBackoffExponent(first.stall());
    replacedAtMicros = context.loop().getUptimeMicros();
    List<Route> used = routes.values().stream().filter(Route::isEstablished).toList();
    overtaken.forEach(stalled -> stalled.route().remove(stalled.connection()));
    Route control = getRoute(CONTROL_KEY);
    if (control.isEstablished() && hasDataFlowed(first.stall())) {
      return first.route();
    }
    resetRoutes();
    // Many new connections together pass the accumulated batches in fewer round trips.
    used.stream().filter(route -> route.getLane() != Lane.CONTROL).forEach(Route::open);
    return control;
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
