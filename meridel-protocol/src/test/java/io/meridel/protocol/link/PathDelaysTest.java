package io.meridel.protocol.link;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PathDelaysTest {
  private static final long CLOCK_OFFSET_MICROS = -7 * SECOND;

  private final PathDelays delays = new PathDelays();
  private long now = SECOND;

  @BeforeEach
  void measureShortRoute() {
    recordPings(10, 10, 10);
  }

  @Test
  void steadyIncreaseOfBothDirectionsBecomesTheRoute() {
    recordPings(300, 300, 10);
    assertThat(delays.getQueueingDelay()).isEqualTo(290 * MILLISECOND);

    recordPings(300, 300, 30);
    assertThat(delays.getQueueingDelay()).isZero();

    recordPings(380, 300, 10);
    assertThat(delays.getQueueingDelay()).isEqualTo(80 * MILLISECOND);
  }

  @Test
  void steadyIncreaseOfOneDirectionStaysAQueue() {
    recordPings(300, 10, 200);

    assertThat(delays.getQueueingDelay()).isEqualTo(290 * MILLISECOND);
  }

  @Test
  void steadyIncreaseOfBothDirectionsAtFullRateStaysAQueue() {
    for (int index = 0; index < 20; index++) {
      recordPings(70, 70, 10);
      delays.recordFullRate(now);
    }

    assertThat(delays.getQueueingDelay()).isEqualTo(60 * MILLISECOND);
  }

  @Test
  void varyingIncreaseOfBothDirectionsStaysAQueue() {
    for (int index = 0; index < 10; index++) {
      recordPings(200, 200, 10);
      recordPings(300, 300, 10);
    }

    assertThat(delays.getQueueingDelay()).isEqualTo(290 * MILLISECOND);
  }

  @Test
  void handshakeAfterAnOutageSetsALongerRoundTrip() {
    delays.reset(600 * MILLISECOND, now);

    assertThat(delays.getRoundTrip()).isEqualTo(600 * MILLISECOND);
    assertThat(delays.getQueueingDelay()).isZero();
  }

  private void recordPings(long inboundMillis, long outboundMillis, int pingCount) {
    for (int index = 0; index < pingCount; index++) {
      now += 40 * MILLISECOND;
      delays.recordPing(
          (inboundMillis + outboundMillis) * MILLISECOND,
          inboundMillis * MILLISECOND + CLOCK_OFFSET_MICROS,
          now);
    }
  }
}
