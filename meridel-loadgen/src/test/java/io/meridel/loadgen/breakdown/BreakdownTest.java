package io.meridel.loadgen.breakdown;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.command.StateFiles;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.workload.RateStep;
import io.meridel.loadgen.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BreakdownTest {
  private static final int SERVER_COUNT = 20;
  private static final int RATE = 2000;
  private static final List<List<String>> SIDES = List.of(List.of("a"));

  @TempDir Path directory;

  /**
   * A split from second 10 to 30 leaves a backlog of 20,000. Most servers then deliver 4,000 msg/s,
   * one 2,500, and one only the live rate.
   */
  @Test
  void mergeIsSetAgainstItsLimitAndTheLastServersAreExplained() throws IOException {
    LoadPlan plan = createPlan(List.of(new LoadPlan.Split(10, 30, SIDES)));
    List<Path> files = new ArrayList<>();
    Map<String, Double> capacities = new HashMap<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      String id = plan.servers().get(index).id();
      files.add(writeSamples(id, index == 0 ? RATE : index == 1 ? 2500 : 4000));
      capacities.put(id, index == 1 ? 2600.0 : 6000);
    }
    List<AgentRecord> records =
        IntStream.range(0, SERVER_COUNT)
            .mapToObj(index -> AgentRecord.createInitial(1, index))
            .toList();

    Breakdown breakdown =
        new Breakdown(
            plan, new Analysis(plan, records, Set.of()), ServerSamples.readAll(files, capacities));

    assertThat(breakdown.formatTables())
        .contains(
            "|  | steady 0-10 s | split 10-30 s | merge 30-39 s | steady 39-100 s |",
            "| Stored, msg/s | 2,000 | 2,000 | 2,000 | 2,000 |",
            "| Backlog |  |  | 20,000 |  |",
            "| 5.0 at 6,000 msg/s |",
            "| 9.0 / 9.0 / 9.0 / never |",
            "| 18 / 1 / 1 |",
            "over 1 s in some 10 s, all | 0 / 20 | 0 / 20 | 0 / 20 | 0 / 20 |",
            "| Server computing | 0.50 | 0.50 | 0.50 | 0.49 |",
            "| Backlog waited for: range (servers: 50%, 90%, highest) | 0 / 0 / 0 | 0 / 0 / 0 | 25 / 25 / 25 |",
            "| s0 | never | 5.0 | 20,000 | 6,000 | 75 / 25 | 0 / 0 | range 25 | 0 | restarted |",
            "| s1 | 36.0 | 33.3 | 20,000 | 2,600 | 75 / 25 | 0 / 0 | range 25 | 0 |  |");
    assertThat(breakdown.formatCsv())
        .startsWith("phase,server,capacity,convergedSeconds,deliveredCount,apps,wait.range,")
        .contains("\nmerge 30-39 s,s1,2600,36.0,2500.0,0.0,250.0,");
  }

  @Test
  void shortSplitsFormOnePhaseAndAFailureHasItsOwn() {
    LoadPlan plan =
        createPlan(
                List.of(
                    new LoadPlan.Split(60, 63, List.of(List.of("s3"), List.of("s4"))),
                    new LoadPlan.Split(10, 13, SIDES),
                    new LoadPlan.Split(17, 22, SIDES),
                    new LoadPlan.Split(22, 23, SIDES),
                    new LoadPlan.Split(25, 55, SIDES)))
            .withRateSteps(List.of(new RateStep(80, 98, 2)));

    assertThat(Phase.completeSchedule(plan, Phase.listFaults(plan)))
        .map(Phase::formatName)
        .containsExactly(
            "steady 0-10 s",
            "flap 10-23 s",
            "split 25-55 s",
            "steady 55-60 s",
            "down 60-63 s",
            "steady 63-80 s",
            "rate 80-98 s");
  }

  /** The log has 500 earlier messages. The CPU counter begins again at second 80. */
  private Path writeSamples(String id, int mergeRate) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (long second = 0; second <= 100; second++) {
      long mergeSeconds = Math.max(0, second - 30);
      long backlogCount =
          Math.max(
              0, Math.clamp(second - 10, 0, 20) * RATE / 2 - mergeSeconds * (mergeRate - RATE));
      Map<String, Long> counters =
          Map.of(
              Sample.STORED_COUNT,
              second * RATE / SERVER_COUNT,
              Sample.SERVER_USER,
              second % 80 * 500,
              Sample.HOST_IDLE,
              second * 3000,
              Sample.HOST_STEAL,
              second * 1000,
              Sample.WAIT_PREFIX + "range",
              mergeSeconds * 250);
      Map<String, Long> gauges =
          Map.of(
              Sample.DELIVERED_COUNT, 500 + second * RATE - backlogCount, Sample.PID, second / 80);
      lines.append(StateFiles.MAPPER.writeValueAsString(new Sample(id, second, counters, gauges)));
      lines.append(second == 50 ? "\n{\"server\": \"torn\n" : "\n");
    }
    return Files.writeString(directory.resolve(id + Sample.FILE_SUFFIX), lines);
  }

  private static LoadPlan createPlan(List<LoadPlan.Split> splits) {
    List<LoadPlan.Server> servers =
        IntStream.range(0, SERVER_COUNT)
            .mapToObj(index -> new LoadPlan.Server("s" + index, index % 2 == 0 ? "a" : "b", "h:1"))
            .toList();
    Workload workload = new Workload(Workload.PayloadKind.RANDOM, 100, 0, false, 10);
    return new LoadPlan(1, workload, RATE, 0, 100, 1, servers, 1, false, 1, splits);
  }
}
