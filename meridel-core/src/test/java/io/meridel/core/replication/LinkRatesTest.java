package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.link.Peer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkRatesTest {
  private final LinkFixture fixture = new LinkFixture();
  private final LinkRates rates = new LinkRates(fixture.context, List.of());
  private final Peer link = fixture.getPeer("b-1");

  @Test
  void estimateRisesInOneSampleAndHalvesInAboutTwentyThree() {
    rates.recordRate(link, 100);
    rates.recordRate(link, 1000);
    assertThat(rates.findRate(link, SECOND)).hasValue(1000);

    for (int sample = 0; sample < 23; sample++) {
      rates.recordRate(link, 100);
    }
    assertThat(rates.findRate(link, SECOND).orElseThrow()).isBetween(490.0, 510.0);
    assertThat(rates.findRate(fixture.getPeer("c-1"), SECOND)).isEmpty();
  }

  @Test
  void expiredEstimateIsReplacedByTheNextSample() {
    rates.recordRate(link, 1000);
    fixture.runFor(31 * SECOND, () -> {});
    assertThat(rates.findRate(link, 30 * SECOND)).isEmpty();

    rates.recordRate(link, 100);
    assertThat(rates.findRate(link, SECOND)).hasValue(100);
  }
}
