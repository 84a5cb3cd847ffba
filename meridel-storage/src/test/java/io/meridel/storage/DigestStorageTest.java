package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The files of marks that are mostly digests, and their part of the budget. */
final class DigestStorageTest {
  private final LogFixture fixture = new LogFixture(1);
  private final NavigableMap<ProducerId, Long> expected = new TreeMap<>();

  @Test
  void keepsEveryMarkAmongGapsConflictsAndUnnamedProducers() {
    fixture.start();
    for (int round = 0; round < 40; round++) {
      ProducerId name = ProducerId.generate(fixture.random);
      setMark(ProducerId.generate(fixture.random), fixture.random.nextLong(1, Long.MAX_VALUE));
      long number = 1;
      for (int count = fixture.random.nextInt(1200); count > 0; count--) {
        setDigest(name, number);
        number += fixture.random.nextInt(100) == 0 ? fixture.random.nextInt(3) : 1;
      }
      fixture.writeCheckpoint(new byte[1]);
    }
    fixture.drainEvents();
    fixture.restart();

    long checkpoint = fixture.log.listCheckpoints().getLast();
    assertThat(fixture.log.readProducerMarks(checkpoint, null, Integer.MAX_VALUE))
        .isEqualTo(
            expected.entrySet().stream()
                .map(mark -> new ProducerMark(mark.getKey(), mark.getValue()))
                .toList());
    expected.forEach(
        (key, mark) -> {
          assertThat(fixture.log.getProducerMark(key)).isEqualTo(mark);
          assertThat(fixture.log.getProducerMark(new ProducerId(key.high(), key.low() ^ 64)))
              .isZero();
        });
    assertThat(fixture.log.getNewestRunBytes()).isLessThan(6L * expected.size());
  }

  @Test
  void readsTheWholeEntriesOfEarlierReleases() {
    fixture.start();
    ProducerId name = ProducerId.generate(fixture.random);
    for (int number = 1; number <= MarkBlocks.MIN_MARK_COUNT; number++) {
      setDigest(name, number);
    }
    ByteBuffer payload = ByteBuffer.allocate(MarkBlocks.PAYLOAD_BYTES);
    expected.forEach((key, mark) -> payload.putLong(key.high()).putLong(key.low()).putLong(mark));

    List<Map.Entry<ProducerId, Long>> decoded = new ArrayList<>();
    MarkBlocks.forEachMark(payload.flip(), decoded::add);

    assertThat(decoded).containsExactlyElementsOf(expected.entrySet());
  }

  /** The space that is reserved for merging the marks is not on disk. */
  @Test
  void sparesLeaveTheLastFreeBytesToAppends() {
    int segmentBytes = 1 << 20;
    fixture.config = new LogConfig(7, LogFixture.SERVER_NAME, 24L * segmentBytes, 1 << 28, 0, 40);
    fixture.start();
    fixture.drainEvents();
    assertThat(fixture.listFiles(".segment")).hasSize(9);

    for (int count = 0; count < 7 * segmentBytes / MarkBlocks.ENTRY_BYTES; count++) {
      fixture.log.setProducerMark(ProducerId.generate(fixture.random), 1);
    }
    fixture.writeCheckpoint(new byte[1]);
    fixture.drainEvents();

    assertThat(fixture.listFiles(".segment")).hasSize(3);
    assertThat(fixture.log.getAppendableBytes()).isGreaterThan(5L * segmentBytes);
    for (int sequence = 1; sequence <= 8; sequence++) {
      fixture.log.appendBatch(LogFixture.createBatch(1, sequence, 1, segmentBytes / 2));
    }
    fixture.drainEvents();
    fixture.restart();
    assertThat(fixture.replayedBatches).hasSize(8);
  }

  private void setDigest(ProducerId name, long number) {
    ProducerId id = LogFixture.createDigestId(name, fixture.random.nextLong());
    setMark(NamedIds.getDigestKey(new ProducerRun(id, number, 1)), number);
  }

  private void setMark(ProducerId key, long mark) {
    expected.put(key, mark);
    fixture.log.setProducerMark(key, mark);
  }
}
