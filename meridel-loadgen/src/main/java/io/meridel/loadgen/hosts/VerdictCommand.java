package io.meridel.loadgen.hosts;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.command.CommandException;
import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Report;
import io.meridel.loadgen.workload.PayloadWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel hosts verdict}. */
@Command(
    name = "verdict",
    description =
        "Merge the records of all hosts. Exits with 0 if no promise was violated and p99 stayed under 1 s.")
final class VerdictCommand implements Callable<Integer> {
  private static final int MAX_LISTED_SERVERS = 20;

  @Spec CommandSpec command;

  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description = "Records, or directories to search for them.")
  List<Path> paths;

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

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write p99 and backlog for each second as CSV.")
  @Nullable Path timelineFile;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Override
  public Integer call() throws IOException {
    List<Path> files = findFiles(HostRecord.FILE_SUFFIX);
    if (files.isEmpty()) {
      throw new CommandException("found no *" + HostRecord.FILE_SUFFIX + " in " + paths);
    }
    HostRecord first = HostRecord.read(files.getFirst());
    LoadPlan plan = first.plan();
    excludedNames.addAll(lostNames);
    Analysis analysis = new Analysis(plan, readAgents(files, first), excludedNames);
    Report report = analysis.createReport();
    boolean hasPassed = report.violationCount() == 0 && report.isSustained();
    double compressionRatio = PayloadWriter.measureCompressionRatio(plan.workload(), plan.seed());
    PrintWriter output = command.commandLine().getOut();
    if (isJson) {
      ObjectNode json = StateFiles.MAPPER.valueToTree(report);
      json.put("passed", hasPassed)
          .put("compressionRatio", compressionRatio)
          .putPOJO("excluded", excludedNames)
          .putPOJO("workload", plan.workload());
      output.println(StateFiles.MAPPER.writeValueAsString(json));
    } else {
      printServers(output, report);
      printHostLimits(output, report.meanPayloadBytes() / compressionRatio, plan.ratePerSecond());
      output.println(report.formatText());
      output.printf(
          Locale.ROOT,
          "payload compression ratio %.2f; excluded %s%nverdict: %s%n",
          compressionRatio,
          excludedNames,
          hasPassed ? "pass" : "FAIL");
    }
    output.flush();
    if (timelineFile != null) {
      analysis.createTimeline().writeCsv(timelineFile);
    }
    return hasPassed ? 0 : 1;
  }

  private List<Path> findFiles(String suffix) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      try (Stream<Path> entries = Files.walk(path)) {
        entries.filter(entry -> entry.toString().endsWith(suffix)).sorted().forEach(files::add);
      }
    }
    return files;
  }

  /** A verdict on part of the servers could hide a loss, so every server needs a final record. */
  private List<AgentRecord> readAgents(List<Path> files, HostRecord first) {
    Map<Integer, AgentRecord> agents = new TreeMap<>();
    for (Path file : files) {
      HostRecord record = HostRecord.read(file);
      if (!record.isSameRun(first)) {
        throw new CommandException(
            file + " and " + files.getFirst() + " are from runs with different arguments");
      }
      if (!record.isFinal()) {
        throw new CommandException(
            file
                + " is a checkpoint; let 'meridel hosts record' finish on that host, or run it again");
      }
      record.agents().forEach(agent -> agents.put(agent.serverIndex(), agent));
    }
    List<LoadPlan.Server> servers = first.plan().servers();
    for (int index = 0; index < servers.size(); index++) {
      if (servers.get(index).isNamedIn(lostNames)) {
        agents.putIfAbsent(index, AgentRecord.createInitial(first.plan().seed(), index));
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

  private void printHostLimits(PrintWriter output, double storedBytesPerMessage, double rate)
      throws IOException {
    List<HostLimit> limits =
        findFiles(HostLimit.FILE_SUFFIX).stream()
            .map(file -> StateFiles.read(file, HostLimit.class))
            .sorted(Comparator.comparingLong(HostLimit::computeBytesPerSecond))
            .toList();
    if (limits.isEmpty()) {
      return;
    }
    output.printf(
        Locale.ROOT,
        "host limits in msg/s: slowest %,.0f, tenth percentile %,.0f, median %,.0f; below the offered rate: %s%n",
        limits.getFirst().computeBytesPerSecond() / storedBytesPerMessage,
        limits.get(limits.size() / 10).computeBytesPerSecond() / storedBytesPerMessage,
        limits.get(limits.size() / 2).computeBytesPerSecond() / storedBytesPerMessage,
        limits.stream()
            .filter(limit -> limit.computeBytesPerSecond() < rate * storedBytesPerMessage)
            .map(HostLimit::host)
            .toList());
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
