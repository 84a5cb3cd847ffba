package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * The round trip of one link and the delay of its inbound queues, from the timestamps of pings.
 *
 * <p>A longer route would count as a queue until the lowest sample expires. But it adds a steady
 * delay to both directions, and lowers the rate of the window that was sized for the old one. Full
 * buffers in both directions are as steady, but the rate stays.
 */
final class PathDelays {
  private static final long MIN_ROUTE_CHANGE_MICROS = 100 * MILLISECOND;

  /** Steady samples differ by at most this share of the round trip's increase. */
  private static final double MAX_STEADY_DEVIATION = 0.1;

  private DelayEstimator roundTrip = new DelayEstimator();
  private DelayEstimator inbound = new DelayEstimator();
  private long steadyRoundTripMicros;
  private long steadySince;

  /** {@code inboundMicros} includes the offset between the two clocks. */
  void recordPing(long roundTripMicros, long inboundMicros, long now) {
    long increaseMicros = roundTrip.getQueueingDelay();
    long inboundIncreaseMicros = inbound.getQueueingDelay();
    if (increaseMicros < Math.max(MIN_ROUTE_CHANGE_MICROS, getRoundTrip() - increaseMicros)
        || Math.abs(increaseMicros - 2 * inboundIncreaseMicros) > increaseMicros / 2
        || Math.abs(roundTripMicros - steadyRoundTripMicros)
            > MAX_STEADY_DEVIATION * increaseMicros) {
      steadyRoundTripMicros = roundTripMicros;
      steadySince = now;
    } else if (now - steadySince > SECOND + roundTripMicros / 2) {
      roundTrip = new DelayEstimator();
      inbound = new DelayEstimator();
    }
    roundTrip.record(roundTripMicros, now);
    // A queue that empties within a fraction of the round trip is a burst, and no excess.
    inbound.record(inboundMicros, now, getRoundTrip() / 4);
  }

  /**
   * Notes that backlog arrives near its highest rate, so the delay until now is that of a queue.
   */
  void recordFullRate(long now) {
    steadySince = now;
  }

  /** Forgets the offset between the clocks, after a restart of the peer. */
  void resetInbound() {
    inbound = new DelayEstimator();
  }

  /** Starts again after an outage, in which the route may have changed. */
  void reset(long roundTripMicros, long now) {
    resetInbound();
    if (roundTripMicros > getRoundTrip() + MIN_ROUTE_CHANGE_MICROS) {
      roundTrip = new DelayEstimator();
      roundTrip.record(roundTripMicros, now);
    }
  }

  /** Returns the lower of the last two round trips. */
  long getRoundTrip() {
    return roundTrip.getDelay();
  }

  long getMinRoundTrip() {
    return roundTrip.getDelay() - roundTrip.getQueueingDelay();
  }

  /** The round trip's queueing delay bounds the error that clock drift adds. */
  long getQueueingDelay() {
    return Math.min(inbound.getQueueingDelay(), roundTrip.getQueueingDelay());
  }
}
