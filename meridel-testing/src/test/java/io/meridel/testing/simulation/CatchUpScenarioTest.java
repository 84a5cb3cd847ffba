package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted server, and a subscriber that reads history, catch up beside live traffic. */
class CatchUpScenarioTest {
  @Test
  void catchUpSparesLiveTrafficOnSiteNetwork() {
    Settings settings = Settings.createUniform(1, 4);
    settings.streamPerServer = true;
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer restarted = scenario.getServer("site1-4");
    List<SimulatedServer> healthy = scenario.simulation.getServersExcept(List.of(restarted));
    // Three copies of 2.4 MB/s take 70% of the site's network.
    scenario.network.setCapacity(restarted, restarted, 10_500_000);
    List<SimulatedClient> clients =
        healthy.stream().map(server -> scenario.startTraffic(server, 40, 2, 10_000)).toList();
    scenario.runFor(SECOND);
    restarted.kill();
    scenario.runFor(6 * SECOND);

    restarted.start();
    long startMicros = scenario.simulation.getNowMicros();
    scenario.simulation.waitForOneView(scenario.simulation.getServers(), 60 * SECOND);
    Scenario.Interval interval =
        new Scenario.Interval(startMicros, scenario.runFor(SECOND).endMicros());
    scenario.finish();

    // The spare capacity carries the backlog in 4.4 s, and the interval includes 1 s after it.
    assertThat(interval.endMicros() - startMicros).isLessThan(7 * SECOND);
    scenario.checkLatency(clients, scenario.getSubscribers(healthy), interval, 250);
  }

  @Test
  void returningServerUsesTheSpareHalfOfItsLink() {
    Settings settings = Settings.createUniform(2, 2);
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    settings.bytesPerSecond = 2_000_000;
    Scenario scenario = new Scenario(settings);
    List<SimulatedServer> returning = scenario.simulation.getSite(2);
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 2, 10_000);
    returning.forEach(SimulatedServer::kill);
    long absenceMicros = 20 * SECOND;
    scenario.runFor(absenceMicros);

    returning.forEach(SimulatedServer::start);

    long startMicros = scenario.simulation.getNowMicros();
    scenario.simulation.waitUntil(
        "it lacks under half a second of traffic",
        3 * absenceMicros,
        () -> returning.getFirst().getStatus().deliveredCount() > client.getMessages().size() - 50);
    // At half load, the spare capacity carries the backlog in the time of the absence.
    assertThat(scenario.simulation.getNowMicros() - startMicros).isLessThan(absenceMicros * 5 / 4);
    scenario.finish();
  }

  /** The absence exceeds each log, so most of the backlog is at custodians and third copies. */
  @Test
  @Tag("long")
  void returningServerFetchesReleasedBacklogAtTheRateOfAHost() {
    Settings settings = new Settings(List.of(6, 3)).limitBudget(12 << 20);
    settings.hostBytesPerSecond = 10_000_000;
    settings.spaceCheckIntervalMicros = SECOND;
    Scenario scenario = new Scenario(settings, server -> !server.getName().equals("site2-3"));
    SimulatedServer returning = scenario.getServer("site2-3");
    List<SimulatedServer> others = scenario.simulation.getServersExcept(List.of(returning));
    returning.kill();
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 8, 4000);
    scenario.runFor(14 * SECOND);

    returning.start();
    long startMicros = scenario.simulation.getNowMicros();
    scenario.simulation.waitUntil(
        "it lacks under half a second of traffic",
        60 * SECOND,
        () -> returning.getStatus().deliveredCount() > client.getMessages().size() - 200);
    Scenario.Interval interval =
        new Scenario.Interval(startMicros, scenario.simulation.getNowMicros());
    scenario.runFor(SECOND);

    // One host sends the 22 MB in 2.7 s, beside the 1.6 MB/s by which they grow.
    assertThat(interval.endMicros() - startMicros).isLessThan(2 * 2700 * MILLISECOND);
    scenario.checkLatency(List.of(client), scenario.getSubscribers(others), interval, 250);
    scenario.finish();
  }

  @Test
  void returningServerBypassesItsOnlySitePeerIfThatIsOverloaded() {
    Settings settings = new Settings(List.of(3, 2)).limitBudget(64 << 20);
    settings.hostBytesPerSecond = 10_000_000;
    settings.spaceCheckIntervalMicros = SECOND;
    Scenario scenario = new Scenario(settings, server -> server.getSiteIndex() == 0);
    SimulatedServer returning = scenario.getServer("site2-2");
    returning.kill();
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 5, 4000);
    scenario.runFor(10 * SECOND);
    Runnable restoreDisk = scenario.getServer("site2-1").slowDisk(400 * MILLISECOND);

    returning.start();

    // The site peer reads under a tenth of the 1 MB/s by which the backlog grows.
    scenario.simulation.waitUntil(
        "it lacks under a second of traffic",
        8 * SECOND,
        () -> returning.getStatus().deliveredCount() > client.getMessages().size() - 250);
    restoreDisk.run();
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serversWithoutReadySitePeerCatchUpWithOtherSites(int restartedCount) {
    Scenario scenario = new Scenario(2, 2);
    long messageCount = publishWithoutFirstSite(scenario);
    List<SimulatedServer> restarted = scenario.simulation.getSite(1).subList(0, restartedCount);

    restarted.forEach(SimulatedServer::start);

    checkCountWhenReady(scenario, restarted.getFirst(), messageCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void restartedServerFindsTheOnlyRunningServer(int survivorIndex) {
    Scenario scenario = new Scenario(2, 4);
    long messageCount = publishWithoutFirstSite(scenario);
    scenario
        .simulation
        .getServersExcept(List.of(scenario.simulation.getSite(2).get(survivorIndex)))
        .forEach(SimulatedServer::kill);

    scenario.getServer("site1-1").start();

    checkCountWhenReady(scenario, scenario.getServer("site1-1"), messageCount);
  }

  @Test
  void isolatedServerServesReadsAndCatchesUpBeforeItsFirstSend() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    SentMessage first = scenario.publishAndWait(scenario.simulation.addClient(server));
    scenario.waitForDelivery(first, List.of(server), SECOND);
    long messageCount = publishWithoutFirstSite(scenario) + 1;
    Runnable heal = scenario.isolate(List.of(server));
    server.start();
    scenario.simulation.waitUntil("it is ready", 4 * SECOND, () -> server.getStatus().ready());
    SimulatedSubscriber reader = scenario.simulation.addSubscriber(server, false);
    scenario.runFor(SECOND);
    assertThat(scenario.hasReceived(reader, first)).isTrue();

    heal.run();

    scenario.simulation.waitUntil(
        "it accepts sends", 30 * SECOND, () -> server.getStatus().acceptingSends());
    checkCountWhenReady(scenario, server, messageCount);
  }

  /** Leaves a backlog that takes the link 4 s, and returns its message count. */
  private static long publishWithoutFirstSite(Scenario scenario) {
    SimulatedServer origin = scenario.getServer("site2-1");
    scenario.simulation.getSite(1).forEach(SimulatedServer::kill);
    SimulatedClient client = scenario.startTraffic(origin, 100, 1, 10_000);
    scenario.runFor(2 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    scenario.network.setCapacity(origin, scenario.getServer("site1-1"), 500_000);
    return client.getMessages().size();
  }

  private static void checkCountWhenReady(
      Scenario scenario, SimulatedServer server, long expectedCount) {
    scenario.simulation.waitUntil("it is ready", 30 * SECOND, () -> server.getStatus().ready());
    assertThat(server.getStatus().deliveredCount()).isEqualTo(expectedCount);
    scenario.simulation.getServers().forEach(SimulatedServer::start);
    scenario.finish();
  }

  @Test
  void replayYieldsToSyncsAndStillGainsOnLiveTraffic() {
    Settings settings = Settings.createUniform(1, 3);
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.startTraffic(scenario.getServer("site1-2"), 100, 2, 0);
    scenario.runFor(20 * SECOND);
    SimulatedSubscriber replay = scenario.simulation.addSubscriber(server, false);
    replay.setMessagesPerSecond(1000);
    scenario.runFor(100 * MILLISECOND);

    Runnable restoreDisk = server.slowDisk(200 * MILLISECOND);
    scenario.runFor(3 * SECOND);

    // In 3 s, 600 messages are published and the subscriber could take 3,000.
    assertThat(replay.getDeliveries().size()).isBetween(700, 1500);
    restoreDisk.run();
    scenario.simulation.waitUntil("the replay reaches the head", 6 * SECOND, replay::isAtHead);
    scenario.finish();
  }

  @Test
  void slowSubscriberOfAStartingServerDelaysNoReadiness() {
    Settings settings = Settings.createUniform(1, 3);
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer restarted = scenario.getServer("site1-3");
    scenario.getSubscriber(restarted).setMessagesPerSecond(200);
    restarted.kill();
    scenario.startTraffic(scenario.getServer("site1-1"), 100, 25, 2000);
    scenario.runFor(4 * SECOND);
    scenario.stopTraffic();
    scenario.network.setCapacity(restarted, restarted, 10_000_000);

    restarted.start();

    scenario.simulation.waitUntil(
        "the server is ready", 8 * SECOND, () -> restarted.getStatus().ready());
  }
}
