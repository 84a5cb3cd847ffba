package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagEstimatorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int MESSAGE_BYTES = 2048;

  private final LagEstimator estimator = new LagEstimator(0);
  private long nowNanos;

  @Test
  void slowListenerReportsABatchBeforeItHasProcessedAnyOfIt() {
    processLiveMessages(5 * MILLISECOND);

    assertThat(estimator.recordReceived(100 * MESSAGE_BYTES, 100, nowNanos)).isBetween(490, 510);
    assertThat(estimator.isPredicted()).isTrue();
  }

  @Test
  void fastListenerReportsNothing() {
    processLiveMessages(MILLISECOND / 100);

    assertThat(estimator.recordReceived(100 * MESSAGE_BYTES, 100, nowNanos))
        .isEqualTo(LagEstimator.NO_REPORT);
  }

  @Test
  void waitThatHasPassedIsReportedInFull() {
    estimator.recordReceived(100 * MESSAGE_BYTES, 100, 0);

    assertThat(estimator.recordProcessed(100 * MESSAGE_BYTES, 100, 0, 0, 3000 * MILLISECOND))
        .isEqualTo(3000);
    assertThat(estimator.isPredicted()).isFalse();
  }

  @Test
  void wakeUpOfTheListenerThreadIsNoCostOfEachMessage() {
    for (int count = 0; count < 20; count++, nowNanos += 50 * MILLISECOND) {
      long startedNanos = nowNanos + 2 * MILLISECOND;
      estimator.recordReceived(MESSAGE_BYTES, 1, nowNanos);
      estimator.recordProcessed(MESSAGE_BYTES, 1, nowNanos, startedNanos, startedNanos + 1000);
    }

    assertThat(estimator.recordReceived(500 * MESSAGE_BYTES, 500, nowNanos))
        .isEqualTo(LagEstimator.NO_REPORT);
  }

  @Test
  void wrongPredictionIsReplacedWhenTheQueueIsEmpty() {
    processLiveMessages(5 * MILLISECOND);
    assertThat(estimator.recordReceived(500 * MESSAGE_BYTES, 500, nowNanos)).isEqualTo(900);

    assertThat(
            estimator.recordProcessed(
                500 * MESSAGE_BYTES, 500, nowNanos, nowNanos, nowNanos + 3 * MILLISECOND))
        .isEqualTo(3);
  }

  private void processLiveMessages(long listenerNanos) {
    for (int count = 0; count < 20; count++, nowNanos += 50 * MILLISECOND) {
      estimator.recordReceived(MESSAGE_BYTES, 1, nowNanos);
      assertThat(
              estimator.recordProcessed(
                  MESSAGE_BYTES, 1, nowNanos, nowNanos, nowNanos + listenerNanos))
          .isEqualTo(LagEstimator.NO_REPORT);
    }
  }
}
