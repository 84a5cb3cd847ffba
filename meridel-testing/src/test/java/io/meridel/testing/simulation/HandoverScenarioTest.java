package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow leader hands its site over to a successor. */
class HandoverScenarioTest {
  /** A new group is in sync only after its leader's lag, which exceeds a change's settle time. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void handoverToASuccessorThatLagsChangesNoView(long seed) {
    Scenario scenario = ScopedValue.where(Scenario.SEED, seed).call(() -> new Scenario(3, 4));
    List<SimulatedServer> servers = scenario.simulation.getServers();
    scenario.startTraffic(servers, 20);
    scenario.runFor(2 * SECOND);
    SimulatedServer leader = listLeaders(scenario).getFirst();
    String viewId = leader.getStatus().view().id();

    Runnable stopPauses =
        scenario.simulation.repeat(
            () -> 170 * MILLISECOND,
            () -> scenario.simulation.schedule(130 * MILLISECOND, leader.pause()));
    scenario.simulation.waitUntil(
        "a successor leads", 10 * SECOND, () -> !listLeaders(scenario).equals(List.of(leader)));
    stopPauses.run();
    listLeaders(scenario).stream()
        .filter(server -> !server.equals(leader))
        .forEach(
            successor -> scenario.simulation.schedule(400 * MILLISECOND, successor.stallDisk()));
    scenario.runFor(3 * SECOND);

    assertThat(listLeaders(scenario)).hasSize(1).doesNotContain(leader);
    assertThat(servers).allMatch(server -> server.getStatus().view().id().equals(viewId));
    scenario.finish();
  }

  private static List<SimulatedServer> listLeaders(Scenario scenario) {
    return scenario.simulation.getSite(2).stream()
        .filter(server -> server.getStatus().roles().contains("leader"))
        .toList();
  }
}
