package io.meridel.server.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Finds out when the path to a peer carries packets, by overlapping TCP connection attempts. A heal
 * shows only to a new attempt, and a round trip that has grown only to a long one. So attempts
 * start at a short interval, every second one lasts twice as long, every fourth four times, and so
 * on. The first to connect ends the others. Used on the node's thread only.
 */
final class PathProbe implements PeerConnection.ConnectListener {
  private static final long FAST_INTERVAL_MICROS = 100_000;
  private static final long SLOW_INTERVAL_MICROS = 200_000;
  private static final long MAX_INTERVAL_MICROS = 1_000_000;

  /** Most cuts are short, so the attempts of about the first 10 s repeat without a request. */
  private static final int FAST_ATTEMPT_COUNT = 100;

  private final PeerContext context;
  private final PeerConnector connector;
  private final Peer peer;
  private final Map<PeerConnection, Long> startMicrosByAttempt = new HashMap<>();
  private long nextStartMicros;
  private int attemptCount;
  private boolean scheduled;

  PathProbe(PeerContext context, PeerConnector connector, Peer peer) {
    this.context = context;
    this.connector = connector;
    this.peer = peer;
  }

  /** Returns the timeout of the attempt with {@code index}. The first has the longest. */
  static long computeTimeoutMicros(int index, long minTimeoutMicros) {
    return index == 0
        ? PeerConnector.MAX_TIMEOUT_MICROS
        : Math.min(
            minTimeoutMicros * Integer.lowestOneBit(index), PeerConnector.MAX_TIMEOUT_MICROS);
  }

  /** Starts an attempt as soon as the interval allows, if the peer then needs one. */
  void requestAttempt() {
    if (scheduled) {
      return;
    }
    long nowMicros = context.loop().getUptimeMicros();
    if (nowMicros < nextStartMicros) {
      scheduleRequest(nextStartMicros - nowMicros);
    } else if (peer.needsConnectAttempt()) {
      startAttempt(nowMicros);
    } else {
      cancelAll();
    }
  }

  void cancelAll() {
    startMicrosByAttempt.keySet().forEach(PeerConnection::abandon);
    startMicrosByAttempt.clear();
    attemptCount = 0;
  }

  @Override
  public void onConnected(PeerConnection connection) {
    long startMicros = Objects.requireNonNull(startMicrosByAttempt.remove(connection));
    cancelAll();
    peer.onPathOpen(connection, startMicros);
  }

  @Override
  public void onConnectFailed(PeerConnection connection) {
    startMicrosByAttempt.remove(connection);
    peer.onConnectFailed();
  }

  private void startAttempt(long nowMicros) {
    long roundTripMicros = peer.getRoundTripMicros();
    boolean fast = roundTripMicros > 0 && attemptCount < FAST_ATTEMPT_COUNT;
    long intervalMicros =
        Math.clamp(
            roundTripMicros / 2,
            fast ? FAST_INTERVAL_MICROS : SLOW_INTERVAL_MICROS,
            MAX_INTERVAL_MICROS);
    long timeoutMicros =
        computeTimeoutMicros(attemptCount++, Math.max(intervalMicros, 2 * roundTripMicros));
    startMicrosByAttempt.put(
        connector.connect(peer.selectDestination(), 0, timeoutMicros, this), nowMicros);
    nextStartMicros = nowMicros + intervalMicros;
    if (fast) {
      scheduleRequest(intervalMicros);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A request that is not needed starts nothing.
  private void scheduleRequest(long delayMicros) {
    scheduled = true;
    Runnable request =
        () -> {
          scheduled = false;
          requestAttempt();
        };
    context
        .loop()
        .getSocketLoop()
        .schedule(() -> context.loop().executeControl(request), delayMicros, TimeUnit.MICROSECONDS);
  }
}
