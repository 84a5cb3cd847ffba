package io.meridel.loadgen.breakdown;

import static io.meridel.loadgen.breakdown.Convergence.findPercentile;

import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Formats where the time of a run went, as Markdown tables and as CSV. */
public final class Breakdown {
  private static final int MAX_LISTED_SERVERS = 12;
  private static final double MIN_SHOWN_CORES = 0.02;
  private static final double MIN_SHOWN_BYTES_PER_SECOND = 100_000;

  private final LoadPlan plan;
  private final Analysis analysis;
  private final List<ServerSamples> servers;
  private final Map<Phase, Convergence> merges = new LinkedHashMap<>();
  private final List<Phase> phases;

  public Breakdown(LoadPlan plan, Analysis analysis, List<ServerSamples> servers) {
    this.plan = plan;
    this.analysis = analysis;
    this.servers = servers;
    double lastSecond = measure(ServerSamples::getLastSecond).max().orElseThrow();
    List<Phase> events = Phase.listFaults(plan);
    events.removeIf(fault -> fault.startSecond() >= lastSecond);
    for (Phase fault : List.copyOf(events)) {
      Convergence merge =
          new Convergence(servers, fault.endSecond(), findOfferedRate(fault.endSecond()));
      merges.put(merge.createPhase(merge.findSeconds(90)), merge);
    }
    events.addAll(merges.keySet());
    phases =
        Phase.completeSchedule(plan, events).stream()
            .filter(phase -> phase.startSecond() < lastSecond)
            .toList();
  }

  public String formatTables() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(createRow("", Phase::formatName));
    addResultRows(rows);
    addCoreRows(rows);
    addWaitRows(rows);
    StringBuilder text =
        new StringBuilder(
            format(
                "%d of %d servers have samples. A merge lasts until 90%% have converged.%n%n",
                servers.size(), plan.servers().size()));
    text.append(formatTable(rows));
    merges.forEach(
        (phase, merge) ->
            text.append("\nThe last servers of the ")
                .append(phase.formatName())
                .append(", each from the heal to its convergence:\n\n")
                .append(formatTable(listLastServers(merge))));
    return text.toString();
  }

  /** Formats a line for each phase and server, with the growth of each counter in a second. */
  public String formatCsv() {
    List<String> names = new ArrayList<>(List.of(Sample.DELIVERED_COUNT, Sample.APPS));
    List.of(
            Sample.WAIT_PREFIX,
            "queued.",
            Sample.HOST_PREFIX,
            "server.",
            Sample.THREAD_PREFIX,
            Sample.BYTES_PREFIX)
        .forEach(prefix -> names.addAll(listNames(prefix)));
    StringBuilder text =
        new StringBuilder(
            "phase,server,capacity,convergedSeconds," + String.join(",", names) + "\n");
    for (Phase phase : phases) {
      Map<ServerSamples, String> seconds = new LinkedHashMap<>();
      Convergence merge = merges.get(phase);
      if (merge != null) {
        merge.results.forEach(
            result -> seconds.put(result.server(), format("%.1f", result.seconds())));
      }
      for (ServerSamples server : servers) {
        text.append(
            format(
                "%s,%s,%.0f,%s",
                phase.formatName(), server.id, server.capacity, seconds.getOrDefault(server, "")));
        names.forEach(
            name -> text.append(format(",%.1f", server.getSeries(name).computeRate(phase))));
        text.append('\n');
      }
    }
    return text.toString();
  }

  private void addResultRows(List<List<String>> rows) {
    rows.add(
        createRow(
            "Offered, msg/s", phase -> format("%,.0f", findOfferedRate(phase.startSecond()))));
    rows.add(
        createRow(
            "Stored, msg/s",
            phase ->
                format(
                    "%,.0f",
                    measure(server -> server.getSeries(Sample.STORED_COUNT).computeRate(phase))
                        .sum())));
    rows.add(
        createPercentileRow(
            "Delivered, msg/s",
            (server, phase) -> server.getSeries(Sample.DELIVERED_COUNT).computeRate(phase),
            10,
            50,
            90));
    rows.add(createMergeRow("Backlog", merge -> format("%,.0f", merge.findBacklogCount())));
    rows.add(
        createMergeRow(
            "Limit: backlog / (median capacity - offered), s",
            merge ->
                formatSeconds(merge.computeLimitSeconds())
                    + " at "
                    + formatCapacity(merge.findMedianCapacity())
                    + " msg/s"));
    rows.add(
        createMergeRow(
            "Converged, s: 50%, 75%, 90%, last",
            merge ->
                DoubleStream.of(50, 75, 90, 100)
                    .mapToObj(percent -> formatSeconds(merge.findSeconds((int) percent)))
                    .collect(Collectors.joining(" / "))));
    rows.add(
        createMergeRow(
            "Servers within twice the limit, twice their own, neither", this::formatTimely));
    rows.add(createRow("Live p50 at the median server, ms", phase -> formatLatency(phase, 50, 50)));
    rows.add(
        createRow(
            "Live p99, ms: median server, worst",
            phase -> formatLatency(phase, 99, 50) + " / " + formatLatency(phase, 99, 100)));
    rows.add(
        createRow(
            "Servers with a p99 over 1 s",
            phase ->
                format(
                    "%d",
                    listLatencies(phase, 99).filter(ms -> ms >= Report.LATENCY_LIMIT_MS).count())));
    rows.add(
        createRow(
            "Servers whose host measured the offered rate: over 1 s in some 10 s, all",
            this::formatLateCapableServers));
    rows.add(createGaugeRow("Peak of held messages", Sample.HELD_COUNT));
    for (String name : listNames(Sample.HELD_PREFIX)) {
      rows.add(
          createGaugeRow("Of those, for " + name.substring(Sample.HELD_PREFIX.length()), name));
    }
    rows.add(createGaugeRow("Peak of subscriber lag, ms", Sample.SUBSCRIBER_LAG_MILLIS));
    rows.add(
        createPercentileRow(
            "View at the end",
            (server, phase) -> server.getSeries(Sample.VIEW_SIZE).getValueBefore(phase.endSecond()),
            10,
            50));
    rows.add(
        createPercentileRow(
            "Seconds with a new view",
            (server, phase) ->
                server.getSeries(Sample.VIEW_CHANGE_COUNT).computeRate(phase)
                    * phase.computeSeconds(),
            50,
            100));
    rows.add(
        createPercentileRow(
            "Cycles a second",
            (server, phase) -> server.getSeries(Sample.CYCLE_COUNT).computeRate(phase),
            50));
    rows.add(
        createRow(
            "Servers that were ejected",
            phase ->
                format(
                    "%.0f",
                    measure(server -> server.getSeries(Sample.EJECTED).findMaximum(phase)).sum())));
  }

  private void addCoreRows(List<List<String>> rows) {
    rows.add(createRow("**Cores of the mean host**", _ -> ""));
    rows.add(createCoreRow("Server computing", Sample.SERVER_USER));
    rows.add(createCoreRow("Server in the kernel: sockets and files", Sample.SERVER_KERNEL));
    for (String name : listShownNames(Sample.THREAD_PREFIX, 1000 * MIN_SHOWN_CORES)) {
      rows.add(createCoreRow("Of those two, " + name.replace('.', ' '), name));
    }
    rows.add(createCoreRow("Apps", Sample.APPS));
    rows.add(
        createMeanRow(
            "Other processes and interrupts",
            "%.2f",
            (server, phase) ->
                server.computeShare(Sample.HOST_BUSY, phase)
                    - server.computeShare(Sample.SERVER_USER, phase)
                    - server.computeShare(Sample.SERVER_KERNEL, phase)
                    - server.computeShare(Sample.APPS, phase)));
    rows.add(createCoreRow("Withheld by the hypervisor", Sample.HOST_STEAL));
    rows.add(createCoreRow("Idle, waiting for the disk", Sample.HOST_IOWAIT));
    rows.add(createCoreRow("Idle", Sample.HOST_IDLE));
    rows.add(createRow("**MB/s of the mean server**", _ -> ""));
    for (String name : listShownNames(Sample.BYTES_PREFIX, MIN_SHOWN_BYTES_PER_SECOND)) {
      rows.add(
          createMeanRow(
              name.substring(Sample.BYTES_PREFIX.length()),
              "%.1f",
              (server, phase) -> server.getSeries(name).computeRate(phase) / 1e6));
    }
  }

  private void addWaitRows(List<List<String>> rows) {
    rows.add(createRow("**Percent of the time**", _ -> ""));
    Map<String, String> labelsByName = new LinkedHashMap<>();
    for (String name : listNames(Sample.WAIT_PREFIX)) {
      labelsByName.put(name, "Backlog waited for: " + name.substring(Sample.WAIT_PREFIX.length()));
    }
    labelsByName.put(Sample.PROTOCOL_THREAD, "Protocol thread ran");
    labelsByName.put(Sample.PROTOCOL_THREAD_QUEUED, "Protocol thread waited for a core");
    labelsByName.forEach(
        (name, label) ->
            rows.add(
                createPercentileRow(
                    label,
                    (server, phase) -> 100 * server.computeShare(name, phase),
                    50,
                    90,
                    100)));
  }

  private List<List<String>> listLastServers(Convergence merge) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "Server",
            "Converged, s",
            "Own limit, s",
            "Backlog",
            "Capacity, msg/s",
            "Host idle, stolen, %",
            "Protocol thread ran, waited for a core, %",
            "Backlog waited for, %",
            "Subscriber lag, ms",
            "Events"));
    int count = Math.min(MAX_LISTED_SERVERS, Math.ceilDiv(servers.size(), 10));
    for (Convergence.Result result : merge.results.reversed().subList(0, count)) {
      ServerSamples server = result.server();
      Phase phase = merge.createPhase(result.seconds());
      rows.add(
          List.of(
              server.id,
              formatSeconds(result.seconds()),
              formatSeconds(merge.computeOwnLimitSeconds(result)),
              format("%,.0f", result.backlogCount()),
              formatCapacity(server.capacity),
              format(
                  "%.0f / %.0f",
                  100 * server.computeHostFraction(Sample.HOST_IDLE, phase),
                  100 * server.computeHostFraction(Sample.HOST_STEAL, phase)),
              format(
                  "%.0f / %.0f",
                  100 * server.computeShare(Sample.PROTOCOL_THREAD, phase),
                  100 * server.computeShare(Sample.PROTOCOL_THREAD_QUEUED, phase)),
              server.computeWaits(phase).entrySet().stream()
                  .filter(wait -> wait.getValue() >= 0.01)
                  .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                  .map(wait -> format("%s %.0f", wait.getKey(), 100 * wait.getValue()))
                  .collect(Collectors.joining(", ")),
              format("%,.0f", server.getSeries(Sample.SUBSCRIBER_LAG_MILLIS).findMaximum(phase)),
              ((server.hasRestarted(phase) ? "restarted " : "")
                      + (server.getSeries(Sample.EJECTED).findMaximum(phase) > 0 ? "ejected" : ""))
                  .strip()));
    }
    return rows;
  }

  private String formatTimely(Convergence merge) {
    double limitSeconds = merge.computeLimitSeconds();
    if (Double.isNaN(limitSeconds)) {
      return "unknown";
    }
    int[] counts = new int[3];
    for (Convergence.Result result : merge.results) {
      boolean hasConverged = Double.isFinite(result.seconds());
      boolean isInOwnLimit = result.seconds() <= 2 * merge.computeOwnLimitSeconds(result);
      counts[!hasConverged ? 2 : result.seconds() <= 2 * limitSeconds ? 0 : isInOwnLimit ? 1 : 2]++;
    }
    return format("%d / %d / %d", counts[0], counts[1], counts[2]);
  }

  private String formatLateCapableServers(Phase phase) {
    Map<String, Double> p99sMs =
        analysis.computeWorstP99sMs((int) phase.startSecond(), (int) Math.ceil(phase.endSecond()));
    List<Double> capable =
        servers.stream()
            .filter(server -> server.capacity >= findOfferedRate(phase.startSecond()))
            .map(server -> p99sMs.get(server.id))
            .filter(Objects::nonNull)
            .toList();
    return format(
        "%d / %d",
        capable.stream().filter(ms -> ms >= Report.LATENCY_LIMIT_MS).count(), capable.size());
  }

  private double findOfferedRate(double second) {
    return plan.ratePerSecond()
        * plan.rateSteps().stream()
            .filter(step -> step.startSecond() <= second && second < step.endSecond())
            .mapToDouble(step -> step.factor())
            .findFirst()
            .orElse(1);
  }

  private DoubleStream listLatencies(Phase phase, int percent) {
    return analysis.computePercentilesMs(
        (int) phase.startSecond(), (int) Math.ceil(phase.endSecond()), percent);
  }

  private String formatLatency(Phase phase, int messagePercent, int serverPercent) {
    return format("%,.0f", findPercentile(listLatencies(phase, messagePercent), serverPercent));
  }

  private List<String> listNames(String prefix) {
    TreeSet<String> names = new TreeSet<>();
    servers.forEach(server -> names.addAll(server.listNames(prefix)));
    return List.copyOf(names);
  }

  /** Lists the counters whose mean growth in a second reaches {@code minRate} in some phase. */
  private List<String> listShownNames(String prefix, double minRate) {
    return listNames(prefix).stream()
        .filter(
            name ->
                phases.stream()
                    .anyMatch(
                        phase ->
                            measure(server -> server.getSeries(name).computeRate(phase)).sum()
                                >= minRate * servers.size()))
        .toList();
  }

  private DoubleStream measure(ToDoubleFunction<ServerSamples> measure) {
    return servers.stream().mapToDouble(measure);
  }

  private List<String> createRow(String label, Function<Phase, String> cell) {
    List<String> row = new ArrayList<>(List.of(label));
    phases.forEach(phase -> row.add(cell.apply(phase)));
    return row;
  }

  private List<String> createMergeRow(String label, Function<Convergence, String> cell) {
    return createRow(
        label,
        phase -> {
          Convergence merge = merges.get(phase);
          return merge == null ? "" : cell.apply(merge);
        });
  }

  private List<String> createCoreRow(String label, String name) {
    return createMeanRow(label, "%.2f", (server, phase) -> server.computeShare(name, phase));
  }

  private List<String> createGaugeRow(String label, String name) {
    return createPercentileRow(
        label, (server, phase) -> server.getSeries(name).findMaximum(phase), 50, 90, 100);
  }

  private List<String> createMeanRow(
      String label, String pattern, ToDoubleBiFunction<ServerSamples, Phase> measure) {
    return createRow(
        label,
        phase ->
            format(
                pattern,
                measure(server -> measure.applyAsDouble(server, phase)).average().orElse(0)));
  }

  private List<String> createPercentileRow(
      String label, ToDoubleBiFunction<ServerSamples, Phase> measure, int... percents) {
    List<Integer> ranks = Arrays.stream(percents).boxed().toList();
    String heading =
        ranks.stream()
            .map(rank -> rank == 100 ? "highest" : rank + "%")
            .collect(Collectors.joining(", "));
    return createRow(
        label + " (servers: " + heading + ")",
        phase ->
            ranks.stream()
                .map(
                    rank ->
                        findPercentile(
                            measure(server -> measure.applyAsDouble(server, phase)), rank))
                .map(value -> format("%,.0f", value))
                .collect(Collectors.joining(" / ")));
  }

  private static String formatCapacity(double capacity) {
    return Double.isNaN(capacity) ? "unknown" : format("%,.0f", capacity);
  }

  private static String formatSeconds(double seconds) {
    return Double.isNaN(seconds)
        ? "unknown"
        : Double.isInfinite(seconds) ? "never" : format("%.1f", seconds);
  }

  private static String formatTable(List<List<String>> rows) {
    List<List<String>> lines = new ArrayList<>(rows);
    lines.add(1, Collections.nCopies(rows.getFirst().size(), "---"));
    return lines.stream()
        .map(cells -> "| " + String.join(" | ", cells) + " |\n")
        .collect(Collectors.joining());
  }

  @SuppressWarnings("AnnotateFormatMethod") // Some patterns are parameters.
  private static String format(String pattern, Object... arguments) {
    return String.format(Locale.ROOT, pattern, arguments);
  }
}
