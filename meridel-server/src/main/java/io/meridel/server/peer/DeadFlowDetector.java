package io.meridel.server.peer;

import java.util.ArrayDeque;

/**
 * Decides when a connection's packets no longer pass, as after a NAT has forgotten the flow:
 * neither a segment nor its first retransmission is acknowledged. A peer that only reads nothing
 * still acknowledges. Times are in milliseconds.
 */
final class DeadFlowDetector {
  /** Linux's minimum of the retransmission timeout's margin over the round trip. */
  static final long MIN_RETRANSMISSION_MARGIN_MILLIS = 200;

  /** Covers a delayed acknowledgement, and the granularity of the kernel's timers. */
  private static final long TOLERANCE_MILLIS = 60;

  /** The times of the writes that no acknowledgement is known to follow. */
  private final ArrayDeque<Long> writeTimes = new ArrayDeque<>();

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

  /**
   * Returns when the silence that {@link #findSilenceStart} has found means a dead flow. Random
   * loss rarely hits three separate writes, so those need not wait for a retransmission.
   */
  long computeDeadline(long silenceStart, long roundTrip, long deviation) {
    long timeout = roundTrip + Math.max(4 * deviation, MIN_RETRANSMISSION_MARGIN_MILLIS);
    long retransmitted = silenceStart + roundTrip + TOLERANCE_MILLIS;
    return timeout
        + Math.min(retransmitted, writeTimes.stream().skip(2).findFirst().orElse(retransmitted));
  }

  /** Notes that nothing is in flight. */
  void clear() {
    writeTimes.clear();
  }
}
