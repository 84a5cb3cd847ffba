package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator lowers the budget of a running server. */
class BudgetChangeScenarioTest {
  private static final long MIB = 1 << 20;

  /** The open segment and the spare each take half of the new budget. */
  @Test
  void budgetFallsFrom4GibibytesToMinimumUnderLoad() {
    Settings settings = Settings.createUniform(1, 2).limitBudget(4096 * MIB);
    Scenario scenario = new Scenario(settings);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    SimulatedServer server = servers.getFirst();
    scenario.startTraffic(server, 100, 1, 300_000);
    scenario.runFor(SECOND);
    scenario.stopTraffic();
    assertThat(server.getUsedBytes()).isGreaterThan(64 * MIB);
    List<SimulatedClient> clients = scenario.startTraffic(servers, 50);

    changeBudget(server, 64 * MIB);
    Scenario.Interval interval = scenario.runFor(6 * SECOND);
    scenario.finish();

    scenario.checkLatency(clients, scenario.getSubscribers(servers), interval, 100);
    assertThat(server.getUsedBytes()).isLessThanOrEqualTo(64 * MIB);
    server.losePower();
    server.start();
    scenario.startTraffic(server, 100, 1, 300_000);
    for (int count = 0; count < 10; count++) {
      scenario.runFor(SECOND / 20);
      assertThat(server.getUsedBytes()).isLessThanOrEqualTo(64 * MIB);
    }
    scenario.finish();
    assertThat(server.getStatus().log().budgetBytes()).isEqualTo(64 * MIB);
    assertThat(scenario.getSubscriber(server).getTrimCount()).isZero();
  }

  @Test
  void idleServerThatRestartsBeforeItHasShrunkReachesNewBudget() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 2).limitBudget(4096 * MIB));
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.startTraffic(server, 100, 1, 300_000);
    scenario.runFor(SECOND);
    scenario.finish();

    changeBudget(server, 64 * MIB);
    for (int count = 0; count < 4; count++) {
      scenario.runFor(SECOND / 4);
      server.losePower();
      server.start();
    }
    scenario.runFor(3 * SECOND);

    assertThat(server.getUsedBytes()).isLessThanOrEqualTo(64 * MIB);
    scenario.publishAndWait(scenario.simulation.addClient(server));
    scenario.finish();
  }

  private static void changeBudget(SimulatedServer server, long budgetBytes) {
    server.getNode().getAdministration().budget.changeBudget(budgetBytes, () -> {});
  }
}
