package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who waits for a subscriber while the five servers of site 2 merge ten log budgets. */
@Tag("long")
class HistoryLeaseScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 20_000;
  private static final int BACKLOG_COUNT = (int) (10 * BUDGET_BYTES / PAYLOAD_BYTES) + 1;

  private final Scenario scenario =
      new Scenario(new Settings(List.of(2, 5)).limitBudget(BUDGET_BYTES));
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer server = scenario.getServer("site2-3");
  private final SimulatedSubscriber subscriber = scenario.getSubscriber(server);
  private final List<SimulatedServer> peers =
      simulation.getSite(2).stream().filter(peer -> !peer.equals(server)).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void subscriberOfKilledServerResumesAtAnyPeerAndTheMergeContinues(int peerIndex) {
    startMerge();
    server.kill();
    scenario.runFor(3 * SECOND);

    subscriber.moveTo(peers.get(peerIndex));

    simulation.waitUntil("the peers have merged", 12 * SECOND, () -> countMergedPeers() == 4);
    server.start();
    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }

  @Test
  void onlyTwoPeersWaitThirtySecondsForASubscriberThatStaysAway() {
    startMerge();
    server.kill();

    scenario.runFor(28 * SECOND);

    assertThat(countMergedPeers()).isEqualTo(2);
    subscriber.moveTo(peers.stream().filter(peer -> !hasMerged(peer)).findFirst().orElseThrow());
    simulation.waitUntil("the peers have merged", 12 * SECOND, () -> countMergedPeers() == 4);
    server.start();
    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }

  @Test
  void stalledSubscriberHoldsBackOnlyItsOwnServer() {
    startMerge();
    Runnable resume = subscriber.pause();

    simulation.waitUntil("the peers have merged", 12 * SECOND, () -> countMergedPeers() == 4);

    assertThat(hasMerged(server)).isFalse();
    assertThat(server.getNode().findMoveReason()).isNotNull();
    resume.run();
    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }

  private void startMerge() {
    simulation.getSite(1).forEach(source -> source.raiseBudget(32 * BUDGET_BYTES));
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient client = simulation.addClient(scenario.getServer("site1-1"));
    for (int count = 0; count < BACKLOG_COUNT; count++) {
      client.publish(1, PAYLOAD_BYTES);
      scenario.runFor(SECOND / 250);
    }
    simulation.waitUntil("the backlog is stored", SECOND, () -> !client.hasPendingMessages());
    heal.run();
    simulation.waitUntil(
        "two budgets are merged",
        10 * SECOND,
        () -> subscriber.getDeliveries().size() > BACKLOG_COUNT / 5);
  }

  private long countMergedPeers() {
    return peers.stream().filter(HistoryLeaseScenarioTest::hasMerged).count();
  }

  private static boolean hasMerged(SimulatedServer server) {
    return server.getStatus().deliveredCount() == BACKLOG_COUNT;
  }
}
