package io.meridel.wire.client;

import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a thread polls many sockets, like the interrupt moderation of a network card. A
 * wake-up costs about as much as a small frame, and a thread that sleeps between its polls takes
 * many frames for one. A few sockets get no delay, and neither do rare events or long rounds. See
 * journal/live-path.md.
 */
public final class PollModerator {
  private static final int FREE_SOCKET_COUNT = 16;
  private static final long INTERVAL_NANOS_PER_SOCKET = 12_000;
  private static final long MAX_INTERVAL_NANOS = 5_000_000;

  /** The operating system does not sleep for a shorter time. */
  private static final long MIN_DELAY_NANOS = 100_000;

  private static final int BURST_POLL_COUNT = 16;

  private long nextPollNanos = System.nanoTime();

  /** Sleeps until the next poll of {@code socketCount} sockets is due. */
  public void awaitPoll(int socketCount) {
    long delayNanos = computeDelayNanos(socketCount, System.nanoTime());
    if (delayNanos > 0) {
      LockSupport.parkNanos(this, delayNanos);
    }
  }

  long computeDelayNanos(int socketCount, long nowNanos) {
    long intervalNanos =
        Math.min(
            MAX_INTERVAL_NANOS,
            Math.max(0, socketCount - FREE_SOCKET_COUNT) * INTERVAL_NANOS_PER_SOCKET);
    long delayNanos =
        intervalNanos
            + Math.max(-BURST_POLL_COUNT * intervalNanos, Math.min(0, nextPollNanos - nowNanos));
    nextPollNanos = nowNanos + delayNanos;
    return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
  }
}
