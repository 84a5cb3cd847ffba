package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HedgeDelayTest {
  private final HedgeDelay delay = new HedgeDelay();

  @Test
  void delayRisesToTwiceALastingLatencyAndFallsAgain() {
    assertThat(recordLatencies(100, 5)).isEqualTo(100);
    assertThat(recordLatencies(24, 150)).isGreaterThan(150);
    assertThat(recordLatencies(200, 150)).isBetween(295L, 300L);
    assertThat(recordLatencies(200, 5000)).isEqualTo(400);
    assertThat(recordLatencies(80, 5)).isEqualTo(100);
  }

  @Test
  void oneStalledBatchLeavesTheDelay() {
    recordLatencies(100, 5);
    assertThat(recordLatencies(1, 60_000)).isEqualTo(100);
  }

  /** Returns the delay in milliseconds. */
  private long recordLatencies(int count, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      delay.recordLatency(latencyMillis * MILLISECOND);
    }
    return delay.computeMicros(0) / MILLISECOND;
  }
}
