package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.NodeStatus;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts messages by latency, since the start and for each of the last ten seconds. */
public final class LatencyHistogram {
  private static final int WINDOW_SECONDS = 10;
  private static final List<Long> BOUNDS_MILLIS = NodeStatus.LatencyStatus.BUCKET_BOUNDS_MILLIS;

  private final long[] totalCounts = new long[BOUNDS_MILLIS.size() + 1];
  private final long[][] recentCounts = new long[WINDOW_SECONDS][totalCounts.length];
  private final long[][] recentMaxMillis = new long[WINDOW_SECONDS][totalCounts.length];
  private long sumMillis;
  private long currentSecond;

  /** A negative latency, from clocks that differ, counts as 0. */
  public void record(long latencyMicros, long messageCount, long now) {
    int slot = advanceWindow(now);
    long millis = Math.ceilDiv(Math.max(0, latencyMicros), MILLISECOND);
    int bucket = 0;
    while (bucket < BOUNDS_MILLIS.size() && millis > BOUNDS_MILLIS.get(bucket)) {
      bucket++;
    }
    totalCounts[bucket] += messageCount;
    recentCounts[slot][bucket] += messageCount;
    recentMaxMillis[slot][bucket] = Math.max(recentMaxMillis[slot][bucket], millis);
    sumMillis += millis * messageCount;
  }

  /**
   * Returns the highest recent latency in the bucket of the 99th percentile, or null without recent
   * messages. It is above a bucket's bound exactly if the percentile is.
   */
  public @Nullable Long computeP99Millis(long now) {
    advanceWindow(now);
    long allowedCount = Arrays.stream(recentCounts).flatMapToLong(Arrays::stream).sum() / 100;
    for (int bucket = totalCounts.length - 1; bucket >= 0; bucket--) {
      long maxMillis = 0;
      for (int slot = 0; slot < WINDOW_SECONDS; slot++) {
        allowedCount -= recentCounts[slot][bucket];
        maxMillis = Math.max(maxMillis, recentMaxMillis[slot][bucket]);
      }
      if (allowedCount < 0) {
        return maxMillis;
      }
    }
    return null;
  }

  public NodeStatus.LatencyStatus createStatus(long now) {
    return new NodeStatus.LatencyStatus(
        computeP99Millis(now), Arrays.stream(totalCounts).boxed().toList(), sumMillis);
  }

  /** Clears the seconds that have left the window, and returns the slot of {@code now}. */
  private int advanceWindow(long now) {
    long second = now / SECOND;
    for (currentSecond = Math.max(currentSecond, second - WINDOW_SECONDS);
        currentSecond < second; ) {
      int slot = (int) (++currentSecond % WINDOW_SECONDS);
      Arrays.fill(recentCounts[slot], 0);
      Arrays.fill(recentMaxMillis[slot], 0);
    }
    return (int) (second % WINDOW_SECONDS);
  }
}
