package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/**
 * Bounds the answers of one cycle to a few milliseconds of their recent rate. An owner sends each
 * arrival to its whole site, and live work must not wait for all of that.
 */
final class SendBudget {
  private static final long MIN_CYCLE_BYTES = 64 << 10;
  private static final double CYCLE_MICROS = 4 * MILLISECOND;
  private static final double TIME_CONSTANT_MICROS = 100 * MILLISECOND;

  private double recentBytes;
  private long cycleBytes;
  private long startedAt;

  void startCycle(long now) {
    recentBytes = recentBytes * Math.exp((startedAt - now) / TIME_CONSTANT_MICROS) + cycleBytes;
    cycleBytes = 0;
    startedAt = now;
  }

  boolean isExhausted() {
    return cycleBytes
        >= Math.max(MIN_CYCLE_BYTES, recentBytes * CYCLE_MICROS / TIME_CONSTANT_MICROS);
  }

  void recordSend(long byteCount) {
    cycleBytes += byteCount;
  }
}
