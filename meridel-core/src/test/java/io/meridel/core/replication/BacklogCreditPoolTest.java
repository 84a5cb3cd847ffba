package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.runtime.SyncDelay;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One backlog stream of 1 KiB messages, on a disk whose syncs always take 100 ms. */
final class BacklogCreditPoolTest {
  private static final long SYNC_DELAY = 100 * MILLISECOND;
  private static final long INITIAL_BACKLOG_COUNT = 2_000_000;

  private final SyncDelay syncDelay = new SyncDelay();
  private final BacklogCreditPool window = new BacklogCreditPool(syncDelay);

  @Test
  void gainsOnAStreamThatOutgrowsTheMinimumWindow() {
    assertThat(computeRemainingCount(200_000)).isLessThan(INITIAL_BACKLOG_COUNT * 3 / 4);
  }

  @Test
  void keepsTheMinimumWindowWhileThatGainsOnTheStream() {
    assertThat(computeRemainingCount(5_000)).isLessThan(INITIAL_BACKLOG_COUNT);
    assertThat(window.computeBytes(0)).isEqualTo(1 << 20);
  }

  @Test
  void unusedWindowDoesNotGrow() {
    runTicks(MILLISECOND, false, 0);

    assertThat(window.computeBytes(0)).isEqualTo(4 << 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 64", "1, 30, 1", "100, 120, 64", "100, 160, 1"})
  void windowFollowsDelayAboveThatOfLiveTraffic(
      long liveMillis, long backlogMillis, long expectedMebibytes) {
    runTicks(liveMillis * MILLISECOND, false, 0);
    runTicks(backlogMillis * MILLISECOND, true, 32 << 20);

    assertThat(window.computeBytes(0)).isEqualTo(expectedMebibytes << 20);
  }

  private void runTicks(long delay, boolean receivingBacklog, long bytesPerTick) {
    for (int tick = 0; tick < 500; tick++) {
      syncDelay.recordSample(delay);
      window.tick(receivingBacklog, tick * bytesPerTick);
    }
  }

  /** Transfers one window for each sync during 30 s. */
  private long computeRemainingCount(long growthPerSecond) {
    long known = INITIAL_BACKLOG_COUNT;
    long received = 0;
    for (long now = 0; now < 30 * SECOND; now += SYNC_DELAY) {
      syncDelay.recordSample(SYNC_DELAY);
      window.tick(true, 0);
      known += growthPerSecond * SYNC_DELAY / SECOND;
      received += window.computeBytes(0) >> 10;
      window.sampleProgress(now, Map.of(1L, new BacklogCreditPool.Progress(known, received)));
    }
    return known - received;
  }
}
