package io.meridel.protocol.delivery;

import static io.meridel.protocol.link.Links.TICK_INTERVAL;
import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.MergeLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The step response with one subscriber, an endless backlog, and a load that is reported late. */
final class MergeRateTest {
  private static final int TICKS_PER_SECOND = (int) (SECOND / TICK_INTERVAL);
  private static final double CAPACITY = 1.5e9;

  private final MergeRate rate = new MergeRate();
  private final List<MergeLoad> loadsByTick = new ArrayList<>();
  private final List<Double> deliveredByTick = new ArrayList<>();
  private int reportDelayTicks;
  private double deliveredWork;
  private double processedWork;
  private double usedRate;
  private int processedTickCount;
  private boolean viewPaused;
  private double congestingRate = Double.POSITIVE_INFINITY;
  private double fixedCongestionRatio;

  private record Response(double utilization, long maxLagMillis) {}

  @BeforeEach
  void startSmallView() {
    startMerge(2, 110, 0);
  }

  @Test
  void reachesFullSpeedWithinTwoSeconds() {
    assertThat(runSeconds(2, CAPACITY).maxLagMillis()).isLessThan(200);
    assertThat(runSeconds(1, CAPACITY).utilization()).isGreaterThan(0.95);
    Response steady = runSeconds(10, CAPACITY);
    assertThat(steady.utilization()).isGreaterThan(0.95);
    assertThat(steady.maxLagMillis()).isLessThan(200);
  }

  @Test
  void followsSubscriberThatSlowsAndRecovers() {
    runSeconds(4, CAPACITY);
    assertThat(runSeconds(3, CAPACITY / 2).maxLagMillis()).isLessThan(350);
    assertThat(runSeconds(2, CAPACITY / 2).maxLagMillis()).isLessThan(200);
    runSeconds(1, CAPACITY);
    assertThat(runSeconds(2, CAPACITY).utilization()).isGreaterThan(0.95);
  }

  @Test
  void stoppedSubscriberStopsTheMerge() {
    runSeconds(4, CAPACITY);
    runSeconds(2, 0);
    assertThat(deliveredWork - processedWork).isLessThan(CAPACITY / 4);
  }

  @Test
  void growsAThousandfoldInAboutOneSecondWhileTheSubscriberIsIdle() {
    runSeconds(1, 1e12);
    assertThat(runSeconds(1, 3.6e9).utilization()).isGreaterThan(0.8);
    assertThat(runSeconds(1, 3.6e9).utilization()).isGreaterThan(0.95);
  }

  @Test
  void yieldsToCongestedLiveTrafficBeforeAdmissionDoes() {
    runSeconds(4, CAPACITY);
    // Admission would throttle at a tenth of the capacity.
    congestingRate = CAPACITY / 10;
    runSeconds(3, CAPACITY);
    for (int second = 0; second < 5; second++) {
      assertThat(runSeconds(1, CAPACITY).utilization()).isBetween(0.001, 0.1);
    }
    congestingRate = Double.POSITIVE_INFINITY;
    runSeconds(1, CAPACITY);
    assertThat(runSeconds(1, CAPACITY).utilization()).isGreaterThan(0.88);
  }

  @ParameterizedTest
  @CsvSource({"320, 200, 50e6, 0.3", "160, 520, 75e6, 0.28"})
  void largeViewReachesItsTargetCongestionWithoutThrottlingLiveTraffic(
      int memberCount, long feedbackMillis, double liveWorkPerSecond, double minCongestionRatio) {
    startMerge(memberCount, feedbackMillis, liveWorkPerSecond);
    fixedCongestionRatio = 0.2;
    // Admission would throttle at 0.8 of this, and the target is at 0.4.
    congestingRate = CAPACITY / 4;
    for (int second = 0; second < 20; second++) {
      assertThat(runSeconds(1, CAPACITY).utilization() * 4)
          .isBetween(second < 10 ? 0.02 : minCongestionRatio, 0.6);
    }
  }

  @Test
  void largeViewUsesTheMeanCapacityOfHostThatPausesForAFifthOfTheTime() {
    startMerge(160, 520, CAPACITY / 2);
    SplittableRandom random = new SplittableRandom(1);
    runSeconds(5, CAPACITY);
    double startWork = processedWork;
    double capacityWork = 0;
    for (int step = 0; step < 300; step++) {
      double capacity = random.nextInt(5) == 0 ? 0 : CAPACITY;
      capacityWork += capacity / 10;
      assertThat(runTicks(TICKS_PER_SECOND / 10, capacity).maxLagMillis()).isLessThan(1000);
    }
    assertThat((processedWork - startWork) / capacityWork).isGreaterThan(0.95);
  }

  @Test
  void resumesAtFullSpeedAfterOthersHavePausedTheMerge() {
    runSeconds(4, CAPACITY);
    viewPaused = true;
    runSeconds(2, CAPACITY);
    viewPaused = false;
    assertThat(runSeconds(1, CAPACITY).utilization()).isGreaterThan(0.85);
  }

  private void startMerge(int memberCount, long feedbackMillis, double liveWorkPerSecond) {
    rate.setView(memberCount, feedbackMillis * MILLISECOND);
    rate.reset(liveWorkPerSecond);
    reportDelayTicks = (int) (feedbackMillis * MILLISECOND * 2 / 3 / TICK_INTERVAL);
  }

  private Response runSeconds(int seconds, double capacity) {
    return runTicks(seconds * TICKS_PER_SECOND, capacity);
  }

  private Response runTicks(int tickCount, double capacity) {
    double startWork = processedWork;
    long maxLagMillis = 0;
    for (int step = 0; step < tickCount; step++) {
      int tick = loadsByTick.size();
      double work = viewPaused ? 0 : rate.getWorkPerSecond() / TICKS_PER_SECOND;
      deliveredWork += work;
      deliveredByTick.add(deliveredWork);
      usedRate += (work * TICKS_PER_SECOND - usedRate) / 20;
      processedWork = Math.min(deliveredWork, processedWork + capacity / TICKS_PER_SECOND);
      while (processedTickCount <= tick
          && deliveredByTick.get(processedTickCount) <= processedWork) {
        processedTickCount++;
      }
      int lagMillis = (int) ((tick + 1 - processedTickCount) * TICK_INTERVAL / MILLISECOND);
      double congestionRatio = Math.min(3, fixedCongestionRatio + usedRate / congestingRate);
      loadsByTick.add(new MergeLoad(lagMillis, (int) (100 * congestionRatio)));
      MergeLoad load = loadsByTick.get(Math.max(0, tick - reportDelayTicks));
      rate.update(load, work, 0, 1.0 / TICKS_PER_SECOND);
      maxLagMillis = Math.max(maxLagMillis, lagMillis);
    }
    return new Response(
        (processedWork - startWork) / capacity * TICKS_PER_SECOND / tickCount, maxLagMillis);
  }
}
