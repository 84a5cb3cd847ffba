package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscription fills two of a site's three servers while they catch up after a pause. */
class DurableFullSiteScenarioTest {
  private static final String NAME = "board";

  private final Scenario scenario = new Scenario(new Settings(List.of(2, 3)).limitBudget(4 << 20));
  private final SimulatedServer holder = scenario.getServer("site2-1");
  private final List<SimulatedServer> site = scenario.simulation.getSite(2);

  @BeforeEach
  void fillHoldersAfterPause() {
    new DurableApp(scenario.simulation, holder, NAME, "#");
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site1-1"));
    publishMessages(client, 120);
    scenario.runFor(2 * SECOND);
    List<Runnable> resumptions = site.stream().map(SimulatedServer::pause).toList();
    scenario.runFor(2 * SECOND);
    publishMessages(client, 100);
    resumptions.forEach(Runnable::run);
    scenario.runFor(20 * SECOND);
  }

  @Test
  void deletionAtAFullServerEndsTheCatchUp() {
    getSubscriptions(holder).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(20 * SECOND);

    assertThat(listRefusingServers()).isEmpty();
  }

  @Test
  void everyServerAcceptsADeletion() {
    assertThat(listRefusingServers()).as("the servers that refuse a deletion").isEmpty();
  }

  private List<SimulatedServer> listRefusingServers() {
    return site.stream()
        .filter(server -> getSubscriptions(server).isCatchingUpAfterPause())
        .toList();
  }

  private void publishMessages(SimulatedClient client, int messageCount) {
    for (int count = 0; count < messageCount; count++) {
      client.publish(1, 20_000);
      scenario.runFor(SECOND / 40);
    }
  }
}
