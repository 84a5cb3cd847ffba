package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.LatencyHistory;
import io.meridel.core.node.ProtocolNode;
import io.meridel.testing.FlappingSchedule;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fourteen sites at an 80 ms round trip, with the changing cuts of {@link FlappingSchedule}. */
class ReroutingScenarioTest {
  private static final int SITE_COUNT = 14;
  private static final Duration TARGET_LIMIT = Duration.ofMillis(250);

  @Test
  @Tag("long")
  void sitesWithOverlappingPathsKeepTheirLatencyWithLargeCache() {
    runFlapping(16 << 20);
  }

  /** With this cache, the backlog of a cut is read from disk. */
  @Test
  @EnabledIfSystemProperty(named = "meridel.scale", matches = "true")
  void sitesThatKeepSomePathKeepTheirLatency() {
    runFlapping(1 << 20);
  }

  @Test
  void silentDataConnectionIsBypassedThroughThirdSite() {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getServers(), 25);
    scenario.runFor(SECOND);
    Set<Long> silentRequests = new HashSet<>();

    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) -> {
              if (server.getSiteIndex() != 1
                  || !(frame instanceof ReplicationFrame.Transfer transfer)) {
                return false;
              }
              if (silentRequests.isEmpty() && transfer.batch().header().site().equals("site1")) {
                silentRequests.add(transfer.requestId());
              }
              return silentRequests.contains(transfer.requestId());
            });
    Scenario.Interval interval = scenario.runFor(2 * SECOND);
    resume.run();
    scenario.finish();

    assertThat(silentRequests).isNotEmpty();
    scenario.checkLatency(clients, scenario.getSubscribers(simulation.getSite(2)), interval, 400);
  }

  /** The third site sends nothing, so none of its batches reveals the missing ones. */
  @Test
  void silentLinkIsBypassedWithoutNewsOfMissingBatches() {
    Scenario scenario = createScenario(3, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 100);
    long startMicros = scenario.runFor(2 * SECOND).endMicros();
    scenario.runFor(SECOND);
    Runnable heal = scenario.network.cut(simulation.getSite(1), simulation.getSite(2));
    Scenario.Interval interval =
        new Scenario.Interval(startMicros, scenario.runFor(SECOND).endMicros());
    heal.run();
    scenario.finish();

    List<SimulatedSubscriber> receivers = scenario.getSubscribers(simulation.getSite(2));
    assertThat(scenario.computeLatencyMillis(clients, receivers, interval, 1))
        .isLessThan(TARGET_LIMIT.toMillis());
  }

  @Test
  void streamResumesThroughSiteThatReturnsAtTheMomentOfTheCut() {
    Scenario scenario = createScenario(3, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 25);
    scenario.runFor(SECOND);
    Runnable healThirdSite = scenario.isolate(simulation.getSite(3));
    scenario.runFor(3 * SECOND);
    healThirdSite.run();
    Runnable heal = scenario.network.cut(simulation.getSite(1), simulation.getSite(2));
    Scenario.Interval interval = scenario.runFor(2 * SECOND);
    heal.run();
    scenario.finish();

    List<SimulatedSubscriber> receivers = scenario.getSubscribers(simulation.getSite(2));
    assertThat(scenario.computeLatencyMillis(clients, receivers, interval, 1))
        .isLessThan(LatencyHistory.PROMISED_LIMIT.toMillis());
  }

  /** The third site needs over 3 s for its backlog, and must pass on new batches meanwhile. */
  @Test
  void relayThatIsBehindPassesOnNewestBatches() {
    Scenario scenario = createScenario(3, 16 << 20);
    Simulation simulation = scenario.simulation;
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer relay = scenario.getServer("site3-1");
    scenario.network.setCapacity(origin, relay, 1_000_000);
    scenario.network.setCapacity(scenario.getServer("site2-1"), relay, 500_000);
    Runnable healThirdSite = scenario.isolate(simulation.getSite(3));
    List<SimulatedClient> clients = List.of(scenario.startTraffic(origin, 25, 1, 8000));
    scenario.runFor(18 * SECOND);
    SentMessage lastBeforeCut = clients.getFirst().getMessages().getLast();
    healThirdSite.run();
    Runnable heal = scenario.network.cut(simulation.getSite(1), simulation.getSite(2));
    Scenario.Interval interval = scenario.runFor(2 * SECOND);
    scenario.runFor(SECOND);
    assertThat(scenario.getSubscribers(simulation.getSite(3)))
        .noneMatch(subscriber -> scenario.hasReceived(subscriber, lastBeforeCut));
    heal.run();
    scenario.finish();

    List<SimulatedSubscriber> receivers = scenario.getSubscribers(simulation.getSite(2));
    long latencyMillis = scenario.computeLatencyMillis(clients, receivers, interval, 1);
    System.out.println("slowest message behind a relay that is behind: " + latencyMillis + " ms");
    assertThat(latencyMillis).isLessThan(LatencyHistory.PROMISED_LIMIT.toMillis());
  }

  /** The link carries two thirds of the stream's rate, and every ping. */
  @Test
  void narrowLinkIsBypassedThroughThirdSite() {
    Scenario scenario = createScenario(3, 16 << 20);
    SimulatedServer origin = scenario.getServer("site1-1");
    List<SimulatedClient> clients = List.of(scenario.startTraffic(origin, 25, 1, 24_000));
    scenario.runFor(SECOND);
    scenario.network.setCapacity(origin, scenario.getServer("site2-1"), 400_000);
    Scenario.Interval interval = scenario.runFor(12 * SECOND);
    scenario.finish();

    scenario.checkLatency(
        clients, scenario.getSubscribers(scenario.simulation.getSite(2)), interval, 1000);
  }

  /**
   * A longer round trip makes all links seem full. The gateway's parent in a third site stays
   * connected to it, but gets no batches and reports no loss of its route, as in a cycle of
   * parents.
   */
  @Test
  void gatewayLeavesParentThatLacksBatchesDespiteFullLinks() {
    Scenario scenario = createScenario(4, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 25);
    scenario.runFor(SECOND);
    Runnable heal = scenario.network.cut(simulation.getSite(1), simulation.getSite(2));
    Set<Integer> relaySiteIndexes = new HashSet<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.getSiteIndex() > 1 && frame instanceof ReplicationFrame.Fetch) {
            relaySiteIndexes.add(receiver.getSiteIndex());
          }
        });
    long startMicros = scenario.runFor(SECOND).endMicros();
    assertThat(relaySiteIndexes).hasSize(1);
    int relaySiteIndex = relaySiteIndexes.iterator().next();
    scenario.network.setPathDelay(
        (source, target) ->
            source.getSiteIndex() == target.getSiteIndex()
                ? 0
                : Math.min((simulation.getNowMicros() - startMicros) / 20, 40 * MILLISECOND));
    scenario.runFor(SECOND);

    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) ->
                frame instanceof ReplicationFrame.Offer offer
                    ? offer.route() == ReplicationFrame.Route.NONE
                    : server.getSiteIndex() == relaySiteIndex
                        && frame instanceof ReplicationFrame.Transfer);
    Scenario.Interval interval = scenario.runFor(3 * SECOND);
    resume.run();
    heal.run();
    scenario.finish();

    scenario.checkLatency(clients, scenario.getSubscribers(simulation.getSite(2)), interval, 1000);
  }

  /** As behind a path that drops only large packets. Its site must fetch through another server. */
  @Test
  void gatewayThatGetsNoBatchesIsReplaced() {
    Scenario scenario = createScenario(Settings.createUniform(2, 3), 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 25);
    scenario.runFor(12 * SECOND);
    SimulatedServer gateway = findGateways(simulation.getSite(2)).getFirst();
    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) ->
                server.equals(gateway) && frame instanceof ReplicationFrame.Transfer);
    scenario.runFor(3 * SECOND);
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    resume.run();
    scenario.finish();

    List<SimulatedServer> others = new ArrayList<>(simulation.getSite(2));
    others.remove(gateway);
    scenario.checkLatency(clients, scenario.getSubscribers(others), interval, 1000);
  }

  /** The link stays up, so only later batches show the gap. There is no third site to ask. */
  @ParameterizedTest
  @CsvSource({"1, false", "5, false", "5, true"})
  void gatewayFetchesDroppedBatchesAgain(int droppedCount, boolean dropsRelayed) {
    Scenario scenario = createScenario(2, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 25);
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> gateways = findGateways(simulation.getSite(2));
    List<PeerFrame> droppedFrames = new ArrayList<>();
    scenario.network.dropFrames(
        (server, frame) ->
            (dropsRelayed ? server.getSiteIndex() == 1 : gateways.contains(server))
                && frame instanceof ReplicationFrame.Transfer
                && droppedFrames.size() < droppedCount
                && droppedFrames.add(frame));
    Scenario.Interval interval = scenario.runFor(2 * SECOND);
    scenario.finish();

    assertThat(droppedFrames).hasSize(droppedCount);
    List<SimulatedSubscriber> receivers = scenario.getSubscribers(simulation.getSite(2));
    assertThat(scenario.computeLatencyMillis(clients, receivers, interval, 1)).isLessThan(700);
    if (dropsRelayed) {
      // A child rightly leaves a parent whose batch is lost, and returns after the hold-down of 5
      // s.
      scenario.startTraffic(simulation.getSite(1), 25);
      scenario.runFor(4 * SECOND);
    }
    assertThat(findGateways(simulation.getSite(2))).isEqualTo(gateways).isNotEmpty();
  }

  /** No later batch shows the gap, so the request is repeated after its timeout of 1.5 s. */
  @Test
  void gatewayFetchesDroppedLastBatchAgain() {
    Scenario scenario = createScenario(2, 16 << 20);
    Simulation simulation = scenario.simulation;
    SimulatedClient client = simulation.addClient(scenario.getServer("site1-1"));
    scenario.waitForDelivery(client.publish(), simulation.getServers(), SECOND);
    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) ->
                server.getSiteIndex() == 1 && frame instanceof ReplicationFrame.Transfer);
    SentMessage message = client.publish();
    scenario.runFor(200 * MILLISECOND);
    resume.run();

    assertThat(scenario.getSubscribers(simulation.getSite(2)))
        .noneMatch(subscriber -> scenario.hasReceived(subscriber, message));
    scenario.waitForDelivery(message, simulation.getServers(), 2 * SECOND);
    scenario.finish();
  }

  /** The parent's notices that its sessions have ended are lost with the old connections. */
  @Test
  void replacingConnectionsRepeatsAllRequestsToTheParent() {
    Scenario scenario = createScenario(1, 16 << 20);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    SimulatedClient client = scenario.simulation.addClient(servers.getFirst());
    Set<Long> requestIds = new HashSet<>();
    scenario.network.setArrivalObserver(
        (_, frame) -> {
          if (frame instanceof ReplicationFrame.Fetch fetch) {
            requestIds.add(fetch.requestId());
          }
        });
    scenario.waitForDelivery(client.publish(), servers, SECOND);
    scenario.runFor(SECOND);
    Set<Long> oldRequestIds = Set.copyOf(requestIds);
    int parentIndex = servers.getFirst().getStatus().roles().contains("sequencer") ? 0 : 1;
    long parentId = servers.get(parentIndex).getInfo().computeId();
    Runnable resume =
        scenario.network.dropFrames(
            (_, frame) ->
                frame instanceof ReplicationFrame.SessionEnded ended
                    && oldRequestIds.contains(ended.requestId()));
    ((ProtocolNode) servers.get(1 - parentIndex).getNode())
        .getParts()
        .links
        .find(parentId)
        .reconnect();
    scenario.runFor(200 * MILLISECOND);

    assertThat(requestIds).hasSizeGreaterThan(oldRequestIds.size());
    scenario.waitForDelivery(client.publish(), servers, 100 * MILLISECOND);
    resume.run();
    scenario.finish();
  }

  /** The parent's offer overtakes the batch that ends the stream's silence. */
  @Test
  void silenceBeforeAnOfferIsNoStall() {
    Scenario scenario = createScenario(2, 16 << 20);
    Simulation simulation = scenario.simulation;
    scenario.runFor(12 * SECOND);
    SimulatedClient client = simulation.addClient(scenario.getServer("site1-1"));
    scenario.waitForDelivery(client.publish(), simulation.getServers(), SECOND);
    scenario.runFor(6 * SECOND);
    List<PeerFrame> offers = new ArrayList<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.getSiteIndex() == 1
              && frame instanceof ReplicationFrame.Offer offer
              && offer.received() == 2) {
            offers.add(frame);
          }
        });
    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) ->
                server.getSiteIndex() == 1 && frame instanceof ReplicationFrame.Transfer);
    Counters counters = simulation.getEnvironment().counters();
    long disconnectionCount = counters.get("disconnections");
    client.publish();
    for (int step = 0; step < 100 && offers.isEmpty(); step++) {
      scenario.runFor(20 * MILLISECOND);
    }
    scenario.runFor(200 * MILLISECOND);

    assertThat(offers).isNotEmpty();
    assertThat(counters.get("disconnections")).isEqualTo(disconnectionCount);
    resume.run();
    scenario.finish();
  }

  /** For a moment both fetch from the other site, and each needs the other's copy to deliver. */
  @ParameterizedTest
  @ValueSource(strings = {"site2-1", "site2-2"})
  void gatewayTakesOverFromItsSubstituteWithoutDelay(String name) {
    Scenario scenario = createScenario(2, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1), 25);
    scenario.runFor(SECOND);
    Runnable heal = scenario.network.cut(simulation.getSite(1), List.of(scenario.getServer(name)));
    scenario.runFor(3 * SECOND);
    heal.run();
    Scenario.Interval interval = scenario.runFor(3 * SECOND);
    scenario.finish();

    List<SimulatedSubscriber> receivers = scenario.getSubscribers(simulation.getSite(2));
    assertThat(scenario.computeLatencyMillis(clients, receivers, interval, 1)).isLessThan(150);
  }

  /** The gateways of the other two sites have hedged to each other when the link returns. */
  @ParameterizedTest
  @ValueSource(strings = {"site2-1", "site2-2"})
  void firstLinkToIsolatedSiteCarriesItsStream(String name) {
    Scenario scenario = createScenario(3, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> origin = simulation.getSite(1);
    List<SimulatedClient> clients = scenario.startTraffic(origin, 25);
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> others = new ArrayList<>(simulation.getServersExcept(origin));
    others.remove(scenario.getServer(name));
    Runnable healOthers = scenario.network.cut(origin, others);
    Runnable healFirst = scenario.network.cut(origin, List.of(scenario.getServer(name)));
    scenario.runFor(2 * SECOND);
    healFirst.run();
    scenario.runFor(SECOND);
    Scenario.Interval interval = scenario.runFor(2 * SECOND);
    healOthers.run();
    scenario.finish();

    scenario.checkLatency(clients, scenario.getSubscribers(simulation.getSite(2)), interval, 1000);
  }

  /** The gateway is also the leader, and there is no third site, so nobody hears of the message. */
  @Test
  void oneSubstituteReplacesGatewayThatLosesAllWideAreaLinks() {
    Scenario scenario = createScenario(new Settings(List.of(2, 12)), 16 << 20);
    Simulation simulation = scenario.simulation;
    SimulatedClient client = simulation.addClient(scenario.getServer("site1-1"));
    scenario.waitForDelivery(client.publish(), simulation.getServers(), SECOND);
    scenario.runFor(2 * SECOND);
    client.publish();
    scenario.runFor(200 * MILLISECOND);
    Runnable heal =
        scenario.network.cut(simulation.getSite(1), findGateways(simulation.getSite(2)));
    List<PeerFrame> requests = new ArrayList<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.getSiteIndex() == 0 && frame instanceof ReplicationFrame.Fetch) {
            requests.add(frame);
          }
        });
    scenario.waitForDelivery(client.publish(), simulation.getServers(), SECOND);

    assertThat(requests).hasSize(1);
    heal.run();
    scenario.finish();
  }

  /** A deep tree still seems rooted when the gateway begins to fetch from its substitute. */
  @Test
  void substituteInLargeSiteDoesNotRejoinTree() {
    Settings settings = Settings.createUniform(2, 23);
    settings.streamPerServer = true;
    Scenario scenario = createScenario(settings, 16 << 20);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> site = simulation.getSite(2);
    List<SimulatedClient> clients = scenario.startTraffic(simulation.getSite(1).subList(0, 3), 25);
    scenario.runFor(3 * SECOND);

    for (SimulatedServer gateway : findGateways(site)) {
      Runnable heal = scenario.network.cut(simulation.getSite(1), List.of(gateway));
      Scenario.Interval interval = scenario.runFor(SECOND / 2);
      scenario.runFor(SECOND);
      assertThat(scenario.computeLatencyMillis(clients, scenario.getSubscribers(site), interval, 1))
          .isLessThan(500);
      heal.run();
      scenario.runFor(SECOND);
    }
    scenario.finish();
  }

  /** Each chunk is left only at its custodians, so the gateway has no parent during each search. */
  @Test
  void gatewayNeedsNoSubstituteForReleasedBacklog() {
    Scenario scenario = createScenario(new Settings(List.of(2, 7)).limitBudget(2 << 20), 1 << 20);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SimulatedClient client =
        RetentionScenarioTest.publishBudgets(
                scenario, List.of(scenario.getServer("site2-1")), 2, 2 * SECOND)
            .getFirst();
    Set<SimulatedServer> parents = new HashSet<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.getSiteIndex() == 0
              && frame instanceof ReplicationFrame.Fetch fetch
              && fetch.firstSequence() > 100) {
            parents.add(receiver);
          }
        });

    heal.run();
    scenario.waitForDelivery(client.getMessages().getLast(), simulation.getSite(1), 30 * SECOND);

    assertThat(parents).as("new parents inside the site after the first chunks").isEmpty();
    scenario.finish();
  }

  /** A forwarding server has not logged what the credit reports. */
  @Test
  void forwardedCreditProvesNoCopy() {
    Scenario scenario = new Scenario(1, 2);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    SimulatedClient client = scenario.simulation.addClient(servers.getFirst());
    scenario.runFor(SECOND);
    Frontier token = scenario.publishAndWait(client).getToken();
    Runnable resume =
        scenario.network.dropFrames((_, frame) -> frame instanceof ReplicationFrame.Transfer);
    SentMessage message = client.publish();
    scenario.runFor(50 * MILLISECOND);

    token.forEach(
        (stream, sequence) -> {
          PeerFrame credit =
              new ReplicationFrame.Credit(stream, 1, sequence + 1, sequence + 1, 0, true);
          Scenario.injectFrame(servers.getFirst(), servers.getLast(), credit);
          Scenario.injectFrame(servers.getLast(), servers.getFirst(), credit);
        });
    scenario.runFor(50 * MILLISECOND);

    assertThat(message.isStored()).isFalse();
    resume.run();
    scenario.finish();
  }

  private static List<SimulatedServer> findGateways(List<SimulatedServer> site) {
    List<SimulatedServer> gateways =
        site.stream().filter(server -> server.getStatus().roles().contains("gateway")).toList();
    assertThat(gateways).isNotEmpty();
    return gateways;
  }

  private static Scenario createScenario(int siteCount, long cacheBytes) {
    return createScenario(Settings.createUniform(siteCount, 2), cacheBytes);
  }

  private static Scenario createScenario(Settings settings, long cacheBytes) {
    settings.minRoundTripMicros = 80 * MILLISECOND;
    settings.maxRoundTripMicros = 80 * MILLISECOND;
    settings.cacheBytes = cacheBytes;
    return new Scenario(settings);
  }

  private static void runFlapping(long cacheBytes) {
    Scenario scenario = createScenario(SITE_COUNT, cacheBytes);
    Simulation simulation = scenario.simulation;
    List<String> sites = new ArrayList<>();
    for (int site = 1; site <= SITE_COUNT; site++) {
      SimulatedServer server = simulation.getSite(site).getFirst();
      sites.add(server.getInfo().site());
      scenario.startTraffic(server, 10, 1, 0);
    }
    long startMicros = scenario.runFor(SECOND).endMicros();

    FlappingSchedule schedule = new FlappingSchedule(sites, simulation.getRandom().nextLong());
    while (simulation.getNowMicros() - startMicros < 20 * SECOND) {
      List<Runnable> healActions = new ArrayList<>();
      schedule.drawCuts(
          (first, second) ->
              healActions.add(
                  scenario.network.cut(
                      simulation.getSite(sites.indexOf(first) + 1),
                      simulation.getSite(sites.indexOf(second) + 1))),
          simulation.getNowMicros());
      scenario.runFor(schedule.drawInterval().toMillis() * MILLISECOND);
      healActions.forEach(Runnable::run);
    }
    schedule.recordHeal(simulation.getNowMicros());
    scenario.finish();

    for (SimulatedServer server : simulation.getServers()) {
      LatencyHistory connected =
          new LatencyHistory(server + ", any path", LatencyHistory.PROMISED_LIMIT);
      LatencyHistory overlapping = new LatencyHistory(server + ", overlapping paths", TARGET_LIMIT);
      String receiver = server.getInfo().site();
      for (SimulatedSubscriber.Delivery delivery : scenario.getSubscriber(server).getDeliveries()) {
        String sender = sites.get(delivery.message().client);
        long sendMicros = delivery.message().sendMicros;
        long arrivalMicros = delivery.arrivalMicros();
        long offsetMicros = sendMicros - startMicros;
        if (offsetMicros < 0 || offsetMicros >= 20 * SECOND) {
          continue;
        }
        if (schedule.hasStayedConnected(sender, receiver, sendMicros, arrivalMicros)) {
          connected.recordLatency(offsetMicros, arrivalMicros - sendMicros);
        }
        if (schedule.hasOverlappingPaths(sender, receiver, sendMicros, arrivalMicros)) {
          overlapping.recordLatency(offsetMicros, arrivalMicros - sendMicros);
        }
      }
      overlapping.checkLatency(Environment.FAIL);
      connected.checkLatency(Environment.FAIL);
    }
  }
}
