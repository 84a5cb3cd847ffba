package io.meridel.protocol.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.LogFixture;
import io.meridel.wire.Batches;
import org.junit.jupiter.api.Test;

final class QueuedBacklogBudgetTest {
  /** Otherwise a queue of backlog in this server's custody would take the reserve of its log. */
  @Test
  void backlogIsPinnedAndHeldBeforeItIsWritten() {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    Budget budget = new Budget(fixture.log, new SegmentTable());
    long pinnableBytes = budget.getPinnableBytes();

    for (long sequence = 1; fixture.log.getQueuedBacklogBytes() <= pinnableBytes / 2; sequence++) {
      assertThat(budget.canHoldBatch()).isTrue();
      fixture.log.appendBacklog(Batches.of(LogFixture.createBatch(1, sequence, 1, 1_000)), _ -> {});
    }

    assertThat(budget.canHoldBatch()).isFalse();
    assertThat(budget.getPinnableBytes())
        .isEqualTo(pinnableBytes - fixture.log.getQueuedBacklogBytes());
  }
}
