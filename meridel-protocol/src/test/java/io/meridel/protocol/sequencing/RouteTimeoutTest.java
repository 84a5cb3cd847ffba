package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RouteTimeoutTest {
  private final RouteTimeout timeout = new RouteTimeout();

  @Test
  void timeoutDoublesToABoundAndResetsWithAnAcknowledgement() {
    for (long expectedMillis : new long[] {600, 1200, 2400, 4800, 4800}) {
      assertThat(timeout.computeMicros(0, true)).isEqualTo(expectedMillis * MILLISECOND);
      timeout.recordTimeout();
    }
    assertThat(timeout.hasRepeated()).isTrue();
    timeout.recordAcknowledgement();
    assertThat(timeout.hasRepeated()).isFalse();
    assertThat(timeout.computeMicros(0, true)).isEqualTo(600 * MILLISECOND);
  }

  @Test
  void timeoutStaysAboveACommonDelay() {
    assertThat(timeout.computeMicros(1000 * MILLISECOND, true)).isEqualTo(4600 * MILLISECOND);
    assertThat(timeout.computeMicros(1000 * MILLISECOND, false)).isEqualTo(2300 * MILLISECOND);
  }
}
