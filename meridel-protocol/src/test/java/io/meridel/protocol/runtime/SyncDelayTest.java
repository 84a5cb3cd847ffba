package io.meridel.protocol.runtime;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SyncDelayTest {
  private final SyncDelay delay = new SyncDelay();

  @Test
  void targetFollowsASlowerAndAFasterDiskWithoutOvershoot() {
    assertThat(runTicks(400, 5, false)).isEqualTo(20);
    assertThat(runTicks(50, 100, false)).isBetween(40L, 139L);
    assertThat(runTicks(400, 100, false)).isBetween(139L, 140L);
    assertThat(delay.isAboveTarget()).isFalse();
    assertThat(runTicks(400, 5, false)).isEqualTo(20);
  }

  @Test
  void delayDuringBacklogIsExcessAndLeavesTheTarget() {
    runTicks(400, 5, false);
    runTicks(3, 100, true);
    assertThat(delay.computeExcess()).isZero();
    assertThat(runTicks(400, 100, true)).isEqualTo(20);
    assertThat(delay.computeExcess()).isBetween(79 * MILLISECOND, 80 * MILLISECOND);
    runTicks(1, 5, true);
    assertThat(delay.computeExcess()).isZero();
  }

  @Test
  void oneStallHardlyRaisesTheTarget() {
    runTicks(400, 5, false);
    assertThat(runTicks(1, 10_000, false)).isEqualTo(20);
  }

  /** Returns the target in milliseconds. */
  private long runTicks(int count, long syncMillis, boolean backlog) {
    for (int index = 0; index < count; index++) {
      if (backlog) {
        delay.markBacklog();
      }
      delay.recordSample(syncMillis * MILLISECOND);
    }
    return delay.computeTarget() / MILLISECOND;
  }
}
