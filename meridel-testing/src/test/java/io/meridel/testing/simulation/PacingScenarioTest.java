package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.RangeFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pacing keeps a merge from stalling the traffic between servers that stayed connected. */
class PacingScenarioTest {
  @Test
  void liveLatencyStaysLowOnlyWithPacing() {
    assertThat(measureLiveLatencyMillis(true)).isLessThan(1000);
    assertThat(measureLiveLatencyMillis(false)).isGreaterThan(1000);
  }

  @Test
  void subscriberThatStallsDuringMergeBecomesLiveAgain() {
    Scenario scenario =
        new Scenario(
            Settings.createUniform(2, 2), candidate -> !candidate.getName().equals("site1-2"));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber subscriber = scenario.getSubscriber(server);
    subscriber.setMessagesPerSecond(1000);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.startTraffic(scenario.getServer("site2-1"), 100, 50, 2000);
    scenario.runFor(4 * SECOND);
    scenario.stopTraffic();
    heal.run();
    scenario.runFor(3 * SECOND);

    // One batch of 50 messages takes 3.3 s.
    subscriber.setMessagesPerSecond(15);
    scenario.runFor(SECOND);
    subscriber.setMessagesPerSecond(1000);
    scenario.runFor(4 * SECOND);
    List<SimulatedClient> live = scenario.startTraffic(List.of(server), 20);
    Scenario.Interval interval = scenario.runFor(3 * SECOND);
    scenario.runFor(SECOND);

    assertThat(server.getStatus().heldCount()).as("backlog that remains").isPositive();
    scenario.checkLatency(live, List.of(subscriber), interval, 250);
  }

  @Test
  void subscriberThatIsNearlyAsFastAsTheOtherStaysLive() {
    assertThat(measureUnequalSubscribers(920).slowP99Millis()).isLessThan(600);
  }

  @Test
  void subscriberOfHalfTheSpeedDoesNotSlowTheMerge() {
    // The faster subscriber needs 21 s, and the slower one 44 s.
    assertThat(measureUnequalSubscribers(500).mergeMillis()).isLessThan(24_000);
  }

  @Test
  void siteThatGrantsNothingDoesNotStopMerge() {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(3));
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site3-1"), 50, 1, 0);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    scenario.network.dropFrames(
        (receiver, frame) ->
            frame instanceof ReplicationFrame.Transfer && simulation.getSite(2).contains(receiver));

    heal.run();

    // The grant times out after 5 s, and site 2 leaves the view 3 s later.
    scenario.waitForDelivery(client.getMessages().getLast(), simulation.getSite(1), 12 * SECOND);
  }

  @Test
  void smallSiteThatCannotKeepUpDoesNotSlowTheMerge() {
    Settings settings = Settings.createUniform(10, 2);
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer narrow = scenario.getServer("site10-1");
    List<SimulatedServer> others = simulation.getServersExcept(simulation.getSite(10));
    others.forEach(other -> scenario.network.setCapacity(narrow, other, 60_000));
    List<SimulatedServer> receivers = simulation.getSite(2);
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient source = scenario.startTraffic(scenario.getServer("site1-1"), 20, 5, 2000);
    List<SimulatedClient> live = scenario.startTraffic(simulation.getSite(3), 5);
    scenario.runFor(10 * SECOND);
    SentMessage lastOfSplit = source.getMessages().getLast();

    heal.run();
    long healMicros = simulation.getNowMicros();

    // The 2 MB take over 16 s on two links of the narrow site.
    scenario.waitForDelivery(lastOfSplit, receivers, 7 * SECOND);
    scenario.runFor(8 * SECOND);
    scenario.waitForDelivery(source.getMessages().getLast(), receivers, 2 * SECOND);
    scenario.checkLatency(
        live,
        scenario.getSubscribers(receivers),
        new Scenario.Interval(healMicros, simulation.getNowMicros() - SECOND),
        1000);
    others.forEach(other -> scenario.network.setCapacity(narrow, other, 10_000_000));
    scenario.finish();
  }

  @Test
  void lateStreamOfOwnViewIsNotSentAsBacklog() {
    Scenario scenario = new Scenario(2, 2);
    List<SimulatedServer> receivers = scenario.simulation.getSite(2);
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 1, 0);
    scenario.runFor(SECOND);
    int[] backlogFrameCount = {0};
    scenario.network.setArrivalObserver(
        (_, frame) -> {
          if (frame instanceof RangeFrame.Answer) {
            backlogFrameCount[0]++;
          }
        });

    Runnable restore =
        scenario.network.dropFrames(
            (receiver, frame) ->
                frame instanceof ReplicationFrame.Transfer && receivers.contains(receiver));
    scenario.runFor(1200 * MILLISECOND);
    restore.run();

    scenario.waitForDelivery(client.getMessages().getLast(), receivers, SECOND);
    assertThat(backlogFrameCount[0]).isZero();
  }

  private record Result(long mergeMillis, long slowP99Millis) {}

  /** Two servers merge 20,000 messages. One has a subscriber that takes 1,000 a second. */
  private static Result measureUnequalSubscribers(int slowMessagesPerSecond) {
    Settings settings = Settings.createUniform(2, 2);
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings, server -> server.getSiteIndex() == 0);
    Simulation simulation = scenario.simulation;
    List<SimulatedSubscriber> subscribers = scenario.getSubscribers(simulation.getSite(1));
    subscribers.getFirst().setMessagesPerSecond(1000);
    subscribers.getLast().setMessagesPerSecond(slowMessagesPerSecond);
    subscribers.forEach(subscriber -> subscriber.setReadAheadMicros(10 * MILLISECOND));
    Runnable heal = scenario.isolate(simulation.getSite(2));
    scenario.startTraffic(scenario.getServer("site2-1"), 100, 20, 1000);
    scenario.runFor(10 * SECOND);
    scenario.stopTraffic();
    List<SimulatedClient> live = scenario.startTraffic(simulation.getSite(1), 25);

    heal.run();
    long healMicros = simulation.getNowMicros();
    long mergeMicros = simulation.waitForOneView(simulation.getServers(), 60 * SECOND);
    subscribers.forEach(subscriber -> subscriber.setMessagesPerSecond(1_000_000));
    scenario.finish();

    Result result =
        new Result(
            mergeMicros / MILLISECOND,
            scenario.computeLatencyMillis(
                live,
                subscribers.subList(1, 2),
                new Scenario.Interval(healMicros, healMicros + mergeMicros),
                0.99));
    return result;
  }

  /** Site 2 gets the backlog of site 3 only through site 1, over a link that live traffic loads. */
  private static long measureLiveLatencyMillis(boolean pacedMerges) {
    Settings settings = Settings.createUniform(3, 2);
    settings.pacedMerges = pacedMerges;
    settings.bytesPerSecond = 2_000_000;
    settings.cacheBytes = 64 << 20;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(3));
    scenario.startTraffic(scenario.getServer("site3-1"), 100, 10, 2000);
    scenario.runFor(8 * SECOND);
    scenario.stopTraffic();
    List<SimulatedServer> connected = simulation.getServersExcept(simulation.getSite(3));
    List<SimulatedClient> live = scenario.startTraffic(connected, 20);
    scenario.startTraffic(connected.getFirst(), 60, 10, 2000);
    scenario.network.cut(simulation.getSite(2), simulation.getSite(3));
    scenario.runFor(SECOND);

    heal.run();
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    scenario.runFor(10 * SECOND);
    return scenario.computeLatencyMillis(live, scenario.getSubscribers(connected), interval, 0.99);
  }
}
