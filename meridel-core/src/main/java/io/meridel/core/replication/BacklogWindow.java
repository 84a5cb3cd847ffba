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
  private static final long MAX_BURST = 2 * MILLISECOND;
  private static final long MAX_UNEXPLAINED_LATENCY = 200 * MILLISECOND;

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
  private final LinkController controller;
  private long inFlightBytes;
  private int lastBatchBytes;
  private long nextSendAt;
  private long usedAt;

  BacklogWindow(Context context, Peer peer, SyncDelay syncDelay) {
    this.syncDelay = syncDelay;
    this.context = context;
    this.peer = peer;
    this.controller = new LinkController(peer.isLocal());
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
    if (inFlightBytes < controller.getWindowBytes() && isSendDue()) {
      return true;
    }
    controller.markLimiting(context.getNow());
    if (inFlightBytes < controller.getWindowBytes()) {
      context.wakeAt(nextSendAt);
    }
    return false;
  }

  /**
   * A batch that exceeds the window stands for many round trips, in which the window gets no
   * sample. So the rest of that wait applies only while the path has a queue.
   */
  private boolean isSendDue() {
    return context.getNow() >= nextSendAt
        || (inFlightBytes == 0
            && controller.getWindowBytes() < lastBatchBytes
            && computeDelay() < LinkController.BUSY_DELAY);
  }

  void onSent(int length) {
    syncDelay.markBacklog();
    inFlightBytes += length;
    lastBatchBytes = length;
    nextSendAt =
        Math.clamp(nextSendAt, context.getNow() - MAX_BURST, context.getNow())
            + (long) (length / controller.getWindowBytes() * computeRoundTrip());
  }

  void onDiscarded(int length) {
    inFlightBytes -= length;
  }

  void onAcknowledged(LinkController.Acknowledgement batch) {
    inFlightBytes -= batch.length();
    long delay = computeDelay();
    if (batch.latencyMicros() > computeRoundTrip() + MAX_UNEXPLAINED_LATENCY) {
      // Subtracting a busy server's task queue can hide a full link, so the window stops growing.
      delay = Math.max(delay, Math.min(LinkController.TARGET_DELAY, peer.getTotalQueueingDelay()));
    }
    controller.update(context.getNow(), batch, delay, computeRoundTrip());
  }

  private long computeDelay() {
    return peer.getQueueingDelay() + computeSyncExcess();
  }

  /** As for a receiver, a busy disk alone does not stop a stream that has ceased to grow. */
  private long computeSyncExcess() {
    return controller.getWindowBytes() > SyncDelay.MIN_WINDOW_BYTES ? syncDelay.computeExcess() : 0;
  }

  private long computeRoundTrip() {
    return peer.getRoundTrip() + computeSyncExcess();
  }
}
