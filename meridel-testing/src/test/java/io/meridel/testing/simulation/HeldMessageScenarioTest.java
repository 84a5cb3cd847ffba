package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P5: a message whose predecessors are unreachable is reported as held and delays no other
 * producer.
 */
class HeldMessageScenarioTest {
  @Test
  void tokenAheadOfALiveStreamIsNoBacklog() {
    Scenario scenario = new Scenario(1, 2);
    SimulatedClient client = scenario.simulation.addClient(scenario.getServer("site1-1"));
    client.includeToken(Frontier.of(scenario.publishAndWait(client).stream, 1_000_000));
    scenario.publishAndWait(client);
    scenario.runFor(SECOND);

    assertThat(scenario.simulation.getServers())
        .flatMap(server -> server.getStatus().sites())
        .allMatch(site -> site.backlogCount() == 1);
  }

  /** Only the first batch of a side stream lists the unreachable predecessor. */
  @ParameterizedTest
  @ValueSource(strings = {"site2-1", "site2-2", "site2-3"})
  void successorsOfHeldMessageAreHeldAndBlockNobody(String serverName) {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> isolated = simulation.getSite(2);
    Runnable heal = scenario.isolate(isolated);
    List<SimulatedClient> others = scenario.startTraffic(isolated, 50);
    SentMessage hold = scenario.publishAndWait(simulation.addClient(simulation.getSite(1)));
    scenario.runFor(2 * SECOND);

    SimulatedClient releaser = simulation.addClient(scenario.getServer(serverName));
    releaser.observe(hold, hold.getToken());
    for (int count = 0; count < 3; count++) {
      scenario.publishAndWait(releaser);
    }
    Scenario.Interval interval = scenario.runFor(3 * SECOND);
    scenario.runFor(SECOND);

    scenario.checkLatency(others, scenario.getSubscribers(isolated), interval, 100);
    assertThat(releaser.getMessages()).allMatch(SentMessage::isHeld);
    heal.run();
    scenario.finish();
  }

  /**
   * The accepting server has passed on an acknowledgement, and is cut off before it gets the batch.
   */
  @Test
  void acknowledgedBatchBehindCutBlocksOnlyItsProducer() {
    Scenario scenario = new Scenario(1, 6);
    Simulation simulation = scenario.simulation;
    SentMessage first = scenario.publishAndWait(simulation.addClient(simulation.getServers()));
    List<SimulatedServer> isolated =
        simulation.getServers().stream()
            .filter(server -> !first.getStoredOn().contains(server.getName()))
            .filter(server -> !server.getStatus().roles().contains("sequencer"))
            .limit(2)
            .toList();
    scenario.runFor(SECOND);
    Runnable stopDropping =
        scenario.network.dropFrames(
            (receiver, frame) ->
                isolated.contains(receiver) && frame instanceof ReplicationFrame.Transfer);
    SimulatedClient holder = simulation.addClient(isolated.getFirst());
    scenario.publishAndWait(holder);
    Runnable heal = scenario.isolate(isolated);
    scenario.runFor(100 * MILLISECOND);
    stopDropping.run();

    SentMessage release = holder.publish();
    List<SimulatedClient> others = scenario.startTraffic(isolated, 50);
    scenario.runFor(2 * SECOND);
    Scenario.Interval interval = scenario.runFor(3 * SECOND);
    scenario.runFor(SECOND);

    scenario.checkLatency(others, scenario.getSubscribers(isolated), interval, 100);
    assertThat(release.isHeld()).isTrue();
    heal.run();
    scenario.finish();
  }

  @Test
  void clientThatMovesToLaggingServerOpensNoSideStream() {
    Scenario scenario = new Scenario(1, 3);
    Simulation simulation = scenario.simulation;
    SimulatedClient client = simulation.addClient(simulation.getServers());
    scenario.waitForDelivery(scenario.publishAndWait(client), simulation.getServers(), SECOND);
    List<SimulatedServer> followers =
        simulation.getServers().stream()
            .filter(server -> !server.getStatus().roles().contains("sequencer"))
            .toList();
    SimulatedServer lagging = followers.getFirst();
    Runnable resume =
        scenario.network.dropFrames(
            (server, frame) ->
                server.equals(lagging) && frame instanceof ReplicationFrame.Transfer);
    client.moveTo(followers.getLast());
    scenario.publishAndWait(client);

    client.moveTo(lagging);
    simulation.schedule(SECOND, resume);
    assertThat(scenario.publishAndWait(client).isHeld()).isFalse();
    scenario.finish();
  }

  /** Such a token can come from a cluster that was restored from backups. */
  @Test
  void tokenAheadOfLiveStreamBlocksOnlyItsProducer() {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> servers = simulation.getServers();
    SimulatedClient client = simulation.addClient(servers.getFirst());
    SentMessage first = scenario.publishAndWait(client);
    List<SimulatedClient> others = scenario.startTraffic(servers, 50);

    client.observe(first, first.getToken().map((stream, sequence) -> sequence + 1_000_000));
    assertThat(scenario.publishAndWait(client).isHeld()).isTrue();
    Scenario.Interval interval = scenario.runFor(8 * SECOND);
    scenario.runFor(SECOND);

    scenario.checkLatency(others, scenario.getSubscribers(servers), interval, 100);
    assertThat(FinalChecks.findViewDisagreement(servers)).isNull();
  }

  /**
   * Each connection opens a side stream, and each one adds an entry to every frontier after the
   * heal.
   */
  @Test
  void heldSideStreamsOfClosedSessionsCountAgainstTheLimit() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(2));
    SentMessage hold = scenario.publishAndWait(simulation.addClient(simulation.getSite(1)));
    SimulatedServer server = scenario.getServer("site2-1");
    List<SimulatedClient> releasers =
        Stream.generate(() -> simulation.addClient(server)).limit(60).toList();
    releasers.forEach(releaser -> releaser.observe(hold, hold.getToken()));

    for (int round = 0; round < 20; round++) {
      for (SimulatedClient releaser : releasers) {
        releaser.moveTo(server);
        releaser.publish();
      }
      scenario.runFor(500 * MILLISECOND);
    }

    assertThat(server.getStatus().held()).hasSize(1024);
    assertThat(simulation.getCounters().get("refusals too_many_side_streams")).isPositive();
    scenario.waitForDelivery(
        scenario.publishAndWait(simulation.addClient(server)), simulation.getSite(2), SECOND);
    heal.run();
    scenario.finish();
  }

  @Test
  void tokenOfManyUnknownStreamsCausesFewSearches() {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    SimulatedClient client = simulation.addClient(simulation.getServers());
    SentMessage first = scenario.publishAndWait(client);
    Map<Long, Long> entries = new HashMap<>();
    LongStream.rangeClosed(1, 4000).forEach(stream -> entries.put(stream, 1L));
    Set<Long> searchedStreams = new HashSet<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (frame instanceof ReplicationFrame.Locate locate) {
            searchedStreams.add(locate.stream());
          }
        });

    client.observe(first, Frontier.copyOf(entries));
    assertThat(scenario.publishAndWait(client).isHeld()).isTrue();
    scenario.runFor(2 * SECOND);

    assertThat(searchedStreams.size()).isLessThan(10);
  }
}
