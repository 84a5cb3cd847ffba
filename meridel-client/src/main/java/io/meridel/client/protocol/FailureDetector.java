package io.meridel.client.protocol;

import io.meridel.wire.client.ClientProtocol;

/**
 * Decides when a client probes its server and when it leaves it. It has no threads or clocks.
 *
 * <p>Each timeout doubles the next one, up to 16 times the base, and five times its length without
 * a timeout halves it again. An overloaded cluster therefore gets few resends.
 */
public final class FailureDetector {
  private static final int MAX_BACKOFF = 16;
  private static final int TIMEOUTS_PER_DECAY = 5;
  private static final long IDLE_PING_MILLIS = ClientProtocol.MAX_PING_INTERVAL_MILLIS - 1_000;

  /** With one server a reconnection only replaces a dead connection, which is not urgent. */
  private static final int SINGLE_SERVER_FACTOR = 10;

  private final long baseTimeoutMillis;
  private final boolean hasAlternative;
  private int backoff = 1;
  private long millisSinceTimeout;
  private long millisSinceInput;
  private long millisSincePing;
  private long millisSinceOutcome;
  private boolean pingUnanswered;

  public FailureDetector(long timeoutMillis, int serverCount) {
    this.hasAlternative = serverCount > 1;
    this.baseTimeoutMillis = hasAlternative ? timeoutMillis : SINGLE_SERVER_FACTOR * timeoutMillis;
  }

  /** Restarts the timeouts for a new connection, or after its handshake. */
  public void restart() {
    millisSinceInput = 0;
    millisSincePing = 0;
    millisSinceOutcome = 0;
    pingUnanswered = false;
  }

  /** Advances time during a handshake, which gets three timeouts for TCP, TLS and the hello. */
  public Action advanceHandshake(long elapsedMillis) {
    millisSinceInput += elapsedMillis;
    return millisSinceInput >= 3 * baseTimeoutMillis * backoff ? recordTimeout() : Action.NONE;
  }

  /**
   * Advances time on an established connection.
   *
   * @param receivedInput whether any bytes arrived in the interval
   * @param stalled whether runs were in flight and the server said nothing of them in the interval
   * @param active whether anything waits for the server
   */
  public Action advance(
      long elapsedMillis, boolean receivedInput, boolean stalled, boolean active) {
    millisSinceTimeout += elapsedMillis;
    if (millisSinceTimeout >= TIMEOUTS_PER_DECAY * baseTimeoutMillis * backoff) {
      millisSinceTimeout = 0;
      backoff = Math.max(1, backoff / 2);
    }
    millisSincePing += elapsedMillis;
    millisSinceInput = receivedInput ? 0 : millisSinceInput + elapsedMillis;
    millisSinceOutcome = stalled ? millisSinceOutcome + elapsedMillis : 0;
    pingUnanswered &= !receivedInput;

    long timeoutMillis = baseTimeoutMillis * backoff;
    boolean silent = pingUnanswered && millisSincePing >= timeoutMillis * 3 / 4;
    // A server that answers pings is silent about runs only if it cannot store them.
    boolean noProgress = hasAlternative && millisSinceOutcome >= timeoutMillis * 5 / 4;
    if (silent || noProgress) {
      return recordTimeout();
    }
    if (!pingUnanswered
        && ((active && millisSinceInput >= baseTimeoutMillis / 4)
            || millisSincePing >= IDLE_PING_MILLIS)) {
      pingUnanswered = true;
      millisSincePing = 0;
      return Action.PING;
    }
    return Action.NONE;
  }

  private Action recordTimeout() {
    backoff = Math.min(hasAlternative ? MAX_BACKOFF : 2, 2 * backoff);
    millisSinceTimeout = 0;
    restart();
    return Action.DISCONNECT;
  }

  /** What the client must do now. */
  public enum Action {
    NONE,
    PING,
    DISCONNECT
  }
}
