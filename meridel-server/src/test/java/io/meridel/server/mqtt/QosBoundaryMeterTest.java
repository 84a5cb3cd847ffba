package io.meridel.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QosBoundaryMeterTest {
  private final QosBoundaryMeter meter = new QosBoundaryMeter();
  private long nowNanos = -5_000_000_000L;

  @Test
  void raisesOnlyWhileASessionKeepsWaiting() {
    assertThat(countRaised(1, 10_000, 0)).as("one slow answer").isZero();
    assertThat(countRaised(500, 20, 40)).as("mostly idle").isZero();
    assertThat(countRaised(100, 20, 1)).as("mostly waiting").isBetween(80, 90);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(countRaised(10, 20, 1)).as("after a pause").isZero();
  }

  private int countRaised(int messageCount, long waitMillis, long idleMillis) {
    int raisedCount = 0;
    for (int index = 0; index < messageCount; index++) {
      boolean raised = meter.shouldRaise(nowNanos);
      raisedCount += raised ? 1 : 0;
      nowNanos += raised ? 0 : TimeUnit.MILLISECONDS.toNanos(waitMillis);
      meter.recordSend(nowNanos);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(idleMillis);
    }
    return raisedCount;
  }
}
