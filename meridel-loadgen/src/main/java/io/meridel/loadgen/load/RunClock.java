package io.meridel.loadgen.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * The time since the start of a run. The wall clock is read once, to agree with other processes, so
 * a later step of it has no effect.
 */
public final class RunClock {
  /** Until the start is set, the time is about a year before it. */
  private volatile long startNanos = System.nanoTime() + Duration.ofDays(365).toNanos();

  private volatile long startMillis;

  /** Creates a clock that starts now. */
  public static RunClock createStarted() {
    RunClock clock = new RunClock();
    clock.setStart(Instant.now());
    return clock;
  }

  void setStart(Instant start) {
    startMillis = start.toEpochMilli();
    Instant now = Instant.now();
    startNanos = System.nanoTime() + Duration.between(now, start).toNanos();
  }

  /** Converts a wall-clock time to microseconds since the start. */
  long convertWallMillis(long wallMillis) {
    return (wallMillis - startMillis) * 1000;
  }

  public long getMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public void sleepUntil(long micros) throws InterruptedException {
    for (long now = getMicros(); now < micros; now = getMicros()) {
      LockSupport.parkNanos((micros - now) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
