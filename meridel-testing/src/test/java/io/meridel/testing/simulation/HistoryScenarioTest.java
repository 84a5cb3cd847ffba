package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishBudgets;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishUntilFull;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Subscription;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber that lags by less than half of the unpinned budget is never trimmed. */
class HistoryScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 4000;

  /** A message with its headers, its delivery record and its part of a segment's unused end. */
  private static final int LOG_BYTES_PER_MESSAGE = 5200;

  private final Map<SimulatedServer, Long> protectedIndexes = new HashMap<>();

  /** The oldest segments contain batches that are delivered last. */
  @Test
  void freeingLongHeldBatchesKeepsHalfOfUnpinnedBudgetReadable() {
    Scenario scenario = new Scenario(new Settings(List.of(8, 2)).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient roaming = scenario.simulation.addClient(scenario.getServer("site2-1"));
    scenario.publishAndWait(roaming);
    roaming.moveTo(server);
    Runnable stopHeldTraffic = roaming.startTraffic(5, 1, PAYLOAD_BYTES);
    Runnable stopChecks =
        scenario.simulation.repeat(
            () -> 50 * MILLISECOND,
            () -> scenario.simulation.getServers().forEach(each -> checkHistory(scenario, each)));

    publishBudgets(scenario, List.of(server), 1, 2 * SECOND);
    stopHeldTraffic.run();
    heal.run();
    publishBudgets(scenario, List.of(server), 1, 3 * SECOND);

    stopChecks.run();
    scenario.finish();
    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "28, true"})
  @Tag("long")
  void sitePeerKeepsHistoryForFailoverDuringMergeOfTwoBudgets(long delaySeconds, boolean full) {
    Scenario scenario = new Scenario(new Settings(List.of(7, 3)).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site2-1");
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 2, 3 * SECOND);
    if (full) {
      publishUntilFull(scenario, server);
    }
    int deliveryCount = subscriber.getDeliveries().size();
    heal.run();
    scenario.simulation.waitUntil(
        "the merge has begun",
        5 * SECOND,
        () -> subscriber.getDeliveries().size() > deliveryCount + 20);

    Runnable resume = server.pause();
    scenario.runFor(delaySeconds * SECOND);
    subscriber.moveTo(scenario.getServer("site2-2"));
    scenario.runFor(SECOND);
    resume.run();

    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }

  @Test
  void halfOfUnpinnedBudgetStaysReadableThroughMergeOfThreeBudgetsUnderLiveTraffic() {
    Scenario scenario = new Scenario(new Settings(List.of(10, 3)).limitBudget(BUDGET_BYTES));
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> site = simulation.getSite(2);
    SimulatedSubscriber moving = simulation.addSubscriber(site.getFirst(), false);
    // A merge waits for no single subscriber, so all are slow.
    scenario.getSubscribers(site).forEach(subscriber -> subscriber.setMessagesPerSecond(300));
    moving.setMessagesPerSecond(300);
    Runnable heal = scenario.isolate(site);
    publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 3, 4 * SECOND);
    scenario.startTraffic(site.getLast(), 20, 1, PAYLOAD_BYTES);
    Runnable stopChecks =
        simulation.repeat(
            () -> 50 * MILLISECOND, () -> site.forEach(server -> checkHistory(scenario, server)));

    heal.run();
    for (int count = 1; count <= 8; count++) {
      scenario.runFor(SECOND);
      moving.moveTo(site.get(count % site.size()));
    }

    simulation.waitForOneView(simulation.getServers(), 10 * SECOND);
    scenario.runFor(2 * SECOND);
    stopChecks.run();
    scenario.finish();
    assertThat(site).noneMatch(server -> server.getStatus().log().historyStartsAfter().isEmpty());
    assertThat(moving.getTrimCount()).isZero();
  }

  @Test
  void pauseIsSafeUntilStallTimeoutEvenIfLiveTrafficTurnsLogOver() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    NodeAssembly parts = ((ProtocolNode) server.getNode()).getParts();
    Subscription paused = server.getNode().openSubscription(new Subscription.Start.Latest(), false);
    scenario.startTraffic(server, 2000, 1, PAYLOAD_BYTES);

    scenario.runFor(450 * MILLISECOND);
    assertThat(parts.segments.getHistoryBytes()).isGreaterThan(BUDGET_BYTES * 7 / 10);
    assertThat(server.getStatus().log().historyStartsAfter()).isEmpty();
    scenario.runFor(29 * SECOND);
    assertThat(paused.getJournalIndex()).isGreaterThanOrEqualTo(parts.journal.getFirstIndex());
    scenario.runFor(2 * SECOND);
    assertThat(paused.poll()).isInstanceOf(Subscription.Trimmed.class);
    paused.close();
    scenario.finish();
  }

  /** The log holds about 400 messages. */
  @ParameterizedTest
  @ValueSource(ints = {17, 50, 200})
  void overloadSlowsSendsAndTrimsNoReadingSubscriber(int readMessagesPerSecond) {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    subscriber.setMessagesPerSecond(readMessagesPerSecond);
    scenario.startTraffic(server, 400, 1, PAYLOAD_BYTES);

    scenario.runFor(8 * SECOND);

    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
    assertThat(subscriber.getTrimCount()).isZero();
    subscriber.setMessagesPerSecond(100_000);
    scenario.finish();
  }

  @Test
  void overloadTrimsNoFastSubscriberThatPauses() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    subscriber.setMessagesPerSecond(200);
    scenario.startTraffic(server, 400, 1, PAYLOAD_BYTES);
    scenario.runFor(4 * SECOND);

    subscriber.setMessagesPerSecond(1);
    scenario.runFor(2 * SECOND);

    subscriber.setMessagesPerSecond(100_000);
    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }

  @Test
  void replayThatIsMinutesBehindIsNotTrimmedWhileItReads() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.startTraffic(server, 4, 1, PAYLOAD_BYTES);
    scenario.runFor(60 * SECOND);
    SimulatedSubscriber replay = scenario.simulation.addSubscriber(server, false);
    replay.setMessagesPerSecond(40);
    scenario.runFor(SECOND);

    scenario.startTraffic(server, 400, 1, PAYLOAD_BYTES);
    scenario.runFor(3 * SECOND);

    replay.setMessagesPerSecond(100_000);
    scenario.finish();
    assertThat(replay.getTrimCount()).isZero();
  }

  @Test
  void subscriberThatReadsVerySlowlyIsNotTrimmed() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber slow = scenario.getSubscriber(server);
    slow.setMessagesPerSecond(5);
    scenario.startTraffic(server, 200, 1, PAYLOAD_BYTES);

    scenario.runFor(6 * SECOND);
    slow.setMessagesPerSecond(100_000);
    scenario.finish();

    assertThat(slow.getTrimCount()).as("trims of the slow subscriber").isZero();
  }

  /** The message is on its way from another site, and the pause outlasts the search. */
  @Test
  void pauseDoesNotTurnACursorWaitIntoALoss() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedServer remote = scenario.getServer("site2-1");
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient client = scenario.simulation.addClient(remote);
    client.publish();
    scenario.simulation.waitUntil(
        "the message is delivered", SECOND, () -> remote.getStatus().deliveredCount() == 1);
    Subscription waiting =
        server
            .getNode()
            .openSubscription(new Subscription.Start.After(remote.getNode().getDelivered()), false);
    assertThat(waiting.getWait().reason()).contains("no server of the cluster has them");

    Runnable resume = server.pause();
    List<Subscription.Wait> waits = new ArrayList<>();
    // This runs first after the pause, before any frame is read.
    server.getProcess().executeControl(() -> waits.add(waiting.getWait()));
    scenario.runFor(12 * SECOND);
    resume.run();
    scenario.runFor(SECOND);

    assertThat(waits).singleElement().matches(wait -> !wait.permanent());
    waiting.close();
    scenario.finish();
  }

  /** These clients cannot follow the advice to move, like MQTT clients without meridel-move. */
  @Test
  @ExpectedFailure(bug = "K7", message = "P6: ")
  void slowSubscriberDelaysNoOtherAtItsServer() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber slow = scenario.simulation.addSubscriber(server, false);
    slow.setMessagesPerSecond(5);
    SimulatedClient client = scenario.startTraffic(server, 200, 1, PAYLOAD_BYTES);

    Scenario.Interval interval = scenario.runFor(6 * SECOND);
    slow.setMessagesPerSecond(100_000);
    scenario.finish();

    scenario.checkLatency(List.of(client), List.of(scenario.getSubscriber(server)), interval, 1000);
  }

  @Test
  void slowSubscriberMakesItsServerRefuseAndDelaysNoOtherServer() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 5).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber slow = scenario.simulation.addSubscriber(server, false);
    slow.setMessagesPerSecond(1);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-2"), 100, 1, PAYLOAD_BYTES);
    Scenario.Interval interval = scenario.runFor(8 * SECOND);

    assertThat(server.getStatus().refusalReason()).isEqualTo("budget_full");
    slow.setMessagesPerSecond(100_000);
    scenario.finish();

    assertThat(slow.getTrimCount()).isZero();
    scenario.checkLatency(
        List.of(client),
        scenario.getSubscribers(scenario.simulation.getServersExcept(List.of(server))),
        interval,
        1000);
  }

  @Test
  void stalledSubscriberDelaysMergeOnlyForOneLease() {
    Scenario scenario = new Scenario(new Settings(List.of(4, 1)).limitBudget(BUDGET_BYTES));
    SimulatedServer server = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(List.of(server));
    publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 1, 2 * SECOND);
    Subscription stalled =
        server.getNode().openSubscription(new Subscription.Start.Latest(), false);

    heal.run();
    long mergeMicros =
        scenario.simulation.waitForOneView(scenario.simulation.getServers(), 40 * SECOND);

    assertThat(mergeMicros).isGreaterThan(30 * SECOND);
    stalled.close();
    scenario.finish();
  }

  /** Each restart hides the lag so far, until the cursor has left no space for backlog. */
  @Test
  void cursorInRecoveredHistoryDelaysCatchUpOnlyForOneLease() {
    Scenario scenario = new Scenario(new Settings(List.of(4, 1)).limitBudget(BUDGET_BYTES));
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer server = scenario.getServer("site2-1");
    server.kill();
    publishBudgets(scenario, List.of(origin), 1, 2 * SECOND);
    Subscription stalled = null;
    for (int count = 0; count < 4; count++) {
      server.kill();
      server.start();
      stalled = server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
      scenario.runFor(2 * SECOND);
    }
    long messageCount = origin.getStatus().deliveredCount();
    assertThat(server.getStatus().deliveredCount()).isLessThan(messageCount);

    scenario.simulation.waitUntil(
        "the restarted server has caught up",
        35 * SECOND,
        () -> server.getStatus().deliveredCount() == messageCount);

    stalled.close();
    scenario.finish();
  }

  /** Checks the oldest cursor that the rule protects. */
  private void checkHistory(Scenario scenario, SimulatedServer server) {
    NodeStatus status = server.getStatus();
    List<SimulatedSubscriber.Delivery> deliveries = scenario.getSubscriber(server).getDeliveries();
    long unpinnedBytes = BUDGET_BYTES - status.log().pinnedBytes();
    long index = status.deliveredCount() - unpinnedBytes / 2 / LOG_BYTES_PER_MESSAGE;
    // A subscriber that has once exceeded the lag is not protected when the pinned bytes fall.
    index = protectedIndexes.merge(server, index, Math::max);
    if (index >= 0 && index < deliveries.size()) {
      NodeAssembly parts = ((ProtocolNode) server.getNode()).getParts();
      Frontier cursor = deliveries.get((int) index).cursor();
      assertThat(parts.streams.implies(cursor, parts.retention.floor.getFrontier()))
          .as("%s can resume after message %d of %d", server, index, status.deliveredCount())
          .isTrue();
    }
  }
}
