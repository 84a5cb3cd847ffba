package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FlapDampingTest {
  private final FlapDamping damping = new FlapDamping();

  @Test
  void holdDownDoublesToABoundWhileTheLinkFlapsAndResetsAfterAQuietPeriod() {
    assertThat(Stream.of(100, 103, 106, 109, 112, 130))
        .map(
            seconds -> {
              damping.recordFailure(seconds * SECOND);
              return damping.computeHoldDownMicros((seconds + 1) * SECOND) / MILLISECOND;
            })
        .containsExactly(250L, 500L, 1000L, 2000L, 2000L, 250L);
  }

  @Test
  void linkThatReturnsAfterALongOutageHasNoHoldDown() {
    damping.recordFailure(100 * SECOND);
    assertThat(damping.computeHoldDownMicros(111 * SECOND)).isZero();
  }
}
