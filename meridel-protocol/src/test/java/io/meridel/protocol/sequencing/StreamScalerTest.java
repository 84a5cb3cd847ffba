package io.meridel.protocol.sequencing;

import static io.meridel.protocol.sequencing.StreamScaler.OWN_STREAM_RATE;
import static io.meridel.protocol.sequencing.StreamScaler.STREAM_RATE;
import static io.meridel.protocol.sequencing.StreamScaler.STRIPE_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StreamScalerTest {
  private final StreamScaler scaler = new StreamScaler();

  @Test
  void sequencerCountFollowsAStepAtOnceAndFallsAtHalfTheRate() {
    assertThat(Stream.of(0.5, 3.5, 2.5, 1.6, 1.4, 0.0))
        .map(factor -> scaler.updateSequencerCount((long) (factor * STREAM_RATE)))
        .containsExactly(1, 4, 4, 4, 3, 1);
  }

  @Test
  void rateThatVariesAroundTheThresholdKeepsTheOwnStream() {
    assertThat(Stream.of(0.9, 1.1, 0.9, 1.1, 0.6, 0.4, 0.9))
        .map(factor -> scaler.updateOwnStream((int) (factor * OWN_STREAM_RATE)))
        .containsExactly(false, true, true, true, true, false, false);
  }

  @Test
  void stripeCountDoublesUpToItsLimitAndHalvesWithHysteresis() {
    assertThat(Stream.of(9.0, 9.0, 9.0, 1.1, 0.9, 0.9, 0.4, 0.9))
        .map(factor -> scaler.updateStripeCount((int) (factor * STRIPE_RATE), 2))
        .containsExactly(2, 4, 4, 4, 2, 2, 1, 1);
  }

  @Test
  void singleSiteHasOneStripe() {
    assertThat(scaler.updateStripeCount(9 * STRIPE_RATE, 1)).isEqualTo(1);
  }
}
