package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Links;
import io.meridel.core.runtime.DelayController;
import io.meridel.core.runtime.SyncDelay;
import java.util.Map;

/**
 * The credit that all backlog streams of a receiver share. Its one signal is the standing wait for
 * a sync, which a busy disk and a busy protocol thread both lengthen.
 *
 * <p>The minimum rises while backlog does not gain on its streams. On a disk that live traffic
 * keeps busy, a server that once fell behind would otherwise never catch up (journal/overload.md).
 */
final class BacklogCreditPool {

  private static final long STALL_DELAY = 500 * MILLISECOND;
  private static final double INITIAL_BYTES = 4 << 20;
  private static final double MAX_BYTES = 64 << 20;
  private static final double RATE_WEIGHT_PER_TICK = 0.2;

  /** The time in which the parent reads and sends a batch, and the credit returns. */
  private static final long TRANSFER_DELAY = 80 * MILLISECOND;

  /** The highest sequence numbers of a stream that are known to exist, and that have arrived. */
  record Progress(long known, long received) {}

  private final SyncDelay syncDelay;
  private final DelayController controller = new DelayController();
  private long tickPosition;
  private double bytesPerTick;
  private Map<Long, Progress> sampledProgress = Map.of();
  private long sampledAt;
  private double minBytes = SyncDelay.MIN_WINDOW_BYTES;
  private double windowBytes = INITIAL_BYTES;
  private boolean stalled;
  private boolean congested;

  BacklogCreditPool(SyncDelay syncDelay) {
    this.syncDelay = syncDelay;
  }

  /** {@code roundTrip} is the longest one to a parent that sends backlog. */
  void tick(long now, boolean receivingBacklog, long appendedPosition, long roundTrip) {
    stalled = syncDelay.getLatestDelay() > STALL_DELAY;
    if (receivingBacklog) {
      syncDelay.markBacklog();
    } else {
      controller.reset();
    }
    bytesPerTick += RATE_WEIGHT_PER_TICK * (appendedPosition - tickPosition - bytesPerTick);
    tickPosition = appendedPosition;
    // An unused window is unproven, and would admit a burst when the senders speed up.
    double provenBytes =
        Math.max(
            INITIAL_BYTES,
            bytesPerTick * (syncDelay.computeTarget() + TRANSFER_DELAY) / Links.TICK_INTERVAL);
    double feedbackDelay = (double) TRANSFER_DELAY + roundTrip;
    double gain =
        controller.computeGain(
            now,
            (double) syncDelay.computeAddedDelay(),
            (double) syncDelay.computeMargin(),
            feedbackDelay);
    double factor = 1 + gain * Links.TICK_INTERVAL / feedbackDelay;
    windowBytes = Math.clamp(Math.min(windowBytes * factor, provenBytes), minBytes, MAX_BYTES);
    congested = windowBytes < Math.min(provenBytes, MAX_BYTES);
  }

  /** Returns whether the window limits the transfer. */
  boolean isCongested() {
    return congested;
  }

  /** Compares the transfer of the backlog streams with their growth, once a second. */
  void sampleProgress(long now, Map<Long, Progress> progressByStream) {
    if (now - sampledAt < SECOND) {
      return;
    }
    long grownCount = 0;
    long receivedCount = 0;
    for (Map.Entry<Long, Progress> entry : progressByStream.entrySet()) {
      Progress previous = sampledProgress.getOrDefault(entry.getKey(), entry.getValue());
      grownCount += entry.getValue().known() - previous.known();
      receivedCount += entry.getValue().received() - previous.received();
    }
    double factor =
        Math.clamp(
            DelayController.MIN_RATE_TO_GROWTH * grownCount / Math.max(1, receivedCount), 0.5, 4);
    minBytes = Math.clamp(minBytes * factor, SyncDelay.MIN_WINDOW_BYTES, MAX_BYTES);
    sampledAt = now;
    sampledProgress = progressByStream;
  }

  /**
   * Returns the credit for all backlog streams, which also covers a {@code roundTrip} in flight.
   */
  long computeBytes(long roundTrip) {
    return stalled
        ? 0
        : (long) (windowBytes * (1 + (double) roundTrip / syncDelay.computeTarget()));
  }
}
