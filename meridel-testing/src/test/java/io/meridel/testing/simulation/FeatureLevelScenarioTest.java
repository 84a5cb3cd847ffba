package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RandomUpgrade.NEW;
import static io.meridel.testing.simulation.RandomUpgrade.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.services.admin.FeatureLevels;
import io.meridel.services.admin.Operation;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The finalization of a feature level, and the level of a new cluster. */
class FeatureLevelScenarioTest {
  private final Map<SimulatedServer, String> refusals = new HashMap<>();
  private Scenario scenario;
  private Simulation simulation;
  private SimulatedServer first;
  private SimulatedServer last;

  @Test
  void newClusterHasTheHighestLevelWhenItAcceptsSends() {
    startCluster(Settings.createUniform(3, 2), NEW);
    assertLevel(simulation.getServers(), 2);

    scenario.runFor(SECOND);
    last.installRelease(OLD);
    assertThat(refusals.get(last)).startsWith("data directory");
  }

  @Test
  void bootstrappedServerKeepsItsLevelThroughRestartAndPassesItOn() {
    Settings settings = Settings.createUniform(1, 3);
    settings.release = NEW;
    settings.bootstrap = true;
    simulation = new Simulation(1, settings);
    first = simulation.getServer("site1-1");
    last = simulation.getServer("site1-2");
    first.start();
    simulation.waitUntil("the founder is ready", 20 * SECOND, () -> first.getStatus().ready());
    settings.bootstrap = false;
    first.losePower();
    first.start();
    last.start();
    simulation.waitUntil("the second is ready", 20 * SECOND, () -> last.getStatus().ready());
    assertLevel(List.of(first, last), 2);
  }

  @Test
  void runningOldServerRefusesTheFinalizationAndEveryServerCanStillRollBack() {
    startCluster(Settings.createUniform(2, 2), OLD);
    installRelease(simulation.getServersExcept(List.of(last)), NEW);

    Operation.Progress result = SimulatedCommand.finalizeUpgrade(simulation, first).await();

    assertThat(result.state()).isEqualTo(Operation.State.REFUSED);
    assertThat(result.message()).contains("site2-2 (meridel old, level 1)");
    installRelease(simulation.getServers(), OLD);
    assertThat(refusals).isEmpty();
    scenario.finish();
  }

  @Test
  void serverWithAnEmptyDiskKeepsTheLevelOfItsClusterAndCanRollBack() {
    startCluster(Settings.createUniform(2, 2), OLD);
    installRelease(simulation.getServers(), NEW);
    last.wipeDisk();
    last.start();
    simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    scenario.runFor(SECOND);

    assertLevel(simulation.getServers(), 1);
    installRelease(List.of(last), OLD);
    assertThat(refusals).isEmpty();
  }

  @Test
  void staleAnnouncementOfRolledBackServerDoesNotCommit() {
    startCluster(Settings.createUniform(2, 2), OLD);
    installRelease(simulation.getServers(), NEW);
    Runnable heal = scenario.isolate(List.of(last));
    last.installRelease(OLD);

    SimulatedCommand command = SimulatedCommand.finalizeUpgrade(simulation, first);
    scenario.runFor(5 * SECOND);
    assertThat(command.getMessage()).startsWith("waiting for site2-2 (not in the view) to confirm");
    heal.run();
    simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    scenario.runFor(2 * SECOND);
    assertThat(command.getMessage()).startsWith("waiting for site2-2 (meridel old, level 1)");
    assertLevel(simulation.getServers(), 1);

    last.installRelease(NEW);
    assertThat(command.await().state()).isEqualTo(Operation.State.DONE);
    scenario.finish();
    assertLevel(simulation.getServers(), 2);
  }

  @Test
  void finalizationOutlastsItsCommandAndNeedsNoTimeAtWhichAllServersAreUp() {
    startCluster(Settings.createUniform(2, 2), OLD);
    installRelease(simulation.getServers(), NEW);
    last.losePower();
    SimulatedCommand.finalizeUpgrade(simulation, first);
    scenario.runFor(5 * SECOND);
    assertLevel(simulation.getServersExcept(List.of(last)), 1);

    first.losePower();
    last.start();
    scenario.runFor(10 * SECOND);
    assertLevel(simulation.getServersExcept(List.of(first)), 2);

    first.installRelease(OLD);
    first.start();
    assertThat(refusals.get(first)).contains("needs feature level 2", "supports levels up to 1");
    first.installRelease(NEW);
    first.start();
    scenario.finish();
    assertLevel(simulation.getServers(), 2);
  }

  @Test
  void finalizationThatIsInterruptedBeforeTheLastUpgradeChangesNothing() {
    startCluster(Settings.createUniform(2, 2), OLD);
    installRelease(simulation.getServersExcept(List.of(last)), NEW);
    last.losePower();
    SimulatedCommand command = SimulatedCommand.finalizeUpgrade(simulation, first);
    scenario.runFor(2 * SECOND);
    assertThat(command.getMessage()).endsWith("nothing has changed yet");

    command.interrupt();
    last.installRelease(NEW);
    last.start();
    scenario.runFor(15 * SECOND);

    assertLevel(simulation.getServers(), 1);
    installRelease(simulation.getServers(), OLD);
    assertThat(refusals).isEmpty();
  }

  @Test
  void retirementCompletesTheFinalizationAndTheOldServerStopsWhenItReturns() {
    startCluster(Settings.createUniform(2, 3), OLD);
    scenario.runFor(SECOND);
    last.losePower();
    List<SimulatedServer> others = simulation.getServersExcept(List.of(last));
    installRelease(others, NEW);

    SimulatedCommand command = SimulatedCommand.finalizeUpgrade(simulation, first);
    scenario.runFor(8 * SECOND);
    assertThat(command.isRunning()).isTrue();
    assertThat(command.getMessage()).contains("site2-3 (not in the view)", "nothing has changed");

    SimulatedCommand.retireServers(simulation, first, List.of(last), true).await();
    assertThat(command.await().state()).isEqualTo(Operation.State.DONE);
    last.start();
    simulation.waitUntil("the old server stops", 5 * SECOND, () -> !last.isRunning());
    assertThat(refusals.get(last)).startsWith("the cluster, according to");
  }

  @Test
  void levelOutlastsTrimmingAndStopsAnOldBuildWithAnEmptyDisk() {
    startCluster(Settings.createUniform(2, 2).limitBudget(2 << 20), OLD);
    installRelease(simulation.getServers(), NEW);
    SimulatedCommand.finalizeUpgrade(simulation, first).await();
    scenario.startTraffic(first, 50, 1, 20_000);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    assertThat(first.getStatus().log().historyStartsAfter()).isNotEmpty();
    first.losePower();
    first.start();
    assertLevel(List.of(first), 2);

    last.wipeDisk();
    last.installRelease(OLD);
    last.start();
    simulation.waitUntil("the old server stops", 5 * SECOND, () -> !last.isRunning());
    last.installRelease(NEW);
    last.start();
    scenario.finish();
    assertLevel(simulation.getServers(), 2);
  }

  @Test
  void readerSkipsUnknownRecordOfItsLevelAndStopsAtOneOfHigherLevel() {
    startCluster(Settings.createUniform(1, 3), OLD);
    installRelease(simulation.getServersExcept(List.of(last)), NEW);

    publishRecord(new ControlRecord.ServiceRecord("unknown", 1, new byte[] {1}));
    publishRecord(new ControlRecord.ServiceRecord("levels", 1, new byte[] {99, 1}));
    assertThat(refusals).isEmpty();

    publishRecord(new ControlRecord.ServiceRecord("unknown", 2, new byte[] {1}));
    assertThat(refusals).containsOnlyKeys(last);
  }

  private void startCluster(Settings settings, Release release) {
    settings.release = release;
    settings.changesRoster = !settings.trimsHistory;
    settings.refusalListener = refusals::put;
    scenario = new Scenario(settings, _ -> false);
    simulation = scenario.simulation;
    first = simulation.getServers().getFirst();
    last = simulation.getServers().getLast();
  }

  /** Restarts {@code servers}, and waits until the first server has their announcements. */
  private void installRelease(List<SimulatedServer> servers, Release release) {
    servers.forEach(server -> server.installRelease(release));
    List<String> names = servers.stream().map(SimulatedServer::getName).toList();
    simulation.waitUntil(
        names + " have announced " + release,
        30 * SECOND,
        () ->
            first.getStatus().acceptingSends()
                && first.getNode().getService(FeatureLevels.class).createStatus().servers().stream()
                    .filter(server -> names.contains(server.id()))
                    .allMatch(
                        server -> server.inView() && release.version().equals(server.version())));
  }

  private void publishRecord(ControlRecord record) {
    ProtocolNode node = (ProtocolNode) first.getNode();
    first.getProcess().execute(() -> node.getParts().publishing.publishControl(record, _ -> {}));
    scenario.runFor(SECOND);
  }

  private static void assertLevel(List<SimulatedServer> servers, int expectedLevel) {
    assertThat(servers).allMatch(server -> server.getNode().getFeatureLevel() == expectedLevel);
  }
}
