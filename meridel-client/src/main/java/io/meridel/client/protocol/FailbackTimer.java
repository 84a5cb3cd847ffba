package io.meridel.client.protocol;

import java.util.random.RandomGenerator;

/**
 * Decides when a client that has failed over asks its first server whether it can return. The
 * interval is random, so that the clients of one server return gradually, and it doubles after each
 * return that does not last.
 */
public final class FailbackTimer {
  private static final long MIN_INTERVAL_MILLIS = 5_000;
  private static final long MAX_INTERVAL_MILLIS = 64 * MIN_INTERVAL_MILLIS;

  /** A stay this long at the first server resets the interval. */
  private static final long STABLE_STAY_MILLIS = 4 * MIN_INTERVAL_MILLIS;

  private final RandomGenerator random;
  private long intervalMillis = MIN_INTERVAL_MILLIS;
  private long remainingMillis;
  private long stayMillis;

  public FailbackTimer(RandomGenerator random) {
    this.random = random;
    restartInterval();
  }

  /** Notes time in a connection to the first server. */
  public void advanceAtFirstServer(long elapsedMillis) {
    stayMillis += elapsedMillis;
    if (stayMillis >= STABLE_STAY_MILLIS) {
      intervalMillis = MIN_INTERVAL_MILLIS;
    }
    restartInterval();
  }

  /** Notes time in a connection to another server, and returns whether a probe is due. */
  public boolean advanceAtOtherServer(long elapsedMillis) {
    stayMillis = 0;
    remainingMillis -= elapsedMillis;
    if (remainingMillis > 0) {
      return false;
    }
    restartInterval();
    return true;
  }

  public void recordReturn() {
    intervalMillis = Math.min(MAX_INTERVAL_MILLIS, 2 * intervalMillis);
    restartInterval();
  }

  private void restartInterval() {
    remainingMillis = random.nextLong(intervalMillis, 2 * intervalMillis);
  }
}
