package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.ProducerId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The files stay within the budget if appends stay within {@link Log#getAppendableBytes}. */
final class LogBudgetTest {
  private static final int MARKS_PER_RUN = 2000;
  private static final int BODY_BYTES = 2000;

  private final LogFixture fixture = new LogFixture(1);

  @Test
  void mergeOfMarkRunsFitsIntoFullLog() {
    fixture.start();
    Log log = fixture.log;
    for (int run = 0; run < 2; run++) {
      setMarks(run);
      fixture.writeCheckpoint(new byte[1]);
    }
    setMarks(2);
    for (long sequence = 1; log.getAppendableBytes() > 2 * BODY_BYTES; sequence++) {
      log.appendBatch(LogFixture.createBatch(1, sequence, 1, BODY_BYTES));
      fixture.drainEvents();
    }

    fixture.writeCheckpoint(new byte[1]);

    assertThat(fixture.listFiles(".marks")).hasSize(3);
    fixture.runUntil(
        () -> {
          assertThat(fixture.disk.getUsedBytes()).isLessThanOrEqualTo(log.getBudgetBytes());
          return fixture.listFiles(".marks").size() == 1;
        });
  }

  @Test
  void checkpointWaitsForDeletionOfFreeFilesThatOccupyItsSpace() {
    fixture.start();
    Log log = fixture.log;
    for (long sequence = 1; log.getAppendableBytes() > 2 * BODY_BYTES; sequence++) {
      log.appendBatch(LogFixture.createBatch(1, sequence, 1, BODY_BYTES));
      fixture.drainEvents();
    }
    fixture.writeCheckpoint(new byte[1]);
    log.listSegments().stream()
        .limit(20)
        .forEach(segment -> log.compactSegment(segment.id(), _ -> false, _ -> {}));
    fixture.drainEvents();
    List<Long> ids = new ArrayList<>();

    log.writeCheckpoint(() -> new byte[8 * LogFixture.SEGMENT_BYTES], ids::add);

    fixture.runUntil(
        () -> {
          assertThat(fixture.disk.getUsedBytes()).isLessThanOrEqualTo(log.getBudgetBytes());
          return !ids.isEmpty();
        });
  }

  private void setMarks(int run) {
    for (int index = 1; index <= MARKS_PER_RUN; index++) {
      fixture.log.setProducerMark(new ProducerId(run + 1, index), 1);
    }
  }
}
