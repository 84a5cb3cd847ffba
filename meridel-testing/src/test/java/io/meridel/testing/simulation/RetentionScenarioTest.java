package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.protocol.Rule;
import io.meridel.protocol.Subscription;
import io.meridel.protocol.subscription.HistoryReaders;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are smaller than the traffic. Every run also checks budgets and custody throughout. */
class RetentionScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 4000;

  @Test
  @Tag("long")
  void quickSeedsWithBadDisksPass() {
    List<String> expectedCounters =
        List.of(
            "custody checks",
            "journal HistoryTrimmed",
            "subscribers trimmed",
            "fault absence",
            "fault long_split",
            "fault full_disk",
            "fault wipe",
            "fault old_backup",
            "fault bit_flip",
            "fault lost_segment",
            "fault slow_read");
    Counters totals = new Counters();
    // Any change to the code changes which faults a seed draws.
    for (long seed = 1;
        seed <= 8
            || (seed <= 32 && expectedCounters.stream().anyMatch(name -> totals.get(name) == 0));
        seed++) {
      RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF, RandomRun.Mix.DISK_FAULTS);
      assertThat(run.execute()).as(run.getReplayCommand()).isNull();
      totals.addAll(run.getSimulation().getCounters());
    }
    assertThat(expectedCounters).allMatch(name -> totals.get(name) > 0);
  }

  @Test
  void stableTrafficOfManyBudgetsIsNeverRefusedAndCutsOffNoSubscriber() {
    Scenario scenario = createScenario(1, 3);
    publishBudgets(scenario, scenario.simulation.getServers(), 8, 4 * SECOND);
    List<SimulatedSubscriber> subscribers = List.copyOf(scenario.simulation.getSubscribers());
    scenario.finish();
    assertThat(subscribers).allMatch(subscriber -> subscriber.getTrimCount() == 0);
    assertThat(scenario.getServer("site1-1").getStatus().log().historyStartsAfter()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  @ExpectedFailure(bug = "K7", message = "refused sends")
  void subscriberThatHasJustStalledBlocksNoSend(int serverCount) {
    Scenario scenario = createScenario(1, serverCount);
    scenario
        .getServer("site1-1")
        .getNode()
        .openSubscription(new Subscription.Start.Latest(), false);
    publishBudgets(scenario, scenario.simulation.getServers(), 3, 6 * SECOND);
  }

  @Test
  void stalledSubscriberIsCutOffAndBlocksNoSend() {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-1");
    Subscription stalled =
        server.getNode().openSubscription(new Subscription.Start.Latest(), false);
    scenario.publishAndWait(scenario.simulation.addClient(server));
    scenario.runFor(HistoryReaders.STALL_TIMEOUT_MICROS);
    publishBudgets(scenario, scenario.simulation.getServers(), 3, 6 * SECOND);
    scenario.finish();
    assertThat(stalled.poll()).isInstanceOf(Subscription.Trimmed.class);
  }

  @Test
  void bothSidesOfSplitFillUpAndRecoverWithNoTraffic() {
    Scenario scenario = createScenario(2, 2);
    Simulation simulation = scenario.simulation;
    for (int round = 0; round < 3; round++) {
      Runnable heal = scenario.isolate(simulation.getSite(1));
      List<SimulatedServer> senders =
          List.of(simulation.getSite(1).getFirst(), simulation.getSite(2).getLast());
      List<SimulatedClient> clients =
          senders.stream()
              .map(server -> scenario.startTraffic(server, 100, 3, PAYLOAD_BYTES))
              .toList();
      simulation.waitUntil(
          "both sides refuse",
          10 * SECOND,
          () ->
              clients.stream()
                  .allMatch(
                      client -> client.getMessages().stream().anyMatch(SentMessage::isRefused)));
      scenario.runFor(SECOND);
      scenario.stopTraffic();
      scenario.runFor(100 * MILLISECOND);
      assertThat(clients).noneMatch(SimulatedClient::hasPendingMessages);
      assertThat(senders)
          .allMatch(server -> "budget_full".equals(server.getStatus().refusalReason()));
      heal.run();
      scenario.finish();
    }
    assertThat(scenario.getSubscribers(simulation.getServers()))
        .allMatch(subscriber -> subscriber.getTrimCount() == 0);
  }

  /**
   * The spare copies are released while a server is away, and then one of the others is destroyed.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"site1-1", "site1-2", "site1-3", "site1-4", "site2-1", "site2-2", "site2-3"})
  @Tag("long")
  void destroyingAnyServerAfterReleaseLosesNothing(String name) {
    Scenario scenario = createScenario(2, 4);
    SimulatedServer absent = scenario.getServer("site2-4");
    absent.kill();
    publishBudgets(
        scenario,
        List.of(scenario.getServer("site1-1"), scenario.getServer("site2-1")),
        2,
        4 * SECOND);
    scenario.getServer(name).destroy();
    absent.start();
    scenario.finish();
    assertThat(scenario.getSubscriber(absent).getTrimCount()).isZero();
  }

  @Test
  void unacknowledgedEndsOfManyStreamsAreReleased() {
    closeStreamsDuringAbsence(Set.of());
    assertThatThrownBy(() -> closeStreamsDuringAbsence(Set.of(Rule.CONFIRM_CLOSED_STREAMS)))
        .hasMessageContaining("the message is stored");
  }

  @Test
  void quickSeedsWithFullLogsPass() {
    Counters totals = new Counters();
    for (long seed = 1; seed <= 3; seed++) {
      RandomRun run = new RandomRun(seed, Set.of(), Trace.Level.OFF, RandomRun.Mix.FULL_LOGS);
      assertThat(run.execute()).as(run.getReplayCommand()).isNull();
      totals.addAll(run.getSimulation().getCounters());
    }
    assertThat(totals.get("full logs at the end of a split")).isPositive();
  }

  @Test
  @Tag("long")
  void fullServerPassesBacklogThatNamesItAsCustodian() {
    fillWipedServersInSplit(Set.of(), 0);
    fillWipedServersInSplit(Set.of(), 3 * SECOND);
    assertThatThrownBy(
            () -> fillWipedServersInSplit(Set.of(Rule.RESERVE_TAKES_NO_CUSTODY), 3 * SECOND))
        .hasMessageContaining("no convergence");
  }

  @Test
  void abandonedDurableCopyFollowsCursorAheadOfBacklog() {
    moveDurableAcrossSplit(Set.of());
    assertThatThrownBy(() -> moveDurableAcrossSplit(Set.of(Rule.QUERY_PINNING_CURSORS)))
        .hasMessageContaining("no convergence");
  }

  /** Every disk stalls half of the time, so substitutes acknowledge many batches. */
  @Test
  void substituteRelievesNamedCustodian() {
    Scenario scenario = createScenario(1, 7);
    Simulation simulation = scenario.simulation;
    SimulatedServer absent = scenario.getServer("site1-7");
    absent.kill();
    List<SimulatedServer> present = simulation.getServersExcept(List.of(absent));
    List<Runnable> endActions = new ArrayList<>();
    present.forEach(
        server ->
            endActions.add(
                simulation.flap(50 * MILLISECOND, 240 * MILLISECOND, server::stallDisk)));
    publishBudgets(scenario, present.subList(0, 1), 1, 20 * SECOND);
    endActions.forEach(Runnable::run);
    scenario.runFor(SECOND);
    long pinnedBytes =
        present.stream().mapToLong(server -> server.getStatus().log().pinnedBytes()).sum();
    long storedBytes = simulation.getCounters().get("message copies encoded") * PAYLOAD_BYTES;

    // The open segments and the batches' headers come on top of the two copies.
    assertThat((double) pinnedBytes / storedBytes).isBetween(2.0, 2.25);
    absent.start();
    scenario.finish();
  }

  @Test
  void degradedServersShareCustodyWithFullerOnes() {
    Scenario scenario = createScenario(1, 7);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    servers.getLast().kill();
    List<Runnable> endActions =
        servers.subList(2, 6).stream()
            .map(
                server ->
                    scenario.simulation.repeat(
                        () -> 3 * SECOND / 2,
                        () -> scenario.simulation.schedule(SECOND / 2, server.pause())))
            .toList();
    scenario.runFor(3 * SECOND);

    publishBudgets(scenario, servers.subList(0, 1), 1, 8 * SECOND);

    assertThat(servers.subList(0, 2))
        .extracting(server -> server.getStatus().log().pinnedBytes())
        .allMatch(pinnedBytes -> pinnedBytes < BUDGET_BYTES * 2 / 3);
    endActions.forEach(Runnable::run);
    servers.getLast().start();
    scenario.finish();
  }

  @Test
  void slowAcknowledgementsExtendResendTimeout() {
    Scenario scenario = createScenario(1, 3);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    scenario.startTraffic(servers, 100);

    for (long stallMillis : List.of(220L, 450L, 450L)) {
      scenario.runFor(SECOND / 2);
      servers.forEach(
          server -> scenario.simulation.schedule(stallMillis * MILLISECOND, server.stallDisk()));
      scenario.runFor(SECOND / 2);
    }
    scenario.finish();

    Counters counters = scenario.simulation.getCounters();
    assertThat(counters.get("message copies encoded")).isEqualTo(counters.get("messages stored"));
  }

  @Test
  void subscriptionThatWaitsForItsCursorDoesNotStallCatchUp() {
    Scenario scenario = createScenario(1, 5);
    SimulatedServer absent = scenario.getServer("site1-5");
    absent.kill();
    publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 1, 2 * SECOND);

    absent.start();
    Subscription waiting =
        absent
            .getNode()
            .openSubscription(new Subscription.Start.After(Frontier.of(12_345, 1)), false);

    scenario.simulation.waitUntil(
        "the server is ready", 4 * SECOND, () -> absent.getStatus().ready());
    waiting.close();
    scenario.finish();
  }

  @Test
  void acknowledgedCursorSurvivesPowerLossAfterNeighbourReportedIt() {
    Scenario scenario = createScenario(1, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedDurable durable = new SimulatedDurable(scenario.simulation, "billing");
    durable.visit(server);
    scenario.runFor(3 * SECOND);
    scenario.publishAndWait(scenario.simulation.addClient(server));
    scenario.runFor(SECOND / 10);
    Frontier cursor = server.getNode().getDelivered();
    long copyId = DurableApp.getSubscriptions(server).listCopies().getFirst().copy().id();
    Scenario.injectFrame(
        scenario.getServer("site1-2"),
        server,
        new SubscriptionFrame.CursorAnswer(
            0,
            "billing",
            copyId,
            List.of(new DurableRange(Frontier.EMPTY, cursor)),
            false,
            false,
            false,
            List.of(),
            List.of(),
            SubscriptionFrame.AttachedClient.NONE));

    scenario.runFor(SECOND / 10);
    assertThat(getCursor(server)).isEqualTo(cursor);

    AtomicBoolean confirmed = new AtomicBoolean();
    server
        .getNode()
        .getAdministration()
        .durableSubscriptions
        .acknowledge("billing", SimulatedDurable.CALLER, null, cursor, () -> confirmed.set(true));
    scenario.simulation.waitUntil("the cursor is confirmed", SECOND, confirmed::get);
    server.losePower();
    server.start();

    assertThat(getCursor(server)).isEqualTo(cursor);
  }

  @Test
  void replayStartsWithPastViewWhoseRecordIsTrimmed() {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-1");
    publishBudgets(scenario, List.of(server), 1, SECOND);
    scenario.getServer("site1-3").kill();
    scenario.runFor(SECOND);
    scenario.getServer("site1-2").kill();
    scenario.simulation.waitForOneView(List.of(server), 5 * SECOND);

    Subscription replay =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), true);

    assertThat(replay.poll())
        .isInstanceOfSatisfying(
            Subscription.ViewChange.class,
            view -> assertThat(view.members()).containsExactly("site1-1", "site1-2", "site1-3"));
  }

  @Test
  void releasedHistoryStillTravelsByRelay() {
    Scenario scenario = new Scenario(new Settings(List.of(6, 1, 1)).limitBudget(BUDGET_BYTES));
    Simulation simulation = scenario.simulation;
    SimulatedServer remote = scenario.getServer("site3-1");
    Runnable heal = scenario.isolate(List.of(remote));
    SimulatedClient client =
        publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 2, 4 * SECOND).getFirst();
    Runnable healOrigin = scenario.network.cut(simulation.getSite(1), List.of(remote));
    heal.run();
    scenario.waitForDelivery(client.getMessages().getLast(), List.of(remote), 60 * SECOND);
    healOrigin.run();
    scenario.finish();
  }

  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void absentServerReturnsToEightBudgets() {
    runAbsence(Settings.createUniform(4, 8), 8, 16 * SECOND);
  }

  /** Two days of the railway's peak are 53 TB; here they are 32 MiB and 32 s. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void absentServerOf320ReturnsAfterTwoScaledDays() {
    runAbsence(
        new Settings(IntStream.range(0, 14).mapToObj(site -> (320 + site) / 14).toList()),
        16,
        32 * SECOND);
  }

  /**
   * Two custodians of a whole budget each are wiped, and fill their new disks on different sides.
   */
  private static void fillWipedServersInSplit(Set<Rule> disabledRules, long wideAreaHealDelay) {
    Settings settings = Settings.createUniform(2, 3).limitBudget(BUDGET_BYTES);
    settings.disabledRules = disabledRules;
    Scenario scenario = new Scenario(settings);
    Runnable healSites = scenario.isolate(scenario.simulation.getSite(1));
    List<Runnable> healActions = new ArrayList<>();
    for (int number = 1; number <= 2; number++) {
      List<SimulatedServer> site = scenario.simulation.getSite(number);
      Runnable healThird = scenario.isolate(site.subList(2, 3));
      publishUntilFull(scenario, site.get(0));
      healActions.add(scenario.isolate(site.subList(0, 1)));
      site.get(1).wipeDisk();
      healThird.run();
      site.get(1).start();
      scenario.runFor(3 * SECOND);
      publishUntilFull(scenario, site.get(2));
    }
    // The old custody arrives while nothing can become stable.
    healActions.forEach(Runnable::run);
    scenario.runFor(wideAreaHealDelay);
    healSites.run();
    scenario.finish();
  }

  private static void moveDurableAcrossSplit(Set<Rule> disabledRules) {
    Settings settings = Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES);
    settings.disabledRules = disabledRules;
    Scenario scenario = new Scenario(settings);
    SimulatedServer first = scenario.getServer("site1-1");
    SimulatedServer second = scenario.getServer("site2-1");
    SimulatedDurable durable = new SimulatedDurable(scenario.simulation, "billing");
    durable.visit(first);
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.simulation.repeat(() -> 100 * MILLISECOND, () -> durable.visit(second));
    publishUntilFull(scenario, first);
    publishUntilFull(scenario, second);
    heal.run();
    scenario.finish();
  }

  static void publishUntilFull(Scenario scenario, SimulatedServer server) {
    scenario.startTraffic(server, 100, 3, PAYLOAD_BYTES);
    scenario.simulation.waitUntil(
        server + " is full",
        10 * SECOND,
        () -> "budget_full".equals(server.getStatus().refusalReason()));
    scenario.stopTraffic();
    scenario.runFor(SECOND);
  }

  /** Kills a sequencer just before each acknowledgement, until the resends exceed one budget. */
  private static void closeStreamsDuringAbsence(Set<Rule> disabledRules) {
    Settings settings = new Settings(List.of(5, 2)).limitBudget(BUDGET_BYTES);
    settings.streamPerServer = true;
    settings.disabledRules = disabledRules;
    Scenario scenario = new Scenario(settings);
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer absent = scenario.getServer("site2-2");
    absent.kill();
    Set<Long> closedStreams = new HashSet<>();
    scenario.network.setArrivalObserver(
        (_, frame) -> {
          if (frame instanceof ReplicationFrame.Transfer transfer
              && closedStreams.size() < 70
              && closedStreams.add(transfer.batch().header().stream())) {
            long sequencer = transfer.batch().header().sequencer();
            scenario.simulation.schedule(
                0,
                () -> {
                  for (SimulatedServer server : scenario.simulation.getServers()) {
                    if (server.equals(origin) || server.getInfo().computeId() == sequencer) {
                      server.kill();
                      server.start();
                    }
                  }
                });
          }
        });
    SimulatedClient client = scenario.simulation.addClient(origin);
    client.publish(1, 30_000);
    scenario.simulation.waitUntil(
        "the message is stored", 120 * SECOND, client.getMessages().getFirst()::isStored);
    absent.start();
    scenario.finish();
  }

  private static void runAbsence(Settings settings, int budgetCount, long durationMicros) {
    Scenario scenario = new Scenario(settings.limitBudget(BUDGET_BYTES));
    Simulation simulation = scenario.simulation;
    SimulatedServer absent = simulation.getSite(1).getLast();
    absent.kill();
    List<SimulatedServer> senders =
        IntStream.rangeClosed(1, settings.siteSizes.size())
            .mapToObj(site -> simulation.getSite(site).getFirst())
            .toList();
    publishBudgets(scenario, senders, budgetCount, durationMicros);
    LongSummaryStatistics pinned =
        simulation.getServersExcept(List.of(absent)).stream()
            .mapToLong(server -> server.getStatus().log().pinnedBytes())
            .summaryStatistics();
    long formulaBytes = 2L * budgetCount * BUDGET_BYTES / pinned.getCount();
    absent.start();
    long catchUpMicros =
        simulation.waitUntil(
            "the absent server is ready", 300 * SECOND, () -> absent.getStatus().ready());
    scenario.finish();
    System.out.printf(
        Locale.ROOT,
        "simulated: %d servers, %d budgets: pinned bytes mean %.0f, highest %d, formula %d; caught up in %d ms%n",
        simulation.getServers().size(),
        budgetCount,
        pinned.getAverage(),
        pinned.getMax(),
        formulaBytes,
        catchUpMicros / MILLISECOND);
    assertThat(scenario.getSubscriber(absent).getTrimCount()).isZero();
    // The open segment and the batches' headers come on top of the formula.
    assertThat(pinned.getAverage())
        .isBetween(0.95 * formulaBytes, 1.15 * formulaBytes + BUDGET_BYTES / 32.0);
  }

  private static Frontier getCursor(SimulatedServer server) {
    return server
        .getNode()
        .getAdministration()
        .durableSubscriptions
        .listCopies()
        .getFirst()
        .copy()
        .cursor();
  }

  private static Scenario createScenario(int siteCount, int serversPerSite) {
    return new Scenario(
        Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES));
  }

  /** Publishes {@code budgetCount} times one server's budget, all of which must be stored. */
  static List<SimulatedClient> publishBudgets(
      Scenario scenario, List<SimulatedServer> senders, int budgetCount, long durationMicros) {
    long totalBytes = budgetCount * scenario.simulation.getSettings().budgetBytes;
    int runsPerSecond =
        (int)
            Math.ceilDiv(
                totalBytes * SECOND / durationMicros, (long) PAYLOAD_BYTES * senders.size());
    List<SimulatedClient> clients =
        senders.stream()
            .map(server -> scenario.startTraffic(server, runsPerSecond, 1, PAYLOAD_BYTES))
            .toList();
    scenario.runFor(durationMicros);
    scenario.stopTraffic();
    scenario.simulation.waitUntil(
        "all sends have an outcome",
        10 * SECOND,
        () -> clients.stream().noneMatch(SimulatedClient::hasPendingMessages));
    scenario.runFor(2 * SECOND);
    clients.forEach(
        client ->
            assertThat(client.getMessages()).as("refused sends").noneMatch(SentMessage::isRefused));
    return clients;
  }
}
