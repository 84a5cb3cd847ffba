package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.roster.Roster;
import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes and frames that replication costs. */
class RoutingLoadScenarioTest {
  private static final int PAYLOAD_BYTES = 6000;
  private static final int MESSAGE_RATE = 5;

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  @Tag("long")
  void noServerSendsMuchMoreThanItReceives(int hotStreamCount) {
    assertThat(measureSendRatio("23 23 2 2 2 2 2 2 2 2 2 2 2 2", hotStreamCount))
        .isBetween(1.0, 1.5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "23 23 2 2 2 2 2 2 2 2 2 2 2 2",
        "23 5 5 5 5 5 5 5 5 5 5 5 5 5",
        "23 40 12 12 8 8 6 5 5 4 3 3 2 2",
        "23 23 23 23 23 23 23 23 23 23 23 23 23 23"
      })
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void sendRatioIsBoundedForAnySiteSizes(String siteSizes) {
    // An interior server sends a stream twice, which is already 1 for a stream of half of all
    // bytes.
    assertThat(measureSendRatio(siteSizes, 1)).isBetween(1.0, 1.6);
    for (int hotStreamCount : List.of(5, 10)) {
      assertThat(measureSendRatio(siteSizes, hotStreamCount)).isBetween(1.0, 1.5);
    }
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

  @Test
  void transfersOfManyStreamsReplaceOffersInsideASite() {
    Scenario scenario = new Scenario(new Settings(List.of(8, 1, 1, 1, 1, 1, 1, 1, 1, 1)));
    List<SimulatedServer> largeSite = scenario.simulation.getSite(1);
    List<SimulatedClient> clients =
        scenario.startTraffic(scenario.simulation.getServersExcept(largeSite), 50);
    scenario.runFor(2 * SECOND);
    Map<Class<?>, Integer> frameCounts = new HashMap<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) ->
            frameCounts.merge(
                frame.getClass(), largeSite.contains(receiver) ? 1 : 0, Integer::sum));
    Scenario.Interval interval = scenario.runFor(SECOND);
    // No later transfer carries the sync of each stream's last batch.
    scenario.stopTraffic();
    scenario.runFor(SECOND / 2);

    assertThat(4 * frameCounts.get(ReplicationFrame.Offer.class))
        .isLessThan(frameCounts.get(ReplicationFrame.Transfer.class));
    assertThat(
            scenario.computeLatencyMillis(clients, scenario.getSubscribers(largeSite), interval, 1))
        .isLessThan(200);
    scenario.finish();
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

  /**
   * Returns the highest ratio of a server's sent bytes to the payload. The first of 14 sites sends
   * half of all bytes. The clients use the servers that a site selects as its sequencers.
   */
  private static double measureSendRatio(String siteSizes, int hotStreamCount) {
    Settings settings =
        new Settings(Stream.of(siteSizes.split(" ")).map(Integer::valueOf).toList());
    settings.streamPerServer = true;
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    for (int site = 14; site >= 1; site--) {
      int payloadBytes = site == 1 ? 13 * PAYLOAD_BYTES / hotStreamCount : PAYLOAD_BYTES;
      simulation.getSite(site).stream()
          .sorted(
              Comparator.comparingLong(
                  server -> Roster.computeSequencerOrder(server.getInfo().computeId())))
          .limit(site == 1 ? hotStreamCount : 1)
          .forEach(server -> scenario.startTraffic(server, MESSAGE_RATE, 1, payloadBytes));
    }
    // A gateway fetches from its counterpart too, for 1.5 s after the link to its source opens.
    scenario.runFor(2 * SECOND);
    TrafficStatistics statistics = scenario.network.getStatistics();
    statistics.startMeasurement();
    scenario.runFor(SECOND);

    long maxSentBytes =
        simulation.getServers().stream()
            .mapToLong(server -> statistics.getSentBytes(server, Lane.LIVE))
            .max()
            .orElseThrow();
    double ratio = maxSentBytes / (26.0 * MESSAGE_RATE * PAYLOAD_BYTES);
    System.out.printf(
        Locale.ROOT,
        "sites of %s, %d hot streams: a server sends up to %.2f times the payload%n",
        siteSizes,
        hotStreamCount,
        ratio);
    return ratio;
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
