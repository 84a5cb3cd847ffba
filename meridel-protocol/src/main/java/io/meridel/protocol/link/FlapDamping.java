package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/** Computes the hold-down of a link that returns. It doubles with each failure in a series. */
final class FlapDamping {
  private static final long MIN_HOLD_DOWN_MICROS = 250 * MILLISECOND;
  private static final int MAX_DOUBLING_COUNT = 3;

  /** A failure affects the link for this long. */
  private static final long MEMORY_MICROS = 10 * SECOND;

  private long failedAt;
  private int doublingCount;

  void recordFailure(long now) {
    doublingCount =
        now - failedAt < MEMORY_MICROS ? Math.min(doublingCount + 1, MAX_DOUBLING_COUNT) : 0;
    failedAt = now;
  }

  long getFailedAt() {
    return failedAt;
  }

  long computeHoldDownMicros(long now) {
    return now - failedAt < MEMORY_MICROS ? MIN_HOLD_DOWN_MICROS << doublingCount : 0;
  }
}
