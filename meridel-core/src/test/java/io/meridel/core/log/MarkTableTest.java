package io.meridel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.ProducerId;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MarkTableTest {
  /** The fixture caches 40 marks, so most are evicted, also while checkpoints are in progress. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesHashMapThroughGrowthEvictionAndCheckpoints(long seed) {
    LogFixture fixture = new LogFixture(seed);
    fixture.start();
    Map<ProducerId, Long> expected = new HashMap<>();
    for (int step = 0; step < 6_000; step++) {
      long high = fixture.random.nextLong(-20, 20);
      ProducerId id = new ProducerId(high, fixture.random.nextLong(-20, 20));
      long sequence = fixture.random.nextInt(4) == 0 ? fixture.random.nextLong(Long.MAX_VALUE) : 0;
      assertThat(fixture.log.raiseProducerMark(id.high(), id.low(), sequence))
          .isEqualTo(expected.getOrDefault(id, 0L));
      expected.merge(id, sequence, Math::max);
      if (fixture.random.nextInt(100) == 0) {
        fixture.log.writeCheckpoint(() -> new byte[1], _ -> {});
      }
      fixture.runFor(fixture.random.nextInt(40));
    }
    fixture.writeCheckpoint(new byte[1]);
    fixture.restart();
    expected.forEach((id, mark) -> assertThat(fixture.log.getProducerMark(id)).isEqualTo(mark));
  }
}
