package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every copy of a message has the causal past from before its first transmission. */
class ResendScenarioTest extends ResendScenarioFixture {
  @Test
  void failoverAcrossASplitWaitsForWhatTheFirstServerHadDelivered() {
    Runnable heal = splitSites();
    publishHold(addClient("site1-1"));
    SimulatedClient client = addClient("site1-1");
    client.setAcknowledgementFilter(_ -> false);
    SentMessage release = sendRetained(client, true);
    scenario.waitForDelivery(release, north, 5 * SECOND);
    client.setAcknowledgementFilter(_ -> true);
    client.moveTo(south.getFirst());
    waitForOutcomes(client);
    assertUndelivered(release, south);
    heal.run();
    assertThat(finish()).isEmpty();
  }

  @Test
  void outboxWithFirstTokensWaitsForTheCausesAcrossASplit() {
    Runnable heal = splitSites();
    publishHold(addClient("site1-1"));
    SimulatedClient client = addClient("site1-1");
    SentMessage release = publishRelease(client);
    client.moveTo(south.getFirst());
    client.restartWithFirstTokens(1);
    waitForOutcomes(client);
    assertUndelivered(release, south);
    heal.run();
    assertThat(finish()).isEmpty();
  }

  @Test
  void duplicateDoesNotChangeTheState() {
    SimulatedClient client = addClient("site2-1");
    scenario.publishAndWait(client);
    SimulatedClient holder = addClient("site2-1");
    scenario.waitForDelivery(sendRetained(holder, false), north, SECOND);
    Runnable heal = splitSites();
    client.moveTo(north.getFirst());
    publishRelease(client);
    client.moveTo(south.getFirst());
    client.restartWithFirstTokens(1);
    waitForOutcomes(client);
    Map<String, List<SentMessage>> stateInSplit = oracle.readState(south.getFirst());

    heal.run();

    assertThat(finish()).as("the state after a heal that delivers nothing").isEqualTo(stateInSplit);
  }

  @Test
  void releaseFollowsAHeldHoldJustAfterACut() {
    Runnable heal = scenario.isolate(north);
    SentMessage cause = scenario.publishAndWait(addClient("site1-1"));
    SimulatedClient holder = addClient("site2-1");
    holder.observe(cause, cause.getToken());
    SentMessage hold = sendRetained(holder, false);
    waitForOutcomes(holder);
    SimulatedClient releaser = addClient("site2-1");
    releaser.observe(hold, hold.getToken());

    assertThat(publishRelease(releaser).isHeld()).isTrue();
    heal.run();
    assertThat(finish()).isEmpty();
  }

  @Test
  void deletionInASplitPassesAValueThatWasOrphanedBeforeIt() {
    SimulatedClient orphan = addClient("site1-1");
    orphan.includeToken(Frontier.of(77, 1));
    publishHold(orphan);
    splitSites();

    scenario.waitForDelivery(publishRelease(addClient("site1-1")), north, SECOND);
  }

  /** After the heal, the holder's side stream is delivered later than its missing cause. */
  @Test
  void messageThatIsStoredAsNotHeldIsDeliveredAtItsServer() {
    Runnable heal = splitSites();
    SentMessage cause = scenario.publishAndWait(addClient("site1-1"));
    SimulatedClient holder = addClient("site2-1");
    holder.observe(cause, cause.getToken());
    List<Boolean> deliveryFlags = new ArrayList<>();
    holder.setAcknowledgementFilter(
        stored ->
            stored.held()
                || deliveryFlags.add(
                    south
                        .getFirst()
                        .getNode()
                        .hasDelivered(Frontier.of(stored.stream(), stored.streamSequence()))));
    Runnable stopTraffic = holder.startTraffic(2000, 1, 0);
    scenario.runFor(SECOND);
    heal.run();
    scenario.runFor(2 * SECOND);
    stopTraffic.run();

    assertThat(deliveryFlags).containsOnly(true);
  }

  /** The view is whole until the cut is noticed. */
  @Test
  void possibleResendKeepsALaterHoldJustAfterACut() {
    SimulatedClient client = addClient("site2-1");
    Runnable heal = scenario.isolate(north);
    publishRelease(client);
    SimulatedClient holder = addClient("site1-1");
    SentMessage laterHold = sendRetained(holder, false);
    waitForOutcomes(holder);
    client.moveTo(north.getFirst());
    client.restartWithFirstTokens(1);
    waitForOutcomes(client);
    heal.run();
    assertThat(finish()).isEqualTo(Map.of(TRACK, List.of(laterHold)));
  }

  @Test
  void lateFirstTransmissionKeepsALaterHold() {
    SimulatedClient client = addClient("site1-1");
    publishHold(client);
    Runnable heal = splitSites();
    Runnable forward = client.delayRuns();
    sendRetained(client, true);
    scenario.runFor(10 * MILLISECOND);
    client.moveTo(south.getFirst());
    waitForOutcomes(client);
    SentMessage laterHold = publishHold(addClient("site1-2"));
    forward.run();
    scenario.runFor(SECOND);
    heal.run();
    assertThat(finish()).isEqualTo(Map.of(TRACK, List.of(laterHold)));
  }

  @Test
  void releaseRemovesTheHoldAlthoughOnlyItsResendIsStored() {
    SimulatedClient client = addClient("site1-1");
    scenario.publishAndWait(client);
    publishHold(addClient("site1-2"));
    client.delayRuns();
    sendRetained(client, true);
    scenario.runFor(10 * MILLISECOND);
    client.moveTo(north.getLast());
    assertThat(finish()).isEmpty();
  }

  /** A client that has not been given the token of a held value has not seen that value. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void messageReplacesAHeldValueOnlyWithItsToken(boolean deletion, boolean hasToken) {
    Runnable heal = splitSites();
    SentMessage cause = scenario.publishAndWait(addClient("site1-1"));
    SimulatedClient holder = addClient("site2-1");
    holder.observe(cause, cause.getToken());
    SentMessage hold = publishHold(holder);
    SimulatedClient client = addClient("site2-1");
    if (hasToken) {
      client.observe(hold, hold.getToken());
    }

    SentMessage message = sendRetained(client, deletion);
    waitForOutcomes(client);
    heal.run();

    assertThat(hold.isHeld()).isTrue();
    assertThat(message.isHeld()).isEqualTo(hasToken);
    assertThat(finish().getOrDefault(TRACK, List.of()))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(hasToken ? null : hold, deletion ? null : message)
                .filter(Objects::nonNull)
                .toList());
  }

  /** The hold is never acknowledged, since its second copy does not arrive. */
  @Test
  void deletionDoesNotWaitForAValueThatOnlyADestroyedServerHad() {
    Runnable heal = splitSites();
    SentMessage cause = scenario.publishAndWait(addClient("site1-1"));
    List<Long> writerIds = new ArrayList<>();
    Runnable forward =
        scenario.network.dropFrames(
            (_, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.batch().header().sideStream()
                    && writerIds.add(transfer.batch().header().sequencer()));
    SimulatedClient holder = addClient("site2-1");
    holder.observe(cause, cause.getToken());
    SentMessage hold = sendRetained(holder, false);
    scenario.runFor(SECOND);
    holder.suspend();
    assertThat(hold.isStored()).isFalse();
    List<SimulatedServer> servers =
        south.getFirst().getInfo().computeId() == writerIds.getFirst() ? south : south.reversed();
    SimulatedServer writer = servers.getFirst();
    scenario.isolate(List.of(writer));
    restartServers(south);
    forward.run();
    heal.run();
    scenario.runFor(5 * SECOND);

    SimulatedClient client = scenario.simulation.addClient(servers);
    SentMessage release = publishRelease(client);
    writer.destroy();
    scenario.runFor(10 * SECOND);

    assertThat(release.isStored()).isTrue();
    assertThat(scenario.hasReceived(scenario.getSubscriber(servers.getLast()), release))
        .as("the deletion is delivered")
        .isTrue();
  }

  @Test
  void deletionInAWholeViewDoesNotWaitForAValueWhoseCauseDoesNotExist() {
    SimulatedClient orphan = addClient("site1-1");
    orphan.includeToken(Frontier.of(77, 1));
    assertThat(publishHold(orphan).isHeld()).isTrue();
    scenario.waitForDelivery(publishRelease(addClient("site1-1")), north, SECOND);
  }

  @Test
  void deletionInASplitOutlastsAValueWhoseCauseDoesNotExist() {
    Runnable heal = splitSites();
    SimulatedClient orphan = addClient("site1-1");
    orphan.includeToken(Frontier.of(77, 1));
    publishHold(orphan);
    SentMessage release = publishRelease(addClient("site1-1"));
    heal.run();
    scenario.runFor(10 * SECOND);
    assertThat(scenario.hasReceived(scenario.getSubscriber(north.getFirst()), release))
        .as("the deletion is delivered after the heal")
        .isTrue();
  }

  @Test
  void outboxGetsNoTokenFromAServerThatIsCatchingUp() {
    SimulatedServer server = north.getFirst();
    server.kill();
    publishHold(addClient("site1-2"));
    server.start();
    assertThat(server.getNode().findCurrentFrontier()).isNull();
    scenario.simulation.waitUntil(
        "the server gives a token",
        10 * SECOND,
        () -> server.getNode().findCurrentFrontier() != null);
  }

  @Test
  void producersThatStayInAnIsolatedSiteAreNotHeld() {
    Scenario sites = new Scenario(2, 4);
    List<SimulatedServer> site = sites.simulation.getSite(1);
    sites.startTraffic(sites.simulation.getSite(2), 400);
    List<SimulatedClient> clients =
        site.stream().map(first -> sites.simulation.addClient(rotateTo(site, first))).toList();
    List<Runnable> stopActions =
        clients.stream().map(client -> client.startTraffic(200, 1, 0)).toList();
    sites.runFor(SECOND);
    Runnable heal = sites.isolate(site);
    site.getFirst().losePower();
    sites.runFor(3 * SECOND);
    site.getLast().kill();
    sites.runFor(3 * SECOND);
    stopActions.forEach(Runnable::run);
    for (SimulatedClient client : clients) {
      sites.waitForDelivery(client.getMessages().getLast(), site.subList(1, 3), 5 * SECOND);
      assertThat(client.getMessages()).noneMatch(SentMessage::isHeld);
    }
    heal.run();
    site.getFirst().start();
    site.getLast().start();
    sites.finish();
  }

  private static List<SimulatedServer> rotateTo(List<SimulatedServer> site, SimulatedServer first) {
    List<SimulatedServer> servers = new ArrayList<>(site);
    Collections.rotate(servers, -site.indexOf(first));
    return servers;
  }

  private SentMessage publishRelease(SimulatedClient client) {
    SentMessage release = sendRetained(client, true);
    waitForOutcomes(client);
    return release;
  }
}
