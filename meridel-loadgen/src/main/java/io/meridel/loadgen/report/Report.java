package io.meridel.loadgen.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.meridel.loadgen.load.ServerCounters;
import java.util.List;
import java.util.Locale;

/**
 * The result of one run. The component names are the fields of the JSON output, where an infinite
 * latency is the string {@code "Infinity"}.
 *
 * @param deliveredPerSecond the messages that the slowest subscriber got, divided by the measured
 *     time up to its last arrival. In a filtered run, the sum over all subscribers.
 * @param arrivedPerSecond the slowest subscriber's throughput in the measured time. Unlike {@code
 *     deliveredPerSecond} it counts messages that were scheduled in the warm-up, which in an
 *     overload can be all that arrive.
 * @param p50Ms the median over the measured time, at the worst server
 * @param p99Ms the highest p99 of any 10 s interval at any server, held messages excluded
 * @param missingCount the scheduled messages that did not arrive, at the worst server
 * @param heldCount the held messages at the server that had most
 * @param serverCpuMicrosPerMessage the CPU time of all servers together, for each published message
 * @param scheduleSlipP99Ms how late the generator began its sends, flow control included
 */
public record Report(
    long seed,
    double offeredPerSecond,
    int durationSeconds,
    double deliveredPerSecond,
    double arrivedPerSecond,
    double p50Ms,
    double p99Ms,
    String worstServer,
    double meanPayloadBytes,
    long violationCount,
    List<String> violations,
    long publishedCount,
    long refusedCount,
    long missingCount,
    long heldCount,
    double heldP50Ms,
    double heldP99Ms,
    double serverCpuMicrosPerMessage,
    double scheduleSlipP99Ms,
    double scheduleSlipMaxMs,
    List<Interval> intervals,
    List<Merge> merges,
    List<ServerResult> servers) {
  public static final double LATENCY_LIMIT_MS = 1000;

  /** Returns whether p99 stayed under 1 s. */
  @JsonProperty("sustained")
  public boolean isSustained() {
    return p99Ms < LATENCY_LIMIT_MS;
  }

  /** Formats the main figures as one line. */
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "offered %,.0f msg/s for %d s: delivered %,.0f msg/s, throughput %,.0f msg/s, p50 %.2f ms, p99 %.2f ms, server CPU %.2f us/msg, slip p99 %.2f ms, %d violations",
        offeredPerSecond,
        durationSeconds,
        deliveredPerSecond,
        arrivedPerSecond,
        p50Ms,
        p99Ms,
        serverCpuMicrosPerMessage,
        scheduleSlipP99Ms,
        violationCount);
  }

  /** Formats the result for a terminal. */
  public String formatText() {
    StringBuilder text = new StringBuilder(formatSummary());
    text.append(
        String.format(
            Locale.ROOT,
            "%npublished %,d of %.0f bytes on average, refused %,d, missing %,d; worst server %s; seed %d",
            publishedCount,
            meanPayloadBytes,
            refusedCount,
            missingCount,
            worstServer,
            seed));
    if (heldCount > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              "%nheld %,d: p50 %.0f ms, p99 %.0f ms",
              heldCount,
              heldP50Ms,
              heldP99Ms));
    }
    for (Interval interval : intervals) {
      text.append(
          String.format(
              Locale.ROOT,
              "%n  from %5d s: p99 %8.2f ms at %s, %.2f ms at the median server, over 1 s at %d; offered %,d msg/s, throughput %,d; p99 from acceptance %.0f ms",
              interval.startSecond(),
              interval.p99Ms(),
              interval.worstServer(),
              interval.medianServerP99Ms(),
              interval.lateServerCount(),
              interval.offeredPerSecond(),
              interval.arrivedPerSecond(),
              interval.acceptedP99Ms()));
    }
    for (Merge merge : merges) {
      text.append(
          String.format(
              Locale.ROOT,
              "%n  heal at %d s: backlog %,d, messages held for %d s more",
              merge.healSecond(),
              merge.backlogCount(),
              merge.heldSeconds()));
    }
    violations.forEach(violation -> text.append("\nviolation: ").append(violation));
    return text.toString();
  }

  /**
   * The worst live p99 of the messages scheduled in the 10 s from {@code startSecond}.
   *
   * @param acceptedP99Ms the worst p99 from acceptance of the live messages that arrived in that
   *     time
   */
  public record Interval(
      int startSecond,
      double p99Ms,
      String worstServer,
      double medianServerP99Ms,
      long lateServerCount,
      long offeredPerSecond,
      long arrivedPerSecond,
      double acceptedP99Ms) {}

  /**
   * The heal of one planned split, at the worst server.
   *
   * @param heldSeconds the time until new messages no longer waited for backlog, or the load ended
   */
  public record Merge(int healSecond, long backlogCount, long heldSeconds) {}

  /** One server's worst interval, and its resource use in the measured time. */
  public record ServerResult(
      String id, long deliveredCount, double p99Ms, ServerCounters counters) {}
}
