package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The traffic of a hot site must not pass through one server. */
class StripingScenarioTest {
  @Test
  @Tag("long")
  void hotSiteUsesSeveralSequencersAndGateways() {
    Settings settings = Settings.createUniform(2, 6);
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    // 36 MB/s in all, and each server stays below the rate at which it sequences for itself.
    simulation.getSite(1).forEach(server -> scenario.startTraffic(server, 30, 1, 200_000));

    scenario.runFor(3 * SECOND);

    assertThat(countRole(simulation.getSite(1), "sequencer")).isGreaterThan(1);
    assertThat(countRole(simulation.getSite(2), "gateway")).isGreaterThan(1);

    assertThat(FinalChecks.findViewDisagreement(simulation.getServers())).isNull();
    scenario.finish();
  }

  @Test
  void hotServerSpreadsItsProducersOverStreamsAndKeepsTheirOrder() {
    Settings settings = Settings.createUniform(2, 2);
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    List<SimulatedClient> clients =
        Stream.generate(() -> scenario.startTraffic(server, 100, 1, 200_000)).limit(2).toList();

    scenario.runFor(3 * SECOND / 2);
    assertThat(countStreams(scenario, clients)).isEqualTo(2);
    scenario.stopTraffic();
    scenario.runFor(3 * SECOND);
    assertThat(countStreams(scenario, clients)).isEqualTo(1);
    scenario.finish();
  }

  /** Counts the streams that grow when each of {@code clients} publishes a message. */
  private static int countStreams(Scenario scenario, List<SimulatedClient> clients) {
    clients.forEach(scenario::publishAndWait);
    Frontier before = scenario.publishAndWait(clients.getFirst()).getToken();
    clients.forEach(scenario::publishAndWait);
    return scenario.publishAndWait(clients.getFirst()).getToken().subtract(before).size();
  }

  private static long countRole(List<SimulatedServer> servers, String role) {
    return servers.stream().filter(server -> server.getStatus().roles().contains(role)).count();
  }
}
