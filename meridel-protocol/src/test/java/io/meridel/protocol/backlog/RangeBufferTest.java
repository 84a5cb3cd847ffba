package io.meridel.protocol.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.LogFixture;
import io.meridel.wire.Batch;
import io.meridel.wire.Batches;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RangeBufferTest {
  private static final long STREAM = 7;
  private static final int BATCH_COUNT = 400;
  private static final int MESSAGES_PER_BATCH = 3;

  private final Batches source =
      new Batches(
          IntStream.range(0, BATCH_COUNT)
              .mapToObj(
                  index ->
                      LogFixture.createBatch(
                          STREAM,
                          1 + (long) index * MESSAGES_PER_BATCH,
                          MESSAGES_PER_BATCH,
                          index % 50))
              .toList());

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void overlappingAnswersMatchMapOfBatches(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RangeBuffer buffer = new RangeBuffer(STREAM);
    NavigableMap<Long, Batch> expected = new TreeMap<>();
    for (long received = 0; received < 900; received += random.nextInt(6)) {
      buffer.dropPrefix(received);
      expected.headMap(received, true).clear();
      int firstIndex = Math.max(0, (int) received / MESSAGES_PER_BATCH + random.nextInt(-5, 80));
      Batches answer = source.slice(firstIndex, firstIndex + random.nextInt(1, 8));
      buffer.add(answer.getFirstSequence(), answer, received, false);
      for (Batch batch : answer.toList()) {
        if (batch.header().firstSequence() > received) {
          expected.put(batch.header().firstSequence(), batch);
        }
      }
      assertThat(buffer.getByteCount())
          .isEqualTo(expected.values().stream().mapToLong(batch -> batch.bytes().size()).sum());
      checkLookups(buffer, expected, received + random.nextInt(1, 250), random.nextInt(600));
    }
  }

  private static void checkLookups(
      RangeBuffer buffer, NavigableMap<Long, Batch> expected, long sequence, int maxBytes) {
    RangeBuffer.Entry entry = buffer.find(sequence);
    assertThat(entry == null ? null : entry.batches().get(0)).isSameAs(expected.get(sequence));
    Long nextStart = expected.higherKey(sequence);
    assertThat(buffer.findNextStart(sequence))
        .isEqualTo(nextStart == null ? Long.MAX_VALUE : nextStart);
    List<Batch> inRange = List.copyOf(expected.subMap(sequence, sequence + 11).values());
    Batches found = buffer.findBatches(sequence, sequence + 10, maxBytes);
    assertThat(found == null).isEqualTo(inRange.isEmpty());
    if (found != null) {
      assertThat(found.toList()).isEqualTo(inRange.subList(0, found.size()));
      assertThat(found.size() == 1 || found.sumBytes() <= maxBytes).isTrue();
    }
  }
}
