package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * Tells a longer route from a queue, which pings alone do only after a minute. When a high delay
 * lasts, the requests pause until none is in flight. What then remains of it is not backlog's.
 */
final class RouteDelayProbe {
  private static final int MAX_BACKOFF_EXPONENT = 4;
  private static final long BACKOFF_MEMORY_MICROS = 60 * SECOND;

  private enum State {
    WATCHING,
    DRAINING,
    MEASURING
  }

  private State state = State.WATCHING;
  private long routeDelayMicros;
  private long lowDelayAt;
  private long probedAt;
  private int backoffExponent;

  /** Returns whether requests must wait, with {@code inFlightBytes} of them unanswered. */
  boolean isDraining(long inFlightBytes) {
    if (state == State.DRAINING && inFlightBytes <= 0) {
      state = State.MEASURING;
    }
    return state == State.DRAINING;
  }

  /**
   * Takes the delay at an answer, and returns the part of it that is in queues.
   *
   * @param highDelayMicros the queueing delay that starts a probe if it lasts
   */
  long filterDelay(long now, long delayMicros, long highDelayMicros, long roundTripMicros) {
    if (state == State.MEASURING) {
      state = State.WATCHING;
      lowDelayAt = now;
      boolean routeChanged = delayMicros - routeDelayMicros > highDelayMicros;
      routeDelayMicros = routeChanged ? delayMicros : routeDelayMicros;
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
      probedAt = now;
    }
    routeDelayMicros = Math.min(routeDelayMicros, delayMicros);
    long queueingMicros = delayMicros - routeDelayMicros;
    if (queueingMicros <= highDelayMicros || lowDelayAt == 0) {
      lowDelayAt = now;
      backoffExponent = now - probedAt > BACKOFF_MEMORY_MICROS ? 0 : backoffExponent;
    } else if (now - lowDelayAt > (SECOND + roundTripMicros) << backoffExponent) {
      state = State.DRAINING;
    }
    return queueingMicros;
  }
}
