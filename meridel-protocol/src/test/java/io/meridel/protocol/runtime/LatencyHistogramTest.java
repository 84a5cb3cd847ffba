package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  private final LatencyHistogram histogram = new LatencyHistogram();

  @Test
  void p99ExceedsTheLimitExactlyIfOverOnePercentOfMessagesDo() {
    histogram.record(20 * MILLISECOND, 990, SECOND);
    histogram.record(3 * SECOND, 10, SECOND);
    assertThat(histogram.computeP99Millis(SECOND)).isEqualTo(20);
    histogram.record(3 * SECOND, 1, 2 * SECOND);
    assertThat(histogram.computeP99Millis(2 * SECOND)).isEqualTo(3000);
  }

  @Test
  void windowForgetsAfterTenSecondsAndTotalsDoNot() {
    histogram.record(60 * SECOND, 1, SECOND);
    histogram.record(-SECOND, 1, 5 * SECOND);
    assertThat(histogram.computeP99Millis(10 * SECOND)).isEqualTo(60_000);
    assertThat(histogram.computeP99Millis(11 * SECOND)).isZero();
    assertThat(histogram.computeP99Millis(500 * SECOND)).isNull();
    assertThat(histogram.createStatus(500 * SECOND).bucketCounts()).startsWith(1L).endsWith(1L);
  }
}
