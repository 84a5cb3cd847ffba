package io.meridel.core.replication;

import static io.meridel.core.link.Links.TICK_INTERVAL;
import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.runtime.SyncDelay;
import java.util.ArrayDeque;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The step response with one stream of 1 KiB messages, and a disk that writes at a fixed rate. */
final class BacklogCreditPoolTest {
  private static final long SLOW_SYNC_MICROS = 100 * MILLISECOND;
  private static final long INITIAL_BACKLOG_COUNT = 2_000_000;
  private static final long STEP_MICROS = MILLISECOND;

  private final SyncDelay syncDelay = new SyncDelay();
  private final BacklogCreditPool pool = new BacklogCreditPool(syncDelay);

  /** The bytes that the parent may have sent, for each step of the round trip. */
  private final ArrayDeque<Double> creditedPositions = new ArrayDeque<>();

  private long now;
  private double appendedBytes;
  private double durableBytes;

  private record Response(double utilization, double maxDelayMillis) {}

  @ParameterizedTest
  @CsvSource({"1500, 2", "1500, 80", "200, 2", "200, 80"})
  void followsDiskThatSlowsAndRecovers(double megabytesPerSecond, long roundTripMillis) {
    double capacity = megabytesPerSecond * 1e6;
    runTicks(MILLISECOND, false, 0);

    assertThat(runSeconds(1, capacity, roundTripMillis).maxDelayMillis()).isLessThan(200);
    assertThat(runSeconds(1, capacity, roundTripMillis).utilization()).isGreaterThan(0.95);
    Response steady = runSeconds(10, capacity, roundTripMillis);
    assertThat(steady.utilization()).isGreaterThan(0.95);
    assertThat(steady.maxDelayMillis()).isLessThan(40);

    assertThat(runSeconds(2, capacity / 2, roundTripMillis).maxDelayMillis()).isLessThan(150);
    assertThat(runSeconds(2, capacity / 2, roundTripMillis).maxDelayMillis()).isLessThan(40);
    runSeconds(2, capacity, roundTripMillis);
    assertThat(runSeconds(2, capacity, roundTripMillis).utilization()).isGreaterThan(0.95);
  }

  @Test
  void gainsOnAStreamThatOutgrowsTheMinimumWindow() {
    assertThat(computeRemainingCount(200_000)).isLessThan(INITIAL_BACKLOG_COUNT * 3 / 4);
  }

  @Test
  void keepsTheMinimumWindowWhileThatGainsOnTheStream() {
    assertThat(computeRemainingCount(5_000)).isLessThan(INITIAL_BACKLOG_COUNT);
    assertThat(pool.computeBytes(0)).isEqualTo(1 << 20);
  }

  @Test
  void unusedWindowDoesNotGrow() {
    runTicks(MILLISECOND, false, 0);

    assertThat(pool.computeBytes(0)).isEqualTo(4 << 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 64", "1, 30, 1", "100, 120, 64", "100, 160, 1"})
  void windowFollowsDelayAboveThatOfLiveTraffic(
      long liveMillis, long backlogMillis, long expectedMebibytes) {
    runTicks(liveMillis * MILLISECOND, false, 0);
    runTicks(backlogMillis * MILLISECOND, true, 32 << 20);

    assertThat(pool.computeBytes(0)).isEqualTo(expectedMebibytes << 20);
  }

  private Response runSeconds(int seconds, double bytesPerSecond, long roundTripMillis) {
    double startBytes = durableBytes;
    double maxDelaySeconds = 0;
    long roundTrip = roundTripMillis * MILLISECOND;
    for (long end = now + seconds * SECOND; now < end; now += STEP_MICROS) {
      creditedPositions.add(durableBytes + pool.computeBytes(roundTrip));
      if (creditedPositions.size() > roundTripMillis) {
        appendedBytes = Math.max(appendedBytes, creditedPositions.remove());
      }
      double delaySeconds = (appendedBytes - durableBytes) / bytesPerSecond;
      maxDelaySeconds = Math.max(maxDelaySeconds, delaySeconds);
      durableBytes = Math.min(appendedBytes, durableBytes + bytesPerSecond * STEP_MICROS / SECOND);
      if (now % TICK_INTERVAL == 0) {
        syncDelay.recordSample((long) (delaySeconds * SECOND));
        pool.tick(now, true, (long) appendedBytes, roundTrip);
      }
    }
    return new Response(
        (durableBytes - startBytes) / bytesPerSecond / seconds, 1000 * maxDelaySeconds);
  }

  private void runTicks(long delay, boolean receivingBacklog, long bytesPerTick) {
    for (int tick = 0; tick < 500; tick++) {
      syncDelay.recordSample(delay);
      pool.tick(now, receivingBacklog, tick * bytesPerTick, 0);
      now += TICK_INTERVAL;
    }
  }

  /** Transfers one window for each sync during 30 s. */
  private long computeRemainingCount(long growthPerSecond) {
    long known = INITIAL_BACKLOG_COUNT;
    long received = 0;
    for (; now < 30 * SECOND; now += SLOW_SYNC_MICROS) {
      syncDelay.recordSample(SLOW_SYNC_MICROS);
      pool.tick(now, true, 0, 0);
      known += growthPerSecond * SLOW_SYNC_MICROS / SECOND;
      received += pool.computeBytes(0) >> 10;
      pool.sampleProgress(now, Map.of(1L, new BacklogCreditPool.Progress(known, received)));
    }
    return known - received;
  }
}
