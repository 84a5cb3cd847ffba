package io.meridel.wire.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollModeratorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final PollModerator moderator = new PollModerator();
  private long nowNanos = System.nanoTime() + SECOND_NANOS;

  @Test
  void pollRateFallsWithTheSocketCountToAFloor() {
    assertThat(countPollsInOneSecond(266, 10_000)).isBetween(333, 353);
    assertThat(countPollsInOneSecond(100_000, 10_000)).isBetween(200, 220);
  }

  @Test
  void fewSocketsAreNeverDelayed() {
    assertThat(countPollsInOneSecond(16, 10_000)).isEqualTo(100_000);
  }

  @Test
  void rareEventsAreNotDelayed() {
    assertThat(countPollsInOneSecond(100_000, 10_000_000)).isEqualTo(100);
  }

  private int countPollsInOneSecond(int socketCount, long roundNanos) {
    int count = 0;
    for (long endNanos = nowNanos + SECOND_NANOS; nowNanos < endNanos; count++) {
      nowNanos += moderator.computeDelayNanos(socketCount, nowNanos) + roundNanos;
    }
    return count;
  }
}
