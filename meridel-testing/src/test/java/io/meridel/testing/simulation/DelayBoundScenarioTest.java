package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults under which P6, P7 and P10 must hold, since processors, disks and links have room. */
class DelayBoundScenarioTest {
  private static final int PAYLOAD_BYTES = 2000;
  private static final long MEGABIT = 125_000;

  @Test
  void childLeavesParentThatCannotOpenDataConnections() {
    Scenario scenario = new Scenario(1, 3);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    scenario.startTraffic(servers, 1);
    scenario.runFor(2 * SECOND);
    SimulatedServer sequencer = findByRole(servers, "sequencer");
    List<SimulatedServer> others = scenario.simulation.getServersExcept(List.of(sequencer));
    SimulatedServer child = others.getLast();
    SimulatedClient client = scenario.startTraffic(others.getFirst(), 10, 1, 0);
    scenario.runFor(SECOND);

    // A failed dial discards the queued batches, and is reported as a lost connection.
    ServerProcess process = Objects.requireNonNull(sequencer.getProcess());
    Set<Long> requestIds = new HashSet<>();
    scenario.network.dropFrames(
        (receiver, frame) -> {
          if (frame instanceof ReplicationFrame.Fetch fetch && receiver.equals(sequencer)) {
            requestIds.add(fetch.requestId());
          }
          boolean lost =
              receiver.equals(child)
                  && frame instanceof ReplicationFrame.Transfer transfer
                  && requestIds.contains(transfer.requestId());
          if (lost) {
            scenario.simulation.schedule(
                50 * MILLISECOND,
                () -> process.execute(() -> process.getNode().onConnectionLost(child.getInfo())));
          }
          return lost;
        });
    process.execute(() -> process.getNode().onConnectionLost(child.getInfo()));

    checkLatency(scenario, client, child.getName(), 20 * SECOND);
  }

  @Test
  void mergeOverLinkWithJitterUsesTheLink() {
    Scenario scenario = new Scenario(new Settings(List.of(2, 1)));
    SimulatedServer remote = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(List.of(remote));
    SimulatedClient client = publishBacklog(scenario, scenario.getServer("site1-1"), 10_000);

    remote.addJitter(200 * MILLISECOND);
    heal.run();

    scenario.waitForDelivery(client.getMessages().getLast(), List.of(remote), 60 * SECOND);
  }

  @Test
  void narrowUplinkOfOneSiteThrottlesNoOtherSite() {
    Scenario scenario = new Scenario(3, 2);
    SimulatedServer narrow = scenario.getServer("site3-1");
    scenario.network.setCapacity(narrow, scenario.getServer("site1-1"), MEGABIT);
    scenario.network.setCapacity(narrow, scenario.getServer("site2-1"), MEGABIT);
    scenario.startTraffic(narrow, 100, 1, PAYLOAD_BYTES).setOverloadTimeout(2 * SECOND);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-1"), 100, 1, PAYLOAD_BYTES);
    client.setOverloadTimeout(2 * SECOND);

    checkLatency(scenario, client, "site2-1", 20 * SECOND);
  }

  @Test
  void narrowUplinksOfTwoSitesThrottleNoOtherSite() {
    Scenario scenario = new Scenario(4, 2);
    startTrafficOverNarrowUplink(scenario, "site3-1", MEGABIT);
    startTrafficOverNarrowUplink(scenario, "site4-1", MEGABIT);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-1"), 100, 1, PAYLOAD_BYTES);

    checkLatency(scenario, client, "site2-1", 10 * SECOND);
  }

  @Test
  void unequalLinksOfOneSiteDelayNothingBetweenTheOthers() {
    Scenario scenario = new Scenario(3, 2);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-1"), 100, 1, PAYLOAD_BYTES);
    startTrafficOverNarrowUplink(scenario, "site3-1", MEGABIT * 8 / 10);

    checkLatency(scenario, client, "site2-1", 30 * SECOND);
  }

  @Test
  void fullLinkBetweenTwoSitesThrottlesTheBulkPublisher() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.network.setCapacity(server, scenario.getServer("site2-1"), 20 * MEGABIT);
    SimulatedClient app = scenario.startTraffic(server, 20, 1, 0);
    scenario.startTraffic(server, 50, 40, PAYLOAD_BYTES).setOverloadTimeout(2 * SECOND);
    scenario.runFor(10 * SECOND);

    checkLatency(scenario, app, "site2-1", 10 * SECOND);
  }

  @Test
  void chainOfHeldMessagesIsDeliveredPromptlyAfterTheHeal() {
    Scenario scenario = new Scenario(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    scenario.runFor(2 * SECOND);
    SimulatedClient producer = scenario.simulation.addClient(scenario.getServer("site1-1"));
    SentMessage message = scenario.publishAndWait(producer);
    for (int move = 1; move <= 40; move++) {
      producer.restartWithUndeclaredToken();
      producer.moveTo(scenario.simulation.getSite(1 + move % 2).getFirst());
      message = scenario.publishAndWait(producer);
    }

    heal.run();

    scenario.waitForDelivery(message, scenario.simulation.getServers(), 3 * SECOND);
  }

  @Test
  void slowSubscriberDelaysNoOtherSubscriberTenSecondsAfterTheHeal() {
    Scenario scenario = new Scenario(2, 2);
    Runnable heal = scenario.isolate(scenario.simulation.getSite(2));
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site2-1"), 20, 10, 0);
    scenario.getSubscriber(scenario.getServer("site1-1")).setMessagesPerSecond(350);
    scenario.runFor(20 * SECOND);

    heal.run();
    scenario.runFor(10 * SECOND);

    checkLatency(scenario, client, "site1-2", 5 * SECOND);
  }

  @Test
  void slowDisksOfOneOfTwoSitesDoNotThrottleTheOther() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedClient client =
        scenario.startTraffic(scenario.getServer("site1-1"), 50, 2, PAYLOAD_BYTES);
    scenario.runFor(2 * SECOND);

    scenario.simulation.getSite(2).forEach(server -> server.slowDisk(500 * MILLISECOND));

    checkLatency(scenario, client, "site1-1", 25 * SECOND);
  }

  @Test
  void restartDuringMergeDelaysNothingBetweenConnectedSites() {
    Scenario scenario = new Scenario(3, 3);
    SimulatedClient client = startMergeOverNarrowLinks(scenario);
    SimulatedServer follower = scenario.getServer("site1-3");

    follower.kill();
    scenario.runFor(SECOND);
    follower.start();

    checkLatency(scenario, client, "site2-2", 15 * SECOND);
  }

  @Test
  void leaderFailureDuringMergeDelaysNothingBetweenConnectedSites() {
    Scenario scenario =
        new Scenario(Settings.createUniform(3, 3), server -> server.getSiteIndex() == 1);
    SimulatedClient client = startMergeOverNarrowLinks(scenario);
    List<SimulatedServer> site = scenario.simulation.getSite(2);
    SimulatedServer leader = findByRole(site, "leader");

    leader.kill();

    String receiver = site.get((site.indexOf(leader) + 1) % site.size()).getName();
    checkLatency(scenario, client, receiver, 15 * SECOND);
  }

  @Test
  @ExpectedFailure(bug = "time-6", message = "P6: site2-2 got \\d+ of \\d+ messages after 1000 ms")
  void shortCutDuringMergeDelaysNothingAfterItsHeal() {
    Scenario scenario = new Scenario(3, 3);
    SimulatedClient client = startMergeOverNarrowLinks(scenario);

    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(2500 * MILLISECOND);
    heal.run();
    scenario.runFor(3 * SECOND);

    checkLatency(scenario, client, "site2-2", 3 * SECOND);
  }

  @Test
  @ExpectedFailure(
      bug = "barrierfix-5",
      message = "timeout after 2000 ms waiting until .* deliver message 2")
  void failoverToAnotherSiteIsPromptWhileAFurtherServerIsAbsent() {
    Scenario scenario = new Scenario(2, 3);
    scenario.getServer("site1-3").kill();
    scenario.runFor(5 * SECOND);
    SimulatedServer failed = scenario.getServer("site1-1");
    SimulatedServer next = scenario.getServer("site2-1");
    SimulatedClient client = scenario.simulation.addClient(failed);
    scenario.waitForDelivery(scenario.publishAndWait(client), List.of(next), SECOND);
    scenario.runFor(SECOND);
    failed.kill();

    SentMessage message = client.publish();
    client.moveTo(next);

    scenario.waitForDelivery(message, List.of(next), 2 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterWithSlowDisksRecoversFromASplit(boolean pacedMerges) {
    checkRecoveryWithSlowDisks(pacedMerges, 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterWithSlowDisksAndTinyCachesRecoversFromASplit(boolean pacedMerges) {
    checkRecoveryWithSlowDisks(pacedMerges, 8 << 10);
  }

  @Test
  void startOfBulkPublisherDelaysNoLightApp() {
    for (int offsetMillis = 0; offsetMillis < 1000; offsetMillis += 200) {
      Scenario scenario = new Scenario(3, 2);
      SimulatedServer server = scenario.getServer("site1-1");
      scenario.network.setCapacity(server, scenario.getServer("site2-1"), 20 * MEGABIT);
      scenario.network.setCapacity(server, scenario.getServer("site3-1"), 20 * MEGABIT);
      List<SimulatedClient> apps = scenario.startTraffic(Collections.nCopies(5, server), 5);
      scenario.runFor(3 * SECOND + offsetMillis * MILLISECOND);

      scenario.startTraffic(server, 50, 100, PAYLOAD_BYTES).setOverloadTimeout(2 * SECOND);
      Scenario.Interval interval = scenario.runFor(4 * SECOND);
      scenario.runFor(2 * SECOND);

      scenario.checkLatency(apps, List.of(scenario.getSubscriber(server)), interval, 1000);
    }
  }

  /** Uses settings that random runs draw, and their check of recovery. */
  private static void checkRecoveryWithSlowDisks(boolean pacedMerges, long cacheBytes) {
    Settings settings = Settings.createUniform(2, 2);
    settings.pacedMerges = pacedMerges;
    settings.cacheBytes = cacheBytes;
    settings.maxDiskLatencyMicros = 20 * MILLISECOND;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    for (SimulatedServer server : simulation.getServers()) {
      simulation.addSubscriber(server, false);
      simulation.addSubscriber(server, false);
    }
    Runnable heal = scenario.isolate(simulation.getSite(1));
    for (int site = 1; site <= 2; site++) {
      scenario.startTraffic(simulation.getSite(site).getFirst(), 150, 1, 200);
    }
    scenario.runFor(5 * SECOND);

    heal.run();

    new RecoveryCheck(simulation).run();
  }

  /** Offers 1.6 Mbit/s, with 1 Mbit/s to site 1 and {@code bytesPerSecond} to the other sites. */
  private static void startTrafficOverNarrowUplink(
      Scenario scenario, String serverName, long bytesPerSecond) {
    SimulatedServer narrow = scenario.getServer(serverName);
    for (SimulatedServer other : scenario.simulation.getServers()) {
      if (other.getSiteIndex() != narrow.getSiteIndex()) {
        scenario.network.setCapacity(
            narrow, other, other.getSiteIndex() == 0 ? MEGABIT : bytesPerSecond);
      }
    }
    scenario.startTraffic(narrow, 100, 1, PAYLOAD_BYTES).setOverloadTimeout(2 * SECOND);
  }

  /** Sites 1 and 2 merge 40 MB of site 3, which site 2 gets at 10 Mbit/s. */
  private static SimulatedClient startMergeOverNarrowLinks(Scenario scenario) {
    Runnable heal = scenario.isolate(scenario.simulation.getSite(3));
    publishBacklog(scenario, scenario.getServer("site3-1"), 20_000);
    SimulatedServer narrow = scenario.getServer("site2-1");
    scenario.network.setCapacity(narrow, scenario.getServer("site1-1"), 10 * MEGABIT);
    scenario.network.setCapacity(narrow, scenario.getServer("site3-1"), 10 * MEGABIT);
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-2"), 20, 1, 0);
    heal.run();
    scenario.runFor(5 * SECOND);
    return client;
  }

  private static SimulatedClient publishBacklog(
      Scenario scenario, SimulatedServer server, int messageCount) {
    SimulatedClient client = scenario.startTraffic(server, 100, messageCount / 400, PAYLOAD_BYTES);
    scenario.runFor(4 * SECOND);
    scenario.stopTraffic();
    scenario.simulation.waitUntil(
        "the backlog is stored", 20 * SECOND, () -> !client.hasPendingMessages());
    return client;
  }

  private static void checkLatency(
      Scenario scenario, SimulatedClient client, String receiver, long durationMicros) {
    Scenario.Interval interval = scenario.runFor(durationMicros);
    scenario.runFor(SECOND);
    scenario.checkLatency(
        List.of(client),
        List.of(scenario.getSubscriber(scenario.getServer(receiver))),
        interval,
        1000);
  }

  private static SimulatedServer findByRole(List<SimulatedServer> servers, String role) {
    return servers.stream()
        .filter(server -> server.getStatus().roles().contains(role))
        .findFirst()
        .orElseThrow();
  }
}
