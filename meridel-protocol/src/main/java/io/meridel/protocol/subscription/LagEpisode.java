package io.meridel.protocol.subscription;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * Decides when a merge waits for a subscriber that its quantiles ignore. The merge keeps the others
 * fully busy, so one that is as fast would never make up for a delay. The growth of its lag is the
 * part of the rate that it cannot take. If that is small, the merge waits once in each episode.
 */
final class LagEpisode {
  private static final long MIN_EXCESS_MICROS = 150 * MILLISECOND;
  private static final long MAX_EXCESS_MICROS = SECOND;
  private static final double MAX_GROWTH = 0.15;
  private static final long MAX_WAIT_MICROS = 2 * SECOND;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** When the lag last had no excess, unless the merge has waited since. */
  private long startedAtMicros = NEVER;

  private long awaitedAtMicros = NEVER;

  /** Takes the lag above the target, and returns whether the merge must wait for the subscriber. */
  boolean update(long excessMicros, long nowMicros) {
    if (excessMicros <= 0) {
      startedAtMicros = nowMicros;
      awaitedAtMicros = NEVER;
    } else if (startedAtMicros != NEVER
        && excessMicros >= MIN_EXCESS_MICROS
        && excessMicros < Math.min(MAX_EXCESS_MICROS, MAX_GROWTH * (nowMicros - startedAtMicros))) {
      startedAtMicros = NEVER;
      awaitedAtMicros = nowMicros;
    }
    return nowMicros - awaitedAtMicros < MAX_WAIT_MICROS;
  }
}
