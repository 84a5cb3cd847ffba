package io.meridel.server.disk;

import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.Disk;
import org.junit.jupiter.api.Test;

class CommitTimerTest {
  @Test
  void syncAcrossALongProcessPauseCountsForOnlyThreeSeconds() {
    CommitTimer timer = new CommitTimer();

    timer.startTask(Disk.Queue.SYNC, 0);
    timer.finishTask(Disk.Queue.SYNC, 60 * SECOND);

    assertThat(timer.measureMicros(62 * SECOND)).isEqualTo(60 * SECOND);
    assertThat(timer.measureMicros(63 * SECOND)).isZero();
  }
}
