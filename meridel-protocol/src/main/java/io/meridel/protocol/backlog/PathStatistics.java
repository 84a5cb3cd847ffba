package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.Context;

/** The rate and the recent failures of one {@link HolderPath}, over all streams. */
final class PathStatistics {
  private static final long RATE_TIME_CONSTANT_MICROS = 2 * SECOND;

  /** A path that was slow may only have been busy, so it is tried again after this long. */
  private static final long VALIDITY_MICROS = 30 * SECOND;

  /** The lowest share of a link at which answers still count as in transit. */
  private static final double MIN_BYTES_PER_MICRO = 0.032;

  private static final long TYPICAL_REQUEST_BYTES = 256 << 10;
  private static final long MIN_PENALTY_MICROS = SECOND / 4;
  private static final int MAX_PENALTY_EXPONENT = 3;
  private static final int MAX_SLOWDOWN = 8;
  private static final int MAX_BACKOFF_EXPONENT = 4;

  private final Context context;
  private long requestedBytes;
  private double arrivedBytes;

  /** The time with an open request in which {@link #arrivedBytes} arrived. */
  private double busyMicros;

  /** The rate as of the last arrival. */
  private double bytesPerMicro;

  private long updatedAt;
  private long arrivedAt;
  private long failedAt;
  private int failureCount;

  PathStatistics(Context context) {
    this.context = context;
    this.updatedAt = context.getNow();
  }

  /** Changes the bytes that open requests await, and adds those that have arrived. */
  void update(long requestedChangeBytes, long newBytes) {
    if (requestedBytes > 0) {
      long elapsedMicros = context.getAge(updatedAt);
      double decay = Math.exp(-(double) elapsedMicros / RATE_TIME_CONSTANT_MICROS);
      arrivedBytes *= decay;
      busyMicros = busyMicros * decay + (1 - decay) * RATE_TIME_CONSTANT_MICROS;
    }
    updatedAt = context.getNow();
    requestedBytes += requestedChangeBytes;
    arrivedBytes += newBytes;
    if (newBytes > 0) {
      arrivedAt = context.getNow();
      bytesPerMicro = arrivedBytes / Math.max(1, busyMicros);
    }
  }

  /** Returns when a further request would be answered. An untried path gets one request at once. */
  double estimateDelayMicros() {
    if (arrivedBytes == 0) {
      return requestedBytes == 0 && failureCount == 0 ? 0 : (double) SECOND * (1 + requestedBytes);
    }
    return (requestedBytes + TYPICAL_REQUEST_BYTES) * busyMicros / arrivedBytes;
  }

  /** Returns the time that {@code byteCount} may take. It doubles with each failure. */
  long computeTransitMicros(long byteCount) {
    double rate = bytesPerMicro / (MAX_SLOWDOWN << Math.min(failureCount, MAX_BACKOFF_EXPONENT));
    return (long) (Math.max(0, byteCount) / Math.max(MIN_BYTES_PER_MICRO, rate));
  }

  /**
   * Notes the failure of a request of {@code sentAt}. Those that were open together count once, or
   * twice if the path is {@code slow} throughout.
   */
  void recordFailure(long sentAt, boolean slow) {
    if (sentAt > failedAt || failureCount == 0) {
      failureCount += slow ? 2 : 1;
      failedAt = context.getNow();
    }
  }

  /** Notes that a request was answered in time. A path must work for a while to be forgiven. */
  void recordSuccess() {
    if (context.getAge(failedAt) > computePenaltyMicros() + SECOND) {
      failureCount = 0;
    }
  }

  /** Returns whether any other path is preferred. */
  boolean isPenalized() {
    return failureCount > 0 && context.getAge(failedAt) < computePenaltyMicros();
  }

  long computeRemainingPenaltyMicros() {
    return isPenalized() ? computePenaltyMicros() - context.getAge(failedAt) : 0;
  }

  /** Returns whether the path has failed again without working in between. */
  boolean hasFailedRepeatedly() {
    return failureCount > 1;
  }

  /** Returns whether a failure is due for a path that has carried nothing since its last one. */
  boolean isSilent() {
    return failureCount > 0 && arrivedAt < failedAt && context.getAge(failedAt) > SECOND;
  }

  long getFailedAt() {
    return failedAt;
  }

  /**
   * While an owner is avoided its pieces may enter the site twice, so the first penalty is short.
   */
  private long computePenaltyMicros() {
    return MIN_PENALTY_MICROS << (2 * Math.clamp(failureCount - 1, 0, MAX_PENALTY_EXPONENT));
  }

  boolean isExpired() {
    return requestedBytes == 0 && context.getAge(updatedAt) > VALIDITY_MICROS;
  }
}
