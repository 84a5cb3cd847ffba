package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The traffic of a hot site must not pass through one server. */
class StripingScenarioTest {
  @Test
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

  private static long countRole(List<SimulatedServer> servers, String role) {
    return servers.stream().filter(server -> server.getStatus().roles().contains(role)).count();
  }
}
