package io.meridel.loadgen.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.loadgen.FakeCluster;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Report;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void throughputCountsMessagesThatWereScheduledInTheWarmup() {
    LoadPlan plan = FakeCluster.createPlan(2, false, List.of()).toTrial(1, 400, 2, 2);
    Report report =
        new Analysis(plan, List.of(createRecord(0), createRecord(1)), Set.of()).createReport();
    assertThat(report.deliveredPerSecond()).isZero();
    assertThat(report.arrivedPerSecond()).isEqualTo(150);
    assertThat(report.serverCpuMicrosPerMessage()).isEqualTo(20);
    assertThat(report.isSustained()).isFalse();
  }

  /** 150 messages arrive in each second, and none of them was scheduled after the warm-up. */
  private static AgentRecord createRecord(int serverIndex) {
    return new AgentRecord(
        1,
        serverIndex,
        0,
        new AgentRecord.Sent(List.of(), List.of(200L, 200L, 200L, 200L), 0, 300, 30_000, 0, ""),
        new AgentRecord.Received(
            null,
            AgentRecord.Received.EMPTY.history(),
            List.of(),
            List.of(),
            List.of(),
            "",
            List.of(150L, 150L, 150L, 150L),
            4_000_000,
            0,
            0,
            AgentRecord.Findings.NONE),
        new ServerCounters(3_000, 0, 0, 0, 0),
        AgentRecord.Findings.NONE);
  }
}
