package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Ids;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamArchiveTest {
  private final LogFixture fixture = new LogFixture(1);
  private final NavigableMap<Long, byte[]> expected = new TreeMap<>();

  @BeforeEach
  void startLog() {
    fixture.config = new LogConfig(7, LogFixture.SERVER_NAME, 1 << 26, 1 << 16, 8192, 500);
    fixture.start();
  }

  @Test
  void keepsTheNewestStateOfEachStreamInFewRuns() {
    long checkpoint = 0;
    for (int round = 0; round < 40; round++) {
      List.copyOf(expected.keySet()).stream().limit(20).forEach(this::archiveStream);
      checkpoint = archiveNewStreams(250);
    }
    fixture.drainEvents();
    assertThat(fixture.listFiles(".streams").size()).isLessThan(8);

    fixture.restart();
    expected.forEach(
        (stream, state) -> {
          assertThat(fixture.log.readArchivedStream(stream)).isEqualTo(state);
          assertThat(fixture.log.readArchivedStream(stream + 1)).isEmpty();
        });
    assertThat(List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE))
        .allMatch(stream -> fixture.log.readArchivedStream(stream).length == 0);
    for (long after = Ids.NONE; after < expected.lastKey(); ) {
      List<byte[]> page = fixture.log.readArchivedStreams(checkpoint, after, 10_000);
      assertThat(page).hasSizeBetween(1, 1000);
      for (byte[] state : page) {
        after = expected.higherKey(after);
        assertThat(state).isEqualTo(expected.get(after));
      }
    }
    assertThat(fixture.log.readArchivedStreams(checkpoint, expected.lastKey(), 1)).isEmpty();
  }

  @Test
  void damageThatAStartDoesNotReadIsReportedByName() {
    archiveNewStreams(5000);
    String file = fixture.listFiles(".streams").getFirst();
    fixture.disk.flipBit(file, 100, 0);
    fixture.restart();

    assertThat(fixture.inspectDamage()).singleElement().asString().contains(file);
    assertThatThrownBy(() -> fixture.log.readArchivedStream(expected.firstKey()))
        .isInstanceOf(DiskException.class)
        .hasMessageContaining(file);
  }

  @Test
  void truncatedFileRefusesTheStart() {
    archiveNewStreams(5000);
    String file = fixture.listFiles(".streams").getFirst();
    fixture.disk.truncateFile(file, fixture.disk.listFiles().get(file) - 1);

    assertThatThrownBy(fixture::restart)
        .isInstanceOf(DiskException.class)
        .hasMessageContaining(file);
  }

  private long archiveNewStreams(int count) {
    for (int index = 0; index < count; index++) {
      archiveStream(Ids.generate(fixture.random));
    }
    return fixture.writeCheckpoint(new byte[0]);
  }

  private void archiveStream(long stream) {
    expected.put(stream, fixture.createBytes(fixture.random.nextInt(1, 100)));
    fixture.log.archiveStream(stream, expected.get(stream));
  }
}
