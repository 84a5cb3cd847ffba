package io.meridel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MarkTableTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void extendsMarksUpToFirstGapOrDuplicate(long seed) {
    LogFixture fixture = new LogFixture(seed);
    fixture.start();
    Map<ProducerId, Long> expected = new HashMap<>();
    for (int step = 0; step < 300; step++) {
      List<ProducerRun> runs = new ArrayList<>();
      int extendedCount = fixture.random.nextInt(60);
      for (int index = 0; index < extendedCount + 3; index++) {
        ProducerId id = new ProducerId(fixture.random.nextLong(-200, 200), 0);
        long mark = expected.getOrDefault(id, 0L);
        long breakingSequence = mark > 0 && fixture.random.nextBoolean() ? mark : mark + 2;
        runs.add(
            new ProducerRun(
                id,
                index == extendedCount ? breakingSequence : mark + 1,
                1 + fixture.random.nextInt(1 << 20)));
        if (index < extendedCount) {
          expected.put(id, runs.getLast().getLastSequence());
        }
      }
      assertThat(fixture.log.extendProducerMarks(ProducerRuns.copyOf(runs)))
          .isEqualTo(extendedCount);
      if (step % 5 == 0) {
        fixture.log.writeCheckpoint(() -> new byte[1], _ -> {});
      }
      fixture.runFor(fixture.random.nextInt(1_000));
    }
    fixture.writeCheckpoint(new byte[1]);
    fixture.restart();
    expected.forEach((id, mark) -> assertThat(fixture.log.getProducerMark(id)).isEqualTo(mark));
  }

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
