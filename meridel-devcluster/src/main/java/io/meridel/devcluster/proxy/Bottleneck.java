package io.meridel.devcluster.proxy;

import java.util.concurrent.atomic.LongAdder;

/**
 * The FIFO queue and transmitter of one direction between two sites, shared by all connections. It
 * stores no bytes, only the time at which the transmitter becomes idle.
 */
final class Bottleneck {
  private final LongAdder deliveredBytes = new LongAdder();
  private long idleAtNanos = System.nanoTime();

  /** Appends {@code byteCount} bytes to the queue and returns when the last of them leaves it. */
  synchronized long enqueue(int byteCount, long bytesPerSecond, long nowNanos) {
    idleAtNanos = Math.max(idleAtNanos, nowNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
    return idleAtNanos;
  }

  void addDeliveredBytes(int byteCount) {
    deliveredBytes.add(byteCount);
  }

  long getDeliveredBytes() {
    return deliveredBytes.sum();
  }
}
