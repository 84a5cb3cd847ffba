package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/**
 * Sizes the window of one {@link LinkWindow} by the queueing delay of its path. See
 * journal/backlog-flow-control.md.
 */
final class LinkController {
  static final long TARGET_DELAY = 30 * MILLISECOND;
  static final long BUSY_DELAY = 12 * MILLISECOND;

  /** On a longer path, the delays of this class grow in proportion to its round trip. */
  private static final double FAST_ROUND_TRIP = 100 * MILLISECOND;

  /** The gain and the initial window grow with the path too, up to this factor. */
  private static final double MAX_SCALE = 3;

  private static final double GAIN = 0.12;
  private static final double RECOVERY_GAIN = 0.15;
  private static final double MAX_DECREASE = 0.5;
  private static final double MIN_BYTES = 16 << 10;
  private static final double SMALL_WINDOW_BYTES = 2 * MIN_BYTES;
  private static final double INITIAL_BYTES = 128 << 10;
  private static final double MAX_BYTES = 1 << 30;

  /** Two pings inside a site, which is how long a change of the window takes to show as delay. */
  private static final long SITE_FEEDBACK_DELAY = 200 * MILLISECOND;

  private static final long WIDE_AREA_FEEDBACK_DELAY = 80 * MILLISECOND;

  /** The base delay rises towards the samples at this pace, and is forgotten far more slowly. */
  private static final double BASE_RISE_MICROS = 4000 * MILLISECOND;

  private static final double BASE_DECAY_MICROS = 60_000 * MILLISECOND;

  /** Above this, a queue would take too much of the second that live traffic has. */
  private static final long MAX_BASE_DELAY = 300 * MILLISECOND;

  private static final long MAX_EXCESS_LATENCY = 200 * MILLISECOND;

  /** An answer of {@code length} bytes, which arrived {@code latencyMicros} after its request. */
  record Arrival(int length, long latencyMicros) {}

  private final long feedbackDelay;
  private double windowBytes = INITIAL_BYTES;
  private double peakBytes = INITIAL_BYTES;

  /** Until the first full queue, a delay below the target does not end the fast growth. */
  private boolean slowStart = true;

  private long limitedAt;
  private long congestedAt;

  /** The delay that remains with the smallest window, and so is not backlog's queue. */
  private double baseDelay;

  private long updatedAt;

  /** The round trip without queues. It follows a lower sample at once, and a higher one slowly. */
  private double pathRoundTrip;

  LinkController(boolean insideSite) {
    feedbackDelay = insideSite ? SITE_FEEDBACK_DELAY : WIDE_AREA_FEEDBACK_DELAY;
  }

  double getWindowBytes() {
    return windowBytes;
  }

  void raiseWindow(double minBytes) {
    windowBytes = Math.clamp(minBytes, windowBytes, MAX_BYTES);
  }

  /** Notes that a request waits for the window, which grows only then. */
  void markLimiting(long now) {
    limitedAt = now;
  }

  /** In one round trip the window moves a part of the way to the size that gives the target. */
  void update(long now, Arrival batch, long measuredDelay, long roundTrip) {
    double sample = (double) (roundTrip - measuredDelay);
    double weight = Math.min(1, (now - updatedAt) / BASE_RISE_MICROS);
    pathRoundTrip = Math.min(sample, pathRoundTrip + weight * (sample - pathRoundTrip));
    if (updatedAt == 0) {
      windowBytes *= Math.min(computePathScale(), MAX_SCALE);
    }
    updateBaseDelay(now, measuredDelay);
    long delay = Math.max(0, measuredDelay - (long) baseDelay);
    double pathScale = computePathScale();
    double target = pathScale * TARGET_DELAY;
    double busy = pathScale * BUSY_DELAY;
    long latency = batch.latencyMicros();
    peakBytes = Math.max(peakBytes, windowBytes);
    double gain = GAIN * Math.min(pathScale, MAX_SCALE);
    double change = gain * Math.clamp((target - delay) / (roundTrip + 1), -1, 1);
    if (measuredDelay > target + busy) {
      // A full buffer hides how large the excess is. The rest of it waits in the sender's socket.
      double excess = Math.max(0, latency - roundTrip - 2 * (target + baseDelay)) / (latency + 1.0);
      change = Math.max(-MAX_DECREASE, change - excess);
    }
    if (delay > busy) {
      congestedAt = now;
    } else if (now - congestedAt > 4 * (Math.max(roundTrip, feedbackDelay) + target)) {
      change = Math.max(change, 1 - delay / busy);
    }
    if (delay < target && (delay < busy || windowBytes < peakBytes / 4)) {
      change += RECOVERY_GAIN;
    }
    slowStart &= delay <= target + busy;
    if (slowStart) {
      change = Math.max(change, 1 - delay / target);
    }
    // A long path adds the round trips of TCP's slow start and of its loss recovery.
    double maxLatency = 2 * (roundTrip + measuredDelay) + (2 * pathScale - 1) * MAX_EXCESS_LATENCY;
    if (latency > maxLatency) {
      // The answers wait somewhere, and a larger window would only lengthen that queue.
      change = Math.min(change, 0);
    }
    // On a short link, many windows pass before the next sample of the delay.
    change *=
        Math.min(
            1,
            Math.max((double) latency, batch.length() / windowBytes * roundTrip) / feedbackDelay);
    if (change < 0 || now - limitedAt < 2 * roundTrip + target) {
      // A batch that exceeds the window stands for several round trips.
      double factor = Math.clamp(1 + change * batch.length() / windowBytes, 1 - MAX_DECREASE, 2);
      windowBytes = Math.clamp(windowBytes * factor, MIN_BYTES, MAX_BYTES);
    }
  }

  private double computePathScale() {
    return Math.max(1, pathRoundTrip / FAST_ROUND_TRIP);
  }

  /** Jitter, a longer route and other traffic add a delay that no smaller window removes. */
  private void updateBaseDelay(long now, long delay) {
    double elapsedMicros = (double) Math.min(now - updatedAt, (long) BASE_RISE_MICROS);
    updatedAt = now;
    if (windowBytes < SMALL_WINDOW_BYTES && delay > baseDelay) {
      baseDelay += (Math.min(delay, MAX_BASE_DELAY) - baseDelay) * elapsedMicros / BASE_RISE_MICROS;
    } else {
      baseDelay -= baseDelay * elapsedMicros / BASE_DECAY_MICROS;
    }
  }
}
