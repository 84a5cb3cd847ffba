package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.checker.Promise;
import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Rule;
import io.meridel.services.admin.Operation;
import io.meridel.services.admin.RosterChange;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Roster changes and durable subscriptions under scripted faults. */
class OperationsScenarioTest extends OperationsScenarioFixture {
  @Test
  void randomOperationsKeepEveryPromise() {
    for (long seed = 1; seed <= 20; seed++) {
      RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF, RandomRun.Mix.OPERATIONS);
      assertThat(run.execute()).as(run.getReplayCommand()).isNull();
    }
  }

  @Test
  void reportOfAnotherRosterDoesNotCount() {
    publishAfterUnseenAddition(Set.of());
    assertThatThrownBy(() -> publishAfterUnseenAddition(Set.of(Rule.REPORT_NEEDS_SAME_ROSTER)))
        .isInstanceOfSatisfying(
            PromiseViolatedError.class,
            error -> assertThat(error.getPromise()).isEqualTo(Promise.P8));
  }

  /** Both rosters have the same members, and each assigns the absent one to the other site. */
  @Test
  void serverAddedToTwoSitesBlocksStability() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2));
    Simulation simulation = scenario.simulation;
    SimulatedServer first = scenario.getServer("site1-1");
    SimulatedServer second = scenario.getServer("site2-1");
    SimulatedServer absent = simulation.addServer(second);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    ServerInfo inFirstSite = new ServerInfo(absent.getName(), "site1", absent.getInfo().address());
    var request = new RosterChange.Request(List.of(inFirstSite), List.of(), false, false);
    SimulatedCommand.addServer(simulation, first, absent).await();
    SimulatedCommand.start(simulation, second, admin -> admin.startRosterChange(request)).await();

    scenario.network.dropFrames(
        (receiver, frame) ->
            receiver.getSiteIndex() == 0
                && frame instanceof ReplicationFrame.Transfer transfer
                && transfer.batch().header().site().equals("site2"));
    heal.run();
    SentMessage message = scenario.publishAndWait(simulation.addClient(first));
    scenario.waitForDelivery(message, List.of(second), 15 * SECOND);
    scenario.runFor(5 * SECOND);

    assertThat(second.getNode().isStable(message.getToken())).isFalse();
  }

  /** Both disks vanish at the moment at which their retirement is stored. */
  @Test
  void retirementCopiesMessagesThatHaveNotSpread() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> holders = simulation.getSite(1);
    SimulatedServer other = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(holders);
    scenario.publishAndWait(simulation.addClient(holders.getFirst()));
    assertThat(SimulatedCommand.retireServers(simulation, other, holders, false).await().message())
        .contains("only on two of site1-1, site1-2");
    assertThat(
            SimulatedCommand.retireServers(simulation, other, holders.subList(0, 1), false)
                .await()
                .message())
        .contains("--force");

    heal.run();
    assertThat(SimulatedCommand.retireServers(simulation, other, holders, false).await().state())
        .isEqualTo(Operation.State.DONE);
    holders.forEach(simulation::removeServer);
    scenario.finish();
  }

  @Test
  void drainDirectlyAfterAnotherServersCancellationIsNotRefused() {
    Simulation simulation = createScenario(Settings.createUniform(3, 1)).simulation;
    for (SimulatedServer server : simulation.getServers()) {
      assertThat(
              SimulatedCommand.start(simulation, server, admin -> admin.startDrain())
                  .await()
                  .message())
          .startsWith("drained");
      AtomicBoolean cancelled = new AtomicBoolean();
      server
          .getProcess()
          .execute(
              () -> server.getNode().getAdministration().drain.cancel(() -> cancelled.set(true)));
      simulation.waitUntil("the drain is cancelled", SECOND, cancelled::get);
    }
  }

  /** A group's join is sealed after the hand-over, and reaches no server that remains. */
  @Test
  void cursorOfDrainedServerResumesElsewhere() {
    Scenario scenario = createScenario(Settings.createUniform(2, 2));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> leaving = simulation.getSite(2);
    leaving.stream()
        .map(server -> SimulatedCommand.start(simulation, server, admin -> admin.startDrain()))
        .toList()
        .forEach(SimulatedCommand::await);
    scenario.isolate(leaving);
    simulation.addMember("track", leaving.getFirst());
    scenario.runFor(2 * SECOND);

    assertThat(leaving).allMatch(server -> "draining".equals(server.getStatus().refusalReason()));
    assertThat(
            scenario
                .getServer("site1-1")
                .getNode()
                .hasDelivered(leaving.getFirst().getNode().getDelivered()))
        .isTrue();
    assertThat(leaving.getFirst().getStatus().held())
        .extracting(NodeStatus.HeldStatus::reason)
        .contains("second_copy");
  }

  @Test
  void undrainedRetirementCountsAsARiskUntilTheOthersHaveMet() {
    Scenario scenario = createScenario(Settings.createUniform(1, 5));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> servers = simulation.getServers();
    Runnable heal = scenario.isolate(servers.subList(3, 5));
    assertThat(
            SimulatedCommand.retireServers(
                    simulation, servers.getFirst(), servers.subList(4, 5), true)
                .await()
                .message())
        .contains("without a drain");
    simulation.removeServer(servers.get(4));
    assertThat(
            SimulatedCommand.retireServers(
                    simulation, servers.getFirst(), servers.subList(3, 4), false)
                .await()
                .message())
        .contains("site1-4, site1-5");

    heal.run();
    scenario.runFor(10 * SECOND);
    servers.get(3).destroy();
    assertThat(
            SimulatedCommand.retireServers(
                    simulation, servers.getFirst(), servers.subList(3, 4), false)
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
  }

  /** Each side has an offline subscriber, whose copies the other side replaces. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void sidesThatRetireEachOtherKeepARoster(int secondSideSize) {
    Scenario scenario = createScenario(new Settings(List.of(2, secondSideSize)));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> senders =
        List.of(scenario.getServer("site1-1"), scenario.getServer("site2-1"));
    List<DurableApp> apps =
        senders.stream()
            .map(server -> new DurableApp(simulation, server, "app-" + server, "#"))
            .toList();
    scenario.runFor(2 * SECOND);
    List<Long> copyIds =
        DurableApp.getSubscriptions(senders.getFirst()).listCopies().stream()
            .map(listing -> listing.copy().id())
            .toList();
    Runnable heal = retireEachOther(scenario);
    senders.forEach(server -> scenario.publishAndWait(simulation.addClient(server)));
    scenario.runFor(5 * SECOND);

    heal.run();
    scenario.runFor(20 * SECOND);

    List<SimulatedServer> accepting = listAcceptingServers(simulation);
    assertThat(accepting).as("servers that accept sends").hasSize(secondSideSize);
    simulation.waitForOneView(accepting, 10 * SECOND);
    assertThat(accepting).allMatch(server -> server.getStatus().stableCount() == senders.size());
    SimulatedServer survivor = accepting.getFirst();
    DurableApp app = apps.get(senders.indexOf(survivor));
    assertThat(DurableApp.getSubscriptions(survivor).listCopies())
        .filteredOn(
            listing ->
                listing.copy().name().equals(app.name)
                    && listing.server().equals(survivor.getName()))
        .extracting(listing -> listing.copy().id())
        .hasSize(1)
        .isSubsetOf(copyIds);
    assertThat(app.attach()).as("%s", app.error).isNotNull();
  }

  @Test
  void durableSubscriptionPinsHistoryAcrossAPowerLossUntilItIsDeleted() {
    Settings settings = Settings.createUniform(1, 2);
    settings.limitBudget(4 << 20);
    Scenario scenario = createScenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedDurable durable = new SimulatedDurable(simulation, "billing");
    durable.visit(server);
    scenario.runFor(SECOND);
    server.losePower();
    server.start();
    scenario.startTraffic(server, 50, 1, 20_000);
    simulation.waitUntil(
        "the budget is full",
        20 * SECOND,
        () -> "budget_full".equals(server.getStatus().refusalReason()));
    assertThat(server.getStatus().log().pinnedBy()).contains("durable subscription billing");
    assertThat(server.getStatus().log().historyStartsAfter()).isEmpty();

    durable.deleteEverywhere();
    simulation.waitUntil(
        "sends are accepted", 5 * SECOND, () -> server.getStatus().acceptingSends());
  }

  /**
   * The first site adds a server that never starts, and the second site does not get that record.
   */
  private static void publishAfterUnseenAddition(Set<Rule> disabledRules) {
    Settings settings = Settings.createUniform(2, 2);
    settings.disabledRules = disabledRules;
    settings.changesRoster = true;
    Scenario scenario = new Scenario(settings);
    SimulatedServer first = scenario.getServer("site1-1");
    scenario.network.dropFrames(
        (receiver, frame) ->
            receiver.getSiteIndex() == 1
                && frame instanceof ReplicationFrame.Transfer transfer
                && !transfer.batch().header().controlRecords().isEmpty());
    assertThat(
            SimulatedCommand.addServer(
                    scenario.simulation, first, scenario.simulation.addServer(first))
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
    SentMessage message =
        scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site2-1")));
    scenario.waitForDelivery(message, List.of(first), 5 * SECOND);
    scenario.runFor(5 * SECOND);
  }

  /** Returns the action that heals the split between the two sites. */
  private static Runnable retireEachOther(Scenario scenario) {
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    for (int site = 1; site <= 2; site++) {
      SimulatedCommand.retireServers(
              simulation, simulation.getSite(site).getFirst(), simulation.getSite(3 - site), true)
          .await();
    }
    return heal;
  }

  private static List<SimulatedServer> listAcceptingServers(Simulation simulation) {
    return simulation.getServers().stream()
        .filter(server -> server.getStatus().acceptingSends())
        .toList();
  }
}
