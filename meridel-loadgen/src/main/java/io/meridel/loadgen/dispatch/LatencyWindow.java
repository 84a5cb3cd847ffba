package io.meridel.loadgen.dispatch;

import io.meridel.checker.LatencyHistory;
import io.meridel.checker.Violation;
import io.meridel.checker.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The publish-to-delivery latency of the messages that are scheduled while the window is open.
 * Results are complete only after {@link DispatchLoad#finish}, when every message has arrived.
 */
public final class LatencyWindow {
  /** Decides whether a delivery counts. Times are {@link DispatchLoad#getElapsedMicros}. */
  @FunctionalInterface
  public interface Filter {
    boolean includesDelivery(
        String sendingServer, String receivingServer, long sendMicros, long deliveryMicros);
  }

  private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);

  /** The intervals above this are counted in the report, whatever the limit. */
  private static final long REPORTED_MILLIS = 250;

  private record Samples(Map<Long, Histogram> histogramByInterval, LatencyHistory history) {
    Histogram sumIntervals() {
      Histogram total = new Histogram(2);
      histogramByInterval.values().forEach(total::add);
      return total;
    }
  }

  private final DispatchLoad workload;
  private final Filter filter;
  private final Duration limit;
  private final boolean withViews;
  private final long startMicros;
  private final Map<String, Samples> samplesByServer = new ConcurrentHashMap<>();
  private volatile long endMicros = Long.MAX_VALUE;

  LatencyWindow(DispatchLoad workload, boolean withViews, Duration limit, Filter filter) {
    this.workload = workload;
    this.withViews = withViews;
    this.limit = limit;
    this.filter = filter;
    startMicros = workload.getElapsedMicros();
  }

  /** Excludes messages that are scheduled from now on. */
  public void end() {
    endMicros = workload.getElapsedMicros();
  }

  /** Returns the percentile, from 0 to 100, at the worst server. */
  public Duration getWorstPercentile(double percentile) {
    long micros =
        samplesByServer.values().stream()
            .mapToLong(samples -> samples.sumIntervals().getValueAtPercentile(percentile))
            .max()
            .orElseThrow(() -> new IllegalStateException("the latency window has no delivery"));
    return Duration.ofNanos(micros * 1_000);
  }

  /** Checks that p99 was under the limit at each server in each 10 s interval. */
  public List<Violation> checkLatency() {
    Violations violations = new Violations();
    samplesByServer.values().forEach(samples -> samples.history().checkLatency(violations));
    return violations.getExamples();
  }

  @Override
  public String toString() {
    List<Long> intervalP99s = computeIntervalP99s();
    return "p50 %d ms, p99 %d ms, max %d ms; p99 by interval: median %d ms, worst %d ms, %d of %d over the limit, %d over %d ms"
        .formatted(
            getWorstPercentile(50).toMillis(),
            getWorstPercentile(99).toMillis(),
            getWorstPercentile(100).toMillis(),
            intervalP99s.get(intervalP99s.size() / 2),
            intervalP99s.getLast(),
            intervalP99s.stream().filter(millis -> millis >= limit.toMillis()).count(),
            intervalP99s.size(),
            intervalP99s.stream().filter(millis -> millis >= REPORTED_MILLIS).count(),
            REPORTED_MILLIS);
  }

  /** Returns the worst server's p99 of each interval in milliseconds, in ascending order. */
  private List<Long> computeIntervalP99s() {
    Map<Long, Long> millisByInterval = new TreeMap<>();
    for (Samples samples : samplesByServer.values()) {
      samples
          .histogramByInterval()
          .forEach(
              (interval, histogram) ->
                  millisByInterval.merge(
                      interval, histogram.getValueAtPercentile(99) / 1000, Math::max));
    }
    return millisByInterval.values().stream().sorted().toList();
  }

  /** A refused message is passed with a {@code deliveryMicros} of {@link Long#MAX_VALUE}. */
  void recordDelivery(
      String sendingServer, Subscriber receiver, long sendMicros, long deliveryMicros) {
    if (receiver.hasViews() != withViews
        || sendMicros < startMicros
        || sendMicros >= endMicros
        || !filter.includesDelivery(
            sendingServer, receiver.getServer(), sendMicros, deliveryMicros)) {
      return;
    }
    Samples samples =
        samplesByServer.computeIfAbsent(
            receiver.getServer(),
            server -> new Samples(new TreeMap<>(), new LatencyHistory(server, limit)));

    long latencyMicros = Math.clamp(deliveryMicros - sendMicros, 0, MAX_LATENCY_MICROS);
    synchronized (samples) {
      samples
          .histogramByInterval()
          .computeIfAbsent(
              (sendMicros - startMicros) / LatencyHistory.INTERVAL_MICROS, _ -> new Histogram(2))
          .recordValue(latencyMicros);
      samples.history().recordLatency(sendMicros - startMicros, latencyMicros);
    }
  }
}
