package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import io.meridel.wire.ProducerTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MarkTableTest {
  private record Queued(BatchHeader header, @Nullable ProducerTotals totals) {}

  /** Three streams have producers that mostly differ, and sometimes repeat or skip numbers. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void claimedMarksAreInvisibleUntilTheirBatchIsDelivered(long seed) {
    LogFixture fixture = new LogFixture(seed);
    fixture.start();
    Map<ProducerId, Long> expected = new HashMap<>();
    Map<ProducerId, Long> issued = new HashMap<>();
    List<Deque<Queued>> queues =
        List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    int claimedCount = 0;
    for (int step = 0; step < 3_000; step++) {
      int stream = fixture.random.nextInt(queues.size());
      if (queues.get(stream).isEmpty()) {
        List<BatchHeader> headers =
            createHeaders(fixture.random, stream, 1 + 1_000L * step, issued);
        ProducerTotals totals = ProducerTotals.compute(headers);
        headers.forEach(header -> queues.get(stream).add(new Queued(header, totals)));
      }
      Queued next = queues.get(stream).remove();
      boolean claimed =
          next.totals() != null
              && fixture.log.extendProducerMarks(
                  next.totals(),
                  next.header().firstSequence(),
                  next.header().computeLastSequence());
      claimedCount += claimed ? 1 : 0;
      for (ProducerRun run : next.header().runs()) {
        ProducerId id = run.producer();
        long previous =
            claimed
                ? run.firstSequence() - 1
                : fixture.log.raiseProducerMark(id.high(), id.low(), run.getLastSequence());
        assertThat(previous).isEqualTo(expected.getOrDefault(id, 0L));
        expected.merge(id, run.getLastSequence(), Math::max);
      }
      ProducerId probed = new ProducerId(fixture.random.nextInt(300), 0);
      assertThat(fixture.log.getProducerMark(probed)).isEqualTo(expected.getOrDefault(probed, 0L));
      if (step % 50 < 2) {
        List<ProducerMark> captured = listMarks(expected);
        fixture.log.writeCheckpoint(
            () -> new byte[1],
            id ->
                assertThat(fixture.log.readProducerMarks(id, null, 1_000))
                    .containsExactlyInAnyOrderElementsOf(captured));
      }
      fixture.runFor(fixture.random.nextInt(200));
    }
    assertThat(claimedCount).isBetween(500, 2_900);
    fixture.writeCheckpoint(new byte[1]);
    fixture.restart();
    assertThat(fixture.log.readProducerMarks(fixture.log.listCheckpoints().getLast(), null, 1_000))
        .containsExactlyInAnyOrderElementsOf(listMarks(expected));
  }

  private static List<ProducerMark> listMarks(Map<ProducerId, Long> marks) {
    return marks.entrySet().stream()
        .map(entry -> new ProducerMark(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static List<BatchHeader> createHeaders(
      RandomGenerator random, int stream, long firstSequence, Map<ProducerId, Long> issued) {
    List<BatchHeader> headers = new ArrayList<>();
    int firstProducer = random.nextInt(random.nextBoolean() ? 20 : 290);
    for (long sequence = firstSequence;
        headers.size() < 6;
        sequence = headers.getLast().computeLastSequence() + 1) {
      List<ProducerRun> runs = new ArrayList<>();
      while (runs.size() < 4) {
        ProducerId id = new ProducerId(firstProducer + random.nextInt(5), 0);
        long first =
            issued.getOrDefault(id, 0L)
                + 1
                + (random.nextInt(100) == 0 ? random.nextInt(-2, 3) : 0);
        runs.add(new ProducerRun(id, Math.max(1, first), 1 + random.nextInt(3)));
        issued.merge(id, runs.getLast().getLastSequence(), Math::max);
      }
      headers.add(
          new BatchHeader(
              1 + stream,
              sequence,
              1,
              "site1",
              false,
              1,
              List.of(),
              0,
              Frontier.EMPTY,
              List.of(),
              0,
              runs,
              List.of()));
    }
    return headers;
  }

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
