package io.meridel.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FailbackTimerTest {
  private final FailbackTimer timer = new FailbackTimer(new SplittableRandom(1));

  @Test
  void intervalDoublesWithEachShortStayAndResetsAfterALongOne() {
    for (long expectedSeconds : List.of(5L, 10L, 20L, 40L, 80L, 160L, 320L, 320L)) {
      assertThat(measureIntervalSeconds()).isBetween(expectedSeconds, 2 * expectedSeconds);
      assertThat(measureIntervalSeconds())
          .as("after a failed probe")
          .isBetween(expectedSeconds, 2 * expectedSeconds);
      timer.recordReturn();
      timer.advanceAtFirstServer(19_000);
    }
    timer.advanceAtFirstServer(1_000);
    assertThat(measureIntervalSeconds()).isBetween(5L, 10L);
  }

  private long measureIntervalSeconds() {
    long seconds = 1;
    while (!timer.advanceAtOtherServer(1_000)) {
      seconds++;
    }
    return seconds;
  }
}
