package io.meridel.loadgen.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.loadgen.FakeCluster;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.LateShares;
import io.meridel.loadgen.report.Report;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @Test
  void throughputCountsMessagesThatWereScheduledInTheWarmup() {
    LoadPlan plan = FakeCluster.createPlan(2, false, List.of()).toTrial(1, 400, 2, 2);
    Report report =
        new Analysis(
                plan, List.of(createRecord(0, List.of()), createRecord(1, List.of())), Set.of())
            .createReport();
    assertThat(report.deliveredPerSecond()).isZero();
    assertThat(report.arrivedPerSecond()).isEqualTo(150);
    assertThat(report.serverCpuMicrosPerMessage()).isEqualTo(20);
    assertThat(report.isSustained()).isFalse();
  }

  @Test
  void lateSharesCountMissingMessagesAndOmitAServersPublishers() {
    LoadPlan plan = FakeCluster.createPlan(2, false, List.of()).toTrial(1, 400, 2, 2);
    TimelyCounts counts = new TimelyCounts(plan, List.of());
    int slowClient = plan.computeClientIndex(1, 0, 0);
    for (int index = 0; index < 400; index++) {
      counts.addMessage(0, 2, index < 40 ? 500_000 : 1000, false);
    }
    // Of the second server's 400 messages, 200 are held, 60 are late and 140 are missing.
    for (int index = 0; index < 260; index++) {
      counts.addMessage(slowClient, 3, 2_000_000, index < 200);
    }
    List<AgentRecord> records =
        List.of(createRecord(0, counts.toList()), createRecord(1, counts.toList()));
    String slowId = plan.servers().get(1).id();

    LateShares all = LateShares.computeIntervals(plan, records, Set.of()).getFirst();
    assertThat(all.worstOverTarget()).isEqualTo(240.0 / 600);
    assertThat(all.worstOverLimit()).isEqualTo(200.0 / 600);
    assertThat(all.lateServerCount()).isEqualTo(2);
    assertThat(all.worstPublisherServer()).isEqualTo(slowId);

    LateShares others = LateShares.computeIntervals(plan, records, Set.of(slowId)).getFirst();
    assertThat(others.worstOverTarget()).isEqualTo(0.1);
    assertThat(others.worstOverLimit()).isZero();
  }

  /** 150 messages arrive in each second, and none of them was scheduled after the warm-up. */
  private static AgentRecord createRecord(int serverIndex, List<List<Long>> timelyCounts) {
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
            timelyCounts,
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
