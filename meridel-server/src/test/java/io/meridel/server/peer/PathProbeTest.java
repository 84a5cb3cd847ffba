package io.meridel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Attempts start every 100 ms, which is also their shortest timeout. */
class PathProbeTest {
  private static final long INTERVAL_MICROS = 100_000;

  @Test
  void anAttemptThatOutlastsThreeSecondsStartsAboutThatOften() {
    for (int first = 0; first < 1000; first++) {
      assertThat(listTimeouts(first, first + 32)).anyMatch(timeout -> timeout > 3_000_000);
    }
  }

  @Test
  void fewAttemptsOverlap() {
    long totalMicros = listTimeouts(0, 1000).sum();

    assertThat(totalMicros / (1000 * INTERVAL_MICROS)).isLessThan(6);
  }

  private static LongStream listTimeouts(int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .mapToLong(index -> PathProbe.computeTimeoutMicros(index, INTERVAL_MICROS));
  }
}
