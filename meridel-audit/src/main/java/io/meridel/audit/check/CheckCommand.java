package io.meridel.audit.check;

import io.meridel.audit.record.Event.Finished;
import io.meridel.audit.record.Event.Started;
import io.meridel.audit.record.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code audit check}. */
@Command(
    name = "check",
    sortOptions = false,
    description = "Check the records of one run. Exits with 0 only if no check fails.")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A directory with the records of all servers, at any depth.")
  Path recordDirectory;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = {
        "The fault log, with lines of START END KIND SERVERS [PEERS].",
        "Times are Unix seconds, or seconds since --start. KIND is kill, power, wipe, pause, disk-full, disk-slow, clock, damage, cut, flap or unknown. SERVERS and PEERS are comma-separated servers and sites, or *."
      })
  @Nullable Path faultFile;

  @Option(
      names = "--temporary-servers",
      split = ",",
      paramLabel = "ID",
      description = "Servers without a recorder that were added and retired during the load.")
  List<String> temporaryServers = new ArrayList<>();

  @Option(
      names = "--tolerance",
      defaultValue = "2s",
      paramLabel = "DURATION",
      description = "The largest error of a time in the fault log. Default: ${DEFAULT-VALUE}.")
  Duration tolerance;

  @Option(
      names = "--recovery",
      defaultValue = "10s",
      paramLabel = "DURATION",
      description =
          "How long after a fault its servers and links are exempt from time limits. Default: ${DEFAULT-VALUE}.")
  Duration recovery;

  @Option(
      names = "--examples",
      defaultValue = "5",
      paramLabel = "N",
      description = "Violations to print for each check. Default: ${DEFAULT-VALUE}.")
  int exampleCount;

  @Override
  public Integer call() throws IOException {
    List<String> faultLines = faultFile == null ? List.of() : Files.readAllLines(faultFile);
    List<Path> paths;
    try (Stream<Path> files = Files.walk(recordDirectory)) {
      paths = files.filter(path -> path.toString().endsWith(RecordFile.SUFFIX)).sorted().toList();
    }
    Set<String> readErrors = new TreeSet<>();
    History history =
        new History(
            consumer -> {
              for (Path path : paths) {
                try {
                  RecordFile.readEvents(path, consumer);
                } catch (IOException error) {
                  readErrors.add(path + ": " + error.getMessage());
                }
              }
            },
            temporaryServers);
    Report report = new Report(exampleCount);
    readErrors.forEach(error -> report.addCase(Check.RECORDS, false, () -> error));
    List<Fault> faults =
        new ArrayList<>(Fault.parseLog(faultLines, history.parameters, temporaryServers));
    // No JVM is warm when the load begins, so that counts as a start of all servers.
    faults.addAll(Fault.parseLog(List.of("0 0 unknown *"), history.parameters));
    Topology topology =
        new Topology(
            faults,
            history.getServerCount(),
            (int) tolerance.toMillis(),
            (int) recovery.toMillis());
    checkHistory(history, topology, report);
    new CoverageChecker(history, topology, report).checkClients();
    System.out.println(report.formatText());
    return report.getFailedChecks().isEmpty() ? 0 : 1;
  }

  static void checkHistory(History history, Topology topology, Report report) {
    List<Started> headers = history.getEvents(Started.class);
    report.addNote(
        "%d servers, %d s, %d messages, seeds %s"
            .formatted(
                history.getServerCount(),
                history.parameters.durationMillis() / 1000,
                history.getMessageCount(),
                headers.stream().map(Started::seed).distinct().toList()));
    report.addNote(
        "Faults: "
            + topology.faults.stream()
                .filter(fault -> fault.kind() != Fault.Kind.UNKNOWN)
                .collect(
                    Collectors.groupingBy(
                        fault -> fault.kind().getLabel(), TreeMap::new, Collectors.counting())));
    List<Finished> trailers = history.getEvents(Finished.class);
    IntStream.range(0, history.getServerCount())
        .forEach(
            server ->
                report.addCase(
                    Check.RECORDS,
                    trailers.contains(new Finished(server))
                        && !history.getStatuses(server).isEmpty()
                        && headers.stream()
                            .anyMatch(
                                header ->
                                    header.server() == server
                                        && header.startSeconds()
                                            == history.parameters.startSeconds()),
                    () ->
                        "the record of "
                            + history.getServerId(server)
                            + " is missing, unfinished, without a status or of another run"));
    new OutcomeChecker(history, topology, report).checkOutcomes();
    new SubscriptionChecker(history, topology, report).checkSubscriptions();
    new CausalChecker(history, topology, report).checkSubscriptions();
    new ViewChecker(history, topology, report).checkViews();
    List<Fault> fullLogs = new FullLogExemptions(history, topology, report).findExemptions();
    OverloadChecker overloadChecker =
        new OverloadChecker(history, topology.withExemptions(fullLogs), report);
    overloadChecker.checkPeriods();
    Topology exemptTopology =
        topology.withExemptions(
            Stream.concat(fullLogs.stream(), overloadChecker.findPeriods().stream()).toList());
    new HeldChecker(history, exemptTopology, report).checkProducers();
    new StateChecker(history, exemptTopology, report).checkReads();
    new RosterChecker(history, report).checkTemporaryServers();
    new StatusChecker(history, topology, report).checkServers();
    new MembershipChecker(history, topology, exemptTopology, report).checkSamples();

    new CursorChecker(history, topology, report).checkCursors();
    new MqttSessionChecker(history, topology, exemptTopology, report).checkSessions();
    new LivenessChecker(history, exemptTopology, report).checkTimeLimits();
  }
}
