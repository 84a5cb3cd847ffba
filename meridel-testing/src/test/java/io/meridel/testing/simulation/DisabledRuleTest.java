package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.checker.Promise;
import io.meridel.core.Rule;
import io.meridel.wire.peer.PeerFrame;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each protocol rule is needed, and the checks notice its absence. */
class DisabledRuleTest {
  private static final int MAX_SEED = 5000;

  /**
   * A new rule is covered by default. The first two exclusions have scripts below. The third takes
   * effect only when rosters differ, and the node has no call that changes its roster.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "DELIVERY_ELSEWHERE_PROVES_COPY",
        "RESERVE_ADMITS_ONLY_DELIVERABLE",
        "REPORT_NEEDS_SAME_ROSTER"
      })
  void someSeedViolatesPromiseOnlyWithoutRule(Rule rule) {
    assertThat(
            LongStream.rangeClosed(1, MAX_SEED)
                .anyMatch(seed -> violatesPromiseOnlyWithout(rule, seed)))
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
    settings.budgetBytes = 12 << 20;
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
          scenario.startTraffic(scenario.getServer("site2-1"), 100, 1, 20_000);
          scenario.runFor(2 * SECOND);
          scenario.stopTraffic();

          Runnable allowHold =
              scenario.network.dropFrames(
                  (receiver, frame) ->
                      fullSite.contains(receiver)
                          && frame instanceof PeerFrame.Transfer transfer
                          && transfer.batch().header().site().equals("site1"));
          heal.run();
          scenario.runFor(6 * SECOND);
          allowHold.run();
          scenario.runFor(20 * SECOND);
          for (SimulatedSubscriber subscriber : scenario.getSubscribers(fullSite)) {
            Environment.CHECKS.checkRelay(hold.client, hold.counter, subscriber.getHistory());
          }
        });
  }

  private static boolean violatesPromiseOnlyWithout(Rule rule, long seed) {
    return new RandomRun(seed, Set.of(rule), Trace.Level.OFF).execute()
            instanceof PromiseViolatedError
        && new RandomRun(seed, Set.of(), Trace.Level.OFF).execute() == null;
  }

  private static boolean reportsCopy(PeerFrame frame) {
    return frame instanceof PeerFrame.Offer
        || (frame instanceof PeerFrame.Credit credit && credit.durable() > 0)
        || (frame instanceof PeerFrame.Holding holding && holding.durable() > 0);
  }

  private static void assertNeeded(
      Rule rule, Promise promise, Settings settings, Consumer<Scenario> script) {
    script.accept(new Scenario(settings));
    settings.disabledRules = Set.of(rule);
    Scenario withoutRule = new Scenario(settings);
    assertThatThrownBy(() -> script.accept(withoutRule))
        .isInstanceOfSatisfying(
            PromiseViolatedError.class, error -> assertThat(error.getPromise()).isEqualTo(promise));
  }
}
