package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ProducerRatesTest {
  @Test
  void refusedBytesLowerTheAcceptedRateButNotTheTotalRate() {
    ProducerRates rates = new ProducerRates();
    for (int step = 0; step < 100; step++) {
      rates.addBytes(null, 1000);
      rates.addRefusedBytes(750);
      rates.advanceTime(100 * MILLISECOND, 300 * MILLISECOND, false);
    }
    assertThat(rates.getTotalRate()).isCloseTo(10_000, within(1.0));
    assertThat(rates.getAcceptedRate()).isCloseTo(2500, within(1.0));
  }
}
