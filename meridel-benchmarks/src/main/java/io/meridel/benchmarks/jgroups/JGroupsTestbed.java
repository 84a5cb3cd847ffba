package io.meridel.benchmarks.jgroups;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.benchmarks.Testbed;
import io.meridel.benchmarks.TestbedSpec;
import io.meridel.command.StateFiles;
import io.meridel.devcluster.PortReservations;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A JGroups group. It is a library with no server, so each member process also publishes and
 * subscribes, which spares it the two client hops of the other systems. See {@link JGroupsMember}.
 */
public final class JGroupsTestbed implements Testbed {
  private static final Duration START_DELAY = Duration.ofMillis(200);

  /**
   * A member does not know what the others have sent, so every trial waits this long at its end.
   */
  private static final int DRAIN_SECONDS = 2;

  private final ChildProcesses processes;
  private final List<Process> members = new ArrayList<>();

  private JGroupsTestbed(TestbedSpec spec) {
    processes = new ChildProcesses(spec);
  }

  public static JGroupsTestbed start(TestbedSpec spec) throws IOException {
    List<String> ports;
    try (PortReservations reservations = new PortReservations()) {
      ports =
          Stream.generate(() -> String.valueOf(reservations.reserveFreePort().port()))
              .limit(spec.serverCount())
              .toList();
    }
    JGroupsTestbed testbed = new JGroupsTestbed(spec);
    for (int index = 0; index < spec.serverCount(); index++) {
      testbed.members.add(
          testbed.processes.startProcess(
              index,
              JGroupsMember.class,
              List.of(String.valueOf(index), String.join(",", ports)),
              false));
      // Members that start together can form separate groups, which merge only later.
      testbed.readReply(index);
    }
    return testbed;
  }

  @Override
  public List<AgentRecord> runPlan(LoadPlan plan) throws IOException {
    writeToMembers(StateFiles.MAPPER.writeValueAsString(plan.withDrainSeconds(DRAIN_SECONDS)));
    for (int index = 0; index < members.size(); index++) {
      readReply(index);
    }
    writeToMembers(Instant.now().plus(START_DELAY).toString());
    List<AgentRecord> records = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      records.add(StateFiles.MAPPER.readValue(readReply(index), AgentRecord.class));
    }
    return records;
  }

  @Override
  public void close() {
    processes.close();
  }

  private void writeToMembers(String line) throws IOException {
    for (Process member : members) {
      member.outputWriter().append(line).append('\n').flush();
    }
  }

  private String readReply(int index) throws IOException {
    String line = members.get(index).inputReader().readLine();
    if (line == null) {
      throw processes.createFailure(index, "has exited");
    }
    return line;
  }
}
