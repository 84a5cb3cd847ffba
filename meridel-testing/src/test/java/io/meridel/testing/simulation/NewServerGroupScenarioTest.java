package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.services.admin.RosterChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An app joins a group at a server that is not in the roster yet. */
class NewServerGroupScenarioTest {
  @Test
  void joinBeforeAdditionOutlastsRestartOfAnotherServer() {
    Settings settings = Settings.createUniform(1, 3);
    settings.checkpointRecordCount = 30;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedServer added = simulation.addServer(server);
    added.start();
    SimulatedMember early = simulation.addMember("crew", added);
    SimulatedMember observer = simulation.addMember("crew", server);
    scenario.startTraffic(List.of(server), 50);
    scenario.runFor(4 * SECOND);
    server.kill();
    server.start();
    scenario.runFor(2 * SECOND);

    var request = new RosterChange.Request(List.of(added.getInfo()), List.of(), false, false);
    SimulatedCommand.start(simulation, server, admin -> admin.startRosterChange(request)).await();
    scenario.runFor(3 * SECOND);

    assertThat(observer.getVisibleMembers()).contains(early.getIdentity());
    scenario.finish();
  }
}
