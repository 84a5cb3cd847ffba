package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's messages follow the deliveries of a server that failed before it answered. */
class UnansweredFailoverScenarioTest extends ResendScenarioFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverAcrossASplitWaitsAlthoughTheFirstServerHasNotAnswered(boolean restarts) {
    Runnable heal = splitSites();
    SentMessage hold = publishHold(addClient("site1-1"));
    SentMessage release = publishAcrossSites();
    assertThat(release.isHeld()).isTrue();
    if (restarts) {
      restartServers(south);
    }
    assertUndelivered(release, south);
    scenario.waitForDelivery(scenario.publishAndWait(addClient("site2-1")), south, SECOND);
    north.getFirst().start();
    SentMessage laterHold = publishHold(addClient("site1-1"));

    heal.run();
    assertThat(finish().get(TRACK)).containsExactly(laterHold);
    assertDeliveryOrder(hold, release, south);
    assertThat(south.getFirst().getNode().compareTokens(laterHold.getToken(), release.getToken()))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  @Test
  @ExpectedFailure(bug = "ordering-8", message = "the release before its hold")
  void failoverAcrossACutInsideASiteWaitsAlthoughTheFirstServerHasNotAnswered() {
    List<SimulatedServer> side = List.of(north.getLast(), south.getLast());
    scenario.isolate(side);
    scenario.runFor(5 * SECOND);
    publishHold(addClient("site1-1"));
    SimulatedClient client = addClient("site1-1");
    north.getFirst().pause();
    SentMessage release = sendRetained(client, true);
    client.moveTo(side.getFirst());

    waitForOutcomes(client);
    assertUndelivered(release, side);
  }

  /** The hold is later than the client's last frontier, and is the last batch to cross the cut. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverAcrossACutInsideASiteFollowsAHoldAfterTheLastFrontier(boolean firstServerReturns) {
    Scenario sites = new Scenario(2, 4);
    List<SimulatedServer> site = sites.simulation.getSite(1);
    SimulatedServer first = site.getFirst();
    List<SimulatedServer> side = site.subList(2, 4);
    sites.simulation.getSite(2).forEach(SimulatedServer::kill);
    Runnable heal = sites.isolate(side);
    sites.runFor(5 * SECOND);
    SimulatedClient holder = sites.simulation.addClient(first);
    sites.publishAndWait(holder);
    SimulatedClient client = sites.simulation.addClient(first);
    client.refreshFrontier();
    SentMessage hold = sites.publishAndWait(holder);
    SentMessage release = client.publish();
    first.kill();
    client.moveTo(side.getFirst());
    sites.runFor(5 * SECOND);
    assertThat(release.isHeld()).isTrue();
    if (firstServerReturns) {
      first.start();
    }

    checkOrderWithLateHold(sites, heal, hold, release, side);
  }

  @Test
  void failoverFollowsASecondCopyAtAServerThatTheLastFrontierAdds() {
    Settings settings = new Settings(List.of(1, 2));
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer first = sites.getServer("site1-1");
    List<SimulatedServer> side = sites.simulation.getSite(2);
    Runnable heal = sites.isolate(side);
    SimulatedServer added = sites.simulation.addServer(first);
    added.start();
    sites.runFor(2 * SECOND);
    SimulatedCommand.addServer(sites.simulation, first, added).await();
    sites.runFor(2 * SECOND);
    SimulatedClient client = sites.simulation.addClient(first);
    client.refreshFrontier();
    SentMessage hold = sites.publishAndWait(sites.simulation.addClient(first));
    SentMessage release = client.publish();
    client.moveTo(side.getFirst());
    sites.runFor(5 * SECOND);

    checkOrderWithLateHold(sites, heal, hold, release, side);
  }

  private static void checkOrderWithLateHold(
      Scenario sites,
      Runnable heal,
      SentMessage hold,
      SentMessage release,
      List<SimulatedServer> side) {
    Runnable forward =
        sites.network.dropFrames(
            (receiver, frame) ->
                side.contains(receiver)
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().stream() == hold.stream
                    && transfer.batch().header().computeLastSequence() >= hold.streamSequence);
    heal.run();
    sites.runFor(8 * SECOND);
    forward.run();
    sites.waitForDelivery(release, side, 20 * SECOND);
    for (SimulatedSubscriber subscriber : sites.getSubscribers(side)) {
      assertThat(subscriber.getDeliveries())
          .map(SimulatedSubscriber.Delivery::message)
          .as("the order of the hold and the release")
          .containsSubsequence(hold, release);
    }
  }

  /** Two servers of the site are absent, so only the last frontier shows that there is no cut. */
  @Test
  void failoverInsideAnIsolatedSiteWaitsForALateLastFrontierAndIsNotHeld() {
    Scenario sites = new Scenario(2, 4);
    List<SimulatedServer> site = sites.simulation.getSite(1);
    SimulatedServer next = site.get(1);
    site.getLast().kill();
    sites.isolate(site);
    sites.runFor(5 * SECOND);
    Runnable forward =
        sites.network.dropFrames(
            (receiver, frame) -> receiver == next && frame instanceof ReplicationFrame.Transfer);
    SimulatedClient client = sites.simulation.addClient(site.getFirst());
    sites.publishAndWait(sites.simulation.addClient(site.getFirst()));
    client.refreshFrontier();
    SentMessage message = client.publish();
    site.getFirst().kill();
    client.moveTo(next);
    sites.simulation.schedule(300 * MILLISECOND, forward);

    sites.waitForDelivery(message, List.of(next), 2 * SECOND);
    assertThat(message.isHeld()).isFalse();
  }

  @Test
  void failoverToALaggingSiteWaitsAndIsNotHeld() {
    checkFailoverToLaggingSite();
  }

  @Test
  void failoverToALaggingSiteRemovesTheHold() {
    checkFailoverToLaggingSite();

    assertThat(oracle.readState(south.getFirst())).as("the state after the release").isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "barrierfix-2", message = "the state after the heal")
  void failoverAcrossASplitRemovesAHoldAfterTheLastFrontier() {
    Runnable heal = splitSites();
    publishHold(addClient("site1-1"));
    publishAcrossSites();
    north.getFirst().start();
    heal.run();

    assertThat(finish()).as("the state after the heal").isEmpty();
  }

  private void checkFailoverToLaggingSite() {
    Runnable forward =
        scenario.network.dropFrames(
            (receiver, frame) ->
                south.contains(receiver) && frame instanceof ReplicationFrame.Transfer);
    SentMessage hold = publishHold(addClient("site1-1"));
    scenario.simulation.schedule(SECOND, forward);
    SentMessage release = publishAcrossSites();

    assertThat(release.isHeld()).isFalse();
    assertDeliveryOrder(hold, release, south);
  }

  @Test
  void fullSitesAnswerEachOthersBarriers() {
    Scenario sites = new Scenario(Settings.createUniform(2, 2).limitBudget(4 << 20));
    Runnable heal = sites.isolate(sites.simulation.getSite(1));
    sites.runFor(2 * SECOND);
    for (int site = 1; site <= 2; site++) {
      SimulatedClient client =
          sites.startTraffic(sites.simulation.getSite(site).getFirst(), 100, 1, 20_000);
      client.publish();
      client.moveTo(sites.simulation.getSite(3 - site).getFirst());
    }
    sites.runFor(5 * SECOND);
    sites.stopTraffic();
    assertThat(sites.simulation.getCounters().get("refusals budget_full")).isPositive();

    heal.run();
    sites.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatLacksTheHoldDoesNotAnswerForItsSite(boolean returnsBeforeFailover) {
    Scenario sites = new Scenario(2, 3);
    List<SimulatedServer> holders = sites.simulation.getSite(1).subList(0, 2);
    SimulatedServer stale = sites.getServer("site1-3");
    stale.kill();
    Runnable heal = sites.isolate(sites.simulation.getSite(1));
    sites.runFor(2 * SECOND);
    sites.publishAndWait(sites.simulation.addClient(holders.getFirst()));
    SimulatedClient client = sites.simulation.addClient(holders.getFirst());
    holders.forEach(SimulatedServer::kill);
    Runnable restart =
        () -> {
          heal.run();
          stale.start();
          sites.runFor(8 * SECOND);
        };
    if (returnsBeforeFailover) {
      restart.run();
    }
    SentMessage release = client.publish();
    client.moveTo(sites.getServer("site2-1"));
    sites.runFor(3 * SECOND);
    if (!returnsBeforeFailover) {
      restart.run();
    }

    assertThat(release.isHeld()).isTrue();
    assertThat(sites.hasReceived(sites.getSubscriber(client.getServer()), release)).isFalse();
    holders.getLast().start();
    sites.waitForDelivery(release, sites.simulation.getSite(2), 10 * SECOND);
  }

  /** The hold's second copy is in another site, since its server's peer is cut off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatIsCutOffFromTheFailedOneDoesNotAnswerForIt(boolean reachableAtFailover) {
    Scenario sites = new Scenario(3, 2);
    SimulatedServer first = sites.getServer("site1-1");
    SimulatedServer peer = sites.getServer("site1-2");
    List<SimulatedServer> target = sites.simulation.getSite(3);
    Runnable heal =
        sites.isolate(List.of(first, sites.getServer("site2-1"), sites.getServer("site2-2")));
    Runnable reconnectPeer = reachableAtFailover ? () -> {} : sites.isolate(List.of(peer));
    sites.runFor(5 * SECOND);
    sites.publishAndWait(sites.simulation.addClient(first));
    SimulatedClient client = sites.simulation.addClient(first);
    first.kill();

    SentMessage release = client.publish();
    client.moveTo(target.getFirst());
    sites.runFor(3 * SECOND);
    reconnectPeer.run();
    sites.runFor(8 * SECOND);

    assertThat(release.isHeld()).isTrue();
    assertThat(sites.hasReceived(sites.getSubscriber(target.getFirst()), release)).isFalse();
    heal.run();
    sites.waitForDelivery(release, target, 10 * SECOND);
  }

  /** The hold's second copy is in the second site, which stays unreachable. */
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void retirementOfTheFailedServerDoesNotReleaseItsClient(
      int firstSiteSize, boolean retiresBeforeFailover) {
    Settings settings = new Settings(List.of(firstSiteSize, 1, 2));
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer first = sites.getServer("site1-1");
    List<SimulatedServer> target = sites.simulation.getSite(3);
    Runnable heal = sites.isolate(List.of(first, sites.getServer("site2-1")));
    sites.runFor(5 * SECOND);
    SentMessage hold = sites.publishAndWait(sites.simulation.addClient(first));
    SimulatedClient client = sites.simulation.addClient(first);
    SentMessage release = client.publish();
    first.destroy();
    Runnable retire =
        () ->
            SimulatedCommand.retireServers(
                    sites.simulation, target.getFirst(), List.of(first), true)
                .await();
    Runnable failOver =
        () -> {
          client.moveTo(target.getFirst());
          sites.runFor(5 * SECOND);
        };
    (retiresBeforeFailover ? List.of(retire, failOver) : List.of(failOver, retire))
        .forEach(Runnable::run);
    sites.runFor(5 * SECOND);

    assertThat(sites.hasReceived(sites.getSubscriber(target.getFirst()), release))
        .as("the release is delivered before the heal")
        .isFalse();
    heal.run();
    sites.waitForDelivery(release, target, 10 * SECOND);
    assertThat(sites.getSubscriber(target.getFirst()).getDeliveries())
        .map(SimulatedSubscriber.Delivery::message)
        .containsSubsequence(hold, release);
  }

  @Test
  void drainedRetiredServerDoesNotHoldItsClientWhileAnotherSiteIsCutOff() {
    Settings settings = Settings.createUniform(3, 2);
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer retired = sites.getServer("site1-1");
    SimulatedServer next = sites.getServer("site2-1");
    SimulatedCommand.retireServers(sites.simulation, next, List.of(retired), false).await();
    sites.isolate(sites.simulation.getSite(3));
    sites.runFor(5 * SECOND);
    SimulatedClient client = sites.simulation.addClient(retired);
    client.refreshFrontier();

    SentMessage message = client.publish();
    client.moveTo(next);

    sites.waitForDelivery(message, List.of(next), 2 * SECOND);
    assertThat(message.isHeld()).isFalse();
  }

  /** The hold's second copy is in the other site, and is the last batch to reach the peer. */
  @Test
  void laggingSitePeerAsksTheOtherSitesAfterTheLastFrontier() {
    SimulatedServer first = north.getFirst();
    SimulatedServer peer = north.getLast();
    Runnable resume = peer.pause();
    scenario.runFor(5 * SECOND);
    SimulatedClient holder = addClient("site1-1");
    scenario.publishAndWait(holder);
    SimulatedClient client = addClient("site1-1");
    client.refreshFrontier();
    SentMessage hold = scenario.publishAndWait(holder);
    SentMessage release = client.publish();
    first.kill();
    client.moveTo(peer);

    checkOrderWithLateHold(scenario, resume, hold, release, List.of(peer));
  }

  @Test
  void wipedServerThatRefusesDoesNotHoldItsClientWhileAnotherServerIsDown() {
    checkFailoverFromWipedServer(false);
  }

  /** A client moves in this way when the server declines its subscription. */
  @Test
  @ExpectedFailure(bug = "lastfix-2", message = "messages that are held")
  void wipedServerDoesNotHoldAClientThatLeavesBeforeItsRefusal() {
    checkFailoverFromWipedServer(true);
  }

  private static void checkFailoverFromWipedServer(boolean leavesBeforeRefusal) {
    Scenario sites = new Scenario(3, 2);
    SimulatedServer wiped = sites.getServer("site1-1");
    SimulatedServer next = sites.getServer("site2-1");
    sites.getServer("site3-1").kill();
    wiped.kill();
    sites.runFor(3 * SECOND);
    wiped.wipeDisk();
    wiped.start();
    SimulatedClient client = sites.simulation.addClient(List.of(wiped, next));
    client.refreshFrontier();

    client.publish();
    if (leavesBeforeRefusal) {
      client.moveTo(next);
    }
    Runnable stopTraffic = client.startTraffic(20_000, 1, 0);
    sites.runFor(10 * MILLISECOND);
    stopTraffic.run();

    sites.simulation.waitUntil(
        "all messages have an outcome", 5 * SECOND, () -> !client.hasPendingMessages());
    assertThat(client.getMessages()).as("messages that are held").noneMatch(SentMessage::isHeld);
    sites.waitForDelivery(client.getMessages().getLast(), List.of(next), 5 * SECOND);
  }

  /** The second server has synced the hold, and lacks its predecessor. */
  @Test
  void failoverFollowsAHoldThatItsOtherHolderHasNotDelivered() {
    Scenario sites = new Scenario(new Settings(List.of(1, 1, 2)));
    SimulatedServer first = sites.getServer("site1-1");
    SimulatedServer holder = sites.getServer("site2-1");
    SimulatedServer next = sites.getServer("site3-1");
    sites.network.dropFrames(
        (receiver, frame) ->
            frame instanceof ReplicationFrame.Transfer transfer
                && (transfer.batch().header().site().equals("site1")
                    ? receiver.getSiteIndex() == next.getSiteIndex()
                    : receiver == holder));
    sites.publishAndWait(sites.simulation.addClient(next));
    sites.runFor(SECOND);
    SentMessage hold = sites.publishAndWait(sites.simulation.addClient(first));
    assertThat(holder.getNode().hasDelivered(hold.getToken())).isFalse();
    SimulatedClient client = sites.simulation.addClient(first);
    SentMessage release = client.publish();
    first.pause();
    client.moveTo(next);
    sites.runFor(2 * SECOND);

    assertThat(sites.getSubscriber(next).getDeliveries())
        .map(SimulatedSubscriber.Delivery::message)
        .as("the release before its hold")
        .doesNotContain(release);
  }

  @Test
  void failoverFromAServerThatWasAddedInTheSplitWaits() {
    Settings settings = Settings.createUniform(2, 2);
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer member = sites.getServer("site1-1");
    List<SimulatedServer> target = sites.simulation.getSite(2);
    Runnable heal = sites.isolate(target);
    SimulatedServer added = sites.simulation.addServer(member);
    added.start();
    sites.runFor(2 * SECOND);
    SimulatedCommand.addServer(sites.simulation, member, added).await();
    sites.publishAndWait(sites.simulation.addClient(added));
    SimulatedClient client = sites.simulation.addClient(added);

    SentMessage release = client.publish();
    client.moveTo(target.getFirst());
    sites.runFor(3 * SECOND);

    assertThat(release.isHeld()).isTrue();
    heal.run();
    sites.waitForDelivery(release, target, 10 * SECOND);
  }

  @Test
  void serverThatIsNotAddedYetDoesNotHoldItsClientInAnIsolatedSite() {
    Settings settings = Settings.createUniform(2, 2);
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer member = sites.getServer("site1-1");
    SimulatedServer unlisted = sites.simulation.addServer(member);
    unlisted.start();
    sites.runFor(2 * SECOND);
    sites.isolate(sites.simulation.getSite(2));
    sites.runFor(2 * SECOND);
    SimulatedClient client = sites.simulation.addClient(unlisted);
    client.refreshFrontier();

    SentMessage message = client.publish();
    client.moveTo(member);

    sites.waitForDelivery(message, List.of(member), SECOND);
  }

  /** The client's last frontier is from before its server was ready. */
  @Test
  void failoverFollowsAServerThatHasJustBecomeReady() {
    splitSites();
    SimulatedServer first = north.getFirst();
    first.kill();
    first.start();
    assertThat(first.getNode().isServing()).isFalse();
    SimulatedClient client = addClient("site1-1");
    client.refreshFrontier();
    scenario.simulation.waitUntil("the server is ready", 10 * SECOND, first.getNode()::isServing);
    publishHold(addClient("site1-1"));
    first.pause();

    SentMessage release = sendRetained(client, true);
    client.moveTo(south.getFirst());
    waitForOutcomes(client);

    assertUndelivered(release, south);
  }

  @Test
  void firstServerWithAnEmptyDiskGivesNoFrontierForItsPreviousOne() {
    splitSites();
    publishHold(addClient("site1-1"));
    SimulatedClient client = addClient("site1-1");
    north.forEach(SimulatedServer::kill);
    SentMessage release = sendRetained(client, true);
    north.getFirst().wipeDisk();
    north.getFirst().start();
    scenario.runFor(SECOND);

    client.moveTo(south.getFirst());
    waitForOutcomes(client);

    assertUndelivered(release, south);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstServerWithAnEmptyDiskDoesNotAnswerForItsPreviousOne(boolean returnsBeforeFailover) {
    Runnable heal = splitSites();
    SentMessage hold = publishHold(addClient("site1-1"));
    SimulatedClient client = addClient("site1-1");
    north.forEach(SimulatedServer::kill);
    SentMessage release = sendRetained(client, true);
    Runnable resumeClient = returnsBeforeFailover ? client.suspend() : () -> {};
    client.moveTo(south.getFirst());
    scenario.runFor(2 * SECOND);
    heal.run();
    north.getFirst().wipeDisk();
    north.getFirst().start();
    scenario.runFor(8 * SECOND);
    resumeClient.run();
    client.moveTo(south.getFirst());
    waitForOutcomes(client);

    assertUndelivered(release, south);
    north.getLast().start();
    scenario.runFor(5 * SECOND);
    assertDeliveryOrder(hold, release, south);
  }

  @Test
  void otherSiteAnswersABarrierForAnAbsentSiteOfOneServer() {
    Scenario sites = new Scenario(new Settings(List.of(1, 3)));
    SimulatedClient client = sites.simulation.addClient(sites.getServer("site1-1"));
    sites.getServer("site2-3").kill();
    sites.runFor(2 * SECOND);
    sites.getServer("site1-1").kill();
    SentMessage message = client.publish();
    client.moveTo(sites.getServer("site2-1"));
    sites.runFor(4 * SECOND);
    assertThat(message.isHeld()).isTrue();

    sites.getServer("site2-3").start();

    sites.waitForDelivery(message, List.of(client.getServer()), 10 * SECOND);
  }

  @Test
  @ExpectedFailure(bug = "causal-2", message = "the release is held")
  void failoverWaitsForASecondCopyAtAServerThatTheRosterLacks() {
    Settings settings = new Settings(List.of(1, 2));
    settings.changesRoster = true;
    Scenario sites = new Scenario(settings);
    SimulatedServer first = sites.getServer("site1-1");
    sites.isolate(sites.simulation.getSite(2));
    SimulatedServer added = sites.simulation.addServer(first);
    added.start();
    sites.runFor(2 * SECOND);
    SimulatedCommand.addServer(sites.simulation, first, added).await();
    sites.publishAndWait(sites.simulation.addClient(first));
    SimulatedClient client = sites.simulation.addClient(first);

    SentMessage release = client.publish();
    client.moveTo(sites.getServer("site2-1"));
    sites.runFor(3 * SECOND);

    assertThat(release.isHeld()).as("the release is held").isTrue();
  }

  @Test
  void firstServerAnswersABarrierWhileTwoOthersAreAbsent() {
    Scenario sites = new Scenario(2, 4);
    List<SimulatedServer> site = sites.simulation.getSite(1);
    site.subList(2, 4).forEach(SimulatedServer::kill);
    Runnable heal = sites.isolate(site);
    sites.runFor(5 * SECOND);
    SimulatedClient client = sites.simulation.addClient(site.getFirst());

    SentMessage release = client.publish();
    client.moveTo(sites.getServer("site2-1"));
    sites.runFor(3 * SECOND);

    assertThat(release.isHeld()).isTrue();
    heal.run();
    sites.waitForDelivery(release, sites.simulation.getSite(2), 5 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void failoverToAnotherSiteDoesNotWaitForAViewChange(int failedIndex) {
    Scenario sites = new Scenario(2, 3);
    sites.startTraffic(sites.simulation.getSite(2), 50);
    SimulatedServer failed = sites.simulation.getSite(1).get(failedIndex);
    SimulatedServer next = sites.getServer("site2-1");
    SimulatedClient client = sites.simulation.addClient(failed);
    sites.publishAndWait(client);
    sites.runFor(SECOND);
    failed.kill();

    SentMessage message = client.publish();
    client.moveTo(next);

    sites.waitForDelivery(message, List.of(next), 500 * MILLISECOND);
    assertThat(message.isHeld()).isFalse();
  }

  @Test
  void retiredSiteReleasesItsBarrier() {
    splitSites();
    SentMessage release = publishAcrossSites();
    assertUndelivered(release, south);
    north.forEach(SimulatedServer::destroy);

    SimulatedCommand.retireServers(scenario.simulation, south.getFirst(), north, true).await();

    scenario.waitForDelivery(release, south, 5 * SECOND);
  }

  @Test
  void siteAnswersABarrierWithoutTheFailedServer() {
    Runnable heal = splitSites();
    SentMessage hold = publishHold(addClient("site1-1"));
    SentMessage release = publishAcrossSites();

    heal.run();
    assertDeliveryOrder(hold, release, south);
  }

  /**
   * Publishes at a server of the first site that fails before it answers, and then at the second.
   */
  private SentMessage publishAcrossSites() {
    SimulatedClient client = addClient("site1-1");
    north.getFirst().kill();
    SentMessage release = sendRetained(client, true);
    client.moveTo(south.getFirst());
    waitForOutcomes(client);
    return release;
  }

  private void assertDeliveryOrder(
      SentMessage hold, SentMessage release, List<SimulatedServer> servers) {
    scenario.waitForDelivery(release, servers, 5 * SECOND);
    for (SimulatedSubscriber subscriber : scenario.getSubscribers(servers)) {
      assertThat(subscriber.getDeliveries())
          .map(SimulatedSubscriber.Delivery::message)
          .containsSubsequence(hold, release);
    }
  }
}
