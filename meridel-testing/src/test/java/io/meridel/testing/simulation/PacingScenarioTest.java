package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Pacing keeps a merge from stalling the traffic between servers that stayed connected. */
class PacingScenarioTest {
  @Test
  void liveLatencyStaysLowOnlyWithPacing() {
    assertThat(measureLiveLatencyMillis(true)).isLessThan(1000);
    assertThat(measureLiveLatencyMillis(false)).isGreaterThan(1000);
  }

  /** Site 2 gets the backlog of site 3 only through site 1, over a link that live traffic loads. */
  private static long measureLiveLatencyMillis(boolean pacedMerges) {
    Settings settings = Settings.createUniform(3, 2);
    settings.pacedMerges = pacedMerges;
    settings.bytesPerSecond = 2_000_000;
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(3));
    scenario.startTraffic(scenario.getServer("site3-1"), 100, 10, 2000);
    scenario.runFor(8 * SECOND);
    scenario.stopTraffic();
    List<SimulatedServer> connected = simulation.getServersExcept(simulation.getSite(3));
    List<SimulatedClient> live = scenario.startTraffic(connected, 20);
    scenario.startTraffic(connected.getFirst(), 60, 10, 2000);
    scenario.network.cut(simulation.getSite(2), simulation.getSite(3));
    scenario.runFor(SECOND);

    heal.run();
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    scenario.runFor(10 * SECOND);
    return scenario.computeLatencyMillis(live, scenario.getSubscribers(connected), interval, 0.99);
  }
}
