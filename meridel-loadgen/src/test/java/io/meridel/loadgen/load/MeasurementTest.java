package io.meridel.loadgen.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.meridel.loadgen.FakeCluster;
import io.meridel.loadgen.report.RateSearch;
import io.meridel.loadgen.report.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  @Test
  void missingMessagesRaiseThePercentile() {
    Histogram histogram = Histograms.createHistogram();
    IntStream.rangeClosed(1, 99).forEach(millis -> histogram.recordValue(1000L * millis));
    Histogram decoded = Histograms.decodeHistogram(Histograms.encodeHistogram(histogram));
    assertThat(Histograms.computePercentileMs(decoded, 100, 50)).isCloseTo(50, within(0.5));
    assertThat(Histograms.computePercentileMs(decoded, 100, 99)).isCloseTo(99, within(0.9));
    assertThat(Histograms.computePercentileMs(decoded, 101, 99)).isInfinite();
  }

  @Test
  void onlyMessagesFromAcrossASplitAreHeldUntilTheyAreTimelyAgain() {
    LoadPlan plan =
        FakeCluster.createPlan(
            60, false, List.of(new LoadPlan.Split(10, 20, List.of(List.of("a")))));
    HeldClassifier classifier = new HeldClassifier(plan, 0);
    assertThat(classifier.isHeld(0, 15_000_000, 9_000_000)).isFalse();
    assertThat(classifier.isHeld(1, 8_000_000, 9_000_000)).isFalse();
    assertThat(classifier.isHeld(1, 9_500_000, 11_000_000)).isTrue();
    assertThat(classifier.isHeld(1, 22_000_000, 3_000_000)).isTrue();
    assertThat(classifier.isHeld(1, 26_000_000, 50_000)).isFalse();
    assertThat(classifier.isHeld(1, 27_000_000, 3_000_000)).isFalse();
  }

  @Test
  void countersAddUpAcrossARestart() {
    ServerCounters beforeCrash = new ServerCounters(900, 90, 90, 9, 500);
    ServerCounters total =
        ServerCounters.ZERO
            .addGrowth(new ServerCounters(100, 10, 10, 1, 0), beforeCrash)
            .addGrowth(beforeCrash, new ServerCounters(50, 5, 5, 2, 300));
    assertThat(total).isEqualTo(new ServerCounters(850, 85, 85, 10, 500));
  }

  @Test
  void searchBracketsTheCapacityAlthoughTheOverloadMisjudgesIt() throws Exception {
    for (double overloadRate : List.of(50_000.0, 180_000.0)) {
      RateSearch.Result result =
          new RateSearch(
                  plan -> createReport(plan, plan.ratePerSecond() > 1e6 ? overloadRate : 100_000),
                  _ -> {})
              .findSustainedRate(FakeCluster.createPlan(10, false, List.of()), 8);
      assertThat(result.getSustainedPerSecond()).isBetween(95_000.0, 100_000.0);
      assertThat(result.hasUpperBound()).isTrue();
    }
  }

  private static Report createReport(LoadPlan plan, double capacity) {
    double rate = plan.ratePerSecond();
    return new Report(
        plan.seed(),
        rate,
        10,
        Math.min(rate, capacity),
        Math.min(rate, capacity),
        1,
        rate > capacity ? 2000 : 5,
        "a-1",
        100,
        0,
        List.of(),
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of());
  }
}
