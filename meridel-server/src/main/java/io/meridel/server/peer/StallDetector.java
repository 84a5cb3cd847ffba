package io.meridel.server.peer;

import java.util.ArrayDeque;

/**
 * Decides when a connection is stalled: its segments have had no acknowledgement until after their
 * first retransmission. A peer that only reads nothing still acknowledges. Times are in
 * microseconds.
 */
final class StallDetector {
  /** Linux's minimum of the retransmission timeout's margin over the round trip. */
  static final long MIN_RETRANSMISSION_MARGIN_MICROS = 200_000;

  /** Covers the granularity of the kernel's timers. */
  private static final long TOLERANCE_MICROS = 20_000;

  /** The times of the writes that no acknowledgement is known to follow. */
  private final ArrayDeque<Long> writeTimes = new ArrayDeque<>();

  void recordWrite(long now) {
    if (writeTimes.isEmpty() || now - writeTimes.getLast() >= TOLERANCE_MICROS) {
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

  /** Returns the silence after which TCP has retransmitted, by its estimates of the round trip. */
  static long computeTimeout(long roundTrip, long deviation) {
    return roundTrip + Math.max(4 * deviation, MIN_RETRANSMISSION_MARGIN_MICROS) + TOLERANCE_MICROS;
  }

  /** Notes that nothing is in flight. */
  void clear() {
    writeTimes.clear();
  }
}
