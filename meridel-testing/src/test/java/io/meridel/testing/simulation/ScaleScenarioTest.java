package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.Lane;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Membership and stability at full size. It takes minutes, so it needs -Dmeridel.scale=true. */
@EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
class ScaleScenarioTest {
  private static final int SITE_COUNT = 14;
  private static final long MEASURED_SECONDS = 3;

  @ParameterizedTest
  @ValueSource(ints = {320, 1000})
  void controlTrafficAndConvergenceStayBounded(int serverCount) {
    Settings settings = Settings.createWideArea(SITE_COUNT, serverCount);
    settings.cpuModel = CpuModel.CALIBRATED.withMinCycleInterval(3 * MILLISECOND);
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> servers = simulation.getServers();
    System.out.printf(
        Locale.ROOT,
        "%d servers: started in %d ms%n",
        serverCount,
        simulation.getNowMicros() / MILLISECOND);
    assertThat(simulation.getNowMicros()).as("cold start").isLessThan(15 * SECOND);
    List<SimulatedClient> clients =
        IntStream.rangeClosed(1, SITE_COUNT)
            .mapToObj(site -> scenario.startTraffic(simulation.getSite(site).getFirst(), 10, 1, 0))
            .toList();
    scenario.runFor(2 * SECOND);

    TrafficStatistics statistics = scenario.network.getStatistics();
    statistics.startMeasurement();
    Scenario.Interval interval = scenario.runFor(MEASURED_SECONDS * SECOND);
    LongSummaryStatistics controlRates =
        servers.stream()
            .mapToLong(server -> statistics.getSentBytes(server, Lane.CONTROL) / MEASURED_SECONDS)
            .summaryStatistics();
    System.out.printf(
        Locale.ROOT,
        "control bytes/s of a server: mean %.0f, highest %d%n",
        controlRates.getAverage(),
        controlRates.getMax());
    statistics
        .getTotalsByType()
        .forEach(
            (type, totals) ->
                System.out.printf(
                    Locale.ROOT,
                    "%-16s %,9d frames/s %,11d bytes/s %,10d frontier entries/s%n",
                    type,
                    totals.frameCount / MEASURED_SECONDS,
                    totals.byteCount / MEASURED_SECONDS,
                    totals.frontierEntryCount / MEASURED_SECONDS));

    long entriesPerRound = countStabilityEntriesPerRound(statistics);
    System.out.printf(Locale.ROOT, "stability entries in a round: %d%n", entriesPerRound);

    long sentMicros = simulation.getNowMicros();
    Frontier token = scenario.publishAndWait(clients.getFirst()).getToken();
    simulation.waitUntil(
        "the message is stable everywhere",
        20 * SECOND,
        () -> servers.stream().allMatch(server -> server.getNode().isStable(token)));
    long stableMillis = (simulation.getNowMicros() - sentMicros) / MILLISECOND;
    System.out.printf(
        Locale.ROOT,
        "p99 %d ms, stable everywhere after %d ms%n",
        scenario.computeLatencyMillis(clients, scenario.getSubscribers(servers), interval, 0.99),
        stableMillis);

    List<SimulatedServer> half =
        servers.stream().filter(server -> server.getSiteIndex() < SITE_COUNT / 2).toList();
    Runnable heal = scenario.isolate(half);
    long splitMillis = simulation.waitForOneView(half, 30 * SECOND) / MILLISECOND;
    scenario.runFor(SECOND);
    heal.run();
    long mergeMillis = simulation.waitForOneView(servers, 30 * SECOND) / MILLISECOND;
    System.out.printf(
        Locale.ROOT,
        "new view %d ms after the split, one view %d ms after the heal%n",
        splitMillis,
        mergeMillis);
    scenario.finish();

    scenario.checkLatency(clients, scenario.getSubscribers(servers), interval, 1000);
    assertThat(stableMillis).isLessThan(3000);
    assertThat(mergeMillis).isLessThan(10_000);
    assertThat(controlRates.getMax()).isLessThan(100_000);
    assertThat(entriesPerRound).isLessThan(10_000L * serverCount / 320);
  }

  /** In one round each leader sends its minimum to each other leader. */
  private static long countStabilityEntriesPerRound(TrafficStatistics statistics) {
    Map<String, TrafficStatistics.Totals> totals = statistics.getTotalsByType();
    long entryCount =
        Stream.of("Summary", "Minimum", "Stable")
            .mapToLong(type -> totals.get(type).frontierEntryCount)
            .sum();
    return entryCount * SITE_COUNT * (SITE_COUNT - 1) / totals.get("Minimum").frameCount;
  }
}
