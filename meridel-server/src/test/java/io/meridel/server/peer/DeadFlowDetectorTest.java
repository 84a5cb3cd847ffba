package io.meridel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeadFlowDetectorTest {
  private final DeadFlowDetector detector = new DeadFlowDetector();

  @Test
  void idleTimeIsNoSilence() {
    detector.recordWrite(0);
    detector.recordWrite(5000);
    assertThat(detector.findSilenceStart(80)).isEqualTo(5000);
  }

  @Test
  void laterWritesDoNotPostponeTheTimeout() {
    for (long now = 0; now < 1000; now += 40) {
      detector.recordWrite(now);
    }
    assertThat(detector.findSilenceStart(500)).isEqualTo(520);
    assertThat(detector.computeDeadline(520, 80, 1)).isEqualTo(600 + 80 + 200);
  }

  /** A lone segment is retransmitted after a round trip and 200 ms, and its ACK may wait 40 ms. */
  @Test
  void timeoutOutlastsOneRetransmission() {
    detector.recordWrite(0);
    assertThat(detector.computeDeadline(0, 80, 1)).isBetween(80 + 200 + 80 + 40L, 500L);
  }
}
