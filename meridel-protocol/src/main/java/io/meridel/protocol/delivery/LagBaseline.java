package io.meridel.protocol.delivery;

import io.meridel.protocol.runtime.Context;

/** The level of a lag outside a merge, which no slower merge could remove. */
final class LagBaseline {
  private static final long MAX_MICROS = 300 * Context.MILLISECOND;

  /** The baseline rises faster than it falls, and so settles near the peaks of the lag. */
  private static final double RISE_SECONDS = 0.3;

  private static final double FALL_SECONDS = 2;

  private double micros;

  /** Takes the lag of the last {@code seconds}. */
  void addSample(long lagMicros, double seconds) {
    double change = Math.clamp(lagMicros, 0, MAX_MICROS) - micros;
    micros += change * seconds / (change > 0 ? RISE_SECONDS : FALL_SECONDS);
  }

  long getMicros() {
    return (long) micros;
  }
}
