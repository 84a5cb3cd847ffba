package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Batch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leftovers of a torn write that random power failures rarely produce. */
final class TornTailTest {
  private static final String SEGMENT = FileNames.formatSegment(1, 0);

  private final LogFixture fixture = new LogFixture(1);

  @BeforeEach
  void startLog() {
    fixture.start();
  }

  @Test
  void tornRecordsDoNotReturnAfterLaterAppends() {
    for (long sequence = 1; sequence <= 3; sequence++) {
      fixture.log.appendBatch(LogFixture.createBatch(1, sequence, 1, 1_000));
    }
    long offset = fixture.log.findBatch(1, 1).offset();
    stopBeforeEndRecord();
    fixture.disk.flipBit(SEGMENT, offset + 500, 0);
    fixture.start();
    assertThat(fixture.replayedBatches).isEmpty();

    // The same size, so that the second torn record would follow it without a gap.
    Batch replacement = LogFixture.createBatch(2, 1, 1, 1_000);
    fixture.log.appendBatch(replacement);
    stopBeforeEndRecord();
    fixture.start();

    assertThat(fixture.replayedBatches).containsExactly(replacement.header());
  }

  @Test
  void anOlderBatchUnderANewRecordHeaderIsNotReplayed() {
    fixture.log.appendBatch(LogFixture.createBatch(1, 1, 1, 1_000));
    long offset = fixture.log.findBatch(1, 1).offset();
    stopBeforeEndRecord();
    try (Disk.Output output = fixture.disk.open(SEGMENT)) {
      output.write(offset, LogFixture.createBatch(2, 1, 1, 1_000).bytes().getView());
    }
    fixture.start();

    assertThat(fixture.replayedBatches).isEmpty();
    assertThat(fixture.damagedRanges).isEmpty();
  }

  /** Leaves one group on disk and no record that says that it was synced. */
  private void stopBeforeEndRecord() {
    fixture.log.commit();
    fixture.runUntil(() -> fixture.log.getDurablePosition() == fixture.log.getAppendedPosition());
    fixture.disk.killProcess();
  }
}
