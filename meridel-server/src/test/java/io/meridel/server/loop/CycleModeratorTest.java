package io.meridel.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CycleModeratorTest {
  private final CycleModerator moderator = new CycleModerator(CycleModerator.MIN_INTERVAL_MICROS);
  private long nowMicros;
  private long appendedBytes;

  @Test
  void minimumIntervalGrowsWithTheSiteCountOnServersOfAnySize() {
    assertThat(CycleModerator.computeMinIntervalMicros(6, 1)).isEqualTo(500);
    assertThat(CycleModerator.computeMinIntervalMicros(6, 4)).isEqualTo(1050);
    assertThat(CycleModerator.computeMinIntervalMicros(6, 14)).isEqualTo(2000);
    assertThat(CycleModerator.computeMinIntervalMicros(2, 14)).isEqualTo(3000);
  }

  @Test
  void intervalFollowsTheByteRateInBothDirections() {
    assertThat(runCyclesForOneSecond(100)).isEqualTo(500);
    assertThat(runCyclesForOneSecond(300)).isEqualTo(1000);
    assertThat(runCyclesForOneSecond(2000)).isEqualTo(2000);
    assertThat(runCyclesForOneSecond(0)).isEqualTo(500);
  }

  @Test
  void doesNotDelayTheFirstCyclesAfterAPause() {
    runCyclesForOneSecond(2000);
    for (int count = 0; count < 16; count++) {
      assertThat(moderator.finishCycle(nowMicros + 100_000, appendedBytes)).isZero();
    }
    assertThat(moderator.finishCycle(nowMicros + 100_000, appendedBytes)).isPositive();
  }

  /** Returns the delay after the last cycle. */
  private long runCyclesForOneSecond(long bytesPerMicro) {
    long delayMicros = 0;
    for (long endMicros = nowMicros + 1_000_000; nowMicros < endMicros; nowMicros += delayMicros) {
      delayMicros = moderator.finishCycle(nowMicros, appendedBytes);
      appendedBytes += delayMicros * bytesPerMicro;
    }
    return delayMicros;
  }
}
