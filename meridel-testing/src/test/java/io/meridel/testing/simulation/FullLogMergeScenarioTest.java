package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishUntilFull;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Rule;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Side streams and backlog on their way through logs that have little or no room. */
class FullLogMergeScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int SIDE_STREAM_COUNT = 48;

  @Test
  void heldSendsAreStoredOrRefusedAndDoNotBlockMerge() {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(2 * BUDGET_BYTES));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> servers =
        List.of(scenario.getServer("site1-1"), scenario.getServer("site2-1"));
    Runnable heal = scenario.isolate(simulation.getSite(1));
    servers.forEach(server -> scenario.startTraffic(server, 100, 1, 10_000));
    scenario.runFor(3 * SECOND / 2);
    scenario.stopTraffic();

    for (int index = 0; index < SIDE_STREAM_COUNT; index++) {
      SimulatedClient client = simulation.addClient(servers.get(index % 2));
      client.publish();
      scenario.runFor(20 * MILLISECOND);

      client.restartWithUndeclaredToken();
      client.moveTo(servers.get(1 - index % 2));
    }
    List<SimulatedClient> clients = simulation.getClients();
    for (int round = 0; round < 6; round++) {
      for (SimulatedClient client : clients) {
        client.publish(1, 20_000);
        scenario.runFor(10 * MILLISECOND);
      }
    }
    scenario.runFor(SECOND / 2);

    assertThat(clients).noneMatch(SimulatedClient::hasPendingMessages);
    assertThat(servers).noneMatch(server -> server.getStatus().acceptingSends());
    Set<Long> transferredStreams = new HashSet<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (frame instanceof ReplicationFrame.Transfer transfer
              && transfer.batch().header().sideStream()
              && !transfer.batch().header().site().equals(receiver.getInfo().site())) {
            transferredStreams.add(transfer.batch().header().stream());
          }
        });
    heal.run();
    // Each waits in memory for the end of a shared stream, and must not keep the others off the
    // link.
    simulation.waitUntil(
        "every side stream has crossed the link",
        SECOND,
        () -> transferredStreams.size() >= SIDE_STREAM_COUNT);
    simulation.waitForOneView(simulation.getServers(), 5 * SECOND);
    simulation.waitUntil(
        "no message is held",
        2 * SECOND,
        () ->
            simulation.getServers().stream()
                .allMatch(server -> server.getStatus().heldCount() == 0));
    scenario.finish();
  }

  @Test
  void fullServerStaysNearSlowerMemberOfItsView() {
    long leadCount = measureMaxLeadCount(true, Set.of());

    assertThat(leadCount).isLessThan(100);
    assertThat(measureMaxLeadCount(false, Set.of())).isGreaterThan(leadCount * 3 / 2);
    assertThat(measureMaxLeadCount(true, Set.of(Rule.BACKLOG_YIELDS_SCARCE_ROOM)))
        .isGreaterThan(leadCount * 3 / 2);
  }

  private static long measureMaxLeadCount(boolean pacedMerges, Set<Rule> disabledRules) {
    Settings settings = new Settings(List.of(4, 1, 1)).limitBudget(BUDGET_BYTES);
    settings.pacedMerges = pacedMerges;
    settings.disabledRules = disabledRules;
    Scenario scenario = new Scenario(settings);
    SimulatedServer fast = scenario.getServer("site2-1");
    SimulatedServer slow = scenario.getServer("site3-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(SECOND);
    publishUntilFull(scenario, scenario.getServer("site1-1"));
    publishUntilFull(scenario, fast);
    Runnable restoreDisk = slow.slowDisk(10 * MILLISECOND);
    List<Long> leadCounts = new ArrayList<>();
    scenario.simulation.repeat(
        () -> 100 * MILLISECOND,
        () ->
            leadCounts.add(fast.getStatus().deliveredCount() - slow.getStatus().deliveredCount()));

    heal.run();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 60 * SECOND);

    long maxLeadCount = Collections.max(leadCounts);
    restoreDisk.run();
    scenario.finish();
    return maxLeadCount;
  }

  /** Slow disks keep the backlog arriving for several seconds. */
  @Test
  void sendsResumeDuringMergeAsSoonAsTheirSpaceIsFree() {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES));
    List<SimulatedServer> servers = scenario.simulation.getServers();
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(SECOND);
    publishUntilFull(scenario, scenario.getServer("site1-1"));
    publishUntilFull(scenario, scenario.getServer("site2-1"));
    List<Runnable> restoreActions =
        servers.stream().map(server -> server.slowDisk(10 * MILLISECOND)).toList();
    servers.forEach(server -> scenario.startTraffic(server, 20, 1, 4000));
    scenario.runFor(SECOND);
    assertThat(servers).noneMatch(server -> server.getStatus().acceptingSends());
    long sideCount = servers.getFirst().getStatus().deliveredCount();

    heal.run();
    scenario.simulation.waitUntil(
        "every server accepts sends",
        20 * SECOND,
        () -> servers.stream().allMatch(server -> server.getStatus().acceptingSends()));

    assertThat(servers).allMatch(server -> server.getStatus().deliveredCount() < sideCount * 3 / 2);
    List<SimulatedClient> clients = scenario.startTraffic(scenario.simulation.getSite(1), 20);
    Scenario.Interval interval = scenario.runFor(5 * SECOND);
    restoreActions.forEach(Runnable::run);
    scenario.finish();
    scenario.checkLatency(
        clients, scenario.getSubscribers(scenario.simulation.getSite(1)), interval, 1000);
  }

  /** The side stream has no missing dependency, and waits only for its producer's first message. */
  @Test
  void sideStreamEntersReserveOnlyWhenDeliverableAndThenInBulk() {
    Scenario scenario = new Scenario(new Settings(List.of(2, 4)).limitBudget(BUDGET_BYTES));
    SimulatedServer full = scenario.getServer("site2-4");
    SimulatedDurable durable = new SimulatedDurable(scenario.simulation, "billing");
    durable.visit(full);
    publishUntilFull(scenario, full);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site1-1"));
    scenario.publishAndWait(client);
    client.restartWithUndeclaredToken();
    client.moveTo(scenario.getServer("site2-1"));
    scenario.runFor(2 * SECOND);

    for (int count = 0; count < 60; count++) {
      scenario.publishAndWait(client);
    }
    assertThat(full.getStatus().heldCount()).isZero();

    long previousEnd = getJournalEnd(full);
    heal.run();
    scenario.waitForDelivery(client.getMessages().getLast(), List.of(full), 3 * SECOND);
    assertThat(getJournalEnd(full) - previousEnd).isLessThan(20);
    durable.deleteEverywhere();
    scenario.finish();
  }

  /** No traffic follows the heal, and the delivery of held batches hardly extends the log. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void logThatHeldMessagesHaveFilledAcceptsSendsAfterTheHeal(
      boolean hasFilteredCopy, boolean restarts) {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(8 * BUDGET_BYTES));
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    if (hasFilteredCopy) {
      new DurableApp(simulation, server, "board", "none/#");
    }
    scenario.runFor(2 * SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    SentMessage cause =
        scenario.publishAndWait(simulation.addClient(scenario.getServer("site2-1")));
    SimulatedClient client = scenario.startTraffic(server, 50, 1, 60_000);
    client.observe(cause, cause.getToken());
    simulation.waitUntil(
        "the log is full", 20 * SECOND, () -> !server.getStatus().acceptingSends());
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    if (restarts) {
      // The start writes a checkpoint that follows all held batches.
      simulation.getSite(1).forEach(SimulatedServer::kill);
      simulation.getSite(1).forEach(SimulatedServer::start);
      scenario.runFor(5 * SECOND);
    }

    heal.run();

    simulation.waitUntil(
        "every server accepts sends",
        20 * SECOND,
        () -> simulation.getServers().stream().allMatch(any -> any.getStatus().acceptingSends()));
  }

  /** The gateway receives only the start of the backlog. */
  @Test
  void childFetchesFromOtherSiteWhenItsParentLacksBacklog() {
    Scenario scenario = new Scenario(2, 2);
    List<SimulatedServer> site = scenario.simulation.getSite(2);
    Runnable heal = scenario.isolate(site);
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 1, 0);
    scenario.runFor(SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> receivers = new ArrayList<>();
    Runnable endLoss =
        scenario.network.dropFrames(
            (receiver, frame) -> {
              if (frame instanceof ReplicationFrame.Transfer transfer) {
                receivers.add(receiver);
                return receiver.equals(receivers.getFirst())
                    && transfer.batch().header().firstSequence() > 10;
              }
              return false;
            });

    heal.run();

    scenario.simulation.waitUntil(
        "the child has the backlog",
        10 * SECOND,
        () ->
            scenario.getSubscribers(site).stream()
                .anyMatch(
                    subscriber ->
                        scenario.hasReceived(subscriber, client.getMessages().getLast())));
    endLoss.run();
    scenario.finish();
  }

  private static long getJournalEnd(SimulatedServer server) {
    return Objects.requireNonNull(server.getProcess()).getLog().getJournalEnd();
  }
}
