package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Rule;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 1 sends its backlog to the other sites, over links of 2 MB/s and an 80 ms round trip. */
class BacklogScenarioTest {
  private static final long CAPACITY = 2_000_000;
  private static final int PAYLOAD_BYTES = 2000;
  private static final int BACKLOG_SECONDS = 12;

  /** The link's limit, and 2 s to find the healed link and open connections. */
  private static final double MAX_SECONDS = 1.1 * BACKLOG_SECONDS + 2;

  @Test
  @Tag("long")
  void backlogAvoidsNarrowLink() {
    // Noticing the narrow link takes 3 s.
    assertThat(measureNarrowLinkSeconds(Set.of())).isLessThan(MAX_SECONDS + 3);
    assertThat(measureNarrowLinkSeconds(Set.of(Rule.BACKLOG_AVOIDS_NARROW_LINK)))
        .isGreaterThan(2 * MAX_SECONDS);
  }

  @Test
  void stragglerDoesNotPaceItsView() {
    assertThat(2 * measureStragglerSeconds(Set.of()))
        .isLessThan(measureStragglerSeconds(Set.of(Rule.STRAGGLER_LEAVES_VIEW)));
  }

  @Test
  void streamsOfOneBacklogAdvanceTogether() {
    assertThat(2 * measurePeakHeldCount(Set.of()))
        .isLessThan(measurePeakHeldCount(Set.of(Rule.STREAMS_ADVANCE_TOGETHER)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site2-1", "site2-2"})
  @Tag("long")
  void serverThatIsMostlyPausedCarriesNoBacklog(String name) {
    Merge merge = new Merge(createSettings(2, Set.of()));
    SimulatedServer paused = merge.scenario.getServer(name);
    merge.simulation.repeat(
        () -> 100 * MILLISECOND, () -> merge.simulation.schedule(80 * MILLISECOND, paused.pause()));
    merge.scenario.runFor(2 * SECOND);

    assertThat(merge.measureSeconds(List.of(paused))).isLessThan(MAX_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site2-1", "site2-2"})
  @Tag("long")
  void serverThatStarvesDuringMergeLosesItsChildren(String name) {
    Merge merge = new Merge(createSettings(2, Set.of()));
    SimulatedServer starved = merge.scenario.getServer(name);
    merge.simulation.schedule(
        2 * SECOND,
        () ->
            merge.simulation.repeat(
                () -> 250 * MILLISECOND,
                () -> merge.simulation.schedule(240 * MILLISECOND, starved.pause())));

    assertThat(merge.measureSeconds(List.of(starved))).isLessThan(MAX_SECONDS);
  }

  /** Each batch fills the link's queue by itself, which shrinks the window far below one batch. */
  @Test
  void batchesLargerThanTheWindowStillFillTheLink() {
    Settings settings = createSettings(2, Set.of());
    settings.bytesPerSecond = CAPACITY / 4;
    Scenario scenario = new Scenario(settings);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 5, 1, 250_000);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    long limitMicros = client.getMessages().size() * 250_000L * SECOND / settings.bytesPerSecond;

    heal.run();

    long healedMicros = scenario.simulation.getNowMicros();
    scenario.waitForDelivery(
        client.getMessages().getLast(), scenario.simulation.getServers(), 120 * SECOND);
    assertThat(scenario.simulation.getNowMicros() - healedMicros).isLessThan(limitMicros * 3 / 2);
  }

  /** Streams take turns by their timestamps, and the busiest one's are hours off. */
  @ParameterizedTest
  @ValueSource(ints = {-3, 3})
  void wrongSequencerClockDoesNotSlowMerge(int offsetHours) {
    Settings settings = createSettings(2, Set.of());
    settings.streamPerServer = true;
    Scenario scenario = new Scenario(settings);
    scenario.getServer("site1-1").jumpWallClock(Duration.ofHours(offsetHours).toMillis());
    assertThat(new Merge(scenario).measureSeconds(List.of())).isLessThan(MAX_SECONDS);
  }

  private static double measureNarrowLinkSeconds(Set<Rule> disabledRules) {
    Merge merge = new Merge(createSettings(3, disabledRules));
    merge.scenario.network.setCapacity(
        merge.scenario.getServer("site1-1"), merge.scenario.getServer("site3-1"), CAPACITY / 4);
    return merge.measureSeconds(List.of());
  }

  private static double measureStragglerSeconds(Set<Rule> disabledRules) {
    Settings settings = createSettings(2, disabledRules);
    settings.bytesPerSecond = 20 * CAPACITY;
    Merge merge = new Merge(settings);
    SimulatedServer straggler = merge.scenario.getServer("site2-2");
    straggler.slowDisk(400 * MILLISECOND);
    merge.scenario.runFor(2 * SECOND);
    return merge.measureSeconds(List.of(straggler));
  }

  private static long measurePeakHeldCount(Set<Rule> disabledRules) {
    Settings settings = createSettings(2, disabledRules);
    settings.streamPerServer = true;
    Merge merge = new Merge(settings);
    SimulatedServer receiver = merge.scenario.getServer("site2-1");
    long[] peakCount = {0};
    merge.simulation.repeat(
        () -> 100 * MILLISECOND,
        () -> peakCount[0] = Math.max(peakCount[0], receiver.getStatus().heldCount()));
    merge.measureSeconds(List.of());
    return peakCount[0];
  }

  private static Settings createSettings(int siteCount, Set<Rule> disabledRules) {
    Settings settings = Settings.createUniform(siteCount, 3);
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.bytesPerSecond = CAPACITY;
    settings.disabledRules = disabledRules;
    return settings;
  }

  /** A cut with a finished backlog, of which one server's client sent 70%. */
  private static final class Merge {
    final Scenario scenario;
    final Simulation simulation;
    private final Runnable heal;
    private final List<SimulatedClient> clients;

    Merge(Settings settings) {
      this(new Scenario(settings));
    }

    Merge(Scenario scenario) {
      this.scenario = scenario;
      simulation = scenario.simulation;
      heal = scenario.isolate(simulation.getSite(1));
      clients =
          List.of(
              scenario.startTraffic(scenario.getServer("site1-1"), 70, 10, PAYLOAD_BYTES),
              scenario.startTraffic(scenario.getServer("site1-2"), 15, 10, PAYLOAD_BYTES),
              scenario.startTraffic(scenario.getServer("site1-3"), 15, 10, PAYLOAD_BYTES));
      scenario.runFor(BACKLOG_SECONDS * SECOND);
      scenario.stopTraffic();
      scenario.runFor(SECOND);
    }

    /**
     * Heals the cut, and returns the time until all servers but {@code ignored} have the backlog.
     */
    double measureSeconds(List<SimulatedServer> ignored) {
      heal.run();
      long healedMicros = simulation.getNowMicros();
      for (SimulatedClient client : clients) {
        scenario.waitForDelivery(
            client.getMessages().getLast(), simulation.getServersExcept(ignored), 120 * SECOND);
      }
      return (simulation.getNowMicros() - healedMicros) / 1e6;
    }
  }
}
