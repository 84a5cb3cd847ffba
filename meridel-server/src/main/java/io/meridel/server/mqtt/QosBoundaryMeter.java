package io.meridel.server.mqtt;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a session gets QoS 1 messages at QoS 2. Each such message behind a QoS 2 one waits
 * for a round trip to the client and a session write, and all later ones wait too. So a session
 * that does little else than wait there would fall behind without bound.
 */
final class QosBoundaryMeter {
  private static final int MIN_WAIT_COUNT = 16;
  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RAISE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time spent waiting less the time between waits, since that was last 0. */
  private long excessNanos;

  private int waitCount;
  private long lastEventNanos;
  private boolean waiting;
  private boolean raising;

  /** Returns true if a message that would wait from {@code nowNanos} on is to be raised instead. */
  boolean shouldRaise(long nowNanos) {
    if (waiting) {
      return false;
    }
    long elapsedNanos = nowNanos - lastEventNanos;
    lastEventNanos = nowNanos;
    if (raising && elapsedNanos < RAISE_DURATION_NANOS) {
      return true;
    }
    if (raising || waitCount == 0 || elapsedNanos >= excessNanos) {
      excessNanos = 0;
      waitCount = 0;
    } else {
      excessNanos -= elapsedNanos;
    }
    raising = waitCount >= MIN_WAIT_COUNT && excessNanos >= MAX_EXCESS_NANOS;
    waiting = !raising;
    return raising;
  }

  /** Notes that a message is sent, which ends any wait. */
  void recordSend(long nowNanos) {
    if (waiting) {
      waiting = false;
      waitCount++;
      excessNanos = Math.min(2 * MAX_EXCESS_NANOS, excessNanos + nowNanos - lastEventNanos);
      lastEventNanos = nowNanos;
    }
  }
}
