package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/** How long a router waits for an acknowledgement. It doubles with each timeout in a series. */
final class RouteTimeout {
  /** Longer than a change of parent takes, and shorter than a client's failover timeout. */
  private static final long BASE_MICROS = 300 * MILLISECOND;

  private static final int MAX_DOUBLING_COUNT = 3;

  private int timeoutCount;

  /**
   * {@code commonDelayMicros} is a delay that another sequencer would have too. One that is no
   * longer {@code selected} gets half the time.
   */
  long computeMicros(long commonDelayMicros, boolean selected) {
    return (BASE_MICROS + 2 * commonDelayMicros)
        << (Math.min(timeoutCount, MAX_DOUBLING_COUNT) + (selected ? 1 : 0));
  }

  void recordTimeout() {
    timeoutCount++;
  }

  void recordAcknowledgement() {
    timeoutCount = 0;
  }

  /** Returns whether several timeouts have passed since the last acknowledgement. */
  boolean hasRepeated() {
    return timeoutCount > 1;
  }
}
