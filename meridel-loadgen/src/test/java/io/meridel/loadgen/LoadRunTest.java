package io.meridel.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import io.meridel.loadgen.report.Analysis;
import io.meridel.loadgen.report.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class LoadRunTest {
  @Test
  void correctSystemDeliversTheScheduleWithoutViolations() throws Exception {
    Analysis analysis = analyzeRun(new FakeCluster(List::of, _ -> false), false);
    Report report = analysis.createReport();
    assertThat(report.violations()).isEmpty();
    assertThat(report.publishedCount()).isEqualTo(400);
    assertThat(report.missingCount()).isZero();
    assertThat(report.meanPayloadBytes()).isEqualTo(100);
    assertThat(report.p99Ms()).isFinite();
    assertThat(analysis.createTimeline().points().getLast().backlogCount()).isZero();
  }

  @Test
  void filteredConnectionsEachGetOnePublisher() throws Exception {
    Report report = analyzeRun(new FakeCluster(List::of, _ -> false), true).createReport();
    assertThat(report.violations()).isEmpty();
    assertThat(report.missingCount()).isZero();
    assertThat(report.servers()).allMatch(server -> server.deliveredCount() == 200);
  }

  @Test
  void refusedMessagesAreInfinitelyLateButNoViolation() throws Exception {
    Report report =
        analyzeRun(new FakeCluster(List::of, counter -> counter % 50 == 0), false).createReport();
    assertThat(report.violations()).isEmpty();
    assertThat(report.refusedCount()).isEqualTo(8);
    assertThat(report.p50Ms()).isFinite();
    assertThat(report.p99Ms()).isInfinite();
  }

  @Test
  void lostMessagesAreAViolationAtTheWorstServer() throws Exception {
    Report report = runWithFault(entry -> entry.index() < 390 ? List.of(entry) : List.of());
    assertThat(report.violations()).anyMatch(text -> text.startsWith("P2: b-1"));
    assertThat(report.missingCount()).isEqualTo(10);
    assertThat(report.worstServer()).isEqualTo("b-1");
    assertThat(report.isSustained()).isFalse();
  }

  @Test
  void duplicateIsAViolation() throws Exception {
    Report report = runWithFault(entry -> Collections.nCopies(entry.index() == 7 ? 2 : 1, entry));
    assertThat(report.violations()).singleElement().asString().startsWith("P4: b-1");
  }

  @Test
  void alteredPayloadIsAViolation() throws Exception {
    Report report =
        runWithFault(
            entry ->
                List.of(
                    entry.index() != 7
                        ? entry
                        : new FakeCluster.Entry(
                            7,
                            entry.serverIndex(),
                            entry.subject(),
                            Arrays.copyOf(entry.payload(), 99))));
    assertThat(report.violations()).contains("P4: b-1 got a payload with a wrong checksum");
  }

  @Test
  void releaseBeforeItsHoldIsAViolation() throws Exception {
    // Each publisher's own order is kept, so only a release that names a hold can reveal this.
    List<FakeCluster.Entry> delayed = new ArrayList<>();
    Report report =
        runWithFault(
            entry -> {
              if (entry.serverIndex() == 0) {
                return List.of(entry);
              }
              delayed.add(entry);
              return delayed.size() == 200 ? delayed : List.of();
            });
    assertThat(report.violations()).isNotEmpty().allMatch(text -> text.startsWith("P3: b-1"));
  }

  private static Report runWithFault(Function<FakeCluster.Entry, List<FakeCluster.Entry>> fault)
      throws Exception {
    return analyzeRun(new FakeCluster(fault, _ -> false), false).createReport();
  }

  private static Analysis analyzeRun(FakeCluster cluster, boolean isFiltered) throws Exception {
    LoadPlan plan = FakeCluster.createPlan(1, isFiltered, List.of());
    return new Analysis(plan, LoadRun.runPlan(plan, cluster), Set.of());
  }
}
