package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.CausalOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits, partial cuts and broken connections. */
class PartitionScenarioTest {
  /** A and B cannot talk, or only in one direction, while both reach C. */
  @ParameterizedTest
  @CsvSource({"3,2,false", "3,2,true", "1,3,false", "1,3,true"})
  void messagesPassThroughThirdParty(int siteCount, int serversPerSite, boolean oneWay) {
    // Roles differ between the three, so each pair is cut in turn.
    for (int rotation = 0; rotation < 3; rotation++) {
      Scenario scenario = new Scenario(siteCount, serversPerSite);
      Simulation simulation = scenario.simulation;
      List<SimulatedServer> servers = simulation.getServers();
      List<SimulatedServer> first =
          siteCount == 1 ? List.of(servers.get(rotation)) : simulation.getSite(rotation + 1);
      List<SimulatedServer> second =
          siteCount == 1
              ? List.of(servers.get((rotation + 1) % 3))
              : simulation.getSite((rotation + 1) % 3 + 1);
      List<SimulatedClient> clients = scenario.startTraffic(servers, 20);
      SimulatedSubscriber viewer = simulation.addSubscriber(first.getFirst(), true);
      scenario.runFor(SECOND);

      Runnable heal =
          oneWay ? scenario.network.cutOneWay(first, second) : scenario.network.cut(first, second);
      Scenario.Interval transition = scenario.runFor(8 * SECOND);
      long viewCount = Scenario.countRegularViews(viewer);
      Scenario.Interval settled = scenario.runFor(8 * SECOND);
      scenario.runFor(SECOND);

      assertThat(Scenario.countRegularViews(viewer)).as("views once settled").isEqualTo(viewCount);
      assertThat(FinalChecks.findViewDisagreement(servers)).isNull();
      scenario.checkLatency(clients, scenario.getSubscribers(servers), settled, 1000);
      scenario.checkLatency(clients, scenario.getSubscribers(servers), transition, 1000);
      heal.run();
      scenario.finish();
    }
  }

  @Test
  void serverWithoutLinksReportsThatBeforeItRefusesSends() {
    Scenario scenario = new Scenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient client = scenario.simulation.addClient(server);
    Runnable heal = scenario.isolate(List.of(server));
    scenario.runFor(SECOND);

    assertThat(server.getStatus().acceptingSends()).isFalse();
    assertThat(server.getStatus().refusalReason()).isEqualTo("no_second_server");
    SentMessage delayed = client.publish();
    scenario.runFor(SECOND / 10);
    heal.run();
    scenario.finish();
    assertThat(delayed.isStored()).isTrue();
  }

  @Test
  void fourteenIsolatedSitesMergeWithoutTraffic() {
    Scenario scenario = new Scenario(14, 2);
    Simulation simulation = scenario.simulation;
    List<Runnable> heals = new ArrayList<>();
    List<SimulatedClient> clients = new ArrayList<>();
    for (int site = 1; site <= 14; site++) {
      heals.add(scenario.isolate(simulation.getSite(site)));
      clients.add(scenario.startTraffic(simulation.getSite(site).getFirst(), 5, 1, 0));
    }
    scenario.runFor(3 * SECOND);
    for (int site = 1; site <= 14; site++) {
      SimulatedServer restarted = simulation.getSite(site).get(site % 2);
      restarted.kill();
      restarted.start();
    }
    List<Long> countersAtRestart =
        clients.stream().map(client -> (long) client.getMessages().size()).toList();
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    for (int site = 1; site <= 14; site++) {
      simulation.waitForOneView(simulation.getSite(site), SECOND);
      Environment.CHECKS.checkIsolatedProgress(
          clients.get(site - 1).getHistory(),
          countersAtRestart.get(site - 1),
          scenario.getSubscriber(simulation.getSite(site).getLast()).getHistory());
    }

    heals.forEach(Runnable::run);
    simulation.waitForOneView(simulation.getServers(), 5 * SECOND);
    scenario.finish();
  }

  /** The final checks find any gap, and each stability report is checked against all disks. */
  @Test
  void resetsDuringMergeLeaveNoGap() {
    Settings settings = Settings.createUniform(2, 3);
    settings.bytesPerSecond = 1_000_000;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 25, 4, 2000);
    scenario.startTraffic(scenario.getServer("site2-2"), 25, 4, 2000);
    scenario.runFor(8 * SECOND);

    heal.run();
    SentMessage lastOfBacklog = client.getMessages().getLast();
    Runnable stopResets =
        simulation.repeat(
            () -> simulation.getRandom().nextLong(400 * MILLISECOND),
            () ->
                simulation
                    .getServers()
                    .get(simulation.getRandom().nextInt(6))
                    .resetConnections(0.5));
    scenario.waitForDelivery(lastOfBacklog, simulation.getSite(2), 30 * SECOND);
    stopResets.run();
    scenario.finish();
  }

  /** Failure detection takes 400 ms. The stalled data either arrives late or is lost. */
  @ParameterizedTest
  @CsvSource({"150,0", "150,30000", "3000,0", "3000,30000"})
  void dataInSilentConnectionArrivesOnce(long cutMillis, long stallTimeoutMillis) {
    Settings settings = Settings.createUniform(2, 2);
    settings.stallTimeoutMicros = stallTimeoutMillis * MILLISECOND;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getServers(), 50);
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(cutMillis * MILLISECOND);
    heal.run();
    // A connection attempt that began during the cut takes up to 2.5 s to be replaced.
    scenario.waitForDelivery(
        clients.getFirst().getMessages().getLast(),
        simulation.getServers(),
        (cutMillis < 400 ? 1 : 4) * SECOND);
    scenario.finish();
  }

  @Test
  void historyReachesSiteThatNeverMeetsItsOrigin() {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> siteA = simulation.getSite(1);
    List<SimulatedServer> siteB = simulation.getSite(2);
    List<SimulatedServer> siteC = simulation.getSite(3);
    scenario.network.cut(siteA, siteC);
    Runnable connectBAndC = scenario.network.cut(siteB, siteC);
    SentMessage hold = scenario.publishAndWait(simulation.addClient(siteA));
    scenario.waitForDelivery(hold, siteB, SECOND);
    siteA.forEach(SimulatedServer::destroy);
    SimulatedClient releaser = simulation.addClient(siteB);
    releaser.observe(scenario.getSubscriber(siteB.getFirst()).getDeliveries().getFirst());
    SentMessage release = scenario.publishAndWait(releaser);
    scenario.runFor(3 * SECOND);

    connectBAndC.run();
    scenario.runFor(4 * SECOND);
    for (SimulatedSubscriber subscriber : scenario.getSubscribers(siteC)) {
      Environment.CHECKS.checkRelay(hold.client, hold.counter, subscriber.getHistory());
      assertThat(subscriber.getDeliveries())
          .map(SimulatedSubscriber.Delivery::message)
          .containsExactly(hold, release);
    }
    scenario.finish();
  }

  @Test
  void subscriberMovesBetweenServersWithDifferentOrders() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    SimulatedServer left = scenario.getServer("site1-1");
    SimulatedServer right = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient leftClient = scenario.startTraffic(left, 10, 5, 0);
    SimulatedClient rightClient = scenario.startTraffic(right, 10, 5, 0);
    scenario.runFor(3 * SECOND);
    heal.run();
    scenario.finish();
    assertThat(scenario.getSubscriber(left).getDeliveries().getFirst().message())
        .isEqualTo(leftClient.getMessage(1));
    assertThat(scenario.getSubscriber(right).getDeliveries().getFirst().message())
        .isEqualTo(rightClient.getMessage(1));
    assertThat(
            left.getNode()
                .compareTokens(
                    leftClient.getMessage(9).getToken(), rightClient.getMessage(9).getToken()))
        .isEqualTo(CausalOrder.CONCURRENT);

    // Seven is not a multiple of the batch size, so most moves are in mid-batch.
    SimulatedSubscriber mover = simulation.addSubscriber(left, false);
    mover.setListener(
        delivery -> {
          if (mover.getDeliveries().size() % 7 == 0) {
            mover.moveTo(mover.getServer().equals(left) ? right : left);
          }
        });
    scenario.finish();
    assertThat(mover.getDeliveries()).hasSameSizeAs(scenario.getSubscriber(left).getDeliveries());
  }

  @Test
  void messageWithUnreachableCauseIsHeldAndBlocksNobody() {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> isolated = simulation.getSite(2);
    Runnable heal = scenario.isolate(isolated);
    List<SimulatedClient> others = scenario.startTraffic(isolated, 50);
    SimulatedClient traveller = simulation.addClient(scenario.getServer("site1-1"));
    scenario.publishAndWait(traveller);
    scenario.runFor(2 * SECOND);

    traveller.moveTo(isolated.getFirst());
    long movedMicros = simulation.getNowMicros();
    SentMessage release = scenario.publishAndWait(traveller);
    Scenario.Interval interval =
        new Scenario.Interval(movedMicros, scenario.runFor(3 * SECOND).endMicros());
    scenario.runFor(SECOND);

    assertThat(release.isHeld()).isTrue();
    assertThat(scenario.getSubscribers(isolated))
        .noneMatch(subscriber -> scenario.hasReceived(subscriber, release));
    assertThat(scenario.getServer(release.getStoredOn().getFirst()).getStatus().held())
        .anyMatch(held -> held.reason().equals("partition"));
    scenario.checkLatency(others, scenario.getSubscribers(isolated), interval, 100);
    heal.run();
    scenario.finish();
  }

  @Test
  void groupShowsOnlyMembersOfItsComponent() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    SimulatedMember near = simulation.addMember("track", scenario.getServer("site1-1"));
    simulation.addMember("track", scenario.getServer("site2-1"));
    simulation.waitUntil("both are members", SECOND, () -> near.getVisibleMembers().size() == 2);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    simulation.waitUntil(
        "the far member is gone", 3 * SECOND, () -> near.getVisibleMembers().size() == 1);
    assertThat(near.getVisibleMembers()).containsExactly(near.getIdentity());
    heal.run();
    scenario.finish();
  }
}
