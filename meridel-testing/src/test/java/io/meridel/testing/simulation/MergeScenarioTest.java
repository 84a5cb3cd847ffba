package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backlog over a link of limited capacity with an 80 ms round trip. The backlog of 16 MB fits only
 * the larger cache, which is the production size.
 */
@ParameterizedClass
@ValueSource(longs = {1 << 20, 64 << 20})
class MergeScenarioTest {
  private static final long CAPACITY = 2_000_000;
  private static final int PAYLOAD_BYTES = 2000;

  private final Scenario scenario;
  private final Simulation simulation;
  private final List<SimulatedServer> left;
  private final List<SimulatedServer> right;

  MergeScenarioTest(long cacheBytes) {
    scenario = new Scenario(createSettings(cacheBytes));
    simulation = scenario.simulation;
    left = simulation.getSite(1);
    right = simulation.getSite(2);
  }

  @Test
  void eachShortWindowMakesProgressWithoutResending() {
    Runnable heal = scenario.isolate(left);
    SimulatedClient client = scenario.startTraffic(left.getFirst(), 100, 10, PAYLOAD_BYTES);
    scenario.runFor(6 * SECOND);
    scenario.stopTraffic();
    long messageCount = client.getMessages().size();

    for (long delivered = 0; delivered < messageCount; ) {
      heal.run();
      scenario.runFor(3 * SECOND);
      heal = scenario.isolate(left);
      scenario.runFor(2 * SECOND);
      long earlier = delivered;
      delivered = right.getFirst().getStatus().deliveredCount();
      assertThat(delivered).as("delivered messages after another window").isGreaterThan(earlier);
    }
    assertThat(scenario.network.getTransmittedBytes(left.getFirst(), right.getFirst()))
        .isLessThan(messageCount * PAYLOAD_BYTES * 5 / 4);
    heal.run();
    scenario.finish();
  }

  enum Impairment {
    NONE,
    SLOW_MEMBER,
    SLOW_SUBSCRIBER
  }

  @ParameterizedTest
  @EnumSource
  @Tag("long")
  @Tag("long")
  void mergeFillsTheLinkAndSparesLiveTraffic(Impairment impairment) {
    Runnable heal = scenario.isolate(left);
    SimulatedClient leftBacklog = scenario.startTraffic(left.getFirst(), 100, 10, PAYLOAD_BYTES);
    SimulatedClient rightBacklog = scenario.startTraffic(right.getFirst(), 100, 10, PAYLOAD_BYTES);
    scenario.runFor(8 * SECOND);
    scenario.stopTraffic();
    int liveRate = 40;
    List<SimulatedClient> leftLive =
        left.stream()
            .map(server -> scenario.startTraffic(server, liveRate, 1, PAYLOAD_BYTES))
            .toList();
    List<SimulatedClient> rightLive =
        right.stream()
            .map(server -> scenario.startTraffic(server, liveRate, 1, PAYLOAD_BYTES))
            .toList();
    Runnable restoreDisk =
        impairment == Impairment.SLOW_MEMBER ? left.getLast().slowDisk(30 * MILLISECOND) : () -> {};
    if (impairment == Impairment.SLOW_SUBSCRIBER) {
      simulation
          .addSubscriber(left.getLast(), new Subscription.Start.Latest(), false)
          .setMessagesPerSecond(500);
    }
    scenario.runFor(SECOND);

    heal.run();
    long healedMicros = simulation.getNowMicros();
    scenario.waitForDelivery(leftBacklog.getMessages().getLast(), right, 60 * SECOND);
    scenario.waitForDelivery(rightBacklog.getMessages().getLast(), left, 60 * SECOND);
    double mergeSeconds = (simulation.getNowMicros() - healedMicros) / 1e6;
    simulation.waitForOneView(simulation.getServers(), 20 * SECOND);
    Scenario.Interval interval = new Scenario.Interval(healedMicros, simulation.getNowMicros());
    restoreDisk.run();
    scenario.finish();

    double idealSeconds =
        (double) leftBacklog.getMessages().size()
            * PAYLOAD_BYTES
            / (CAPACITY - (long) left.size() * liveRate * PAYLOAD_BYTES);
    System.out.printf(
        Locale.ROOT,
        "merge with impairment %s: %.1f s against an ideal of %.1f s, live p99 %d ms%n",
        impairment,
        mergeSeconds,
        idealSeconds,
        scenario.computeLatencyMillis(leftLive, scenario.getSubscribers(left), interval, 0.99));
    scenario.checkLatency(leftLive, scenario.getSubscribers(left), interval, 250);
    scenario.checkLatency(rightLive, scenario.getSubscribers(right), interval, 250);
    if (impairment != Impairment.SLOW_SUBSCRIBER) {
      // Finding the healed link and opening connections takes up to 2 s, whatever the backlog.
      assertThat(mergeSeconds).isLessThan(1.1 * idealSeconds + 2);
    }
  }

  /** One holder of the backlog reads its disk at half the speed of the link. */
  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site1-3"})
  @Tag("long")
  void backlogComesFromServerWithFastDisk(String slowServer) {

    Runnable heal = scenario.isolate(left);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-1"), 100, 10, PAYLOAD_BYTES);
    scenario.runFor(8 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    Runnable restoreDisk = scenario.getServer(slowServer).slowDisk(30 * MILLISECOND);
    heal.run();
    // The link alone needs 8 s, and the slow disk alone 15 s.
    scenario.waitForDelivery(client.getMessages().getLast(), right, 12 * SECOND);
    restoreDisk.run();
    scenario.finish();
  }

  private static Settings createSettings(long cacheBytes) {
    Settings settings = Settings.createUniform(2, 3);
    settings.cacheBytes = cacheBytes;
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.bytesPerSecond = CAPACITY;
    return settings;
  }
}
