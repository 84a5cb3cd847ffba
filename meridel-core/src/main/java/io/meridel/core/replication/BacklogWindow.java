package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncDelay;

/**
 * Paces the backlog for one child by the queueing delay of the link and of this server's disk, so
 * that backlog takes the spare capacity and leaves the queues short for live traffic. Sends are
 * spread over the round trip, so a window smaller than one batch still has its effect.
 */
final class BacklogWindow {
  private static final long TARGET_DELAY = 30 * MILLISECOND;
  private static final long BUSY_DELAY = 12 * MILLISECOND;
  private static final double YIELD_PER_LONG_LEAD = 0.1;
  private static final double MAX_YIELD = 0.3;
  private static final double GAIN = 0.12;
  private static final double RECOVERY_GAIN = 0.15;
  private static final double MAX_DECREASE = 0.5;
  private static final double MIN_BYTES = 16 << 10;
  private static final double INITIAL_BYTES = 128 << 10;
  private static final double MAX_BYTES = 256 << 20;
  private static final long MAX_BURST = 2 * MILLISECOND;

  /** Two pings inside a site, which is how long a change of the window takes to show as delay. */
  private static final long SITE_FEEDBACK_DELAY = 200 * MILLISECOND;

  private static final long WIDE_AREA_FEEDBACK_DELAY = 80 * MILLISECOND;

  /** The window outlives short outages, so that each short connection starts at full speed. */
  private static final long RETENTION = 30 * SECOND;

  /**
   * All senders pause at the same wall-clock times. A queue that never emptied would come to count
   * as the link's fixed delay, and grow by the target each minute.
   */
  private static final long DRAIN_PERIOD_MILLIS = 25_000;

  private static final long DRAIN_MILLIS = 100;

  private final Context context;
  private final Peer peer;
  private final SyncDelay syncDelay;

  private double windowBytes = INITIAL_BYTES;
  private double peakBytes = INITIAL_BYTES;

  private long inFlightBytes;
  private long nextSendAt;
  private long limitedAt;
  private long congestedAt;
  private long usedAt;

  BacklogWindow(Context context, Peer peer, SyncDelay syncDelay) {
    this.syncDelay = syncDelay;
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
    if (Math.floorMod(context.getWallMillis(), DRAIN_PERIOD_MILLIS) < DRAIN_MILLIS) {
      return false;
    }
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
    syncDelay.markBacklog();
    inFlightBytes += length;
    nextSendAt =
        Math.max(nextSendAt, context.getNow() - MAX_BURST)
            + (long) (length / windowBytes * computeRoundTrip());
  }

  void onDiscarded(int length) {
    inFlightBytes -= length;
  }

  /**
   * In one round trip the window moves a part of the way to the size that gives the target delay.
   * While the link is busy, a stream with a long lead yields it to the site's other senders.
   */
  void onAcknowledged(int length, long latency, int leadMillis) {

    inFlightBytes -= length;
    peakBytes = Math.max(peakBytes, windowBytes);
    long delay = peer.getQueueingDelay() + syncDelay.computeExcess();
    long roundTrip = computeRoundTrip();
    long feedbackDelay = peer.isLocal() ? SITE_FEEDBACK_DELAY : WIDE_AREA_FEEDBACK_DELAY;
    double change = GAIN * Math.clamp((double) (TARGET_DELAY - delay) / (roundTrip + 1), -1, 1);
    if (delay > TARGET_DELAY + BUSY_DELAY) {
      // A full buffer hides how large the excess is. The rest of it waits in this server's socket.
      double excess = Math.max(0, latency - roundTrip - 2 * TARGET_DELAY) / (latency + 1.0);
      change = Math.max(-MAX_DECREASE, change - excess);
    }
    if (delay > BUSY_DELAY) {
      congestedAt = context.getNow();
      if (windowBytes > peakBytes / 16) {
        change -=
            Math.min(MAX_YIELD, YIELD_PER_LONG_LEAD * leadMillis / ReadAhead.LONG_LEAD_MILLIS);
      }
    } else if (leadMillis < ReadAhead.LONG_LEAD_MILLIS
        && context.getAge(congestedAt) > 4 * (Math.max(roundTrip, feedbackDelay) + TARGET_DELAY)) {
      change = Math.max(change, 1 - (double) delay / BUSY_DELAY);
    }
    if (delay < TARGET_DELAY
        && leadMillis < ReadAhead.LONG_LEAD_MILLIS / 4
        && (delay < BUSY_DELAY || windowBytes < peakBytes / 4)) {
      // Delivery waits for this stream, so it takes what the others yield.
      change += RECOVERY_GAIN;
    }
    // On a short link, many windows pass before the next sample of the delay.
    change *=
        Math.min(1, Math.max((double) latency, length / windowBytes * roundTrip) / feedbackDelay);
    if (change < 0 || context.getAge(limitedAt) < 2 * roundTrip + TARGET_DELAY) {
      // A batch that exceeds the window stands for several round trips.
      double factor = Math.clamp(1 + change * length / windowBytes, 1 - MAX_DECREASE, 2);
      windowBytes = Math.clamp(windowBytes * factor, MIN_BYTES, MAX_BYTES);
    }
  }

  private long computeRoundTrip() {
    return peer.getRoundTrip() + syncDelay.computeExcess();
  }
}
