package io.meridel.benchmarks;

import io.meridel.loadgen.report.RateSearch;
import io.meridel.loadgen.report.Report;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one system at one size.
 *
 * @param search null if the search was turned off
 * @param fixedRate the trial at the latency rate, or null if it was turned off
 * @param diskShare the payload bytes that all servers write at the sustained rate, after estimated
 *     compression, as a fraction of the measured synced bandwidth
 */
record SystemResult(
    String system,
    String description,
    int serverCount,
    double sustainedPerSecond,
    double diskShare,
    long violationCount,
    RateSearch.@Nullable Result search,
    @Nullable Report fixedRate) {
  private static final String ROW_FORMAT = "%-17s %7s %12s %6s %10s | %9s %9s %10s | %10s  %s%n";

  static String formatTable(List<SystemResult> results, long latencyRate) {
    StringBuilder table = new StringBuilder();
    table.append(
        String.format(
            Locale.ROOT, "%-25s %30s | %30s |%n", "", "sustained", "at " + latencyRate + " msg/s"));
    table.append(
        ROW_FORMAT.formatted(
            "system",
            "servers",
            "msg/s",
            "disk",
            "CPU us/msg",
            "p50 ms",
            "p99 ms",
            "CPU us/msg",
            "violations",
            ""));
    results.forEach(result -> table.append(result.formatRow()));
    return table.toString();
  }

  private String formatRow() {
    Report best = search == null ? null : search.best();
    return ROW_FORMAT.formatted(
        system,
        serverCount,
        search == null
            ? "-"
            : String.format(
                Locale.ROOT, "%s%,.0f", search.hasUpperBound() ? "" : ">", sustainedPerSecond),
        diskShare == 0 ? "-" : Math.round(100 * diskShare) + "%",
        formatValue(best, Report::serverCpuMicrosPerMessage),
        formatValue(fixedRate, Report::p50Ms),
        formatValue(fixedRate, Report::p99Ms),
        formatValue(fixedRate, Report::serverCpuMicrosPerMessage),
        violationCount,
        description);
  }

  private static String formatValue(@Nullable Report report, Function<Report, Double> value) {
    return report == null ? "-" : String.format(Locale.ROOT, "%.2f", value.apply(report));
  }
}
