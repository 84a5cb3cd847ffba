package io.meridel.benchmarks.merge;

import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.report.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The figures of a merge, at the worst server. Times run from the heal.
 *
 * @param backlogSeconds until the last message of the prepared backlog
 * @param mergeRatePerSecond the other side's prepared backlog divided by {@code backlogSeconds}
 * @param catchUpSeconds until the live messages that queued behind it had arrived too
 * @param idealSeconds backlog / (capacity - live rate) for the links across the cut; 0 without a
 *     cap
 * @param peakHeapBytes the highest heap use that a sample each second saw, garbage included
 */
record MergeResult(
    boolean hasConverged,
    long messagesPerSide,
    long emptyMessagesPerSide,
    double storedBytesPerMessage,
    double backlogSeconds,
    double mergeRatePerSecond,
    double catchUpSeconds,
    double idealSeconds,
    long peakHeapBytes,
    List<SiteTraffic> sites,
    Report live,
    Timeline timeline) {
  String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add("live traffic: " + live.formatText());
    lines.add(
        String.format(
            Locale.ROOT,
            "backlog: %,d messages a side, %,d empty and the others with %.0f payload bytes; %.1f stored bytes each",
            messagesPerSide,
            emptyMessagesPerSide,
            live.meanPayloadBytes(),
            storedBytesPerMessage));
    for (SiteTraffic site : sites) {
      lines.add(
          String.format(
              Locale.ROOT,
              "wide-area bytes into %s: %,d, %.3f times the stored size of what it lacked, %.3f times the payloads",
              site.site,
              site.receivedBytes,
              site.receivedBytes / (site.lackedCount * storedBytesPerMessage),
              site.receivedBytes
                  / ((site.lackedCount - emptyMessagesPerSide) * live.meanPayloadBytes())));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "peak heap: %.0f MB; live p99 between servers that stayed connected: %.1f ms",
            peakHeapBytes / 1e6,
            live.p99Ms()));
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

  /** What entered a site over wide-area links in the live phase, and the messages that had to. */
  record SiteTraffic(String site, long receivedBytes, long lackedCount) {}
}
