package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/**
 * Lengthens the flush rounds that follow one without agreement, for members behind several relays
 * or on slow disks.
 */
final class RoundBackoff {
  private static final long BASE_TIMEOUT_MICROS = 500 * MILLISECOND;
  private static final int MAX_STEP_COUNT = 4;

  private int stepCount;

  long computeTimeoutMicros(long roundTripMicros) {
    return (BASE_TIMEOUT_MICROS + 3 * roundTripMicros) * Math.max(2, 1 + stepCount) / 2;
  }

  /** Notes a decided round, and returns the delay that the backoff adds before the next one. */
  long recordRound() {
    long delayMicros = stepCount * BASE_TIMEOUT_MICROS / 2;
    stepCount = Math.min(stepCount + 1, MAX_STEP_COUNT);
    return delayMicros;
  }

  /** Earlier rounds say little about other members. */
  void recordMembershipChange() {
    stepCount = Math.min(stepCount, 1);
  }

  void recordAgreement() {
    stepCount = 0;
  }
}
