package io.meridel.protocol.sequencing;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import org.junit.jupiter.api.Test;

final class SealIntervalTest {
  private static final long FIRST_REMOTE_STREAM = 100;

  private final SealInterval interval = new SealInterval(false, id -> id < FIRST_REMOTE_STREAM);
  private Frontier dependencies = Frontier.EMPTY;
  private long now;

  @Test
  void intervalFollowsTheBusyStreamsWithinOneSample() {
    assertThat(runSample(4, 0)).isEqualTo(2);
    assertThat(runSample(0, 5)).isEqualTo(15);
    assertThat(runSample(7, 5)).isEqualTo(21);
    assertThat(runSample(0, 60)).isEqualTo(40);
    assertThat(runSample(0, 0)).isEqualTo(2);
  }

  @Test
  void largeClusterHasALongerIntervalWhileItIsIdle() {
    assertThat(interval.computeMicros(320, 0)).isEqualTo(16 * MILLISECOND);
  }

  @Test
  void smallClusterWaitsInProportionToItsLoad() {
    assertThat(interval.computeMicros(3, 0)).isEqualTo(150);
    assertThat(interval.computeMicros(3, 0.5)).isEqualTo(MILLISECOND);
  }

  /** Advances that many streams, and returns the interval in milliseconds. */
  private long runSample(int localCount, int remoteCount) {
    now += 250 * MILLISECOND;
    for (int index = -localCount; index < remoteCount; index++) {
      dependencies = dependencies.advance(FIRST_REMOTE_STREAM + index, now);
    }
    interval.sampleActivity(dependencies, now);
    return interval.computeMicros(10, 1) / MILLISECOND;
  }
}
