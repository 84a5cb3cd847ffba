package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;

/**
 * Paces the backlog on one wide-area link by its queueing delay, so that backlog takes the spare
 * capacity and leaves the queue short for live traffic. Sends are spread over the round trip, so a
 * window smaller than one batch still has its effect.
 */
final class BacklogWindow {
  private static final long TARGET_DELAY = 25 * MILLISECOND;
  private static final double MIN_BYTES = 16 << 10;
  private static final double INITIAL_BYTES = 256 << 10;
  private static final double MAX_BYTES = 256 << 20;
  private static final long MAX_BURST = 2 * MILLISECOND;

  /** The window outlives short outages, so that each short connection starts at full speed. */
  private static final long RETENTION = 30 * SECOND;

  private final Context context;
  private final Peer peer;
  private double windowBytes = INITIAL_BYTES;
  private long inFlightBytes;
  private long nextSendAt;
  private long limitedAt;
  private long congestedAt;
  private long usedAt;

  BacklogWindow(Context context, Peer peer) {
    this.context = context;
    this.peer = peer;
    retain();
  }

  void retain() {
    usedAt = context.getNow();
  }

  boolean isExpired() {
    return context.getAge(usedAt) > RETENTION;
  }

  boolean isOpen() {
    if (inFlightBytes < windowBytes && context.getNow() >= nextSendAt) {
      return true;
    }
    limitedAt = context.getNow();
    if (inFlightBytes < windowBytes) {
      context.wakeAt(nextSendAt);
    }
    return false;
  }

  void onSent(int length) {
    inFlightBytes += length;
    nextSendAt =
        Math.max(nextSendAt, context.getNow() - MAX_BURST)
            + (long) (length / windowBytes * peer.getRoundTrip());
  }

  void onDiscarded(int length) {
    inFlightBytes -= length;
  }

  void onAcknowledged(int length) {
    inFlightBytes -= length;
    long delay = peer.getQueueingDelay();
    double share = Math.min(length, windowBytes);
    if (delay > TARGET_DELAY) {
      congestedAt = context.getNow();
      windowBytes -= share * Math.min(0.4, 0.5 * (delay - TARGET_DELAY) / peer.getRoundTrip());
    } else if (context.getAge(limitedAt) < 2 * peer.getRoundTrip() + TARGET_DELAY) {
      double headroom = 1 - (double) delay / TARGET_DELAY;
      windowBytes += share * headroom * (context.getAge(congestedAt) > SECOND ? 0.6 : 0.1);
    }
    windowBytes = Math.clamp(windowBytes, MIN_BYTES, MAX_BYTES);
  }
}
