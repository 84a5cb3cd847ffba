package io.meridel.server.peer;

import java.util.ArrayDeque;

/**
 * Decides when a connection's packets no longer pass, as after a NAT has forgotten the flow:
 * neither a segment nor its first retransmission is acknowledged. A peer that only reads nothing
 * still acknowledges. Times are in milliseconds.
 */
final class DeadFlowDetector {
  /** Linux's minimum of the retransmission timeout's margin over the round trip. */
  private static final long MIN_RETRANSMISSION_MARGIN_MILLIS = 200;

  /** Covers a delayed acknowledgement, and the granularity of the kernel's timers. */
  private static final long TOLERANCE_MILLIS = 60;

  /** The times of the writes that no acknowledgement is known to follow. */
  private final ArrayDeque<Long> writeTimes = new ArrayDeque<>();

  static long computeTimeoutMillis(long roundTripMillis, long deviationMillis) {
    return 2 * roundTripMillis
        + Math.max(4 * deviationMillis, MIN_RETRANSMISSION_MARGIN_MILLIS)
        + TOLERANCE_MILLIS;
  }

  void recordWrite(long now) {
    if (writeTimes.isEmpty() || now - writeTimes.getLast() >= TOLERANCE_MILLIS / 4) {
      writeTimes.add(now);
    }
  }

  /**
   * Returns since when an acknowledgement has been outstanding, if the last came at {@code
   * acknowledgedAt}.
   */
  long findSilenceStart(long acknowledgedAt) {
    while (!writeTimes.isEmpty() && writeTimes.getFirst() < acknowledgedAt) {
      writeTimes.removeFirst();
    }
    return writeTimes.isEmpty() ? acknowledgedAt : writeTimes.getFirst();
  }

  /** Notes that nothing is in flight. */
  void clear() {
    writeTimes.clear();
  }
}
