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

  void setStart(Instant start) {
    Instant now = Instant.now();
    startNanos = System.nanoTime() + Duration.between(now, start).toNanos();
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
