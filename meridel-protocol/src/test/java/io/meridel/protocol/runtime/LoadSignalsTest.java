package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

/** The step responses of the mean wait, by which servers are ejected. */
class LoadSignalsTest {
  private static final long CYCLE_MICROS = 2 * MILLISECOND;

  private final LoadSignals load = new LoadSignals();
  private long now;

  @Test
  void meanWaitFollowsAStandingBacklogQueueUpAndDown() {
    runCycles(3, 100 * MILLISECOND);
    assertThat(load.getMeanWaitMicros()).isCloseTo(63 * MILLISECOND, withinPercentage(5));
    assertThat(load.getQueueDelayMicros()).isZero();

    runCycles(3, 0);
    assertThat(load.getMeanWaitMicros()).isCloseTo(23 * MILLISECOND, withinPercentage(5));
  }

  @Test
  void onePauseStaysBelowTheOutlierWaitAndRepeatedOnesDoNot() {
    pauseProcess(400 * MILLISECOND);
    assertThat(load.getMeanWaitMicros()).isLessThan(30 * MILLISECOND);

    runCycles(1, 0);
    pauseProcess(400 * MILLISECOND);
    assertThat(load.getMeanWaitMicros()).isGreaterThan(30 * MILLISECOND);
  }

  private void pauseProcess(long micros) {
    now += micros;
    load.recordDelays(micros, 0, 0, now);
  }

  private void runCycles(int seconds, long backlogDelayMicros) {
    for (long index = 0; index < seconds * SECOND / CYCLE_MICROS; index++) {
      now += CYCLE_MICROS;
      load.recordDelays(0, backlogDelayMicros, 0, now);
    }
  }
}
