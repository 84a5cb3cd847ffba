package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DelayEstimatorTest {
  private final DelayEstimator estimator = new DelayEstimator();
  private long now;

  @Test
  void stepCountsAsQueueingFromItsSecondSampleAndEndsWithTheFirstLowOne() {
    recordSamples(10, 40);
    assertThat(recordSamples(1, 140)).isZero();
    assertThat(recordSamples(1, 140)).isEqualTo(100);
    assertThat(recordSamples(1, 40)).isZero();
  }

  @Test
  void longerPathBecomesTheFixedDelayWithinTwoWindows() {
    recordSamples(10, 40);
    assertThat(recordSamples(30, 140)).isEqualTo(100);
    assertThat(recordSamples(32, 140)).isZero();
  }

  /** Records one sample a second, and returns the queueing delay in milliseconds. */
  private long recordSamples(int count, long delayMillis) {
    for (int index = 0; index < count; index++) {
      now += SECOND;
      estimator.record(delayMillis * MILLISECOND, now);
    }
    return estimator.getQueueingDelay() / MILLISECOND;
  }
}
