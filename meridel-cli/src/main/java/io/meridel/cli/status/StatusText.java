package io.meridel.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the JSON status for a terminal. */
public final class StatusText {
  private static final int MAX_LISTED_NAMES = 12;

  private StatusText() {}

  /** Formats the reply to {@code upgrade-status}. */
  public static String formatUpgrade(JsonNode status) {
    int level = status.path("featureLevel").asInt();
    int preparedLevel = status.path("preparedLevel").asInt();
    return "feature level "
        + level
        + (preparedLevel > level
            ? "; the finalization of level "
                + preparedLevel
                + " is waiting for servers with a lower minimum level"
            : "")
        + "\n"
        + formatTable(
            List.of("SERVER", "SITE", "VERSION", "SUPPORTED LEVEL", "MINIMUM LEVEL", "IN VIEW"),
            status
                .path("servers")
                .valueStream()
                .map(
                    server ->
                        List.of(
                            getText(server, "id"),
                            getText(server, "site"),
                            server.path("version").asText("unknown"),
                            server.path("supportedLevel").asText("unknown"),
                            getText(server, "minimumLevel"),
                            server.path("inView").asBoolean() ? "yes" : "no")));
  }

  /** Servers before 0.4.0 report no version. */
  private static String formatRelease(JsonNode status) {
    return status.has("version")
        ? "%s, supports feature level %s; the cluster has level %s"
            .formatted(
                getText(status, "version"),
                getText(status, "supportedLevel"),
                getText(status, "featureLevel"))
        : "before 0.4.0";
  }

  static String formatServer(JsonNode status) {
    JsonNode log = status.path("log");
    List<List<String>> fields =
        List.of(
            List.of(
                "server",
                "%s at site %s of cluster %s"
                    .formatted(
                        getText(status, "id"),
                        getText(status, "site"),
                        getText(status, "clusterId"))),
            List.of("release", formatRelease(status)),
            List.of(
                "latency p99",
                "delivery %s, store %s"
                    .formatted(formatLatency(status, "delivery"), formatLatency(status, "store"))),
            List.of("roles", formatNames(status.path("roles"))),
            List.of("sends", formatSends(status)),
            List.of(
                "view",
                "%s, %d of %d servers: %s"
                    .formatted(
                        status.at("/view/id").asText(),
                        status.at("/view/members").size(),
                        status.path("roster").size(),
                        formatNames(status.at("/view/members")))),
            List.of(
                "messages",
                "%s delivered, %s held, %s stable"
                    .formatted(
                        formatCount(status, "deliveredCount"),
                        formatCount(status, "heldCount"),
                        formatCount(status, "stableCount"))),
            List.of("stability waits for", formatNames(status.path("stabilityBlockers"))),
            List.of(
                "log",
                "%s of %s used, %s pinned, %s"
                    .formatted(
                        formatBytes(log, "usedBytes"),
                        formatBytes(log, "budgetBytes"),
                        (log.path("pinnedBytesComplete").asBoolean() ? "" : "at least ")
                            + formatBytes(log, "pinnedBytes"),
                        log.path("secondsUntilFull").isNumber()
                            ? "full in " + formatSeconds(log.path("secondsUntilFull"))
                            : "not filling")),
            List.of(
                "under-replicated",
                formatBytes(log, "underReplicatedBytes")
                    + (log.path("custodyAudited").asBoolean() ? "" : " so far")),
            List.of("log pinned by", formatNames(log.path("pinnedBy"))));
    return formatRows(fields)
        + formatTable(
            List.of("WARNING", "DETAIL"),
            status
                .path("warnings")
                .valueStream()
                .map(warning -> List.of(getText(warning, "code"), getText(warning, "text"))))
        + formatTable(
            List.of(
                "SITE",
                "REACHABLE",
                "BACKLOG",
                "CATCH-UP",
                "BACKLOG THERE",
                "OWED",
                "MERGE",
                "LIMIT"),
            status
                .path("sites")
                .valueStream()
                .map(site -> formatSiteRow(site, status.path("neighbors"))))
        + formatTable(
            List.of("HELD", "FROM SITE", "REASON", "WAITING FOR", "HOLDERS"),
            status.path("held").valueStream().map(StatusText::formatHeldRow));
  }

  static String formatCluster(JsonNode status) {
    Map<Boolean, List<JsonNode>> byReachability =
        status
            .path("servers")
            .valueStream()
            .collect(Collectors.partitioningBy(server -> server.path("reachable").asBoolean()));
    List<JsonNode> answered = byReachability.getOrDefault(true, List.of());
    long viewCount = answered.stream().map(server -> server.at("/view/id")).distinct().count();
    return "cluster %s: %d of %d servers answered, in %d %s%n"
            .formatted(
                getText(status, "clusterId"),
                answered.size(),
                status.path("servers").size(),
                viewCount,
                viewCount == 1 ? "view" : "views")
        + formatTable(
            List.of(
                "SERVER",
                "SITE",
                "VIEW",
                "MEMBERS",
                "DELIVERED",
                "HELD",
                "STABLE",
                "P99",
                "LOG",
                "SENDS",
                "WARNINGS"),
            answered.stream().map(StatusText::formatServerRow))
        + formatTable(
            List.of("NO ANSWER", "SITE", "REASON"),
            byReachability.getOrDefault(false, List.of()).stream()
                .map(
                    server ->
                        List.of(
                            getText(server, "id"),
                            getText(server, "site"),
                            getText(server, "error"))));
  }

  private static List<String> formatServerRow(JsonNode server) {
    return List.of(
        getText(server, "id"),
        getText(server, "site"),
        server.at("/view/id").asText(),
        String.valueOf(server.at("/view/members").size()),
        formatCount(server, "deliveredCount"),
        formatCount(server, "heldCount"),
        formatCount(server, "stableCount"),
        formatLatency(server, "delivery"),
        formatBytes(server.path("log"), "usedBytes"),
        formatSends(server),
        server.path("warnings").isEmpty()
            ? "none"
            : server
                .path("warnings")
                .valueStream()
                .map(warning -> getText(warning, "code"))
                .collect(Collectors.joining(", ")));
  }

  private static List<String> formatSiteRow(JsonNode site, JsonNode neighbors) {
    return List.of(
        getText(site, "site"),
        formatPath(site),
        formatCount(site, "backlogCount"),
        formatCatchUp(site),
        neighbors
            .valueStream()
            .filter(neighbor -> neighbor.path("site").equals(site.path("site")))
            .max(Comparator.comparingLong(neighbor -> neighbor.path("backlogCount").asLong()))
            .map(neighbor -> formatCount(neighbor, "backlogCount") + ", " + formatCatchUp(neighbor))
            .orElse("unknown"),
        site.path("owedBytes").isNumber() ? formatBytes(site, "owedBytes") : "unknown",
        site.path("mergeSeconds").isNumber() ? formatSeconds(site.path("mergeSeconds")) : "unknown",
        site.path("backlogLimitBytesPerSecond").isNumber()
            ? formatBytes(site, "backlogLimitBytesPerSecond") + "/s"
            : "none");
  }

  private static String formatPath(JsonNode site) {
    if (site.path("stalled").asBoolean()) {
      return "connects, no data";
    }
    if (!site.path("reachable").asBoolean()) {
      return (site.path("unreachableSinceStart").asBoolean() ? "no, for at least " : "no, for ")
          + formatSeconds(site.path("unreachableSeconds"));
    }
    if (site.path("direct").asBoolean(true)) {
      return "yes";
    }
    return "via "
        + (site.path("relays").isEmpty() ? "other sites" : formatNames(site.path("relays")));
  }

  private static String formatCatchUp(JsonNode source) {
    JsonNode seconds = source.path("catchUpSeconds");
    if (!seconds.isNumber()) {
      return "unknown";
    }
    return seconds.asDouble() == 0 ? "level" : formatSeconds(seconds);
  }

  private static String formatLatency(JsonNode status, String part) {
    JsonNode millis = status.path("latency").path(part).path("p99Millis");
    return millis.isNumber() ? millis.asLong() + " ms" : "idle";
  }

  private static List<String> formatHeldRow(JsonNode held) {
    return List.of(
        formatCount(held, "count"),
        getText(held, "site"),
        getText(held, "reason"),
        getText(held, "waitingFor"),
        formatNames(held.path("holders")));
  }

  private static String formatSends(JsonNode status) {
    return status.path("acceptingSends").asBoolean()
        ? "accepted" + formatThrottling(status.path("admission"))
        : "refused: " + getText(status, "refusalReason");
  }

  private static String formatThrottling(JsonNode admission) {
    int waitingCount = admission.path("waitingProducerCount").asInt();
    return waitingCount == 0
        ? ""
        : ", at %d KiB/s; %d producers wait; delivery lag %d ms"
            .formatted(
                admission.path("admittedBytesPerSecond").asLong() >> 10,
                waitingCount,
                admission.path("deliveryLagMillis").asLong());
  }

  private static String formatTable(List<String> headings, Stream<List<String>> rows) {
    List<List<String>> table = Stream.concat(Stream.of(headings), rows).toList();
    return table.size() == 1 ? "" : "\n" + formatRows(table);
  }

  private static String formatRows(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    Arrays.setAll(
        widths,
        column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow());
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < widths.length - 1; column++) {
        text.append(row.get(column)).repeat(' ', widths[column] + 2 - row.get(column).length());
      }
      text.append(row.getLast()).append('\n');
    }
    return text.toString();
  }

  private static String formatNames(JsonNode names) {
    String listed =
        names
            .valueStream()
            .limit(MAX_LISTED_NAMES)
            .map(StatusText::toPrintable)
            .collect(Collectors.joining(", "));
    return names.isEmpty()
        ? "none"
        : names.size() <= MAX_LISTED_NAMES
            ? listed
            : listed + " and " + (names.size() - MAX_LISTED_NAMES) + " more";
  }

  private static String formatCount(JsonNode object, String field) {
    return String.format(Locale.ROOT, "%,d", object.path(field).asLong());
  }

  private static String formatBytes(JsonNode object, String field) {
    long bytes = object.path(field).asLong();
    int exponent = (63 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10;
    return exponent == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            bytes / Math.pow(1024, exponent),
            "KMGTPE".charAt(exponent - 1));
  }

  private static String formatSeconds(JsonNode value) {
    long seconds = (long) Math.ceil(value.asDouble());
    return seconds < 120
        ? seconds + " s"
        : seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h";
  }

  private static String getText(JsonNode object, String field) {
    return toPrintable(object.path(field));
  }

  /** Clients choose the names of subscriptions, which must not control the terminal. */
  private static String toPrintable(JsonNode value) {
    return value.asText().replaceAll("\\p{Cc}", "?");
  }
}
