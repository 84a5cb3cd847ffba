package io.meridel.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

final class BatchingFactorTest {
  private static final long TICK_MILLIS = 20;

  private final BatchingFactor factor = new BatchingFactor();
  private long messageCount = 1_000_000;
  private long nowMicros;

  @Test
  void factorIsProportionalToTheRateUpToOne() {
    assertThat(runTicks(1, 0)).isZero();
    assertThat(runTicks(50, 2000)).isCloseTo(0.25, within(0.01));
    assertThat(runTicks(50, 500_000)).isEqualTo(1);
    assertThat(runTicks(25, 0)).isLessThan(0.01);
  }

  @Test
  void burstGetsTheFullFactorAfterOneTick() {
    runTicks(10, 0);
    assertThat(runTicks(1, 50_000)).isEqualTo(1);
  }

  private double runTicks(int tickCount, long ratePerSecond) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowMicros += TICK_MILLIS * Context.MILLISECOND;
      messageCount += ratePerSecond * TICK_MILLIS / 1000;
      factor.recordSample(messageCount, nowMicros);
    }
    return factor.get();
  }
}
