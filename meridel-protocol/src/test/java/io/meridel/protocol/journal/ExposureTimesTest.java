package io.meridel.protocol.journal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExposureTimesTest {
  @Test
  void fewSamplesGiveTheAgeOfEveryRecord() {
    ExposureTimes times = new ExposureTimes();
    long lastIndex = 1_000_000;
    for (long index = 0; index <= lastIndex; index++) {
      times.addSample(index, 5 * index);
    }

    assertThat(times.getSampleCount()).isLessThan(2000);
    long nowMillis = 5 * lastIndex;
    for (long index = lastIndex; index >= 0; index -= 997) {
      long ageMillis = nowMillis - 5 * index;
      assertThat(nowMillis - times.findMillis(index, nowMillis))
          .isBetween(ageMillis * 31 / 32, ageMillis);
    }
  }
}
