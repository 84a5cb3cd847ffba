package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * Computes by how much the timeouts of a link to another site exceed their constants, which suit a
 * round trip of up to 100 ms. See journal/path-timeouts.md.
 */
final class PathTimeouts {
  private static final long FAST_ROUND_TRIP_MICROS = 100 * MILLISECOND;

  /** TCP takes that many to repair the loss of a segment and of its retransmission. */
  private static final int RECOVERY_ROUND_TRIPS = 3;

  /** A longer silence is an outage, and no property of the path. */
  private static final long MAX_SILENCE_MICROS = 2 * SECOND;

  private static final long MEMORY_MICROS = 30 * SECOND;

  private long previousSample;
  private long latestSample;
  private long longestSilence;
  private long longestSilenceAt;

  /** Starts from the round trip of a new connection's handshake. */
  void reset(long roundTripMicros) {
    previousSample = roundTripMicros;
    latestSample = roundTripMicros;
  }

  void recordRoundTrip(long roundTripMicros) {
    previousSample = latestSample;
    latestSample = roundTripMicros;
  }

  /** Notes that the peer was silent {@code excessMicros} too long, and its connection resumed. */
  void recordSilence(long excessMicros, long now) {
    long silence = excessMicros - computeAllowance();
    if (silence < MAX_SILENCE_MICROS && silence > findLongestSilence(now)) {
      longestSilence = silence;
      longestSilenceAt = now;
    }
  }

  long getRoundTrip() {
    return Math.min(previousSample, latestSample);
  }

  long computeAllowance() {
    return RECOVERY_ROUND_TRIPS * Math.max(0, getRoundTrip() - FAST_ROUND_TRIP_MICROS);
  }

  /** Returns the longest recent silence beyond the allowance that ended by itself. */
  long findLongestSilence(long now) {
    return now - longestSilenceAt < MEMORY_MICROS ? longestSilence : 0;
  }
}
