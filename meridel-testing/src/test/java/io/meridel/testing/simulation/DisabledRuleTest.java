package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.checker.Promise;
import io.meridel.protocol.Rule;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each protocol rule is needed, and the checks notice its absence. */
class DisabledRuleTest {
  private static final int MAX_SEED = 5000;

  /**
   * Most rules are needed in one of so many seeds, and a parallel search runs one for each core.
   */
  private static final int SEQUENTIAL_SEED_COUNT = 20;

  /**
   * A new rule is covered by default. The excluded ones have scripts, below or in the scenarios of
   * their subject.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "DELIVERY_ELSEWHERE_PROVES_COPY",
        "DEPEND_ONLY_ON_TWO_COPIES",
        "RESERVE_ADMITS_ONLY_DELIVERABLE",
        "BACKLOG_YIELDS_SCARCE_ROOM",
        "RESERVE_TAKES_NO_CUSTODY",
        "QUERY_PINNING_CURSORS",
        "CUSTODIANS_KEEP_UNSTABLE",
        "CONFIRM_CLOSED_STREAMS",
        "THIRD_COPY_IN_ABSENT_SITE",
        "ADOPT_BASELINE",
        "BASELINE_CARRIES_MARKS",
        "REPORT_NEEDS_SAME_ROSTER",
        "STREAMS_ADVANCE_TOGETHER",
        "BACKLOG_AVOIDS_NARROW_LINK",
        "STRAGGLER_LEAVES_VIEW",
        "SESSION_QUORUMS_INTERSECT",
        "DAMAGED_BATCH_IS_NO_COPY"
      })
  @Tag("long")
  void someSeedViolatesPromiseOnlyWithoutRule(Rule rule) {
    LongPredicate violates = seed -> violatesPromiseOnlyWithout(rule, seed);
    assertThat(
            LongStream.rangeClosed(1, SEQUENTIAL_SEED_COUNT).anyMatch(violates)
                || LongStream.rangeClosed(SEQUENTIAL_SEED_COUNT + 1, MAX_SEED)
                    .parallel()
                    .anyMatch(violates))
        .as("a seed up to %d violates a promise without %s", MAX_SEED, rule)
        .isTrue();
  }

  /** One server gets a batch and its peers' progress, but no report of who has synced the batch. */
  @Test
  void deliveryElsewhereReplacesLostCopyReports() {
    assertNeeded(
        Rule.DELIVERY_ELSEWHERE_PROVES_COPY,
        Promise.P6,
        Settings.createUniform(2, 2),
        scenario -> {
          List<SimulatedServer> remoteSite = scenario.simulation.getSite(2);
          scenario.network.dropFrames(
              (receiver, frame) -> remoteSite.contains(receiver) && reportsCopy(frame));
          SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 10, 1, 0);
          Scenario.Interval interval = scenario.runFor(2 * SECOND);
          scenario.runFor(SECOND);
          scenario.checkLatency(
              List.of(client), scenario.getSubscribers(remoteSite), interval, 1000);
        });
  }

  /**
   * A full site gets more releases than its reserve holds before it gets their hold. If it stores
   * them, no room is left for the hold, and it never delivers any of them.
   */
  @Test
  void reserveStaysFreeForMissingPredecessor() {
    Settings settings = Settings.createUniform(3, 2);
    settings.budgetBytes = 32 << 20;
    settings.streamPerServer = true;
    // That rule slows the held backlog down, and would hide whether this one keeps it out.
    settings.disabledRules = Set.of(Rule.BACKLOG_YIELDS_SCARCE_ROOM);
    assertNeeded(
        Rule.RESERVE_ADMITS_ONLY_DELIVERABLE,
        Promise.P11,
        settings,
        scenario -> {
          Simulation simulation = scenario.simulation;
          List<SimulatedServer> fullSite = simulation.getSite(3);
          SimulatedServer origin = scenario.getServer("site1-1");
          Runnable heal = scenario.isolate(fullSite);
          scenario.startTraffic(fullSite.getFirst(), 100, 1, 50_000);
          simulation.waitUntil(
              "the budget is full",
              10 * SECOND,
              () -> "budget_full".equals(fullSite.getFirst().getStatus().refusalReason()));
          scenario.stopTraffic();
          SentMessage hold = simulation.addClient(origin).publish(1, 100_000).getFirst();
          scenario.waitForDelivery(hold, simulation.getSite(2), SECOND);
          simulation.getSite(2).forEach(server -> scenario.startTraffic(server, 100, 1, 20_000));
          scenario.runFor(2 * SECOND);
          scenario.stopTraffic();

          // The full site's own backlog never leaves it, so that it stays unstable and is not
          // trimmed.
          scenario.network.dropFrames(
              (receiver, frame) ->
                  isTransferFrom(fullSite.contains(receiver) ? "site1" : "site3", frame));
          heal.run();
          scenario.runFor(6 * SECOND);
          scenario.network.dropFrames((receiver, frame) -> isTransferFrom("site3", frame));
          scenario.runFor(20 * SECOND);
          for (SimulatedSubscriber subscriber : scenario.getSubscribers(fullSite)) {
            Environment.CHECKS.checkRelay(hold.client, hold.counter, subscriber.getHistory());
          }
        });
  }

  /** A server with a stalled disk has seen a message that only its origin has synced. */
  @Test
  void acknowledgedMessageDependsOnNoSingleCopy() {
    assertNeeded(
        Rule.DEPEND_ONLY_ON_TWO_COPIES,
        Promise.P7,
        Settings.createUniform(3, 1),
        scenario -> {
          SimulatedServer origin = scenario.getServer("site1-1");
          SimulatedServer stalled = scenario.getServer("site2-1");
          SimulatedServer third = scenario.getServer("site3-1");
          Runnable resumeDisk = stalled.stallDisk();
          scenario.network.dropFrames(
              (receiver, frame) -> receiver.equals(third) && isTransferFrom("site1", frame));
          scenario.simulation.addClient(List.of(origin, third)).publish();
          scenario.runFor(SECOND / 5);
          scenario.simulation.addClient(stalled).publish();
          scenario.runFor(SECOND);
          origin.destroy();
          stalled.losePower();
          resumeDisk.run();
          stalled.start();
          scenario.network.dropFrames((_, _) -> false);
          scenario.finish();
        });
  }

  /**
   * The stalled server gives its frontier to a client, whose message is acknowledged on the other
   * side of a cut. No resend can replace that copy after the loss of the origin.
   */
  @Test
  void messageAcknowledgedBeforeTheLossDependsOnNoSingleCopy() {
    assertNeeded(
        Rule.DEPEND_ONLY_ON_TWO_COPIES,
        Promise.P7,
        new Settings(List.of(1, 1, 2)),
        scenario -> {
          SimulatedServer origin = scenario.getServer("site1-1");
          SimulatedServer stalled = scenario.getServer("site2-1");
          SimulatedServer third = scenario.getServer("site3-1");
          Runnable heal = scenario.isolate(List.of(origin, stalled));
          scenario.runFor(2 * SECOND);
          Runnable resumeDisk = stalled.stallDisk();
          scenario.simulation.addClient(List.of(origin, third)).publish();
          scenario.runFor(SECOND / 5);
          SimulatedClient client = scenario.simulation.addClient(stalled);
          SentMessage message = client.publish();
          scenario.runFor(SECOND / 100);
          client.moveTo(third);
          scenario.simulation.waitUntil(message + " is stored", 5 * SECOND, message::isStored);
          origin.destroy();
          stalled.losePower();
          resumeDisk.run();
          stalled.start();
          heal.run();
          scenario.finish();
        });
  }

  /** More than one budget is published while a site is cut off, so spare copies are released. */
  @Test
  void custodiansKeepWhatAbsentSiteNeeds() {
    assertNeeded(
        Rule.CUSTODIANS_KEEP_UNSTABLE,
        Promise.P11,
        createSmallBudgetSettings(List.of(6, 2)),
        scenario -> {
          List<SimulatedServer> absent = scenario.simulation.getSite(2);
          Runnable heal = scenario.isolate(absent);
          SimulatedClient client = publishMoreThanBudget(scenario);
          heal.run();
          checkAllRelayed(scenario, client, absent.getFirst());
        });
  }

  @Test
  @Tag("long")
  void absentServerCatchesUpInsideItsOwnSite() {
    assertNeeded(
        Rule.THIRD_COPY_IN_ABSENT_SITE,
        Promise.P11,
        createSmallBudgetSettings(List.of(6, 5, 4)),
        scenario -> {
          SimulatedServer absent = scenario.getServer("site2-1");
          absent.kill();
          scenario.runFor(SECOND);
          SimulatedClient client = publishMoreThanBudget(scenario);
          scenario.isolate(scenario.simulation.getSite(2));
          absent.start();
          checkAllRelayed(scenario, client, absent);
        });
  }

  /**
   * The first messages are trimmed everywhere. The wiped server must go on, and know the resends.
   */
  @ParameterizedTest
  @CsvSource({"ADOPT_BASELINE,P11", "BASELINE_CARRIES_MARKS,P4"})
  void wipedServerStartsFromBaseline(Rule rule, Promise promise) {
    assertNeeded(
        rule,
        promise,
        createSmallBudgetSettings(List.of(3)),
        scenario -> {
          SimulatedClient early = scenario.simulation.addClient(scenario.getServer("site1-1"));
          scenario.publishAndWait(early);
          publishMoreThanBudget(scenario);
          SimulatedServer wiped = scenario.getServer("site1-3");
          wiped.wipeDisk();
          wiped.start();
          scenario.runFor(10 * SECOND);
          early.restartWithoutToken(1);
          scenario.publishAndWait(early);
          checkAllRelayed(scenario, early, wiped);
        });
  }

  private static Settings createSmallBudgetSettings(List<Integer> siteSizes) {
    Settings settings = new Settings(siteSizes);
    settings.budgetBytes = 8 << 20;
    settings.maxSegmentBytes = 128 << 10;
    return settings;
  }

  private static SimulatedClient publishMoreThanBudget(Scenario scenario) {
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 1, 30_000);
    scenario.runFor(7 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    assertThat(client.getMessages()).allMatch(SentMessage::isStored);
    return client;
  }

  private static void checkAllRelayed(
      Scenario scenario, SimulatedClient client, SimulatedServer server) {
    scenario.runFor(15 * SECOND);
    Environment.CHECKS.checkRelay(
        client.getHistory().getClient(),
        client.getHistory().getStoredCounter(),
        scenario.getSubscriber(server).getHistory());
  }

  private static boolean violatesPromiseOnlyWithout(Rule rule, long seed) {
    return new RandomRun(seed, Set.of(rule), Trace.Level.OFF).execute()
            instanceof PromiseViolatedError
        && new RandomRun(seed, Set.of(), Trace.Level.OFF).execute() == null;
  }

  private static boolean isTransferFrom(String site, PeerFrame frame) {
    return frame instanceof ReplicationFrame.Transfer transfer
        && transfer.batch().header().site().equals(site);
  }

  private static boolean reportsCopy(PeerFrame frame) {
    return frame instanceof ReplicationFrame.Offer
        || (frame instanceof ReplicationFrame.Inventory inventory
            && inventory.streams().stream().anyMatch(progress -> progress.durable() > 0))
        || (frame instanceof ReplicationFrame.Credit credit && credit.durable() > 0)
        || (frame instanceof ReplicationFrame.Holding holding && holding.durable() > 0);
  }

  private static void assertNeeded(
      Rule rule, Promise promise, Settings settings, Consumer<Scenario> script) {
    Set<Rule> maskingRules = settings.disabledRules;
    script.accept(new Scenario(settings));
    if (!maskingRules.isEmpty()) {
      settings.disabledRules = Set.of();
      script.accept(new Scenario(settings));
    }

    settings.disabledRules = EnumSet.of(rule, maskingRules.toArray(Rule[]::new));
    Scenario withoutRule = new Scenario(settings);
    assertThatThrownBy(() -> script.accept(withoutRule))
        .isInstanceOfSatisfying(
            PromiseViolatedError.class, error -> assertThat(error.getPromise()).isEqualTo(promise));
  }
}
