package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A subscriber with all addresses of site 2 is not trimmed while that merges three log budgets. */
@Tag("long")
class FastSubscriberScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 20_000;
  private static final int BACKLOG_COUNT = (int) (3 * BUDGET_BYTES / PAYLOAD_BYTES);

  private Scenario scenario;
  private List<SimulatedServer> site;
  private SimulatedServer server;
  private SimulatedSubscriber subscriber;

  @Test
  void leavesAStalledServerForAPeerWithAFullLog() {
    createScenario(2);
    SimulatedSubscriber slow = scenario.simulation.addSubscriber(server, false);
    Runnable heal = storeBacklog(true);
    Runnable resume = slow.pause();
    heal.run();

    waitForBacklog(5 * SECOND);

    resume.run();
    checkHistory();
    assertThat(slow.getTrimCount()).isZero();
  }

  @Test
  void subscriberWithOneAddressDelaysThePeersOfAStalledServerOnlyOnce() {
    createScenario(2);
    SimulatedSubscriber immobile = scenario.simulation.addSubscriber(server, false);
    SimulatedSubscriber slow = scenario.simulation.addSubscriber(server, false);
    Runnable heal = storeBacklog(false);
    Runnable resume = slow.pause();
    heal.run();

    waitForBacklog(6 * SECOND);

    resume.run();
    checkHistory();
    assertThat(List.of(immobile, slow)).allMatch(app -> app.getTrimCount() == 0);
  }

  @Test
  void waitsForTheRestartOfTheOnlyServerWithItsHistory() {
    createScenario(2);
    startMerge();
    SimulatedServer peer = site.getLast();
    Runnable resume = subscriber.pause();
    scenario.simulation.waitUntil(
        "the peer has merged",
        10 * SECOND,
        () -> peer.getStatus().deliveredCount() == BACKLOG_COUNT);
    site.forEach(SimulatedServer::kill);
    resume.run();

    peer.start();
    scenario.runFor(3 * SECOND);
    server.start();

    waitForBacklog(10 * SECOND);
    checkHistory();
  }

  @Test
  void leavesAWipedServerThatReturnsBeforeItsRestartedPeers() {
    createScenario(3);
    startMerge();
    site.forEach(SimulatedServer::kill);
    server.wipeDisk();
    Runnable restoreDisk = server.slowDisk(100 * MILLISECOND);

    server.start();
    scenario.runFor(100 * MILLISECOND);
    site.forEach(SimulatedServer::start);

    waitForBacklog(8 * SECOND);
    restoreDisk.run();
    checkHistory();
  }

  @Test
  void peerKeepsTheHistoryOfAnAcceptedMoveUntilTheSubscriberArrives() {
    createScenario(2);
    startMerge();
    SimulatedServer peer = site.getLast();
    Runnable resume = subscriber.pause();
    assertThat(peer.getNode().acceptMove(server.getName(), List.of(subscriber.getCursor()), false))
        .isTrue();
    scenario.runFor(2 * SECOND);

    server.kill();
    resume.run();

    waitForBacklog(10 * SECOND);
    server.start();
    checkHistory();
  }

  private void createScenario(int serverCount) {
    scenario = new Scenario(new Settings(List.of(2, serverCount)).limitBudget(BUDGET_BYTES));
    site = scenario.simulation.getSite(2);
    server = site.getFirst();
    subscriber = scenario.getSubscriber(server);
  }

  /** Returns the heal. If {@code full}, custody first fills the logs of site 2. */
  private Runnable storeBacklog(boolean full) {
    Simulation simulation = scenario.simulation;
    simulation.getSite(1).forEach(source -> source.raiseBudget(32 * BUDGET_BYTES));
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    if (full) {
      RetentionScenarioTest.publishUntilFull(scenario, server);
    }
    SimulatedClient client = simulation.addClient(scenario.getServer("site1-1"));
    for (int count = 0; count < BACKLOG_COUNT; count++) {
      client.publish(1, PAYLOAD_BYTES);
      scenario.runFor(SECOND / 250);
    }
    simulation.waitUntil("the backlog is stored", SECOND, () -> !client.hasPendingMessages());
    subscriber.enableFailover();
    return heal;
  }

  private void startMerge() {
    storeBacklog(false).run();
    scenario.simulation.waitUntil(
        "a fifth is merged", 10 * SECOND, () -> countBacklog() > BACKLOG_COUNT / 5);
  }

  private void waitForBacklog(long timeoutMicros) {
    scenario.simulation.waitUntil(
        "the subscriber has the backlog",
        timeoutMicros,
        () -> countBacklog() >= BACKLOG_COUNT || subscriber.getTrimCount() > 0);
    assertThat(subscriber.getTrimCount()).isZero();
  }

  private long countBacklog() {
    return subscriber.getDeliveries().stream()
        .filter(delivery -> delivery.message().payload.length >= PAYLOAD_BYTES)
        .count();
  }

  private void checkHistory() {
    scenario.finish();
    assertThat(subscriber.getTrimCount()).isZero();
  }
}
