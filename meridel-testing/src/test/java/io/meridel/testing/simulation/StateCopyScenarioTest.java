package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.LossDeclaration;
import io.meridel.services.admin.RemainderDeclaration;
import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The retained state and the baselines outlast the replacement of disks. */
class StateCopyScenarioTest extends DiskRemovalScenarioFixture {

  /** The state's files are unreadable at both servers for longer than their logs last. */
  @Test
  void laterValuesStayInTheLogWhileNoServerHasTheState() {
    start(Settings.createUniform(1, 2));
    List<SimulatedServer> servers = simulation.getServers();
    publishValues(servers.getFirst(), 2, 0);
    trimLogs();
    servers.forEach(SimulatedServer::kill);
    List<Runnable> endFaults =
        servers.stream()
            .map(
                server ->
                    server.failReads(SimulatedDisk.ReadFault.createOutage(".*\\.retained", false)))
            .toList();
    servers.forEach(SimulatedServer::start);
    scenario.runFor(6 * SECOND);
    SentMessage later = publishValues(servers.getFirst(), 1, 0).getFirst();
    scenario.startTraffic(servers.getFirst(), 200, 1, 4000);
    simulation.waitUntil(
        "sends are refused",
        10 * SECOND,
        () -> "budget_full".equals(servers.getFirst().getStatus().refusalReason()));
    scenario.stopTraffic();
    endFaults.forEach(Runnable::run);
    assertThat(finish()).containsKey("track/1").containsEntry("track/0", List.of(later));
  }

  @Test
  void remainderOfTheRetainedStateIsServedOnlyAfterADeclaration() {
    start(Settings.createUniform(1, 2));
    List<SimulatedServer> servers = simulation.getServers();
    publishValues(servers.getFirst(), 1, 0);
    trimLogs();
    assertThat(declareStateLost(servers.getFirst())).contains("is not lost");
    servers.forEach(SimulatedServer::damageRetainedFile);
    servers.getFirst().start();
    assertThat(declareStateLost(servers.getFirst()))
        .contains("site1-2 may have the retained state");
    servers.getLast().start();
    scenario.runFor(30 * SECOND);
    assertThat(servers).noneMatch(server -> server.getNode().getRetained().isComplete());
    assertThat(declareStateLost(servers.getFirst())).startsWith("declared");
    waitUntilNextDiskMayGo(servers);
    assertThat(servers).allMatch(server -> server.getNode().getRetained().isComplete());
  }

  @Test
  void retainedStateReturnsWhenItsFilesAreReadableAgain() {
    start(Settings.createUniform(1, 2));
    SentMessage value = publishValues(simulation.getServers().getFirst(), 1, 0).getFirst();
    trimLogs();
    simulation.getServers().forEach(server -> restartWithReadErrors(server, ".*\\.retained"));
    assertThat(finish()).isEqualTo(Map.of("track/0", List.of(value)));
  }

  /** The wiped server catches up from the history, and no checkpoint of its own becomes stable. */
  @Test
  void onlyBaselineIsCopiedBeforeTheNextDiskAndTheCopyOutlastsReadErrors() {
    start(Settings.createUniform(1, 3));
    List<SimulatedServer> present = simulation.getServers().subList(0, 2);
    scenario.startTraffic(present.getFirst(), 30, 1, 4000);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    blockBaselines();
    replaceDisk(present.getFirst());
    waitUntilNextDiskMayGo(present);
    Frontier frontier = getBaselines(present.getLast()).listOffers().getFirst();
    long copyId = getBaselines(present.getFirst()).findOffer(frontier);
    assertThat(present.getFirst().getObservedDisk().listFiles())
        .containsKey(Ids.format(copyId) + ".baseline");
    present.getLast().kill();
    restartWithReadErrors(present.getFirst(), ".*\\.baseline");
    scenario.runFor(SECOND);
    assertThat(getBaselines(present.getFirst()).findOffer(frontier)).isEqualTo(Baselines.NONE);
    scenario.runFor(15 * SECOND);
    assertThat(getBaselines(present.getFirst()).findOffer(frontier)).isEqualTo(copyId);
  }

  /** The absent server is the only other one whose baseline has passed the released batches. */
  @Test
  void diskIsNeededUntilAReachableServerHasItsLatestBaseline() {
    start(Settings.createUniform(2, 2));
    SimulatedServer server = scenario.getServer("site1-1");
    waitUntilNextDiskMayGo(simulation.getServers());
    scenario.startTraffic(server, 30, 1, 4000);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(5 * SECOND);
    scenario.getServer("site1-2").kill();
    scenario.runFor(SECOND);

    waitUntilNextDiskMayGo(List.of(server));

    Frontier baseline = getBaselines(server).listOffers().getFirst();
    assertThat(simulation.getSite(2))
        .anyMatch(other -> getBaselines(other).findOffer(baseline) != Baselines.NONE);
  }

  @Test
  void drainSaysWhetherItsDirectoryIsACompleteBackup() {
    start(Settings.createUniform(1, 5));
    SimulatedServer server = simulation.getServers().getFirst();
    blockBaselines();
    RetentionScenarioTest.publishBudgets(scenario, List.of(server), 1, 2 * SECOND);
    assertThat(
            SimulatedCommand.start(simulation, server, Administration::startDrain)
                .await()
                .message())
        .contains("drained", "no complete backup");
    simulation.getServers().getLast().start();
    simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    assertThat(
            SimulatedCommand.start(simulation, server, Administration::startDrain)
                .await()
                .message())
        .contains("drained")
        .doesNotContain("backup");
    Runnable restoreBackup = server.createBackup();
    simulation.getServers().forEach(SimulatedServer::wipeDisk);
    restoreBackup.run();
    simulation.getServers().forEach(SimulatedServer::start);
    finishWithAddedServers();
  }

  @Test
  void retainedStateCrossesASlowLinkOnce() {
    Settings settings = Settings.createUniform(2, 1).limitBudget(8 << 20);
    scenario = new Scenario(settings);
    simulation = scenario.simulation;
    SimulatedServer source = scenario.getServer("site1-1");
    SimulatedServer damaged = scenario.getServer("site2-1");
    int stateBytes = 400_000;
    publishValues(source, 100, stateBytes / 100);
    trimLogs();
    damaged.damageRetainedFile();
    scenario.network.setCapacity(source, damaged, 30_000);
    long startBytes = scenario.network.getTransmittedBytes(source, damaged);
    damaged.start();
    simulation.waitUntil(
        "the state is copied", 60 * SECOND, () -> damaged.getNode().getRetained().isComplete());
    assertThat(scenario.network.getTransmittedBytes(source, damaged) - startBytes)
        .isBetween((long) stateBytes, 3L * stateBytes / 2);
  }

  /** Stops the last server, and publishes a message that it lacks. */
  private void blockBaselines() {
    scenario.runFor(3 * SECOND);
    simulation.getServers().getLast().kill();
    scenario.runFor(2 * SECOND);
    scenario.publishAndWait(simulation.addClient(simulation.getServers().getFirst()));
  }

  private void restartWithReadErrors(SimulatedServer server, String namePattern) {
    server.kill();
    simulation.schedule(
        8 * SECOND, server.failReads(SimulatedDisk.ReadFault.createOutage(namePattern, false)));
    server.start();
  }

  private String declareStateLost(SimulatedServer server) {
    var request = new LossDeclaration.Request(RemainderDeclaration.ID, List.of(), false);
    return SimulatedCommand.start(simulation, server, admin -> admin.startLossDeclaration(request))
        .await()
        .message();
  }
}
