package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;

/**
 * How long a batch waits before one more server is asked for its custody. While every batch is
 * slow, the site is overloaded and more custodians only use more space, so the delay rises.
 */
final class HedgeDelay {
  private static final long MIN_MICROS = 100 * MILLISECOND;
  private static final long MAX_MICROS = 4 * MIN_MICROS;
  private static final int SAMPLE_COUNT = 32;

  private long meanLatencyMicros;

  void recordLatency(long latencyMicros) {
    meanLatencyMicros += (Math.min(latencyMicros, MAX_MICROS) - meanLatencyMicros) / SAMPLE_COUNT;
  }

  /** {@code roundTripMicros} is the round trip to a custodian in another site, or 0. */
  long computeMicros(long roundTripMicros) {
    return Math.max(MIN_MICROS + 2 * roundTripMicros, Math.min(MAX_MICROS, 2 * meanLatencyMicros));
  }
}
