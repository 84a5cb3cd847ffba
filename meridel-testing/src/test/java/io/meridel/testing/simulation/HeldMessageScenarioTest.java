package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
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

  /** A client's next server is cut off before it gets the client's acknowledged batch. */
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
    SimulatedClient holder = simulation.addClient(simulation.getServersExcept(isolated).getFirst());
    scenario.publishAndWait(holder);
    holder.moveTo(isolated.getFirst());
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

  /** After 3 s the lagging server is outside the view. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void clientThatMovesToLaggingServerOpensNoSideStream(int lagSeconds) {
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
    SentMessage message = client.publish();
    scenario.runFor(lagSeconds * SECOND);
    resume.run();
    simulation.waitUntil("the message is stored", 4 * SECOND, message::isStored);
    assertThat(message.isHeld()).isFalse();
    scenario.finish();

    assertThat(simulation.getCounters().get("side streams")).isZero();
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

  @Test
  void producersThatReconnectStayInTheirSideStream() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(2));
    SentMessage hold = scenario.publishAndWait(simulation.addClient(simulation.getSite(1)));
    List<SimulatedServer> site = simulation.getSite(2);
    List<SimulatedClient> releasers =
        Stream.generate(() -> simulation.addClient(site)).limit(20).toList();
    releasers.forEach(releaser -> releaser.observe(hold, hold.getToken()));
    scenario.runFor(SECOND);

    for (int round = 0; round < 6; round++) {
      for (SimulatedClient releaser : releasers) {
        releaser.moveTo(site.get(round % 2));
        releaser.publish();
      }
      scenario.runFor(500 * MILLISECOND);
    }

    assertThat(site.getFirst().getStatus().held())
        .singleElement()
        .matches(held -> held.count() == 6 * 20);
    heal.run();
    scenario.finish();
  }

  /** Interleaved runs of two tokens cannot share a stream, and must not keep opening new ones. */
  @Test
  void producersThatKeepPublishingNeedOneSideStreamForEachToken() {
    Scenario scenario = new Scenario(2, 3);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> site = simulation.getSite(2);
    Runnable heal = scenario.isolate(site);
    scenario.startTraffic(site, 50);
    SimulatedClient holder = simulation.addClient(simulation.getSite(1));
    List<SentMessage> holds =
        Stream.generate(() -> scenario.publishAndWait(holder)).limit(4).toList();
    scenario.runFor(SECOND);
    for (int index = 0; index < 24; index++) {
      SentMessage hold = holds.get(index % holds.size());
      scenario.startTraffic(site.get(index % site.size()), 15, 1, 0).observe(hold, hold.getToken());
      scenario.runFor(10 * MILLISECOND);
    }

    scenario.runFor(3 * SECOND);
    heal.run();
    scenario.runFor(3 * SECOND);

    assertThat(simulation.getCounters().get("side streams")).isEqualTo(holds.size());
    scenario.checkLatency(
        simulation.getClients(), scenario.getSubscribers(site), runAndDrain(scenario), 100);
  }

  /** No two tokens of different unknown streams can share a side stream. */
  @Test
  void heldSideStreamsAreLimited() {
    Settings settings = Settings.createUniform(1, 2);
    settings.maxClientCount = 1101;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    SimulatedServer server = scenario.getServer("site1-1");
    for (int stream = 1; stream <= 1100; stream++) {
      SimulatedClient client = simulation.addClient(server);
      client.includeToken(Frontier.of(stream, 1));
      client.publish();
    }

    scenario.runFor(SECOND);
    assertThat(simulation.getCounters().get("side streams")).isBetween(1L, 5 * 64L);
    simulation.waitUntil(
        "every send has an outcome",
        4 * SECOND,
        () -> simulation.getClients().stream().noneMatch(SimulatedClient::hasPendingMessages));

    assertThat(server.getStatus().held()).hasSize(1024);
    assertThat(simulation.getCounters().get("refusals too_many_side_streams")).isPositive();
    scenario.waitForDelivery(
        scenario.publishAndWait(simulation.addClient(server)), simulation.getServers(), SECOND);
  }

  /** Site 2 gets the first hold from site 3, which has also missed the second one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldMessageWaitsForNoOtherProducersPredecessor(boolean releaseIsFirst) {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> site = simulation.getSite(2);
    scenario.network.cut(simulation.getSite(1), site);
    Runnable heal = scenario.network.cut(simulation.getSite(3), site);
    SimulatedClient holder = simulation.addClient(simulation.getSite(1));
    SentMessage hold = scenario.publishAndWait(holder);
    scenario.waitForDelivery(hold, simulation.getSite(3), SECOND);
    scenario.isolate(simulation.getSite(1));
    scenario.runFor(SECOND);
    Frontier laterToken = scenario.publishAndWait(holder).getToken();
    SimulatedClient releaser = simulation.addClient(site);
    releaser.observe(hold, hold.getToken());
    if (releaseIsFirst) {
      scenario.publishAndWait(releaser);
    }
    for (Frontier token :
        List.of(laterToken, Frontier.of(hold.stream, 1_000_000), hold.getToken().advance(1, 1))) {
      SimulatedClient other = simulation.addClient(site);
      other.includeToken(token);
      other.publish();
    }
    holder.restartWithoutToken(0);
    holder.includeToken(hold.getToken());
    holder.moveTo(site.getFirst());
    holder.publish();
    SentMessage release = scenario.publishAndWait(releaser);
    scenario.runFor(SECOND);

    assertThat(release.isHeld()).isTrue();
    heal.run();
    List<SimulatedServer> merged = simulation.getServersExcept(simulation.getSite(1));
    scenario.waitForDelivery(release, merged, 3 * SECOND);
    simulation.waitUntil(
        "the other four messages are held at both sites",
        3 * SECOND,
        () -> merged.stream().allMatch(server -> server.getStatus().heldCount() == 4));
  }

  /** An app detects a conflict by this order, so sharing a side stream must not change it. */
  @Test
  void heldMessageStaysConcurrentWithLaterMessagesOfTheOtherSide() {
    Scenario scenario = new Scenario(2, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(2));
    SimulatedClient holder = simulation.addClient(simulation.getSite(1));
    List<SentMessage> holds =
        List.of(scenario.publishAndWait(holder), scenario.publishAndWait(holder));
    scenario.runFor(SECOND);
    List<SentMessage> releases = new ArrayList<>();
    for (SentMessage hold : holds.reversed()) {
      SimulatedClient releaser = simulation.addClient(simulation.getSite(2));
      releaser.observe(hold, hold.getToken());
      releases.addFirst(releaser.publish());
    }
    scenario.runFor(SECOND);
    heal.run();
    scenario.finish();

    assertThat(releases.getFirst().stream).isEqualTo(releases.getLast().stream);
    assertThat(
            scenario
                .getServer("site1-1")
                .getNode()
                .compareTokens(releases.getFirst().getToken(), holds.getLast().getToken()))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  /** P11: site 2 is gone before any server that has its held message gets the predecessor. */
  @Test
  void heldMessageTravelsByRelay() {
    Scenario scenario = new Scenario(3, 2);
    Simulation simulation = scenario.simulation;
    Runnable heal = scenario.isolate(simulation.getSite(1));
    SentMessage hold = scenario.publishAndWait(simulation.addClient(simulation.getSite(1)));
    SimulatedClient releaser = simulation.addClient(simulation.getSite(2));
    releaser.observe(hold, hold.getToken());
    SentMessage release = scenario.publishAndWait(releaser);
    scenario.runFor(SECOND);

    scenario.isolate(simulation.getSite(2));
    heal.run();

    scenario.waitForDelivery(release, simulation.getSite(1), 3 * SECOND);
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

  private static Scenario.Interval runAndDrain(Scenario scenario) {
    Scenario.Interval interval = scenario.runFor(SECOND / 2);
    scenario.finish();
    return interval;
  }
}
