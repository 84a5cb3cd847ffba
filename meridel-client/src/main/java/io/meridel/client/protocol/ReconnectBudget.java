package io.meridel.client.protocol;

/**
 * Bounds a client's accepted connections, which cost a server a handshake and resends: one for each
 * of its servers, and then two a second. It has no threads or clocks.
 */
public final class ReconnectBudget {
  private static final long INTERVAL_MILLIS = 500;

  private final long burstMillis;

  /** When the budget is full again. */
  private long refilledAtMillis = Long.MIN_VALUE;

  public ReconnectBudget(int serverCount) {
    burstMillis = (serverCount + 1) * INTERVAL_MILLIS;
  }

  /** Charges one attempt, and returns how long the next must wait. */
  public long chargeAttempt(long nowMillis) {
    refilledAtMillis = Math.max(refilledAtMillis, nowMillis) + INTERVAL_MILLIS;
    return Math.max(0, refilledAtMillis - nowMillis - burstMillis);
  }
}
