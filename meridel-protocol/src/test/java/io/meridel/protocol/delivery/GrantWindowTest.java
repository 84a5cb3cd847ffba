package io.meridel.protocol.delivery;

import static io.meridel.protocol.link.Links.TICK_INTERVAL;
import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The step response with one subscriber, an endless backlog, and grants that take 100 ms. */
final class GrantWindowTest {
  private static final int GRANT_DELAY_TICKS = 5;
  private static final long FEEDBACK_MICROS = 200 * MILLISECOND;
  private static final int TICKS_PER_SECOND = (int) (SECOND / TICK_INTERVAL);
  private static final double CAPACITY = 1.5e9;

  private final GrantWindow window = new GrantWindow();
  private final MergeRateLimit rateLimit = new MergeRateLimit();
  private final List<Double> grantedByTick = new ArrayList<>();
  private final List<Double> deliveredByTick = new ArrayList<>();
  private double deliveredWork;
  private double processedWork;
  private double usedRate;
  private int processedTickCount;
  private boolean viewPaused;
  private double congestingRate = Double.POSITIVE_INFINITY;
  private double fixedCongestionRatio;

  private record Response(double utilization, long maxLagMillis) {}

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
  void stoppedSubscriberStopsTheGrant() {
    runSeconds(4, CAPACITY);
    runSeconds(2, 0);
    assertThat(deliveredWork - processedWork).isLessThan(CAPACITY / 4);
  }

  @Test
  void growsAThousandfoldInAboutOneSecondWhileTheSubscriberIsIdle() {
    runSeconds(1, 1e12);
    assertThat(runSeconds(1, 3.6e9).utilization()).isGreaterThan(0.85);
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
    assertThat(runSeconds(1, CAPACITY).utilization()).isGreaterThan(0.9);
  }

  @Test
  void largeClusterReachesItsTargetCongestionWithoutThrottlingLiveTraffic() {
    rateLimit.reset(320);
    fixedCongestionRatio = 0.2;
    // Admission would throttle at 0.8 of this, and the target is at 0.4.
    congestingRate = CAPACITY / 4;
    for (int second = 0; second < 20; second++) {
      assertThat(runSeconds(1, CAPACITY).utilization() * 4)
          .isBetween(second < 10 ? 0.02 : 0.3, 0.6);
    }
  }

  @Test
  void resumesAtFullSpeedAfterOthersHavePausedTheMerge() {
    runSeconds(4, CAPACITY);
    viewPaused = true;
    runSeconds(2, CAPACITY);
    viewPaused = false;
    assertThat(runSeconds(1, CAPACITY).utilization()).isGreaterThan(0.85);
  }

  private Response runSeconds(int seconds, double capacity) {
    double startWork = processedWork;
    long maxLagMicros = 0;
    for (int step = 0; step < seconds * TICKS_PER_SECOND; step++) {
      int tick = grantedByTick.size();
      double work =
          tick < GRANT_DELAY_TICKS || viewPaused
              ? 0
              : Math.max(0, grantedByTick.get(tick - GRANT_DELAY_TICKS) - deliveredWork);
      deliveredWork += work;
      deliveredByTick.add(deliveredWork);
      usedRate += (work * TICKS_PER_SECOND - usedRate) / 15;
      processedWork = Math.min(deliveredWork, processedWork + capacity / TICKS_PER_SECOND);
      while (processedTickCount <= tick
          && deliveredByTick.get(processedTickCount) <= processedWork) {
        processedTickCount++;
      }
      long lagMicros = (tick + 1 - processedTickCount) * TICK_INTERVAL;
      double congestionRatio = fixedCongestionRatio + usedRate / congestingRate;
      rateLimit.update(congestionRatio, usedRate, 1.0 / TICKS_PER_SECOND);
      window.setMaxWorkPerSecond(rateLimit.getWorkPerSecond());
      window.update(tick * TICK_INTERVAL, work, usedRate, lagMicros, FEEDBACK_MICROS, true);
      grantedByTick.add(deliveredWork + window.computeLeadWork());
      maxLagMicros = Math.max(maxLagMicros, lagMicros);
    }
    return new Response(
        (processedWork - startWork) / capacity / seconds, maxLagMicros / MILLISECOND);
  }
}
