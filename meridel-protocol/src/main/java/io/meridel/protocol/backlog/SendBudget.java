package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/**
 * Bounds the answers of one cycle to their recent rate, over the time since the previous cycle and
 * a few milliseconds more. An owner sends each arrival to its whole site, and live work must not
 * wait for all of that.
 */
final class SendBudget {
  private static final long MIN_CYCLE_BYTES = 64 << 10;
  private static final double BURST_MICROS = 4 * MILLISECOND;
  private static final double TIME_CONSTANT_MICROS = 100 * MILLISECOND;

  private double recentBytes;
  private long cycleBytes;
  private double maxCycleBytes = MIN_CYCLE_BYTES;
  private long startedAt;

  void startCycle(long now) {
    double decay = Math.exp((startedAt - now) / TIME_CONSTANT_MICROS);
    recentBytes = recentBytes * decay + cycleBytes;
    maxCycleBytes =
        Math.max(MIN_CYCLE_BYTES, recentBytes * (1 - decay + BURST_MICROS / TIME_CONSTANT_MICROS));
    cycleBytes = 0;
    startedAt = now;
  }

  boolean isExhausted() {
    return cycleBytes >= maxCycleBytes;
  }

  void recordSend(long byteCount) {
    cycleBytes += byteCount;
  }
}
