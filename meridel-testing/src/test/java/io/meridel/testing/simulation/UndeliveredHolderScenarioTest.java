package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The other servers answer for a failed one with what they have stored and not delivered. */
class UndeliveredHolderScenarioTest {
  private static final Frontier INVENTED_TOKEN = Frontier.of(77, 1);

  /** While a second server is absent, the release waits behind a site barrier. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void releaseFollowsAHoldThatItsOtherHolderHasOnlyStored(
      boolean holdIsHeld, boolean secondServerIsAbsent) {
    Settings settings = new Settings(List.of(1, 1, 3));
    // With pacing, the first server would deliver a held message only after the holder's grant.
    settings.pacedMerges = !holdIsHeld;
    Scenario sites = new Scenario(settings);
    SimulatedServer first = sites.getServer("site1-1");
    SimulatedServer holder = sites.getServer("site2-1");
    SimulatedServer next = sites.getServer("site3-1");
    Runnable resume = secondServerIsAbsent ? sites.getServer("site3-3").pause() : () -> {};
    sites.runFor(5 * SECOND);
    SimulatedClient holdClient = sites.simulation.addClient(first);
    SimulatedClient causeClient = sites.simulation.addClient(next);
    SentMessage cause = sites.publishAndWait(causeClient);
    if (holdIsHeld) {
      // All servers get the first batch of the hold's side stream.
      holdClient.includeToken(Frontier.of(cause.stream, cause.streamSequence + 2));
      sites.publishAndWait(holdClient);
    }
    sites.runFor(100 * MILLISECOND);
    Runnable forward =
        sites.network.dropFrames(
            (receiver, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    && !(transfer.batch().header().sideStream()
                        && transfer.batch().header().firstSequence() == 1)
                    && (transfer.batch().header().site().equals("site1")
                        ? receiver.getSiteIndex() == next.getSiteIndex()
                        : receiver == holder));
    sites.waitForDelivery(sites.publishAndWait(causeClient), List.of(first), SECOND);
    SentMessage hold = sites.publishAndWait(holdClient);
    assertThat(hold.isHeld()).isEqualTo(holdIsHeld);
    sites.publishAndWait(causeClient);
    sites.waitForDelivery(hold, List.of(first), SECOND);
    assertThat(holder.getNode().hasDelivered(hold.getToken())).isFalse();

    SimulatedClient client = sites.simulation.addClient(first);
    SentMessage release = client.publish();
    first.kill();
    client.moveTo(next);
    resume.run();
    sites.runFor(5 * SECOND);
    forward.run();

    sites.waitForDelivery(release, List.of(next), 10 * SECOND);
    assertThat(sites.getSubscriber(next).getDeliveries())
        .map(SimulatedSubscriber.Delivery::message)
        .as("the order of the hold and the release")
        .containsSubsequence(hold, release);
  }

  @Test
  void storedMessageThatLacksAPredecessorDoesNotHoldAFailover() {
    Scenario sites = new Scenario(2, 2);
    SimulatedServer first = sites.getServer("site1-1");
    SimulatedServer next = sites.getServer("site2-1");
    SimulatedClient orphan = sites.simulation.addClient(first);
    orphan.includeToken(INVENTED_TOKEN);
    sites.publishAndWait(orphan);

    SimulatedClient client = sites.simulation.addClient(first);
    SentMessage message = client.publish();
    first.kill();
    client.moveTo(next);

    sites.waitForDelivery(message, List.of(next), SECOND);
    assertThat(message.isHeld()).isFalse();
  }

  /** A log near its limit does not take the held batches that the other site has stored. */
  @Test
  void heldBatchesOutsideAFullLogDoNotBlockABarrierAnswer() {
    Scenario sites = new Scenario(Settings.createUniform(2, 3).limitBudget(4 << 20));
    SimulatedServer first = sites.getServer("site1-1");
    SimulatedServer next = sites.getServer("site2-1");
    Runnable heal = sites.isolate(sites.simulation.getSite(1));
    sites.runFor(2 * SECOND);
    SimulatedClient client = sites.simulation.addClient(first);
    SentMessage message = client.publish();
    first.kill();
    client.moveTo(next);
    sites.runFor(3 * SECOND);
    assertThat(message.isHeld()).isTrue();
    for (String server : List.of("site1-2", "site2-2")) {
      sites.startTraffic(sites.getServer(server), 100, 1, 20_000).includeToken(INVENTED_TOKEN);
    }
    sites.runFor(5 * SECOND);
    sites.stopTraffic();
    assertThat(sites.simulation.getCounters().get("refusals budget_full")).isPositive();

    heal.run();

    sites.waitForDelivery(message, List.of(next), 30 * SECOND);
  }
}
