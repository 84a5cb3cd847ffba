package io.meridel.mqtt;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a client may be reading QoS 0 messages although its socket takes nothing. Those
 * have no acknowledgement, and TCP reopens a closed window only after the client has read 64 KiB or
 * more. A client that pings behind a full socket is running, and would close the connection if it
 * read nothing, since its PINGRESP is behind the messages.
 */
final class HiddenProgress {
  /** Bounds the protection of a client that pings, reads nothing and never misses its PINGRESP. */
  private static final long MAX_HIDDEN_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final long pingIntervalNanos;
  private long progressNanos;
  private long pingNanos;
  private boolean pinged;

  HiddenProgress(int keepAliveSeconds, long nowNanos) {
    pingIntervalNanos = TimeUnit.SECONDS.toNanos(keepAliveSeconds + 2L);
    progressNanos = nowNanos;
  }

  /** Notes a PINGREQ that arrived while the socket was full behind a QoS 0 message. */
  void recordBlockedPing(long nowNanos) {
    pinged = true;
    pingNanos = nowNanos;
  }

  /** Notes that the socket has taken bytes, or is not full. */
  void recordSocketProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  boolean isPossible(long nowNanos) {
    return pinged
        && nowNanos - pingNanos < pingIntervalNanos
        && nowNanos - progressNanos < MAX_HIDDEN_NANOS;
  }
}
