package io.meridel.core.link;

import static io.meridel.core.runtime.Context.SECOND;

/**
 * Separates queueing from the fixed part of a delay. The fixed part, which may include the offset
 * between two clocks, is the lowest sample of the last 30 to 60 s.
 */
public final class DelayEstimator {
  private static final long WINDOW = 30 * SECOND;

  private long previousSample = Long.MAX_VALUE;
  private long delay;
  private long minDelay = Long.MAX_VALUE;
  private long nextMinDelay = Long.MAX_VALUE;
  private long windowStart;

  public void record(long sample, long now) {
    delay = Math.min(sample, previousSample);
    previousSample = sample;
    if (now - windowStart > WINDOW) {
      windowStart = now;
      minDelay = nextMinDelay;
      nextMinDelay = Long.MAX_VALUE;
    }
    minDelay = Math.min(minDelay, sample);
    nextMinDelay = Math.min(nextMinDelay, sample);
  }

  /** Returns the lower of the last two samples, or 0 if there is none. */
  long getDelay() {
    return delay;
  }

  public long getQueueingDelay() {
    return delay > minDelay ? delay - minDelay : 0;
  }
}
