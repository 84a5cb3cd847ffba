package io.meridel.loadgen.hosts;

import io.meridel.loadgen.breakdown.Breakdown;
import io.meridel.loadgen.breakdown.Sample;
import io.meridel.loadgen.breakdown.ServerSamples;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.workload.PayloadWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel hosts breakdown}. */
@Command(
    name = "breakdown",
    description = {
      "Print where the time of a run went: for each phase, when the servers converged, what their cores did, and what they waited for.",
      "Unlike the verdict, it accepts unfinished and missing records, and checks no promise."
    })
final class BreakdownCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin RecordPaths recordPaths = new RecordPaths();

  @Option(
      names = "--servers",
      paramLabel = "FILE",
      description = "Also write the figures of each server in each phase as CSV.")
  @Nullable Path serversFile;

  @Override
  public Integer call() throws IOException {
    List<HostRecord> hosts = List.copyOf(recordPaths.readRecords().values());
    LoadPlan plan = hosts.getFirst().plan();
    double storedBytesPerMessage =
        plan.workload().computeMeanSizeBytes()
            / PayloadWriter.measureCompressionRatio(plan.workload(), plan.seed());
    HostHealth health =
        new HostHealth(plan, hosts, recordPaths.readLimits(), storedBytesPerMessage);
    Breakdown breakdown =
        new Breakdown(
            plan,
            createAnalysis(plan, hosts),
            ServerSamples.readAll(
                recordPaths.requireFiles(Sample.FILE_SUFFIX), health.computeCapacities()));
    command.commandLine().getOut().print(breakdown.formatTables());
    command.commandLine().getOut().flush();
    if (serversFile != null) {
      Files.writeString(serversFile, breakdown.formatCsv());
    }
    return 0;
  }

  private static Analysis createAnalysis(LoadPlan plan, List<HostRecord> hosts) {
    List<AgentRecord> agents = new ArrayList<>();
    Set<String> missingIds = new HashSet<>();
    for (LoadPlan.Server server : plan.servers()) {
      agents.add(AgentRecord.createInitial(plan.seed(), agents.size()));
      missingIds.add(server.id());
    }
    for (HostRecord host : hosts) {
      for (AgentRecord agent : host.agents()) {
        agents.set(agent.serverIndex(), agent);
        missingIds.remove(plan.servers().get(agent.serverIndex()).id());
      }
    }
    return new Analysis(plan, agents, missingIds);
  }
}
