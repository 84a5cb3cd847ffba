package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.QueryMessage;
import io.meridel.wire.peer.RoutedFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients leave a server that still runs, with messages for which it has given no frontier. */
class SlowFailoverScenarioTest {
  private final Scenario scenario = new Scenario(2, 4);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer previous = scenario.getServer("site1-2");
  private final SimulatedServer next = scenario.getServer("site1-3");

  @Test
  void onlyThePreviousServerIsAskedAndOnceForAllClients() {
    // The site is asked too until the next server has learned that the previous one is ready.
    scenario.runFor(SECOND);
    List<SimulatedServer> askedServers = new ArrayList<>();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (frame instanceof RoutedFrame routed
              && routed.message() instanceof QueryMessage message
              && !(message instanceof QueryMessage.FrontierAnswer)) {
            askedServers.add(receiver);
          }
        });

    List<SentMessage> messages = moveClients(20);
    scenario.runFor(200 * MILLISECOND);

    assertThat(messages).allMatch(SentMessage::isStored);
    assertThat(askedServers).containsOnly(previous).hasSizeLessThanOrEqualTo(2);
    scenario.finish();
  }

  @Test
  void nextServerThatLagsOpensNoSideStream() {
    scenario.startTraffic(List.of(scenario.getServer("site2-1")), 50);
    Runnable resumeDisk = next.stallDisk();
    scenario.runFor(SECOND);

    List<SentMessage> messages = moveClients(20);
    scenario.runFor(4 * SECOND);
    resumeDisk.run();
    scenario.finish();

    assertThat(messages).allMatch(message -> message.isStored() && !message.isHeld());
    assertThat(simulation.getCounters().get("side streams")).isZero();
  }

  /** The previous server restarts in another site's component, without the hold's other copies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseFollowsTheHoldAfterARestartOfThePreviousServer(boolean hasNewDisk) {
    List<SimulatedServer> remoteSite = simulation.getSite(2);
    List<SimulatedServer> sitePeers =
        simulation.getSite(1).stream().filter(peer -> !peer.equals(previous)).toList();
    SimulatedServer target = remoteSite.getFirst();
    SimulatedClient client = simulation.addClient(target);
    client.moveTo(previous);
    client.refreshFrontier();
    Runnable healSites = scenario.isolate(remoteSite);
    SentMessage hold = scenario.publishAndWait(simulation.addClient(previous));
    Runnable healPeers = scenario.isolate(sitePeers);

    SentMessage release = client.publish();
    client.moveTo(target);
    Runnable resumeTarget = target.pause();
    previous.losePower();
    if (hasNewDisk) {
      previous.wipeDisk();
    }
    previous.start();
    healSites.run();
    scenario.runFor(10 * SECOND);
    resumeTarget.run();
    simulation.waitUntil("the release is stored", 10 * SECOND, release::isStored);
    assertThat(release.isHeld()).isEqualTo(hasNewDisk);
    healPeers.run();
    scenario.finish();

    assertThat(scenario.getSubscriber(target).getDeliveries())
        .extracting(SimulatedSubscriber.Delivery::message)
        .containsExactly(hold, release);
  }

  private List<SentMessage> moveClients(int count) {
    List<SentMessage> messages = new ArrayList<>();
    while (messages.size() < count) {
      SimulatedClient client = simulation.addClient(previous);
      client.refreshFrontier();
      messages.add(client.publish());
      client.moveTo(next);
    }
    return messages;
  }
}
