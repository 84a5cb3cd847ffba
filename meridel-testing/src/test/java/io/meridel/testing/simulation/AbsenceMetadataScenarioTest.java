package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.simulation.AbsenceLoad.Sample;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** What a server keeps and does while another is absent, so that nothing becomes stable. */
class AbsenceMetadataScenarioTest {
  @Test
  void messageCountsDoNotGrowWithTheControlRecords() {
    AbsenceLoad load = new AbsenceLoad(2, 4 << 20, 16 << 10);
    load.startDurables(20, 200 * MILLISECOND);
    load.startTraffic(40, 0);

    Sample early = load.runAndSample(20 * SECOND);
    Sample late = load.runAndSample(40 * SECOND);

    assertThat(late.controlRecordCount()).isGreaterThan(2 * early.controlRecordCount());
    assertThat(late.heapBytesByField().get("MessageCounts.uncountedByStream"))
        .isLessThan(early.heapBytesByField().get("MessageCounts.uncountedByStream") * 5 / 4);
    load.finishAbsence();
  }

  @Test
  void cursorRecordsOfAllServersShareOneRate() {
    AbsenceLoad load = new AbsenceLoad(2, 256 << 20, 256 << 10);
    load.startDurables(400, SECOND);
    load.startTraffic(8, 0);

    Sample early = load.runAndSample(4 * SECOND);
    Sample late = load.runAndSample(16 * SECOND);

    assertThat((late.controlRecordCount() - early.controlRecordCount()) / 16).isBetween(25L, 110L);
  }

  @Test
  void offlineSessionsAreExaminedOnlyAsTheHistoryMoves() {
    AbsenceLoad load = new AbsenceLoad(2, 4 << 20, 64 << 10);
    load.addOfflineSessions(20);
    load.startTraffic(200, 4000);
    load.runAndSample(3 * SECOND);
    load.stopLoad();

    Sample early = load.runAndSample(3 * SECOND);
    Sample late = load.runAndSample(10 * SECOND);

    assertThat(early.sessionReadCount()).isGreaterThanOrEqualTo(20);
    assertThat(late.sessionReadCount()).isEqualTo(early.sessionReadCount());
  }

  /** Prints the observer's state after 1, 10 and 100 periods, and the fields that grew most. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void absentServerCatchesUpAfterAHundredPeriods() {
    AbsenceLoad load =
        new AbsenceLoad(
            3,
            Long.getLong("meridel.budget-mib", 32) << 20,
            Integer.getInteger("meridel.segment-kib", 16) << 10);
    load.addOfflineSessions(Integer.getInteger("meridel.sessions", 200));
    load.startDurables(Integer.getInteger("meridel.durables", 200), 5 * SECOND);
    load.startTraffic(
        Integer.getInteger("meridel.rate", 70), Integer.getInteger("meridel.payload", 1000));
    if (Boolean.parseBoolean(System.getProperty("meridel.flapping", "true"))) {
      load.startFlapping();
    }
    load.startRestarts(Long.getLong("meridel.restart-seconds", 30) * SECOND);
    long periodMicros = Long.getLong("meridel.period-seconds", 6) * SECOND;

    Map<String, Long> previousHeap = Map.of();
    for (int periodCount : new int[] {1, 9, 40, 50}) {
      Sample sample = load.runAndSample(periodCount * periodMicros);
      Map<String, Long> growth = new HashMap<>(sample.heapBytesByField());
      previousHeap.forEach((field, bytes) -> growth.merge(field, -bytes, Long::sum));
      previousHeap = sample.heapBytesByField();
      System.out.printf(
          Locale.ROOT,
          "%s heapBytes=%d%n  growth: %s%n",
          sample.toString().replaceFirst(" heapBytesByField.*", ""),
          previousHeap.values().stream().mapToLong(Long::longValue).sum(),
          growth.entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(16)
              .toList());
    }
    System.out.printf(Locale.ROOT, "caught up in %d ms%n", load.finishAbsence());
  }
}
