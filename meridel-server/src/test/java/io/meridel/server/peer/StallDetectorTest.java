package io.meridel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private final StallDetector detector = new StallDetector();

  @Test
  void idleTimeIsNoSilence() {
    detector.recordWrite(0);
    detector.recordWrite(5_000_000);
    assertThat(detector.findSilenceStart(80_000)).isEqualTo(5_000_000);
  }

  @Test
  void laterWritesDoNotPostponeTheTimeout() {
    for (long now = 0; now < 1_000_000; now += 40_000) {
      detector.recordWrite(now);
    }
    assertThat(detector.findSilenceStart(500_000)).isEqualTo(520_000);
  }

  /** A connection attempt that starts at the timeout must follow the first retransmission. */
  @Test
  void timeoutFollowsTheFirstRetransmission() {
    assertThat(StallDetector.computeTimeout(80_000, 1000)).isBetween(280_001L, 320_000L);
    assertThat(StallDetector.computeTimeout(3_000_000, 500_000)).isBetween(5_000_001L, 5_040_000L);
  }
}
