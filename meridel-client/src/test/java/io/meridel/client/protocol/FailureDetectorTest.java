package io.meridel.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.client.ClientProtocol;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final int TICK_MILLIS = 25;
  private static final int HORIZON_MILLIS = 60_000;

  @Test
  void leavesASilentServerAfterTheTimeoutAndThenBacksOff() {
    FailureDetector detector = new FailureDetector(400, 2);
    assertThat(measureTimeout(detector, false, false)).isEqualTo(400);
    assertThat(measureTimeout(detector, false, false)).isEqualTo(700);
    assertThat(measureTimeout(detector, true, false)).isEqualTo(HORIZON_MILLIS);
    assertThat(measureTimeout(detector, false, false)).isLessThanOrEqualTo(400);
  }

  @Test
  void leavesAResponsiveServerThatStoresNothingOnlyIfThereIsAnother() {
    assertThat(measureTimeout(new FailureDetector(400, 2), true, true)).isEqualTo(500);
    assertThat(measureTimeout(new FailureDetector(400, 1), true, true)).isEqualTo(HORIZON_MILLIS);
  }

  @Test
  void aClientThatOnlyReceivesStillPings() {
    FailureDetector detector = new FailureDetector(400, 2);
    assertThat(
            Stream.generate(() -> detector.advance(TICK_MILLIS, true, false, true))
                .limit(ClientProtocol.MAX_PING_INTERVAL_MILLIS / TICK_MILLIS))
        .containsOnlyOnce(FailureDetector.Action.PING);
  }

  private static int measureTimeout(
      FailureDetector detector, boolean receivedInput, boolean stalled) {
    int elapsedMillis = TICK_MILLIS;
    while (elapsedMillis < HORIZON_MILLIS
        && detector.advance(TICK_MILLIS, receivedInput, stalled, true)
            != FailureDetector.Action.DISCONNECT) {
      elapsedMillis += TICK_MILLIS;
    }
    return elapsedMillis;
  }
}
