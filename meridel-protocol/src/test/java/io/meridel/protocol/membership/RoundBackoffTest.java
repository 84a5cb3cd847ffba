package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RoundBackoffTest {
  private final RoundBackoff backoff = new RoundBackoff();

  @Test
  void timeoutGrowsToABoundAndResetsWithAgreement() {
    assertThat(runRounds(6)).containsExactly(800L, 800L, 1200L, 1600L, 2000L, 2000L);
    backoff.recordAgreement();
    assertThat(backoff.recordRound()).isZero();
    assertThat(runRounds(1)).containsExactly(800L);
  }

  @Test
  void changedMembershipGetsTheShortestTimeout() {
    runRounds(6);
    backoff.recordMembershipChange();
    assertThat(runRounds(2)).containsExactly(800L, 1200L);
  }

  /** Returns the timeouts in milliseconds, for a round trip of 100 ms. */
  private List<Long> runRounds(int count) {
    return Stream.generate(
            () -> {
              long timeoutMicros = backoff.computeTimeoutMicros(100 * MILLISECOND);
              backoff.recordRound();
              return timeoutMicros / MILLISECOND;
            })
        .limit(count)
        .toList();
  }
}
