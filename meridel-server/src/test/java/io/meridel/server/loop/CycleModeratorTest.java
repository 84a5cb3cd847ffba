package io.meridel.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CycleModeratorTest {
  private CycleModerator moderator = new CycleModerator(CycleModerator.MIN_INTERVAL_MICROS);
  private long nowMicros;
  private long appendedBytes;
  private long wakeUpLatencyMicros = 100;

  @Test
  void minimumIntervalGrowsWithTheSiteCount() {
    assertThat(CycleModerator.computeMinIntervalMicros(1)).isEqualTo(500);
    assertThat(CycleModerator.computeMinIntervalMicros(4)).isEqualTo(1500);
    assertThat(CycleModerator.computeMinIntervalMicros(14)).isEqualTo(6500);
    assertThat(CycleModerator.computeMinIntervalMicros(40)).isEqualTo(6500);
  }

  @Test
  void byteRateShortensTheIntervalOfManySites() {
    moderator = new CycleModerator(CycleModerator.computeMinIntervalMicros(14));
    assertThat(runCyclesForOneSecond(100)).isEqualTo(6500);
    assertThat(runCyclesForOneSecond(400)).isEqualTo(3000);
    assertThat(runCyclesForOneSecond(2000)).isEqualTo(2000);
  }

  @Test
  void intervalFollowsTheByteRateInBothDirections() {
    assertThat(runCyclesForOneSecond(100)).isEqualTo(500);
    assertThat(runCyclesForOneSecond(300)).isEqualTo(1000);
    assertThat(runCyclesForOneSecond(2000)).isEqualTo(2000);
    assertThat(runCyclesForOneSecond(0)).isEqualTo(500);
  }

  @Test
  void intervalFollowsTheWakeUpLatencyInBothDirections() {
    wakeUpLatencyMicros = 300;
    assertThat(runCyclesForOneSecond(1)).isBetween(3000L, 3200L);
    wakeUpLatencyMicros = 5000;
    assertThat(runCyclesForOneSecond(1)).isEqualTo(12_000);
    wakeUpLatencyMicros = 100;
    for (int second = 0; second < 3; second++) {
      runCyclesForOneSecond(1);
    }
    assertThat(runCyclesForOneSecond(1)).isEqualTo(500);
  }

  @Test
  void contentionLengthensCyclesOnlyWhileTheyCarryFewBytes() {
    wakeUpLatencyMicros = 5000;
    assertThat(runCyclesForOneSecond(50)).isEqualTo(6000);
    assertThat(runCyclesForOneSecond(300)).isEqualTo(1000);
  }

  @Test
  void onePauseOfTheProcessIsNoContention() {
    runCyclesForOneSecond(1);
    moderator.recordWakeUpLatency(3_000_000);
    nowMicros += 3_000_000;
    assertThat(runCyclesFor(50_000, 1)).isEqualTo(500);
  }

  @Test
  void doesNotDelayTheFirstCyclesAfterAPause() {
    runCyclesForOneSecond(2000);
    for (int count = 0; count < 16; count++) {
      assertThat(moderator.finishCycle(nowMicros + 100_000, appendedBytes, 1)).isZero();
    }
    assertThat(moderator.finishCycle(nowMicros + 100_000, appendedBytes, 1)).isPositive();
  }

  @Test
  void doesNotDelayTheCyclesOfALonePublisher() {
    for (int count = 0; count < 10_000; count++) {
      nowMicros += 150;
      assertThat(moderator.finishCycle(nowMicros, 0, 0.2)).isZero();
    }
  }

  private long runCyclesForOneSecond(long bytesPerMicro) {
    return runCyclesFor(1_000_000, bytesPerMicro);
  }

  /** Returns the delay after the last cycle. */
  private long runCyclesFor(long durationMicros, long bytesPerMicro) {
    long delayMicros = 0;
    for (long endMicros = nowMicros + durationMicros;
        nowMicros < endMicros;
        nowMicros += delayMicros) {
      delayMicros = moderator.finishCycle(nowMicros, appendedBytes, 1);
      appendedBytes += delayMicros * bytesPerMicro;
      moderator.recordWakeUpLatency(wakeUpLatencyMicros);
    }
    return delayMicros;
  }
}
