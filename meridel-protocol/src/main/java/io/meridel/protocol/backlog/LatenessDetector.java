package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

import org.jspecify.annotations.Nullable;

/**
 * Finds the late requests among those whose answers come from one site. They share a link, which
 * serves them in order. So a request is late only relative to the others, and on a slow link none
 * is.
 */
final class LatenessDetector {
  private static final long MIN_DELAY_MICROS = 100 * MILLISECOND;
  private static final long MAX_STALL_MICROS = 300 * MILLISECOND;
  private static final int USUAL_LATENCIES = 3;
  private static final double LATENCY_WEIGHT = 0.1;

  /** The latest request that is answered, and the latest one over another path than that. */
  private @Nullable OpenRequest latest;

  private @Nullable OpenRequest latestOfOtherPath;

  /** The latency of the requests that no other has overtaken. */
  private double latencyMicros;

  /** Notes an answered request. Returns false if a later one has overtaken it. */
  boolean recordCompletion(OpenRequest request, long now) {
    boolean overtaken = isOvertaken(request);
    if (!overtaken) {
      latencyMicros +=
          (latencyMicros == 0 ? 1 : LATENCY_WEIGHT) * (now - request.sentAt - latencyMicros);
    }
    if (latest == null || request.sentAt >= latest.sentAt) {
      if (latest != null && !latest.path.equals(request.path)) {
        latestOfOtherPath = latest;
      }
      latest = request;
    }
    return !overtaken;
  }

  /** {@code slackMicros} covers the round trip and this server's own delays. */
  boolean isLate(OpenRequest request, long now, long slackMicros) {
    return isOvertaken(request) && now - request.sentAt > computeLimitMicros(slackMicros);
  }

  /**
   * Returns whether a request for which delivery has waited for {@code stallMicros} is late.
   * Several usual latencies would be too long after a burst, since a stall gives no new samples.
   */
  boolean isStalled(OpenRequest request, long stallMicros, long slackMicros) {
    return isOvertaken(request) && stallMicros > MAX_STALL_MICROS + slackMicros + latencyMicros;
  }

  /** Returns whether the path of a late request is slow throughout, and not just delayed once. */
  boolean isPathSlow(OpenRequest request, long slackMicros) {
    return request.statistics.estimateDelayMicros() > computeLimitMicros(slackMicros);
  }

  private double computeLimitMicros(long slackMicros) {
    return MIN_DELAY_MICROS + slackMicros + USUAL_LATENCIES * latencyMicros;
  }

  private boolean isOvertaken(OpenRequest request) {
    return isOvertaken(request, 0);
  }

  /** Returns whether a request that was sent over {@code marginMicros} later is answered. */
  boolean isOvertaken(OpenRequest request, long marginMicros) {
    OpenRequest other =
        latest != null && latest.path.equals(request.path) ? latestOfOtherPath : latest;
    return other != null && other.sentAt > request.sentAt + marginMicros;
  }
}
