package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.SECOND;

/**
 * Separates queueing from the fixed part of a delay. The fixed part, which may include the offset
 * between two clocks, is the lowest sample of the last 30 to 60 s.
 */
public final class DelayEstimator {
  private static final long WINDOW = 30 * SECOND;

  private long previousSample = Long.MAX_VALUE;
  private long latestSample = Long.MAX_VALUE;
  private long intervalStart;
  private long delay;
  private long minDelay = Long.MAX_VALUE;
  private long nextMinDelay = Long.MAX_VALUE;
  private long windowStart;

  public void record(long sample, long now) {
    record(sample, now, 0);
  }

  /** The samples of each {@code intervalMicros} count as one, which is the lowest of them. */
  void record(long sample, long now, long intervalMicros) {
    if (now - intervalStart >= intervalMicros) {
      intervalStart = now;
      previousSample = latestSample;
      latestSample = sample;
    }
    latestSample = Math.min(latestSample, sample);
    delay = Math.min(latestSample, previousSample);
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
