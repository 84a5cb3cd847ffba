package io.meridel.benchmarks.merge;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.report.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The figures of a merge, at the worst server. Times run from the heal.
 *
 * @param mergeRatePerSecond the other side's backlog divided by the time to its last delivery
 * @param catchUpSeconds until the live messages that queued behind it had arrived too
 * @param idealSeconds backlog / (capacity - live rate) for the links across the cut; 0 without a
 *     cap
 * @param peakHeapBytes the highest heap use that a sample each second saw, garbage included
 * @param secondsByReceiver until the subscribers at each receiving server had all of the backlog
 */
record MergeResult(
    boolean hasConverged,
    BacklogSize backlog,
    BacklogProgress progress,
    double mergeRatePerSecond,
    double catchUpSeconds,
    double idealSeconds,
    long peakHeapBytes,
    List<SiteTraffic> sites,
    Report live,
    Timeline timeline,
    Map<String, CpuUsage> coresByProcess,
    Map<String, Double> secondsByReceiver) {
  /** A generator that begins its sends later than this offers another load than the planned one. */
  static final double MAX_SCHEDULE_SLIP_P99_MS = 100;

  @JsonProperty("isOnSchedule")
  boolean isOnSchedule() {
    return live.scheduleSlipP99Ms() <= MAX_SCHEDULE_SLIP_P99_MS;
  }

  /** Returns the cores of the busiest receiving server for each million messages a second. */
  @JsonProperty("receiverCoresPerMillion")
  double computeReceiverCoresPerMillion() {
    return coresByProcess.entrySet().stream()
            .filter(process -> secondsByReceiver.containsKey(process.getKey()))
            .mapToDouble(process -> process.getValue().used())
            .max()
            .orElseThrow()
        * 1e6
        / mergeRatePerSecond;
  }

  String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add("live traffic: " + live.formatText());
    lines.add(
        String.format(
            Locale.ROOT,
            "backlog: %,d messages, mean run length %.2f, %.0f payload and %.1f stored bytes each",
            backlog.messageCount,
            backlog.meanRunLength,
            live.meanPayloadBytes(),
            backlog.storedBytesPerMessage));
    for (SiteTraffic site : sites) {
      lines.add(
          String.format(
              Locale.ROOT,
              "wide-area bytes into %s: %,d, %.3f times the stored size of what it lacked, %.3f times the payloads",
              site.site,
              site.receivedBytes,
              site.receivedBytes / (site.lackedCount * backlog.storedBytesPerMessage),
              site.receivedBytes / (site.lackedCount * live.meanPayloadBytes())));
    }
    coresByProcess.forEach(
        (name, cores) -> lines.add("cores of " + name + ": " + cores.formatCores()));
    secondsByReceiver.forEach(
        (name, seconds) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%s after %.1f s; cores per million msg/s: %s",
                    name,
                    seconds,
                    Objects.requireNonNull(coresByProcess.get(name))
                        .formatCoresPerMillion(mergeRatePerSecond))));
    lines.add(
        "thousands of messages in each second: "
            + progress.listRates().stream()
                .map(rate -> String.valueOf(rate / 1000))
                .collect(Collectors.joining(" ")));
    lines.add(
        String.format(
            Locale.ROOT,
            "median second: %,d msg/s; 80%% of that from %.1f s after the heal",
            progress.computeMedianRate(),
            progress.computeRampSeconds()));
    lines.add(
        String.format(
            Locale.ROOT,
            "peak heap: %.0f MB; live p99 between servers that stayed connected: %.1f ms",
            peakHeapBytes / 1e6,
            live.p99Ms()));
    if (!isOnSchedule()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "rejected: the generator's schedule slipped by %.0f ms at p99, above %.0f ms",
              live.scheduleSlipP99Ms(),
              MAX_SCHEDULE_SLIP_P99_MS));
    }
    if (!hasConverged) {
      return String.join("\n", lines) + "\nthe sides did not converge within --timeout";
    }
    lines.add(
        String.format(Locale.ROOT, "caught up %.2f s after the heal", catchUpSeconds)
            + (idealSeconds == 0
                ? ""
                : String.format(
                    Locale.ROOT,
                    ", %.2f times the links' limit of %.2f s",
                    catchUpSeconds / idealSeconds,
                    idealSeconds)));
    lines.add(String.format(Locale.ROOT, "merge rate: %.0f msg/s", mergeRatePerSecond));
    return String.join("\n", lines);
  }

  /** One side's backlog. The stored bytes include the headers of batches and log records. */
  record BacklogSize(long messageCount, double storedBytesPerMessage, double meanRunLength) {}

  /** What entered a site over wide-area links in the live phase, and the messages that had to. */
  record SiteTraffic(String site, long receivedBytes, long lackedCount) {}
}
