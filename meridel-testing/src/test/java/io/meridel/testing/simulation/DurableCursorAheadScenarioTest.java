package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static io.meridel.testing.simulation.DurableApp.listIds;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A copy pins the merged backlog behind its first unread message, although its cursor covers it.
 */
class DurableCursorAheadScenarioTest {
  private static final String NAME = "board";

  private final Scenario scenario = new Scenario(Settings.createUniform(3, 2).limitBudget(4 << 20));
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final SimulatedServer second = scenario.getServer("site2-1");
  private final List<SentMessage> messages = new ArrayList<>();
  private DurableApp app;

  @Test
  void fullServerThatLacksTheCursorEndsTheAttachmentAndTheMergeCompletes() {
    createApp("#");
    Runnable heal = splitSites();
    publishMessages(first, 125);
    Frontier cursor = app.read(app.attach(), Integer.MAX_VALUE);
    app.acknowledge(cursor);
    publishMessages(second, 110);
    app.moveTo(second).resume(cursor);
    scenario.runFor(2 * SECOND);
    assertThat(app.error).as("the error before the log is full").isNull();
    heal.run();
    scenario.runFor(10 * SECOND);

    assertThat(app.error).as("the error at the full server").isNotNull();
    assertThat(app.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(completeMerge()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "track/#"})
  void mergeCompletesAfterAcknowledgementsOnBothSides(String filter) {
    createApp(filter);
    acknowledgeOnBothSides();

    assertThat(completeMerge()).as("the merge is complete").isTrue();
    app.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(Set.copyOf(app.received)).isEqualTo(Set.copyOf(listIds(messages)));
  }

  @Test
  void deletionCompletesTheMergeAfterAcknowledgementsOnBothSides() {
    createApp("#");
    acknowledgeOnBothSides();

    getSubscriptions(first).delete(NAME, SimulatedDurable.CALLER, () -> {});

    simulation.waitUntil("the merge is complete", 30 * SECOND, this::isMerged);
  }

  @Test
  void fullServerLearnsWhatARemoteCursorImplies() {
    createApp("#");
    Runnable heal = splitSites();
    publishMessages(first, 60);
    publishMessages(second, 140);
    app.moveTo(second).readAndAcknowledge(Integer.MAX_VALUE);
    heal.run();
    scenario.runFor(10 * SECOND);
    assertThat(first.getStatus().acceptingSends()).isFalse();
    // The new stream implies the messages of the first site, which cannot receive that stream.
    simulation.getSite(2).forEach(SimulatedServer::kill);
    simulation.getSite(2).forEach(SimulatedServer::start);
    scenario.runFor(5 * SECOND);
    publishMessages(second, 1);

    // The compact cursor of the acknowledgement arrives before any answer with its expansion.
    Runnable endLoss =
        scenario.network.dropFrames(
            (receiver, frame) ->
                simulation.getSite(1).contains(receiver)
                    && frame instanceof SubscriptionFrame.CursorAnswer);
    app.readAndAcknowledge(Integer.MAX_VALUE);
    scenario.runFor(SECOND);
    endLoss.run();

    simulation.waitUntil("the merge is complete", 20 * SECOND, this::isMerged);
  }

  private void createApp(String filter) {
    app = new DurableApp(simulation, first, NAME, filter);
    simulation.getSettings().messageDecorator =
        message -> {
          message.subject = DurableApp.SUBJECT;
          message.randomizePadding(simulation.getRandom());
        };
  }

  private void acknowledgeOnBothSides() {
    Runnable heal = splitSites();
    for (SimulatedServer server : List.of(first, second)) {
      publishMessages(server, 94);
      app.moveTo(server).readAndAcknowledge(Integer.MAX_VALUE);
      publishMessages(server, 47);
    }
    publishMessages(scenario.getServer("site3-1"), 140);
    heal.run();
    scenario.runFor(10 * SECOND);
  }

  /** For up to 30 s, the app reads at each server that has delivered its cursor or is full. */
  private boolean completeMerge() {
    for (int round = 0; round < 30 && !isMerged(); round++) {
      for (SimulatedServer server : List.of(first, second)) {
        Frontier start = app.moveTo(server).attach();
        if (start != null
            && (server.getNode().hasDelivered(start) || !server.getStatus().acceptingSends())) {
          app.acknowledge(app.read(start, Integer.MAX_VALUE));
        }
      }
      scenario.runFor(SECOND);
    }
    return isMerged();
  }

  private boolean isMerged() {
    return simulation.getServers().stream()
        .allMatch(
            server ->
                server.getStatus().acceptingSends()
                    && server.getNode().hasDelivered(first.getNode().getDelivered())
                    && server.getNode().hasDelivered(second.getNode().getDelivered()));
  }

  private Runnable splitSites() {
    app.moveTo(second).attach();
    app.moveTo(first);
    scenario.runFor(2 * SECOND);
    List<Runnable> heals =
        List.of(scenario.isolate(simulation.getSite(1)), scenario.isolate(simulation.getSite(2)));
    scenario.runFor(3 * SECOND);
    return () -> heals.forEach(Runnable::run);
  }

  private void publishMessages(SimulatedServer server, int messageCount) {
    SimulatedClient client = simulation.addClient(server);
    for (int count = 0; count < messageCount; count++) {
      messages.addAll(client.publish(1, 20_000));
      scenario.runFor(SECOND / 40);
    }
    scenario.runFor(SECOND);
  }
}
