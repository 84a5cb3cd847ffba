package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes and frames that replication costs. */
class RoutingLoadScenarioTest {
  /** Two sites have 23 servers and twelve have 2. The first site sends half of all bytes. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void noServerSendsMuchMoreThanItReceives(int hotStreamCount) {
    List<Integer> siteSizes = new ArrayList<>(List.of(23, 23));
    siteSizes.addAll(Collections.nCopies(12, 2));
    Settings settings = new Settings(siteSizes);
    settings.streamPerServer = true;
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    int payloadBytes = 6000;
    for (int site = 2; site <= siteSizes.size(); site++) {
      scenario.startTraffic(simulation.getSite(site).getFirst(), 5, 1, payloadBytes);
    }
    for (SimulatedServer server : simulation.getSite(1).subList(0, hotStreamCount)) {
      scenario.startTraffic(server, 5, 1, 13 * payloadBytes / hotStreamCount);
    }
    scenario.runFor(SECOND);
    TrafficStatistics statistics = scenario.network.getStatistics();
    statistics.startMeasurement();
    scenario.runFor(SECOND);

    long maxSentBytes =
        simulation.getServers().stream()
            .mapToLong(server -> statistics.getSentBytes(server, Lane.LIVE))
            .max()
            .orElseThrow();
    double ratio = maxSentBytes / (5.0 * 26 * payloadBytes);
    System.out.printf(
        Locale.ROOT,
        "%d hot streams: a server sends up to %.2f times the payload%n",
        hotStreamCount,
        ratio);
    assertThat(ratio).isBetween(1.0, 1.5);
  }

  @Test
  void batchCostsEachServerLittleMoreThanOneControlFrame() {
    Scenario scenario = new Scenario(3, 12);
    startTrafficInEachSite(scenario, 3, 100);
    scenario.runFor(SECOND);
    scenario.network.getStatistics().startMeasurement();
    scenario.runFor(SECOND);

    assertThat(
            (double) countFrames(scenario, "Offer", "Credit") / countFrames(scenario, "Transfer"))
        .isLessThan(1.3);
  }

  /** The delay grows too slowly to fail a link, and ends at three times the rule's timeout. */
  @Test
  void uniformDelayMovesNoFetchAndStartsNoSearch() {
    Scenario scenario = new Scenario(4, 3);
    startTrafficInEachSite(scenario, 4, 25);
    long startMicros = scenario.runFor(2 * SECOND).endMicros();
    scenario.network.getStatistics().startMeasurement();
    scenario.network.setPathDelay(
        (source, target) ->
            source.getSiteIndex() == target.getSiteIndex()
                ? 0
                : (scenario.simulation.getNowMicros() - startMicros) / 10);
    scenario.runFor(4 * SECOND);

    assertThat(countFrames(scenario, "Fetch", "Locate", "Resend")).isZero();
    scenario.network.setPathDelay((source, target) -> 0);
    scenario.finish();
  }

  private static void startTrafficInEachSite(Scenario scenario, int siteCount, int rate) {
    for (int site = 1; site <= siteCount; site++) {
      scenario.startTraffic(scenario.simulation.getSite(site).getFirst(), rate, 1, 0);
    }
  }

  private static long countFrames(Scenario scenario, String... types) {
    Map<String, TrafficStatistics.Totals> totals =
        scenario.network.getStatistics().getTotalsByType();
    return Stream.of(types)
        .filter(totals::containsKey)
        .mapToLong(type -> totals.get(type).frameCount)
        .sum();
  }
}
