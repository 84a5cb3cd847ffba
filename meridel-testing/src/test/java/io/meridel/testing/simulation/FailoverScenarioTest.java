package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.Lane;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One server of a site fails or degrades. Each server is tried in turn, and with it each role. */
class FailoverScenarioTest {
  private static final int SITE_SIZE = 4;

  private final Scenario scenario = new Scenario(2, SITE_SIZE);
  private final Simulation simulation = scenario.simulation;

  enum Failure {
    KILL,
    POWER_LOSS,
    PAUSE,
    STALLED_DISK,
    FULL_DISK
  }

  enum Degradation {
    JITTER,
    SLOW_DISK,
    REPEATED_PAUSES
  }

  static Stream<Arguments> listFailures() {
    return combineWithServers(Failure.values());
  }

  static Stream<Arguments> listDegradations() {
    return combineWithServers(Degradation.values());
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  @Tag("long")
  void noMessageOfHealthyServerTakesOneSecond(Failure failure, String victimName) {
    SimulatedServer faultyServer = scenario.getServer(victimName);
    List<SimulatedServer> healthy = simulation.getServersExcept(List.of(faultyServer));
    List<SimulatedClient> clients = scenario.startTraffic(healthy, 25);
    scenario.runFor(2 * SECOND);
    assertThat(simulation.getSite(1))
        .flatMap(server -> server.getStatus().roles())
        .contains("leader", "sequencer");
    List<String> roles = faultyServer.getStatus().roles();

    Runnable end =
        switch (failure) {
          case KILL -> {
            faultyServer.kill();
            yield faultyServer::start;
          }
          case POWER_LOSS -> {
            faultyServer.losePower();
            yield faultyServer::start;
          }
          case PAUSE -> faultyServer.pause();
          case STALLED_DISK -> faultyServer.stallDisk();
          case FULL_DISK -> faultyServer.fillDisk();
        };
    scenario.runFor(4 * SECOND);
    end.run();
    Scenario.Interval interval = new Scenario.Interval(0, scenario.runFor(3 * SECOND).endMicros());
    scenario.finish();
    assertThat(
            scenario.computeLatencyMillis(clients, scenario.getSubscribers(healthy), interval, 1.0))
        .as("the highest latency in ms, with the roles %s", roles)
        .isLessThan(1000);
  }

  @ParameterizedTest
  @MethodSource("listDegradations")
  @Tag("long")
  void degradedServerLosesItsRolesAndSlowsNobody(Degradation degradation, String victimName) {
    SimulatedServer faultyServer = scenario.getServer(victimName);
    List<SimulatedServer> healthy = simulation.getServersExcept(List.of(faultyServer));
    List<SimulatedClient> clients = scenario.startTraffic(healthy, 15);
    SimulatedSubscriber viewer = simulation.addSubscriber(healthy.getFirst(), true);
    scenario.runFor(2 * SECOND);
    long earlierViewCount = Scenario.countRegularViews(viewer);

    Runnable end =
        switch (degradation) {
          case JITTER -> faultyServer.addJitter(2 * SECOND);
          case SLOW_DISK -> faultyServer.slowDisk(2 * SECOND);
          case REPEATED_PAUSES ->
              simulation.repeat(
                  () -> 1500 * MILLISECOND,
                  () -> simulation.schedule(800 * MILLISECOND, faultyServer.pause()));
        };
    long startMicros = scenario.runFor(15 * SECOND).startMicros();
    AtomicLong sitePingMicros = trackSitePings(faultyServer);
    List<List<String>> victimRoleSamples = new ArrayList<>();
    List<List<String>> linkedRoleSamples = new ArrayList<>();
    // With jitter, only about one sample in ten has a link in the site.
    int sampleCount = degradation == Degradation.JITTER ? 150 : 25;
    int minLinkedCount = degradation == Degradation.JITTER ? 5 : 10;
    // Which samples have a link is chance, so the fault lasts until there are enough of them.
    for (int index = 0;
        index < sampleCount
            || (linkedRoleSamples.size() < minLinkedCount && index < 4 * sampleCount);
        index++) {
      scenario.runFor(200 * MILLISECOND);
      victimRoleSamples.add(faultyServer.getStatus().roles());
      if (simulation.getNowMicros() - sitePingMicros.get() < 400 * MILLISECOND) {
        linkedRoleSamples.add(victimRoleSamples.getLast());
      }
    }
    Scenario.Interval interval = new Scenario.Interval(startMicros, simulation.getNowMicros());
    long viewCount = Scenario.countRegularViews(viewer) - earlierViewCount;
    List<String> healthyRoles =
        healthy.stream()
            .filter(server -> server.getSiteIndex() == 0)
            .flatMap(server -> server.getStatus().roles().stream())
            .toList();

    end.run();
    scenario.finish();

    scenario.checkLatency(clients, scenario.getSubscribers(healthy), interval, 1000);
    assertThat(healthyRoles)
        .contains("leader", "sequencer", "standby", "gateway", "relay", "custodian");
    assertThat(victimRoleSamples)
        .allSatisfy(roles -> assertThat(roles).isSubsetOf("leader", "gateway"));
    // With no link in its site, a server must fetch from another site for itself.
    assertThat(linkedRoleSamples)
        .hasSizeGreaterThanOrEqualTo(minLinkedCount)
        .filteredOn(roles -> roles.contains("gateway"))
        .as("samples as a gateway despite a link in its site")
        .hasSizeLessThanOrEqualTo(
            degradation == Degradation.JITTER ? linkedRoleSamples.size() / 5 : 0);
    assertThat(viewCount).as("view changes during the fault").isLessThanOrEqualTo(6);
  }

  /**
   * The server loses its sequencer and its custodians, and few of the other site are linked to it.
   */
  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site1-3", "site1-4", "site1-5"})
  void serverThatIsCutFromItsSiteSoonStoresAtAnother(String name) {
    Settings settings = Settings.createUniform(2, 5);
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    Scenario split = new Scenario(settings);
    SimulatedServer server = split.getServer(name);
    List<SimulatedServer> side = new ArrayList<>(split.simulation.getSite(2));
    side.add(server);
    List<SimulatedClient> clients = split.startTraffic(List.of(server, side.getFirst()), 25);
    split.runFor(4 * SECOND);

    Runnable heal = split.isolate(side);
    Scenario.Interval interval = new Scenario.Interval(0, split.runFor(2 * SECOND).endMicros());
    split.runFor(SECOND);
    heal.run();
    split.finish();

    assertThat(split.computeLatencyMillis(clients, split.getSubscribers(side), interval, 1.0))
        .isLessThan(1000);
  }

  /** Each return of the roles would rebuild the site's relay trees. */
  @Test
  void serverThatIsSlowRepeatedlyStaysWithoutRoles() {
    SimulatedServer slowServer = scenario.getServer("site1-2");
    scenario.startTraffic(simulation.getServersExcept(List.of(slowServer)), 10);
    Runnable end =
        simulation.repeat(
            () -> 4 * SECOND, () -> simulation.schedule(400 * MILLISECOND, slowServer.stallDisk()));
    scenario.runFor(10 * SECOND);
    List<PeerFrame> requests = new ArrayList<>();
    scenario.network.setArrivalObserver(
        (server, frame) -> {
          if (frame instanceof ReplicationFrame.Fetch) {
            requests.add(frame);
          }
        });
    scenario.runFor(8 * SECOND);
    assertThat(requests).as("changes of parent").isEmpty();

    end.run();
    simulation.waitUntil("the roles return", 15 * SECOND, () -> !requests.isEmpty());
    scenario.finish();
  }

  @Test
  void busyServerKeepsItsStreamThroughShortDiskStall() {
    SimulatedServer busyServer = scenario.getServer("site1-2");
    scenario.startTraffic(busyServer, 50, 1, 250_000);
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> forwardTargets = new ArrayList<>();
    scenario.network.setArrivalObserver(
        (server, frame) -> {
          if (frame instanceof SequencingFrame.Forward) {
            forwardTargets.add(server);
          }
        });
    simulation.schedule(500 * MILLISECOND, busyServer.stallDisk());
    scenario.runFor(SECOND);
    assertThat(forwardTargets).isEmpty();
    scenario.finish();
  }

  /** It lacks what the other sequencer has acknowledged, and would have to hold its own sends. */
  @Test
  void busyServerTakesItsStreamBackOnlyWhenItHasCaughtUp() {
    SimulatedServer busyServer = scenario.getServer("site1-2");
    List<SimulatedClient> clients = List.of(scenario.startTraffic(busyServer, 50, 1, 250_000));
    scenario.runFor(2 * SECOND);
    Runnable resumeTransfers =
        scenario.network.dropFrames(
            (server, frame) ->
                server.equals(busyServer) && frame instanceof ReplicationFrame.Transfer);
    simulation.schedule(1200 * MILLISECOND, busyServer.stallDisk());
    scenario.runFor(2 * SECOND);
    Scenario.Interval interval = scenario.runFor(3 * SECOND / 2);
    resumeTransfers.run();
    scenario.finish();
    scenario.checkLatency(clients, scenario.getSubscribers(simulation.getSite(2)), interval, 250);
  }

  @Test
  void killedSequencerIsReplacedBeforeItMissesTwoPings() {
    List<SimulatedServer> site = simulation.getSite(1);
    scenario.publishAndWait(simulation.addClient(site.getFirst()));
    SimulatedServer sequencer =
        site.stream()
            .filter(server -> server.getStatus().roles().contains("sequencer"))
            .findFirst()
            .orElseThrow();
    List<SimulatedServer> others =
        site.stream().filter(server -> !server.equals(sequencer)).toList();
    List<SimulatedClient> clients = scenario.startTraffic(others, 100);
    scenario.runFor(SECOND);
    sequencer.kill();
    Scenario.Interval interval = scenario.runFor(SECOND);
    sequencer.start();
    scenario.finish();
    assertThat(
            scenario.computeLatencyMillis(clients, scenario.getSubscribers(others), interval, 1.0))
        .isLessThan(150);
  }

  @Test
  void unfitServersOfLargeSiteMoveFewChildrenAndOverloadNobody() {
    Scenario large = new Scenario(1, 16);
    List<SimulatedServer> servers = large.simulation.getServers();
    large.startTraffic(servers.getFirst(), 20, 1, 5000);
    large.runFor(SECOND);
    List<SimulatedServer> followers =
        servers.stream()
            .skip(1)
            .filter(server -> !server.getStatus().roles().contains("sequencer"))
            .limit(5)
            .toList();
    List<PeerFrame> requests = new ArrayList<>();
    large.network.setArrivalObserver(
        (server, frame) -> {
          if (frame instanceof ReplicationFrame.Fetch) {
            requests.add(frame);
          }
        });
    for (SimulatedServer server : followers) {
      large.simulation.schedule(400 * MILLISECOND, server.stallDisk());
      large.runFor(500 * MILLISECOND);
    }
    // A swap moves the two servers and two children.
    assertThat(requests).hasSizeLessThanOrEqualTo(4 * followers.size());

    TrafficStatistics statistics = large.network.getStatistics();
    statistics.startMeasurement();
    large.runFor(2 * SECOND);
    long publishedBytes = 2 * 20 * 5000;
    assertThat(servers.subList(1, servers.size()))
        .allSatisfy(
            server ->
                assertThat(statistics.getSentBytes(server, Lane.LIVE))
                    .isLessThan(3 * publishedBytes));
    large.finish();
  }

  /** A queue builds up on one path. Pings and batches keep arriving, so no timeout fires. */
  @ParameterizedTest
  @CsvSource({
    "site1-2,true",
    "site1-3,true",
    "site1-4,true",
    "site1-2,false",
    "site1-3,false",
    "site1-4,false"
  })
  void congestedPathInsideSiteIsBypassed(String otherName, boolean streamPerServer) {
    Settings settings = Settings.createUniform(2, SITE_SIZE);
    settings.streamPerServer = streamPerServer;
    Scenario congested = new Scenario(settings);
    Simulation cluster = congested.simulation;
    Set<SimulatedServer> ends = Set.of(cluster.getServer("site1-1"), cluster.getServer(otherName));
    List<SimulatedClient> clients = congested.startTraffic(cluster.getSite(2), 10);
    long startMicros = congested.runFor(SECOND).endMicros();
    congested.network.setPathDelay(
        (source, target) ->
            ends.contains(source) && ends.contains(target)
                ? (cluster.getNowMicros() - startMicros) / 4
                : 0);
    Scenario.Interval interval = congested.runFor(6 * SECOND);
    congested.network.setPathDelay((source, target) -> 0);
    congested.finish();

    congested.checkLatency(clients, congested.getSubscribers(cluster.getSite(1)), interval, 1000);
  }

  /**
   * Returns the time at which a server of its own site last confirmed the link to {@code server}.
   */
  private AtomicLong trackSitePings(SimulatedServer server) {
    List<Long> siteIds =
        simulation.getSite(1).stream().map(member -> member.getInfo().computeId()).toList();
    AtomicLong pingMicros = new AtomicLong(simulation.getNowMicros());
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.equals(server)
              && frame instanceof LinkFrame.Ping ping
              && ping.hearing()
              && siteIds.contains(ping.state().leader())) {
            pingMicros.set(simulation.getNowMicros());
          }
        });
    return pingMicros;
  }

  private static Stream<Arguments> combineWithServers(Enum<?>[] faults) {
    return Arrays.stream(faults)
        .flatMap(
            fault ->
                IntStream.rangeClosed(1, SITE_SIZE)
                    .mapToObj(number -> Arguments.of(fault, "site1-" + number)));
  }
}
