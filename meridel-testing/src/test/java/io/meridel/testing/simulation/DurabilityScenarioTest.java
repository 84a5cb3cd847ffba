package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.peer.CustodyFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.SequencingFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What survives when power, disks and acknowledgements are lost. */
class DurabilityScenarioTest {
  private final Scenario scenario = new Scenario(2, 3);
  private final Simulation simulation = scenario.simulation;
  private final List<SimulatedServer> servers = simulation.getServers();

  @Test
  void acknowledgedMessagesSurvivePowerLossEverywhere() {
    List<SimulatedClient> clients = scenario.startTraffic(servers, 100);
    for (int round = 0; round < 3; round++) {
      scenario.runFor(2500 * MILLISECOND);
      servers.forEach(SimulatedServer::losePower);
      scenario.runFor(300 * MILLISECOND);
      servers.forEach(SimulatedServer::start);
    }
    scenario.finish();
    assertThat(clients).allMatch(client -> client.getHistory().getStoredCounter() > 500);
  }

  /** No batch leaves the sequencer, so the only evidence of a second copy is the grant. */
  @Test
  void custodyGrantCountsOnlyForItsRange() {
    List<BatchHeader> headers = new ArrayList<>();
    Runnable endLoss =
        scenario.network.dropFrames(
            (_, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    ? headers.add(transfer.batch().header())
                    : frame.getAttachment() != null && !(frame instanceof SequencingFrame));
    SentMessage message = simulation.addClient(servers.getFirst()).publish();
    simulation.waitUntil("the batch is sent", SECOND, () -> !headers.isEmpty());
    BatchHeader header = headers.getFirst();
    SimulatedServer sequencer =
        servers.stream()
            .filter(server -> server.getInfo().computeId() == header.sequencer())
            .findFirst()
            .orElseThrow();
    long laterSequence = header.computeLastSequence() + 1;
    for (SimulatedServer custodian : simulation.getServersExcept(List.of(sequencer))) {
      Scenario.injectFrame(
          custodian,
          sequencer,
          new CustodyFrame.CustodyGrant(header.stream(), laterSequence, laterSequence));
    }
    scenario.runFor(30 * MILLISECOND);
    assertThat(message.isStored()).isFalse();
    endLoss.run();
    scenario.finish();
  }

  /** The other site has not received the message yet, so few disks beyond the two named have it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acknowledgedMessageSurvivesPowerLossAndOneDestroyedDisk(int destroyedIndex) {
    SimulatedClient client = simulation.addClient(simulation.getSite(1));
    client.setAcknowledgementFilter(
        stored -> {
          servers.forEach(SimulatedServer::losePower);
          scenario.getServer(stored.storedOn().get(destroyedIndex)).destroy();
          return true;
        });
    SentMessage message = scenario.publishAndWait(client);
    servers.forEach(SimulatedServer::start);
    scenario.waitForDelivery(
        message, servers.stream().filter(SimulatedServer::isRunning).toList(), 5 * SECOND);
    scenario.finish();
  }

  /** The subscriber's history fails on any skip or repeat, so its cursor must never be ahead. */
  @Test
  void cursorStaysValidThroughPowerLoss() {
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedSubscriber subscriber = simulation.addSubscriber(server, false);
    subscriber.setListener(
        delivery -> {
          if (subscriber.getDeliveries().size() % 700 == 0) {
            simulation.schedule(0, server::losePower);
            simulation.schedule(100 * MILLISECOND, server::start);
          }
        });
    scenario.startTraffic(
        List.of(scenario.getServer("site1-2"), scenario.getServer("site2-1")), 200);
    simulation.waitUntil(
        "3,000 messages arrive", 20 * SECOND, () -> subscriber.getDeliveries().size() >= 3000);
    subscriber.setListener(delivery -> {});
    scenario.finish();
    assertThat(simulation.getCounters().get("recoveries")).isGreaterThanOrEqualTo(4);
  }

  enum Retry {
    AT_SAME_SERVER,
    AFTER_RESTART,
    AT_PEER,
    ACROSS_SPLIT
  }

  @ParameterizedTest
  @EnumSource
  void retryAfterLostAcknowledgementIsDeliveredOnce(Retry retry) {
    SimulatedServer first = scenario.getServer("site1-1");
    scenario.startTraffic(servers, 20);
    SimulatedClient client = simulation.addClient(first);
    Runnable heal =
        retry == Retry.ACROSS_SPLIT ? scenario.isolate(simulation.getSite(1)) : () -> {};
    client.setAcknowledgementFilter(
        stored -> {
          client.setAcknowledgementFilter(later -> true);
          simulation.schedule(
              0,
              () -> {
                if (retry == Retry.AFTER_RESTART) {
                  first.kill();
                  first.start();
                }
                client.moveTo(
                    switch (retry) {
                      case AT_SAME_SERVER, AFTER_RESTART -> first;
                      case AT_PEER -> scenario.getServer("site1-2");
                      case ACROSS_SPLIT -> scenario.getServer("site2-1");
                    });
              });
          return false;
        });
    SentMessage message = scenario.publishAndWait(client);
    scenario.waitForDelivery(message, servers, 2 * SECOND);
    heal.run();
    scenario.finish();
    assertThat(simulation.getCounters().get("acknowledgements lost")).isOne();
    for (SimulatedSubscriber subscriber : scenario.getSubscribers(servers)) {
      assertThat(subscriber.getDeliveries())
          .map(SimulatedSubscriber.Delivery::message)
          .containsOnlyOnce(message);
    }
  }

  /** Its peers must stop sending to it, and must not wait for it or count it as having anything. */
  @Test
  void serverThatStoresNothingBlocksOnlyStability() {
    SimulatedServer stalled = scenario.getServer("site1-3");
    List<SimulatedServer> healthy = simulation.getServersExcept(List.of(stalled));
    Runnable resume = stalled.stallDisk();
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 50, 1, 50_000);
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    long earlierBytes = countLiveBytes();
    scenario.runFor(4 * SECOND);

    // Ten megabytes were published in between.
    assertThat(countLiveBytes() - earlierBytes).isLessThan(1_000_000);
    scenario.checkLatency(List.of(client), scenario.getSubscribers(healthy), interval, 1000);
    for (SimulatedServer server : healthy) {
      assertThat(server.getStatus().stableCount()).isZero();
      assertThat(server.getStatus().stabilityBlockers()).containsExactly("site1-3");
    }
    resume.run();
    scenario.finish();
  }

  /** Every server has synced the release, but site 3 lacks the hold that precedes it. */
  @Test
  void messageThatOneSiteCannotDeliverIsNotStable() {
    Scenario threeSites = new Scenario(3, 2);
    Simulation cluster = threeSites.simulation;
    Runnable stopDropping =
        threeSites.network.dropFrames(
            (receiver, frame) ->
                cluster.getSite(3).contains(receiver)
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().site().equals("site1"));
    SentMessage hold = threeSites.publishAndWait(cluster.addClient(cluster.getSite(1)));
    threeSites.waitForDelivery(hold, cluster.getSite(2), SECOND);
    threeSites.publishAndWait(cluster.addClient(cluster.getSite(2)));
    threeSites.runFor(3 * SECOND);

    assertThat(cluster.getSite(3)).allMatch(server -> server.getStatus().heldCount() == 1);
    assertThat(cluster.getServers()).allMatch(server -> server.getStatus().stableCount() == 0);
    stopDropping.run();
    threeSites.finish();
  }

  /** Nothing can be acknowledged, and each reconnection leaves a window of runs at the server. */
  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2"})
  void resendsOfClosedSessionsDoNotAccumulate(String serverName) {
    Scenario pair = new Scenario(1, 2);
    SimulatedServer server = pair.getServer(serverName);
    pair.getServer("site1-2").stallDisk();
    List<SimulatedClient> clients =
        Stream.generate(() -> pair.simulation.addClient(server)).limit(4).toList();
    clients.forEach(client -> client.publish(1, 1_000_000));

    for (int round = 0; round < 60; round++) {
      pair.runFor(500 * MILLISECOND);
      clients.forEach(client -> client.moveTo(server));
    }

    // The clients have sent 240 MB. A route holds 64 MiB, and a writer 32 MiB of sealed batches.
    for (SimulatedServer holder : pair.simulation.getServers()) {
      assertThat(holder.countLiveBytes().values().stream().mapToLong(Long::longValue).sum())
          .as("bytes at %s", holder)
          .isLessThan(112 << 20);
    }
  }

  @Test
  void wallClockJumpsChangeNothing() {
    List<SimulatedClient> clients = scenario.startTraffic(servers, 20);
    String viewId = servers.getFirst().getStatus().view().id();
    Runnable stopJumps =
        simulation.repeat(
            () -> 200 * MILLISECOND,
            () ->
                servers
                    .get(simulation.getRandom().nextInt(servers.size()))
                    .jumpWallClock(simulation.getRandom().nextLong(-10, 11) * 3_600_000));
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    stopJumps.run();
    scenario.finish();
    scenario.checkLatency(clients, scenario.getSubscribers(servers), interval, 250);
    assertThat(servers.getFirst().getStatus().view().id()).isEqualTo(viewId);
  }

  private long countLiveBytes() {
    return servers.stream()
        .flatMap(server -> server.countLiveBytes().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
