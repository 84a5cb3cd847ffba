package io.meridel.loadgen.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.LateShares;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.report.ReportOptions;
import io.meridel.loadgen.workload.PayloadWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel hosts verdict}. */
@Command(
    name = "verdict",
    description =
        "Merge the records of all hosts. Exits with 0 if no promise was violated and p99 stayed under 1 s.")
final class VerdictCommand implements Callable<Integer> {
  private static final int MAX_LISTED_SERVERS = 20;

  @Spec CommandSpec command;

  @Mixin RecordPaths recordPaths = new RecordPaths();

  @Option(
      names = "--exclude",
      paramLabel = "LIST",
      split = ",",
      description =
          "Servers or sites that were down on purpose: checked, but left out of rate and p99.")
  Set<String> excludedNames = new TreeSet<>();

  @Option(
      names = "--lost",
      paramLabel = "LIST",
      split = ",",
      description =
          "Servers or sites whose records were lost with their hosts. Their messages are checked only at the others.")
  Set<String> lostNames = new TreeSet<>();

  @Mixin ReportOptions reportOptions = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    Map<Path, HostRecord> records = recordPaths.readRecords();
    records.forEach(VerdictCommand::requireFinal);
    List<HostRecord> hosts = List.copyOf(records.values());
    LoadPlan plan = hosts.getFirst().plan();
    excludedNames.addAll(lostNames);
    List<AgentRecord> agents = collectAgents(plan, hosts);
    Analysis analysis = new Analysis(plan, agents, excludedNames);
    Report report = analysis.createReport();
    boolean hasPassed = report.violationCount() == 0 && report.isSustained();
    double compressionRatio = PayloadWriter.measureCompressionRatio(plan.workload(), plan.seed());
    HostHealth health =
        new HostHealth(
            plan, hosts, recordPaths.readLimits(), report.meanPayloadBytes() / compressionRatio);
    Set<String> omittedIds = health.findUnfitServerIds();
    plan.servers().stream()
        .filter(server -> server.isNamedIn(excludedNames))
        .forEach(server -> omittedIds.add(server.id()));
    List<LateShares> lateShares = LateShares.computeIntervals(plan, agents, omittedIds);
    PrintWriter output = command.commandLine().getOut();
    if (reportOptions.isJson) {
      ObjectNode json = StateFiles.MAPPER.valueToTree(report);
      json.put("passed", hasPassed)
          .put("compressionRatio", compressionRatio)
          .putPOJO("excluded", excludedNames)
          .putPOJO("omittedFromLateShares", omittedIds)
          .putPOJO("lateShares", lateShares)
          .putPOJO("workload", plan.workload());
      output.println(StateFiles.MAPPER.writeValueAsString(json));
    } else {
      printServers(output, report);
      output.println(report.formatText());
      health.printSummary(output);
      output.println(
          "late or missing messages, without the publishers and subscribers at "
              + omittedIds
              + ":");
      lateShares.forEach(interval -> output.println("  " + interval.formatText()));
      output.printf(
          Locale.ROOT,
          "payload compression ratio %.2f; excluded %s%nverdict: %s%n",
          compressionRatio,
          excludedNames,
          hasPassed ? "pass" : "FAIL");
    }
    output.flush();
    if (reportOptions.timelineFile != null) {
      analysis.createTimeline().writeCsv(reportOptions.timelineFile);
    }
    return hasPassed ? 0 : 1;
  }

  private static void requireFinal(Path file, HostRecord record) {
    if (!record.isFinal()) {
      throw new CommandException(
          file
              + " is a checkpoint; let 'meridel hosts record' finish on that host, or run it again");
    }
  }

  /** A verdict on part of the servers could hide a loss, so every server needs a final record. */
  private List<AgentRecord> collectAgents(LoadPlan plan, List<HostRecord> hosts) {
    Map<Integer, AgentRecord> agents = new TreeMap<>();
    hosts.forEach(host -> host.agents().forEach(agent -> agents.put(agent.serverIndex(), agent)));
    List<LoadPlan.Server> servers = plan.servers();
    for (int index = 0; index < servers.size(); index++) {
      if (servers.get(index).isNamedIn(lostNames)) {
        agents.putIfAbsent(index, AgentRecord.createInitial(plan.seed(), index));
      }
    }
    List<String> missingIds =
        IntStream.range(0, servers.size())
            .filter(index -> !agents.containsKey(index))
            .mapToObj(index -> servers.get(index).id())
            .toList();
    if (!missingIds.isEmpty()) {
      throw new CommandException(
          missingIds.size()
              + " servers have no record: "
              + missingIds.stream().limit(MAX_LISTED_SERVERS).toList());
    }
    return List.copyOf(agents.values());
  }

  private static void printServers(PrintWriter output, Report report) {
    output.printf(
        "%-14s %14s %10s %10s %12s %6s %8s %8s%n",
        "SERVER", "DELIVERED", "P99 MS", "SENT MB", "RECEIVED MB", "RATIO", "CPU S", "HEAP MB");
    for (Report.ServerResult server : report.servers()) {
      ServerCounters counters = server.counters();
      output.printf(
          Locale.ROOT,
          "%-14s %,14d %10.1f %10.1f %12.1f %6.2f %8.1f %8.0f%n",
          server.id(),
          server.deliveredCount(),
          server.p99Ms(),
          counters.sentBytes() / 1e6,
          counters.receivedBytes() / 1e6,
          (double) counters.sentBytes() / Math.max(1, counters.receivedBytes()),
          counters.cpuMicros() / 1e6,
          counters.peakHeapBytes() / 1e6);
    }
  }
}
