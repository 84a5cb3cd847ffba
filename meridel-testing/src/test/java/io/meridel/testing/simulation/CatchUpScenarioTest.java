package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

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
}
