package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.membership.OutlierDetector.Priority;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutlierDetectorTest {
  private static final int MEMBER_COUNT = 21;
  private static final long STEP_MICROS = 100 * MILLISECOND;

  private final OutlierDetector detector = new OutlierDetector();
  private Set<Long> failed = Set.of();
  private Set<Long> markedEjected = Set.of();
  private LongUnaryOperator waitMicros = _ -> 0;
  private long now = 100 * SECOND;

  @Test
  void uniformSlowdownEjectsNobody() {
    assertThat(runStep(server -> 2 * SECOND + server * 100 * MILLISECOND)).isEmpty();
    assertThat(detector.isOverloaded()).isTrue();
  }

  @Test
  void onlyTheWorstQuarterIsEjectedAndIsNotReplaced() {
    assertThat(runStep(server -> server < 10 ? (2 + server) * SECOND : 0))
        .containsExactly(4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(runStep(server -> server < 10 ? (12 - server) * SECOND : 0))
        .containsExactly(4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(LongStream.range(0, MEMBER_COUNT).filter(detector::isOutlier)).hasSize(10);
  }

  @Test
  void failedMembersAreEjectedBeyondTheLimit() {
    failed = Set.of(0L, 1L);
    assertThat(runStep(server -> server < 10 ? (2 + server) * SECOND : 0))
        .containsExactly(0L, 1L, 4L, 5L, 6L, 7L, 8L, 9L);
  }

  @Test
  void outlierReplacesAMemberThatHasRecovered() {
    runStep(server -> server < 6 ? SECOND : 0);
    assertThat(runStep(server -> server == 9 ? SECOND : 0)).hasSize(6).contains(9L);
  }

  @Test
  void longWaitEjectsAMemberWhoseLagIsThatOfItsView() {
    waitMicros = server -> (server == 3 ? 40 : 10) * MILLISECOND;
    assertThat(runStep(_ -> 500 * MILLISECOND)).containsExactly(3L);
  }

  @Test
  void waitThatIsShortOrCommonEjectsNobody() {
    waitMicros = server -> server == 3 ? 25 * MILLISECOND : 0;
    assertThat(runStep(_ -> 0)).isEmpty();
    waitMicros = server -> (40 + 4 * server) * MILLISECOND;
    assertThat(runStep(_ -> 0)).isEmpty();
  }

  @Test
  void holdDownGrowsWithEachRepetition() {
    assertThat(Stream.generate(this::measureEjectionSeconds).limit(3))
        .containsExactly(7L, 28L, 32L);
    now += 100 * SECOND;
    assertThat(measureEjectionSeconds()).isEqualTo(7);
  }

  @Test
  void ejectionByAnEarlierLeaderLastsOneHoldDown() {
    markedEjected = Set.of(3L);
    assertThat(runStep(_ -> 0)).containsExactly(3L);
    now += 7 * SECOND;
    assertThat(runStep(_ -> 0)).isEmpty();
  }

  private long measureEjectionSeconds() {
    List<Long> ejected = runStep(server -> server == 0 ? SECOND : 0);
    long start = now;
    while (!ejected.isEmpty()) {
      ejected = runStep(_ -> 0);
    }
    return (now - start) / SECOND;
  }

  private List<Long> runStep(LongUnaryOperator delayMicros) {
    now += STEP_MICROS;
    detector.update(
        LongStream.range(0, MEMBER_COUNT)
            .mapToObj(
                server ->
                    new OutlierDetector.Sample(
                        server,
                        delayMicros.applyAsLong(server),
                        waitMicros.applyAsLong(server),
                        failed.contains(server) ? Priority.FAILED : Priority.IN_SYNC,
                        markedEjected.contains(server)))
            .toList(),
        now);
    return LongStream.range(0, MEMBER_COUNT).filter(detector::isEjected).boxed().toList();
  }
}
