package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The rate at which a server of site 1 grants the backlog of site 2 follows the only subscriber of
 * that site.
 */
class GrantScenarioTest {
  @Test
  void subscriberThatFallsTenSecondsBehindStopsCounting() {
    Split split = new Split(createSettings());
    split.publishBacklog(4, 50, 2000);
    split.subscriber.setMessagesPerSecond(15);

    assertThat(split.measureMergeMillis()).isLessThan(15_000);
  }

  @Test
  void subscriberThatResumesBehindTheHeadDoesNotPaceTheMerge() {
    Split split = new Split(createSettings());
    split.publishBacklog(4, 50, 2000);
    split.scenario.startTraffic(split.server, 100, 1, 0);
    split.scenario.runFor(SECOND / 2);
    split
        .simulation
        .addSubscriber(split.server, new Subscription.Start.Earliest(), false)
        .setMessagesPerSecond(100);

    assertThat(split.measureMergeMillis()).isLessThan(5000);
  }

  @Test
  void mergeGainsOnLiveTrafficDespiteLaggingSubscriber() {
    Split split = new Split(createSettings());
    split.scenario.startTraffic(split.origin, 100, 10, 2000);
    split.scenario.runFor(4 * SECOND);
    split.subscriber.setMessagesPerSecond(1000);

    split.heal.run();

    assertThat(split.simulation.waitForOneView(split.simulation.getServers(), 60 * SECOND))
        .isLessThan(13 * SECOND);
  }

  @Test
  void serversThatPauseKeepTheMinimumRate() {
    Split split = new Split(createSettings());
    split.scenario.startTraffic(split.origin, 100, 10, 2000);
    split.scenario.runFor(4 * SECOND);
    // Its lag keeps the merge at the minimum rate, which is 1,500 messages a second.
    split.subscriber.setMessagesPerSecond(500);
    split.heal.run();
    split.scenario.runFor(2 * SECOND);
    long startCount = split.server.getStatus().deliveredCount();

    for (SimulatedServer server : split.simulation.getSite(1)) {
      split.simulation.repeat(
          () -> 200 * MILLISECOND,
          () -> split.simulation.schedule(160 * MILLISECOND, server.pause()));
    }
    split.scenario.runFor(3 * SECOND);

    assertThat(split.server.getStatus().deliveredCount() - startCount).isGreaterThan(3600);
  }

  @Test
  void largerMessagesLowerTheMessageRate() {
    Split split = new Split(createSettings());
    split.publishBacklog(2, 300, 0);
    split.publishBacklog(2, 5, 10_000);
    split.subscriber.setListener(
        delivery ->
            split.subscriber.setMessagesPerSecond(
                4_000_000 / (100 + delivery.message().payload.length)));

    assertThat(split.measureLiveLatencyMillis(6)).isLessThan(500);
  }

  @Test
  void logWithoutRoomStillFollowsItsSubscriber() {
    Split split = new Split(createSettings().limitBudget(16 << 20));
    split.scenario.startTraffic(split.server, 100, 20, 2000);
    split.publishBacklog(4, 20, 2000);
    split.subscriber.setMessagesPerSecond(1000);
    long[] peakQueuedCount = {0};
    split.simulation.repeat(
        () -> 100 * MILLISECOND,
        () ->
            peakQueuedCount[0] =
                Math.max(
                    peakQueuedCount[0],
                    split.server.getStatus().deliveredCount()
                        - split.subscriber.getDeliveries().size()));

    split.measureMergeMillis();

    assertThat(peakQueuedCount[0]).isLessThan(500);
  }

  @Test
  void hotLocalStreamDoesNotSetInitialRateOfEachForeignStream() {
    Settings settings = Settings.createUniform(2, 6);
    settings.cacheBytes = 64 << 20;
    settings.streamPerServer = true;
    Split split = new Split(settings);
    split
        .simulation
        .getSite(2)
        .forEach(server -> split.scenario.startTraffic(server, 20, 5, 10_000));
    split.scenario.runFor(2 * SECOND);
    split.scenario.stopTraffic();
    split.scenario.startTraffic(split.simulation.getSite(1), 10);
    split.scenario.startTraffic(split.server, 100, 5, 10_000);
    split.subscriber.setMessagesPerSecond(1500);
    split.scenario.runFor(SECOND);

    assertThat(split.measureLiveLatencyMillis(3)).isLessThan(250);
  }

  @Test
  void streamsThatBecomeDeliverableTogetherShareTheRate() {
    Settings settings = Settings.createUniform(2, 4);
    settings.cacheBytes = 64 << 20;
    settings.streamPerServer = true;
    Split split = new Split(settings);
    split.publishBacklog(2, 5, 10_000);
    split
        .simulation
        .getSite(2)
        .forEach(server -> split.scenario.startTraffic(server, 50, 5, 10_000));
    split.scenario.runFor(SECOND);
    split.scenario.stopTraffic();
    split.subscriber.setMessagesPerSecond(500);
    split.scenario.runFor(SECOND);

    assertThat(split.measureLiveLatencyMillis(5)).isLessThan(250);
  }

  private static Settings createSettings() {
    Settings settings = Settings.createUniform(2, 2);
    settings.cacheBytes = 64 << 20;
    settings.maxSegmentBytes = 4 << 20;
    return settings;
  }

  private static final class Split {
    final Scenario scenario;
    final Simulation simulation;
    final SimulatedServer origin;
    final SimulatedServer server;
    final SimulatedSubscriber subscriber;
    final Runnable heal;

    Split(Settings settings) {
      scenario =
          new Scenario(
              settings,
              candidate -> candidate.getSiteIndex() > 0 || candidate.getName().equals("site1-1"));
      simulation = scenario.simulation;
      origin = scenario.getServer("site2-1");
      server = scenario.getServer("site1-1");
      subscriber = scenario.getSubscriber(server);
      heal = scenario.isolate(simulation.getSite(2));
    }

    /** Publishes 100 runs a second. */
    void publishBacklog(int seconds, int messagesPerRun, int payloadBytes) {
      scenario.startTraffic(origin, 100, messagesPerRun, payloadBytes);
      scenario.runFor(seconds * SECOND);
      scenario.stopTraffic();
      scenario.runFor(100 * MILLISECOND);
    }

    /** Heals the cut, and returns the time until {@code server} has delivered the backlog. */
    long measureMergeMillis() {
      long expectedCount =
          origin.getStatus().deliveredCount() + server.getStatus().deliveredCount();
      heal.run();
      long healedMicros = simulation.getNowMicros();
      simulation.waitUntil(
          server + " delivers the backlog",
          60 * SECOND,
          () -> server.getStatus().deliveredCount() >= expectedCount);
      return (simulation.getNowMicros() - healedMicros) / MILLISECOND;
    }

    /** Heals the cut, and returns the p99 of local messages at {@code subscriber}. */
    long measureLiveLatencyMillis(int seconds) {
      List<SimulatedClient> live = scenario.startTraffic(List.of(server), 50);
      heal.run();
      Scenario.Interval interval = scenario.runFor(seconds * SECOND);
      scenario.stopTraffic();
      scenario.runFor(3 * SECOND);
      return scenario.computeLatencyMillis(live, List.of(subscriber), interval, 0.99);
    }
  }
}
