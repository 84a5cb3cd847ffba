package io.meridel.mqtt;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HiddenProgressTest {
  private final HiddenProgress progress = new HiddenProgress(60, 0);

  @Test
  void lastsFromOnePingUntilTheNextIsDue() {
    assertThat(progress.isPossible(SECONDS.toNanos(1))).isFalse();
    progress.recordBlockedPing(SECONDS.toNanos(10));
    assertThat(progress.isPossible(SECONDS.toNanos(70))).isTrue();
    assertThat(progress.isPossible(SECONDS.toNanos(75))).isFalse();
  }

  @Test
  void endsFiveMinutesAfterTheSocketsLastProgress() {
    progress.recordBlockedPing(SECONDS.toNanos(290));
    assertThat(progress.isPossible(SECONDS.toNanos(299))).isTrue();
    assertThat(progress.isPossible(SECONDS.toNanos(301))).isFalse();
    progress.recordSocketProgress(SECONDS.toNanos(301));
    assertThat(progress.isPossible(SECONDS.toNanos(302))).isTrue();
  }
}
