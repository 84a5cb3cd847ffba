package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.NodeConfig;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.BudgetSetting;
import io.meridel.services.admin.ConfigChange;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The open segment and the spare together exceed the new budget. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void budgetFallsBesideAnAbsentFilteredSubscription(boolean changesFile) {
    Settings settings = Settings.createUniform(1, 2).limitBudget(8192 * MIB);
    // The simulator's continuous check of the files' size does not allow for the steps.
    settings.trimsHistory = false;
    Scenario scenario = new Scenario(settings, _ -> false);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    DurableApp app =
        new DurableApp(scenario.simulation, servers.getFirst(), "board", "track/release");
    scenario.runFor(2 * SECOND);
    SimulatedClient client = scenario.simulation.addClient(servers.getFirst());
    client.observe(scenario.publishAndWait(client), Frontier.EMPTY);
    SentMessage release = scenario.publishAndWait(client);
    scenario.startTraffic(servers.getFirst(), 100, 1, 300_000);
    scenario.runFor(SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);

    for (SimulatedServer server : servers) {
      if (changesFile) {
        settings.budgetBytes = 64 * MIB;
        server.kill();
        server.start();
      } else {
        changeBudget(server, 64 * MIB);
      }
    }

    scenario.simulation.waitUntil(
        "each server is within its budget and accepts sends",
        30 * SECOND,
        () ->
            servers.stream()
                .allMatch(
                    server ->
                        server.getUsedBytes() <= 64 * MIB && server.getStatus().acceptingSends()));
    app.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(app.received).isEqualTo(DurableApp.listIds(List.of(release)));
  }

  @Test
  void operatorsBudgetOutlastsTheGrowthOfTheFileSystem() {
    long[] fileSystemBytes = {200 * MIB};
    Settings settings = Settings.createUniform(1, 2).limitBudget(150 * MIB);
    settings.host = new NodeConfig.Host(true, () -> fileSystemBytes[0], false);
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    fileSystemBytes[0] = 800 * MIB;
    changeBudget(server, 400 * MIB);
    scenario.runFor(SECOND);
    settings.budgetBytes = 600 * MIB;
    scenario.simulation.getServers().forEach(SimulatedServer::kill);
    scenario.simulation.getServers().forEach(SimulatedServer::start);
    assertThat(scenario.simulation.getServers())
        .extracting(each -> each.getStatus().log().budgetBytes())
        .containsExactly(400L * MIB, 600L * MIB);
  }

  @ParameterizedTest
  @CsvSource({"256, 64", "1024, 1024"})
  void wipedServerAppliesAReplicatedBudgetOnlyWithTheSameFile(
      long fileMebibytes, long expectedMebibytes) {
    Settings settings = Settings.createUniform(1, 2).limitBudget(256 * MIB);
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    var entries =
        new TreeMap<>(
            Map.of(BudgetSetting.formatKey(BudgetSetting.ALL_SERVERS), Long.toString(64 * MIB)));
    SimulatedCommand.start(
            scenario.simulation,
            server,
            admin ->
                admin.startConfigChange(
                    new ConfigChange.Request(entries, List.of(), "set the budget")))
        .await();
    scenario.runFor(2 * SECOND);
    settings.budgetBytes = fileMebibytes * MIB;
    server.wipeDisk();
    server.start();
    scenario.runFor(5 * SECOND);
    assertThat(server.getStatus().log().budgetBytes()).isEqualTo(expectedMebibytes * MIB);
  }

  @Test
  void wipedServerCatchesUpWithARaisedBudget() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 2).limitBudget(64 * MIB));
    SimulatedServer server = scenario.getServer("site1-1");
    var entries =
        new TreeMap<>(
            Map.of(BudgetSetting.formatKey(BudgetSetting.ALL_SERVERS), Long.toString(256 * MIB)));
    SimulatedCommand.start(
            scenario.simulation,
            server,
            admin ->
                admin.startConfigChange(
                    new ConfigChange.Request(entries, List.of(), "set the budget")))
        .await();
    scenario.runFor(2 * SECOND);
    server.wipeDisk();
    Runnable endLoss =
        scenario.network.dropFrames((_, frame) -> frame instanceof ReplicationFrame.Transfer);
    server.start();
    scenario.runFor(5 * SECOND);
    assertThat(server.getNode().isCatchUpPending()).isTrue();
    assertThat(server.getStatus().log().budgetBytes()).isEqualTo(256 * MIB);
    endLoss.run();
    scenario.simulation.waitUntil(
        server + " is ready", 20 * SECOND, () -> server.getStatus().ready());
    assertThat(server.getStatus().log().budgetBytes()).isEqualTo(256 * MIB);
  }

  /** The server refuses sends and gets no batch, as with a full log. */
  @Test
  void entryFromANeighbourOutlastsARestart() {
    Scenario scenario = new Scenario(1, 4);
    SimulatedServer blocked = scenario.getServer("site1-4");
    SimulatedCommand.start(scenario.simulation, blocked, Administration::startDrain).await();
    scenario.network.dropFrames(
        (receiver, frame) ->
            receiver.equals(blocked) && frame instanceof ReplicationFrame.Transfer);
    blocked.kill();
    var request =
        new ConfigChange.Request(
            new TreeMap<>(Map.of("removed/bob/0", "")), List.of(), "removed bob");
    SimulatedCommand.start(
            scenario.simulation,
            scenario.getServer("site1-1"),
            admin -> admin.startConfigChange(request))
        .await();
    blocked.start();
    scenario.runFor(6 * SECOND);
    assertThat(blocked.getNode().getAdministration().config.findEntry("removed/bob/0")).isNotNull();
    blocked.losePower();
    blocked.start();
    assertThat(blocked.getNode().getAdministration().config.findEntry("removed/bob/0")).isNotNull();
  }

  private static void changeBudget(SimulatedServer server, long budgetBytes) {
    server.getNode().getAdministration().budget.changeBudget(budgetBytes, () -> {});
  }
}
