package io.meridel.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomRunTest {
  private static final int QUICK_SEED_COUNT = 200;

  @Test
  void quickSeedsPassAndCoverTheProtocol() {
    Counters totals = new Counters();
    List<Counters> results =
        LongStream.rangeClosed(1, QUICK_SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runPassingSeed(seed, RandomRun.Mix.BASIC))
            .toList();
    results.forEach(totals::addAll);
    assertThat(
            List.of(
                "journal Abandoned",
                "views compared",
                "transitions with other servers",
                "restarts in an open round",
                "side streams",
                "messages stored as held",
                "messages refused",
                "faults in mid-flush",
                "subscriber moves in mid-batch",
                "producer restarts",
                "stalls resumed",
                "stalls lost",
                "recoveries"))
        .allMatch(name -> totals.get(name) > 0);
    assertThat(totals.get("message copies encoded")).isGreaterThan(totals.get("messages stored"));
  }

  @Test
  void consumerSeedsPassAndCoverTheGroup() {
    Counters totals = new Counters();
    LongStream.rangeClosed(1, 4)
        .parallel()
        .mapToObj(seed -> runPassingSeed(seed, RandomRun.Mix.CONSUMERS))
        .toList()
        .forEach(totals::addAll);
    assertThat(List.of("fault kill_consumer", "fault hang_consumer", "messages processed again"))
        .allMatch(name -> totals.get(name) > 0);
  }

  @Test
  void outboxSeedsPassAndCoverTheRelay() {
    Counters totals = new Counters();
    LongStream.rangeClosed(1, 12)
        .parallel()
        .mapToObj(seed -> runPassingSeed(seed, RandomRun.Mix.OUTBOX))
        .toList()
        .forEach(totals::addAll);
    assertThat(
            List.of(
                "outbox clones",
                "outbox restores",
                "outbox repetitions",
                "outbox crashes",
                "outbox discards",
                "outbox relays replaced",
                "outbox store errors",
                "outbox messages stored as held"))
        .allMatch(name -> totals.get(name) > 0);
  }

  @Test
  void upgradeSeedsPassAndCoverTheFinalization() {
    Counters totals = new Counters();
    LongStream.rangeClosed(1, 6)
        .parallel()
        .mapToObj(seed -> runPassingSeed(seed, RandomRun.Mix.UPGRADE))
        .toList()
        .forEach(totals::addAll);
    assertThat(List.of("installations of the old release", "operator the"))
        .allMatch(name -> totals.get(name) > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sameSeedGivesSameRun(long seed) {
    assertThat(computeFingerprint(seed))
        .isEqualTo(computeFingerprint(seed))
        .isNotEqualTo(computeFingerprint(seed + 1));
  }

  private static Counters runPassingSeed(long seed, RandomRun.Mix mix) {
    RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF, mix);
    assertThat(run.execute()).as(run.getReplayCommand()).isNull();
    return run.getSimulation().getCounters();
  }

  private static List<Object> computeFingerprint(long seed) {
    RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF);
    String outcome = String.valueOf(run.execute());
    Simulation simulation = run.getSimulation();
    return List.of(
        outcome,
        simulation.getNetwork().getStatistics().getDigest(),
        simulation.getCounters().toSortedMap(),
        simulation.formatStatuses());
  }
}
