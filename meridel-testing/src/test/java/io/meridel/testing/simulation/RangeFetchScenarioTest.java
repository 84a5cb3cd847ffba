package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.RangeFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 1 has a backlog, which site 2 fetches as ranges. */
class RangeFetchScenarioTest {
  private static final long CAPACITY = 8_000_000;

  /** A piece has 256 messages of this size. */
  private static final int PAYLOAD_BYTES = 4000;

  private static final int BACKLOG_BYTES = 24_000_000;

  /** Finding the healed link and opening its window. */
  private static final long START_MICROS = 3 * SECOND / 2;

  private static final long LIMIT_MICROS = BACKLOG_BYTES * SECOND / CAPACITY;

  @Test
  void backlogEntersSiteOnceAndAllServersRelayIt() {
    Merge merge = new Merge(createSettings(2, 6));

    assertThat(merge.measureMicros(merge.receivers)).isLessThan(LIMIT_MICROS + START_MICROS);

    assertThat(merge.computeWideAreaRatio()).isLessThan(1.1);
    assertThat(merge.receivers)
        .map(server -> merge.scenario.network.getStatistics().getSentBytes(server, Lane.BACKLOG))
        .allMatch(sentBytes -> sentBytes > 0 && sentBytes < 2 * BACKLOG_BYTES);
    merge.scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void slowLinkCarriesBacklogBetweenOnePairOfServersUntilOneCrashes(int crashingSite) {
    Settings settings = createSettings(3, 3);
    settings.bytesPerSecond = CAPACITY / 2;
    Merge merge = new Merge(settings);
    List<SimulatedServer> senders = merge.simulation.getSite(1);
    Map<Long, SimulatedServer> entryServersByRequest = new HashMap<>();
    merge.scenario.network.setArrivalObserver(
        (server, frame) -> {
          if (frame instanceof RangeFrame.Request request && senders.contains(server)) {
            entryServersByRequest.putIfAbsent(request.requestId(), server);
          }
        });

    merge.heal.run();
    merge.scenario.runFor(3 * SECOND);

    Set<SimulatedServer> entryServers = Set.copyOf(entryServersByRequest.values());
    assertThat(entryServers).hasSize(1);
    int rank = senders.indexOf(entryServers.iterator().next());
    SimulatedServer crashed = merge.simulation.getSite(crashingSite).get(rank);
    crashed.kill();
    merge.scenario.waitForDelivery(
        merge.lastMessage,
        merge.receivers.stream().filter(server -> !server.equals(crashed)).toList(),
        2 * LIMIT_MICROS);
  }

  @Test
  void backlogThatOnlyCustodiansHaveFillsTheLink() {
    Merge merge = new Merge(createReleasingSettings(8, 3));

    assertThat(merge.measureMicros(merge.receivers)).isLessThan(LIMIT_MICROS + START_MICROS);

    assertThat(merge.computeWideAreaRatio()).isLessThan(1.1);
    merge.scenario.finish();
  }

  /** Owners that wait for each other in a cycle report their requests as pending for ever. */
  @Test
  void requestThatStaysPendingAtItsOwnerGoesToAHolder() {
    Scenario scenario = new Scenario(2, 2);
    List<SimulatedServer> receivers = scenario.simulation.getSite(2);
    Runnable heal = scenario.isolate(receivers);
    SentMessage message =
        scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site1-1")));
    scenario.runFor(3 * SECOND);
    List<Long> pendingIds = new ArrayList<>();
    scenario.network.dropFrames(
        (_, frame) ->
            frame instanceof RangeFrame.Request request
                && request.isDelegated()
                && pendingIds.add(request.requestId()));
    Runnable stopReports =
        scenario.simulation.repeat(
            () -> SECOND / 2,
            () -> {
              RangeFrame pending = new RangeFrame.Pending(List.copyOf(pendingIds));
              Scenario.injectFrame(receivers.getFirst(), receivers.getLast(), pending);
              Scenario.injectFrame(receivers.getLast(), receivers.getFirst(), pending);
              // Each server of a cycle also has another's request for the same range.
              RangeFrame demand =
                  new RangeFrame.Request(
                      scenario.simulation.getNowMicros(),
                      message.stream,
                      new RangeFrame.Extent(1, message.streamSequence),
                      1 << 20,
                      false,
                      "site2",
                      List.of(),
                      RangeFrame.Position.UNKNOWN);
              receivers.forEach(
                  server -> Scenario.injectFrame(scenario.getServer("site1-1"), server, demand));
            });

    heal.run();

    scenario.waitForDelivery(message, receivers, 10 * SECOND);
    assertThat(pendingIds).isNotEmpty();
    stopReports.run();
    scenario.network.dropFrames((_, _) -> false);
    scenario.finish();
  }

  @Test
  void requestThatStaysPendingAtOneSiteGoesToAnother() {
    Scenario scenario = new Scenario(3, 1);
    SimulatedServer receiver = scenario.getServer("site3-1");
    Runnable heal = scenario.isolate(List.of(receiver));
    SentMessage message =
        scenario.publishAndWait(scenario.simulation.addClient(scenario.getServer("site1-1")));
    scenario.runFor(3 * SECOND);
    List<SimulatedServer> slowHolders = new ArrayList<>();
    scenario.network.dropFrames(
        (holder, frame) -> {
          if (!(frame instanceof RangeFrame.Request request)
              || !(slowHolders.isEmpty() || slowHolders.contains(holder))) {
            return false;
          }
          slowHolders.add(holder);
          RangeFrame pending = new RangeFrame.Pending(List.of(request.requestId()));
          scenario.simulation.repeat(
              () -> SECOND / 2, () -> Scenario.injectFrame(holder, receiver, pending));
          return true;
        });

    heal.run();

    scenario.waitForDelivery(message, List.of(receiver), 8 * SECOND);
    assertThat(slowHolders).isNotEmpty();
  }

  /** Each chunk has a second custodian, and each piece a second owner. */
  @ParameterizedTest
  @CsvSource({"site1-1, site2-1", "site1-2, site2-3"})
  void killedHolderAndOwnerAreReplaced(String holderName, String ownerName) {
    // A subscriber that does not fail over would have its history kept for 30 s.
    Merge merge =
        new Merge(
            new Scenario(
                createReleasingSettings(8, 3),
                server -> !List.of(holderName, ownerName).contains(server.getName())));
    List<SimulatedServer> killed =
        List.of(merge.scenario.getServer(holderName), merge.scenario.getServer(ownerName));
    merge.simulation.schedule(2 * SECOND, () -> killed.forEach(SimulatedServer::losePower));
    List<SimulatedServer> survivors =
        merge.receivers.stream().filter(server -> !killed.contains(server)).toList();

    assertThat(merge.measureMicros(survivors)).isLessThan(LIMIT_MICROS + START_MICROS + 2 * SECOND);

    assertThat(merge.computeWideAreaRatio()).isLessThan(1.25);
    killed.forEach(SimulatedServer::start);
    merge.scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site2-1", "site2-2"})
  void mergeOutlivesTheOnlyOtherServerOfASite(String name) {
    Merge merge = new Merge(createSettings(2, 2));
    SimulatedServer killed = merge.scenario.getServer(name);
    merge.simulation.schedule(2 * SECOND, killed::losePower);
    List<SimulatedServer> survivors =
        merge.receivers.stream().filter(server -> !server.equals(killed)).toList();

    assertThat(merge.measureMicros(survivors)).isLessThan(LIMIT_MICROS + START_MICROS + 2 * SECOND);

    killed.start();
    merge.scenario.finish();
  }

  /** All frames from the other site reach one owner 150 ms late. */
  @Test
  void ownerWithLongerPathDoesNotStallItsSite() {
    Merge merge = new Merge(createSettings(2, 4));
    SimulatedServer late = merge.receivers.getLast();
    merge.scenario.network.setPathDelay(
        (source, target) ->
            target.equals(late) && source.getSiteIndex() == 0 ? 150 * MILLISECOND : 0);

    assertThat(merge.measureMicros(merge.receivers)).isLessThan(LIMIT_MICROS + 2 * START_MICROS);
    merge.scenario.finish();
  }

  /** Site 3 has only a link to site 2, and both other sites have released most of the backlog. */
  @Test
  void releasedBacklogTravelsThroughThirdSite() {
    Merge merge = new Merge(createReleasingSettings(8, 2, 2));
    List<SimulatedServer> distant = merge.simulation.getSite(3);
    Runnable healDistant = merge.scenario.isolate(distant);
    Runnable healDirectLink = merge.scenario.network.cut(merge.simulation.getSite(1), distant);
    merge.measureMicros(merge.receivers);

    healDistant.run();

    merge.scenario.waitForDelivery(merge.lastMessage, distant, 2 * LIMIT_MICROS + START_MICROS);
    healDirectLink.run();
    merge.scenario.finish();
  }

  @Test
  void returningServerFetchesFromItsOwnSite() {
    Settings settings = createSettings(2, 4);
    Scenario scenario = new Scenario(settings);
    SimulatedServer returning = scenario.getServer("site2-4");
    SimulatedServer origin = scenario.getServer("site1-1");
    returning.kill();
    SentMessage lastMessage = publishBacklog(scenario, PAYLOAD_BYTES, BACKLOG_BYTES);
    long wideAreaBytes = scenario.network.getTransmittedBytes(origin, returning);

    returning.start();

    scenario.waitForDelivery(lastMessage, List.of(returning), LIMIT_MICROS);
    assertThat(scenario.network.getTransmittedBytes(origin, returning) - wideAreaBytes)
        .isLessThan(BACKLOG_BYTES / 50);
    scenario.finish();
  }

  /** A batch of 1 MB takes 8 s, and the round trips exceed those that the servers have seen. */
  @ParameterizedTest
  @CsvSource({"125000, 80, 1000000", "125000, 600, 2000", "1000000, 1200, 2000"})
  void slowOrLongLinkCarriesBacklogOnce(
      long bytesPerSecond, long roundTripMillis, int payloadBytes) {
    Settings settings = createSettings(2, 2);
    Scenario scenario = new Scenario(settings);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    int backlogBytes = (int) (40 * bytesPerSecond / (roundTripMillis > 1000 ? 2 : 1));
    SentMessage lastMessage = publishBacklog(scenario, payloadBytes, backlogBytes);
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer receiver = scenario.getServer("site2-1");
    scenario.network.setCapacity(origin, receiver, bytesPerSecond);
    long extraDelayMicros = (roundTripMillis - 80) * MILLISECOND / 2;
    scenario.network.setPathDelay(
        (source, target) -> source.getSiteIndex() == target.getSiteIndex() ? 0 : extraDelayMicros);
    long startBytes = scenario.network.getTransmittedBytes(origin, receiver);

    heal.run();

    long limitMicros = backlogBytes * SECOND / bytesPerSecond;
    scenario.waitForDelivery(
        lastMessage,
        scenario.simulation.getSite(2),
        limitMicros * 3 / 2 + 20 * roundTripMillis * MILLISECOND);
    assertThat(scenario.network.getTransmittedBytes(origin, receiver) - startBytes)
        .isLessThan(backlogBytes * 13L / 10);
  }

  private static Settings createSettings(Integer... siteSizes) {
    Settings settings = new Settings(List.of(siteSizes));
    settings.cacheBytes = 4 << 20;
    settings.maxSegmentBytes = 1 << 20;
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.bytesPerSecond = CAPACITY;
    settings.spaceCheckIntervalMicros = SECOND;
    return settings;
  }

  /** Each log is smaller than the backlog. */
  private static Settings createReleasingSettings(Integer... siteSizes) {
    return createSettings(siteSizes).limitBudget(12 << 20);
  }

  /** Publishes {@code backlogBytes} at site 1 in 5 s, and returns the last message. */
  private static SentMessage publishBacklog(Scenario scenario, int payloadBytes, int backlogBytes) {
    int messagesPerSecond = backlogBytes / payloadBytes / 5;
    int runsPerSecond = Math.min(50, messagesPerSecond);
    SimulatedClient client =
        scenario.startTraffic(
            scenario.getServer("site1-1"),
            runsPerSecond,
            messagesPerSecond / runsPerSecond,
            payloadBytes);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(2 * SECOND);
    return client.getMessages().getLast();
  }

  /** A cut around site 1, with a finished backlog. */
  private static final class Merge {
    final Scenario scenario;
    final Simulation simulation;
    final List<SimulatedServer> receivers;
    final SentMessage lastMessage;
    private final Runnable heal;
    private long startBytes;

    Merge(Settings settings) {
      this(new Scenario(settings));
    }

    Merge(Scenario scenario) {
      this.scenario = scenario;
      simulation = scenario.simulation;
      receivers = simulation.getSite(2);
      heal = scenario.isolate(simulation.getSite(1));
      lastMessage = publishBacklog(scenario, PAYLOAD_BYTES, BACKLOG_BYTES);
    }

    /** Heals the cut, and returns the time until {@code servers} have the backlog. */
    long measureMicros(List<SimulatedServer> servers) {
      startBytes = countWideAreaBytes();
      heal.run();
      long healedMicros = simulation.getNowMicros();
      scenario.waitForDelivery(lastMessage, servers, 60 * SECOND);
      long mergeMicros = simulation.getNowMicros() - healedMicros;
      System.out.printf(
          Locale.ROOT,
          "range fetch: %.2f s against a limit of %.2f s, %.2f times the payload%n",
          mergeMicros / 1e6,
          LIMIT_MICROS / 1e6,
          computeWideAreaRatio());
      return mergeMicros;
    }

    double computeWideAreaRatio() {
      return (double) (countWideAreaBytes() - startBytes) / BACKLOG_BYTES;
    }

    private long countWideAreaBytes() {
      return scenario.network.getTransmittedBytes(
          simulation.getSite(1).getFirst(), receivers.getFirst());
    }
  }
}
