package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.meridel.protocol.NodeStatus;
import io.meridel.wire.peer.RangeFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compares the latencies, paths and backlogs in the status with what really happens. */
class StatusScenarioTest {
  @Test
  void deliveryLatencyIncludesTheDelayOfALink() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedServer sender = scenario.getServer("site1-1");
    SimulatedServer receiver = scenario.getServer("site2-1");
    scenario.startTraffic(List.of(sender), 50);
    scenario.runFor(3 * SECOND);
    assertThat(receiver.getStatus().latency().delivery().p99Millis()).isBetween(20L, 100L);
    assertThat(sender.getStatus().latency().store().p99Millis()).isBetween(1L, 50L);
    assertThat(receiver.getStatus().latency().store().p99Millis()).isNull();

    for (long delayMillis = 50; delayMillis <= 1200; delayMillis += 50) {
      long delayMicros = delayMillis * MILLISECOND;
      scenario.network.setPathDelay(
          (source, target) -> isInSite1(source) && !isInSite1(target) ? delayMicros : 0);
      scenario.runFor(500 * MILLISECOND);
    }
    scenario.runFor(3 * SECOND);
    assertThat(receiver.getStatus().latency().delivery().p99Millis()).isBetween(1200L, 1500L);
    assertThat(findNeighbor(sender, "site2").deliveryP99Millis()).isGreaterThan(1200);

    scenario.stopTraffic();
    scenario.runFor(15 * SECOND);
    assertThat(receiver.getStatus().latency().delivery().p99Millis()).isNull();
  }

  @Test
  void siteIsDirectOrRelayedOrUnreachableSinceTheCut() {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-2");
    assertThat(findSite(server, "site3").direct()).isTrue();

    scenario.network.cut(simulation.getSite(1), simulation.getSite(3));
    scenario.runFor(10 * SECOND);
    assertThat(findSite(server, "site3").direct()).isFalse();
    assertThat(findSite(server, "site3").relays()).containsExactly("site2");
    assertThat(findSite(server, "site3").unreachableSeconds()).isNull();

    scenario.network.cut(simulation.getSite(2), simulation.getSite(3));
    scenario.runFor(20 * SECOND);
    assertThat(findSite(server, "site3").relays()).isEmpty();
    assertThat(findSite(server, "site3").unreachableSeconds()).isCloseTo(20, within(3.0));
    assertThat(findSite(server, "site3").unreachableSinceStart()).isFalse();

    server.kill();
    server.start();
    scenario.runFor(5 * SECOND);
    assertThat(findSite(server, "site3").unreachableSinceStart()).isTrue();
  }

  @Test
  void sideThatIsAheadReportsTheOtherSidesBacklogAndNobodyCountsItAsLatency() {
    Settings settings = Settings.createUniform(2, 2);
    settings.bytesPerSecond = 500_000;
    Scenario scenario = new Scenario(settings);
    SimulatedServer ahead = scenario.getServer("site1-1");
    SimulatedServer behind = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = scenario.startTraffic(ahead, 50, 10, 2000);
    scenario.runFor(8 * SECOND);
    scenario.stopTraffic();
    int messageCount = client.getMessages().size();
    heal.run();
    scenario.runFor(6 * SECOND);

    TreeMap<Long, Double> estimatesByTime = new TreeMap<>();
    while (behind.getStatus().deliveredCount() < messageCount) {
      long remainingCount = messageCount - behind.getStatus().deliveredCount();
      NodeStatus.NeighborStatus neighbor = findNeighbor(ahead, "site2");
      assertThat(neighbor.backlogCount()).isBetween(remainingCount, remainingCount + 500);
      assertThat(behind.getStatus().latency().delivery().p99Millis()).isNull();
      estimatesByTime.put(scenario.simulation.getNowMicros(), neighbor.catchUpSeconds());
      scenario.runFor(SECOND);
    }

    long endMicros = scenario.simulation.getNowMicros();
    assertThat(estimatesByTime).hasSizeGreaterThan(5);
    estimatesByTime.forEach(
        (timeMicros, estimateSeconds) -> {
          double actualSeconds = (double) (endMicros - timeMicros) / SECOND;
          assertThat(estimateSeconds).isCloseTo(actualSeconds, within(0.25 * actualSeconds + 2));
        });
    scenario.runFor(2 * SECOND);
    assertThat(findNeighbor(ahead, "site2").backlogCount()).isZero();
  }

  @Test
  void splitShowsTheOwedBytesAndTheMergeTimeOnceAMergeIsMeasured() {
    Settings settings = Settings.createUniform(2, 2);
    settings.bytesPerSecond = 500_000;
    Scenario scenario = new Scenario(settings);
    SimulatedServer sender = scenario.getServer("site1-2");
    SimulatedServer receiver = scenario.getServer("site2-1");
    for (int splitIndex = 0; splitIndex < 2; splitIndex++) {
      Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
      SimulatedClient client = scenario.startTraffic(sender, 50, 10, 2000);
      scenario.runFor(6 * SECOND);
      scenario.stopTraffic();
      scenario.runFor(40 * SECOND);

      NodeStatus.SiteStatus site = findSite(sender, "site2");
      long payloadBytes = 2000L * client.getMessages().size();
      assertThat(site.owedBytes()).isBetween(payloadBytes, payloadBytes * 11 / 10);
      assertThat(site.catchUpSeconds()).isNull();
      assertThat(site.stalled()).isFalse();
      assertThat(findSite(receiver, "site1").owedBytes()).isLessThan(10_000);

      heal.run();
      long healedMicros = scenario.simulation.getNowMicros();
      scenario.runFor(7 * SECOND);
      assertThat(findSite(sender, "site2").owedBytes())
          .isBetween(payloadBytes / 3, payloadBytes * 3 / 4);
      scenario.waitForDelivery(client.getMessages().getLast(), List.of(receiver), 20 * SECOND);
      double mergeSeconds = (double) (scenario.simulation.getNowMicros() - healedMicros) / SECOND;
      if (splitIndex == 0) {
        assertThat(site.mergeSeconds()).isNull();
      } else {
        assertThat(site.mergeSeconds()).isCloseTo(mergeSeconds, within(0.25 * mergeSeconds));
      }
      scenario.runFor(5 * SECOND);
      assertThat(findSite(sender, "site2").owedBytes()).isZero();
    }
  }

  @Test
  void linkThatPassesPingsAndDropsBatchesIsStalled() {
    Scenario scenario = new Scenario(2, 2);
    List<SimulatedServer> receivers = scenario.simulation.getSite(2);
    scenario.startTraffic(scenario.getServer("site1-1"), 20, 1, 2000);
    scenario.runFor(2 * SECOND);

    Runnable repair =
        scenario.network.dropFrames(
            (server, frame) ->
                receivers.contains(server)
                    && (frame instanceof ReplicationFrame.Transfer
                        || frame instanceof RangeFrame.Answer));
    scenario.runFor(20 * SECOND);

    for (SimulatedServer receiver : receivers) {
      assertThat(findSite(receiver, "site1").stalled()).isTrue();
      assertThat(receiver.getStatus().held()).noneMatch(held -> held.reason().equals("missing"));
    }
    assertThat(findSite(scenario.getServer("site1-1"), "site2").stalled()).isFalse();
    repair.run();
    scenario.runFor(10 * SECOND);
    assertThat(receivers).noneMatch(receiver -> findSite(receiver, "site1").stalled());
  }

  @Test
  void healthyClusterIsNeverUnderReplicated() {
    Scenario scenario = new Scenario(1, 2);
    // Real servers do not tick at the same moments.
    SimulatedServer restarted = scenario.getServer("site1-2");
    restarted.kill();
    scenario.runFor(1007 * MILLISECOND);
    restarted.start();
    scenario.runFor(5 * SECOND);
    scenario.startTraffic(scenario.simulation.getServers(), 200);
    for (int count = 0; count < 100; count++) {
      scenario.runFor(200 * MILLISECOND);
      assertThat(scenario.simulation.getServers())
          .allMatch(server -> server.getStatus().log().underReplicatedBytes() == 0);
    }
  }

  @Test
  void restartedServerSaysWhetherItHasCountedThePinnedBytes() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 3).limitBudget(2 << 20));
    SimulatedServer server = scenario.getServer("site1-1");
    scenario.getServer("site1-3").kill();
    RetentionScenarioTest.publishUntilFull(scenario, server);
    long pinnedBytes = server.getStatus().log().pinnedBytes();

    server.kill();
    server.start();
    for (int count = 0; count < 1000; count++) {
      NodeStatus.LogStatus log = server.getStatus().log();
      assertThat(log.pinnedBytes())
          .isGreaterThanOrEqualTo(log.pinnedBytesComplete() ? pinnedBytes * 9 / 10 : 0);
      scenario.runFor(MILLISECOND);
    }

    assertThat(server.getStatus().log().pinnedBytesComplete()).isTrue();
  }

  private static boolean isInSite1(SimulatedServer server) {
    return server.toString().startsWith("site1");
  }

  private static NodeStatus.SiteStatus findSite(SimulatedServer server, String name) {
    return server.getStatus().sites().stream()
        .filter(site -> site.site().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static NodeStatus.NeighborStatus findNeighbor(SimulatedServer server, String site) {
    return server.getStatus().neighbors().stream()
        .filter(neighbor -> neighbor.site().equals(site))
        .findFirst()
        .orElseThrow();
  }
}
