package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeStatus;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that starts with an empty disk is not ready before it has the cluster's history. */
class EmptyDiskScenarioTest {
  /** The last server has no link to the one that has the history. */
  @Test
  void emptyServersAreNotReadyThroughEachOther() {
    Scenario scenario = new Scenario(new Settings(List.of(1, 2)));
    SimulatedServer restored = scenario.getServer("site1-1");
    List<SimulatedServer> empty = scenario.simulation.getSite(2);
    SentMessage message = scenario.publishAndWait(scenario.simulation.addClient(restored));
    scenario.waitForDelivery(message, scenario.simulation.getServers(), 5 * SECOND);
    empty.forEach(SimulatedServer::wipeDisk);
    Runnable heal = scenario.network.cut(List.of(restored), empty.subList(1, 2));
    Runnable endLoss = dropBatches(scenario);
    empty.forEach(SimulatedServer::start);
    scenario.runFor(10 * SECOND);
    assertThat(empty).allMatch(EmptyDiskScenarioTest::isCatchingUp);
    endLoss.run();
    scenario.simulation.waitUntil(
        "the servers are ready",
        20 * SECOND,
        () -> empty.stream().allMatch(server -> server.getStatus().ready()));
    assertThat(empty).allMatch(server -> server.getNode().hasDelivered(message.getToken()));
    heal.run();
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wipedServerThatIsCutOffStaysUnreadyAcrossARestart(boolean checkpointed) {
    Scenario scenario = new Scenario(1, 3);
    SimulatedServer wiped = scenario.getServer("site1-3");
    SentMessage message = scenario.publishAndWait(scenario.simulation.addClient(wiped));
    scenario.waitForDelivery(message, scenario.simulation.getServers(), 5 * SECOND);
    wiped.wipeDisk();
    Runnable endLoss = dropBatches(scenario);
    wiped.start();
    scenario.runFor(3 * SECOND);
    Runnable heal = scenario.isolate(List.of(wiped));
    if (checkpointed) {
      ((ProtocolNode) wiped.getNode()).getParts().retention.baselines.requestCheckpoint(true);
    }
    scenario.runFor(5 * SECOND);
    assertThat(isCatchingUp(wiped)).isTrue();
    wiped.losePower();
    wiped.start();
    scenario.runFor(5 * SECOND);
    assertThat(isCatchingUp(wiped)).isTrue();
    endLoss.run();
    heal.run();
    scenario.finish();
  }

  @Test
  void newServersRefuseSendsUntilEachIsAdded() {
    Settings settings = Settings.createUniform(1, 2);
    settings.changesRoster = true;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer member = scenario.getServer("site1-1");
    List<SimulatedServer> added =
        List.of(simulation.addServer(member), simulation.addServer(member));
    added.forEach(SimulatedServer::start);
    for (SimulatedServer server : added) {
      scenario.runFor(5 * SECOND);
      assertThat(server.getStatus().refusalReason()).isEqualTo("no_second_server");
      SimulatedCommand.addServer(simulation, member, server).await();
      simulation.waitUntil(
          server + " accepts sends", 10 * SECOND, () -> server.getStatus().acceptingSends());
    }
    scenario.finish();
  }

  @Test
  void bootstrapFoundsAClusterWithoutTheAbsentServer() {
    Settings settings = Settings.createUniform(1, 3);
    settings.bootstrap = true;
    Simulation simulation = new Simulation(1, settings);
    List<SimulatedServer> present = simulation.getServers().subList(0, 2);
    present.getFirst().start();
    settings.bootstrap = false;
    present.getLast().start();
    simulation.waitUntil(
        "both accept sends",
        10 * SECOND,
        () -> present.stream().allMatch(server -> server.getStatus().acceptingSends()));
  }

  @Test
  void serversWithAnOutdatedClusterFileFoundNoCluster() {
    Settings settings = Settings.createUniform(1, 2);
    settings.host = new NodeConfig.Host(false, () -> Long.MAX_VALUE, true);
    Simulation simulation = new Simulation(1, settings);
    simulation.getServers().forEach(SimulatedServer::start);
    simulation.runFor(20 * SECOND);
    assertThat(simulation.getServers()).allMatch(EmptyDiskScenarioTest::isCatchingUp);
  }

  private static Runnable dropBatches(Scenario scenario) {
    return scenario.network.dropFrames((_, frame) -> frame instanceof ReplicationFrame.Transfer);
  }

  private static boolean isCatchingUp(SimulatedServer server) {
    NodeStatus status = server.getStatus();
    return !status.ready() && "catching_up".equals(status.refusalReason());
  }
}
