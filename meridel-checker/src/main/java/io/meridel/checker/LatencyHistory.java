package io.meridel.checker;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Checks P6 for one subscriber. The p99 of an interval is under the limit exactly when at most 1%
 * of its messages are late, so two counters for each interval suffice. One thread makes all calls.
 */
public final class LatencyHistory {
  public static final Duration PROMISED_LIMIT = Duration.ofSeconds(1);
  public static final long INTERVAL_MICROS = 10_000_000;

  private final String name;
  private final long limitMicros;
  private long[] totalCounts = new long[64];
  private long[] lateCounts = new long[64];

  public LatencyHistory(String name, Duration limit) {
    this.name = name;
    this.limitMicros = limit.toNanos() / 1000;
  }

  /**
   * Records a deliverable message.
   *
   * @param sendMicros the scheduled send time, counted from the start of the run
   * @param latencyMicros {@link Long#MAX_VALUE} for a message that was refused or never arrived
   */
  public void recordLatency(long sendMicros, long latencyMicros) {
    int interval = Math.toIntExact(sendMicros / INTERVAL_MICROS);
    if (interval >= totalCounts.length) {
      totalCounts = Arrays.copyOf(totalCounts, 2 * interval);
      lateCounts = Arrays.copyOf(lateCounts, 2 * interval);
    }
    totalCounts[interval]++;
    if (latencyMicros >= limitMicros) {
      lateCounts[interval]++;
    }
  }

  /** P6: in every 10 s interval, 99% of the messages arrived within the limit. */
  public void checkLatency(Consumer<Violation> violations) {
    for (int interval = 0; interval < totalCounts.length; interval++) {
      if (100 * lateCounts[interval] > totalCounts[interval]) {
        violations.accept(
            new Violation(
                Promise.P6,
                "%s got %d of %d messages after %d ms or more in the 10 s from %d s"
                    .formatted(
                        name,
                        lateCounts[interval],
                        totalCounts[interval],
                        limitMicros / 1000,
                        10L * interval)));
      }
    }
  }
}
