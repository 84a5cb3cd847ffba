package io.meridel.protocol.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReplayPacerTest {
  private static final int MAX_READS_PER_TICK = 1000;
  private static final int BATCH_MESSAGE_COUNT = 10;

  private final ReplayPacer pacer = new ReplayPacer();

  @Test
  void readRateFallsToJustAboveTheDeliveryRateAndReturnsAtOnce() {
    assertThat(runTicks(100, false, 100)).isEqualTo(MAX_READS_PER_TICK * BATCH_MESSAGE_COUNT);
    // The unused allowance of at most ten ticks is spent first.
    assertThat(runTicks(1, true, 100)).isLessThanOrEqualTo(1520);
    assertThat(runTicks(100, true, 100)).isBetween(150, 155);
    assertThat(runTicks(100, true, 400)).isBetween(600, 605);
    assertThat(runTicks(1, false, 400)).isEqualTo(MAX_READS_PER_TICK * BATCH_MESSAGE_COUNT);
  }

  @Test
  void largeBatchDelaysTheReplayOnlyBrieflyWithNoDeliveries() {
    pacer.update(true, 0);
    pacer.recordRead(1000);
    assertThat(runTicks(40, true, 0)).isZero();
    assertThat(runTicks(20, true, 0)).isPositive();
  }

  /** Returns the mean number of messages that are read in a tick. */
  private int runTicks(int tickCount, boolean limited, int deliveredPerTick) {
    int messageCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      pacer.update(limited, deliveredPerTick);
      for (int read = 0; read < MAX_READS_PER_TICK && !pacer.isBlocked(); read++) {
        pacer.recordRead(BATCH_MESSAGE_COUNT);
        messageCount += BATCH_MESSAGE_COUNT;
      }
    }
    return Math.ceilDiv(messageCount, tickCount);
  }
}
