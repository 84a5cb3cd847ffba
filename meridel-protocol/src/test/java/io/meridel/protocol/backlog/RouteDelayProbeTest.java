package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RouteDelayProbeTest {
  private final RouteDelayProbe probe = new RouteDelayProbe();
  private long now = 100 * SECOND;

  @BeforeEach
  void drainAfterLastingDelay() {
    filterDelayMillis(0);
    while (!probe.isDraining(1000)) {
      assertThat(filterDelayMillis(300)).isEqualTo(300);
    }
    assertThat(probe.isDraining(0)).isFalse();
  }

  @Test
  void delayOfTheDrainedLinkIsTheRoutesUntilALowerOneIsSeen() {
    assertThat(filterDelayMillis(290)).isZero();
    assertThat(filterDelayMillis(320)).isEqualTo(30);

    assertThat(filterDelayMillis(0)).isZero();
    assertThat(filterDelayMillis(320)).isEqualTo(320);
  }

  @Test
  void delayThatTheDrainRemovesStaysAQueue() {
    filterDelayMillis(20);

    assertThat(filterDelayMillis(300)).isEqualTo(300);
    assertThat(probe.isDraining(1000)).isFalse();
  }

  private long filterDelayMillis(long delayMillis) {
    now += 100 * MILLISECOND;
    return probe.filterDelay(now, delayMillis * MILLISECOND, 42 * MILLISECOND, 600 * MILLISECOND)
        / MILLISECOND;
  }
}
