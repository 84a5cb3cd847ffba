package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.QueryMessage;
import io.meridel.wire.peer.RoutedFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients leave a server that still runs, with messages for which it has given no frontier. */
class SlowFailoverScenarioTest {
  private final Scenario scenario = new Scenario(2, 4);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer previous = scenario.getServer("site1-2");
  private final SimulatedServer next = scenario.getServer("site1-3");

  @Test
  void onlyThePreviousServerIsAskedAndOnceForAllClients() {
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
