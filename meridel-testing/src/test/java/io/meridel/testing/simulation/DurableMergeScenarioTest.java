package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.Subscription;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.Frontier;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both sides of a split create a durable subscription under one name. */
class DurableMergeScenarioTest {
  private static final String NAME = "board";

  private Scenario scenario;
  private Simulation simulation;
  private SimulatedServer first;
  private SimulatedServer second;

  @BeforeEach
  void startDefaultCluster() {
    startCluster(Settings.createUniform(2, 2));
  }

  @ParameterizedTest
  @CsvSource({"true, site1-1", "true, site2-1", "true, site2-2", "false, site2-1"})
  void laterStartSkipsNoMessage(boolean acknowledges, String readerName) {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    DurableApp app = new DurableApp(simulation, first, NAME, DurableApp.SUBJECT);
    if (acknowledges) {
      publishMatch(first);
      app.readAndAcknowledge(Integer.MAX_VALUE);
      app.received.clear();
    }
    SentMessage beforeStart = publishMatch(second);
    DurableApp late = DurableApp.createDetached(simulation, second, NAME, DurableApp.SUBJECT);
    late.attach(
        new DurableSubscriptions.Request(
            new Subscription.Start.Latest(), List.of(DurableApp.SUBJECT), true));
    SentMessage afterStart = publishMatch(second);
    heal.run();
    scenario.runFor(10 * SECOND);

    app.moveTo(scenario.getServer(readerName)).readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(DurableApp.listIds(List.of(beforeStart, afterStart)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2", "site2-1", "site2-2"})
  void concurrentStartsSkipNoMessage(String readerName) {
    List<SentMessage> beforeStarts = createOnBothSides(() -> {});
    DurableApp app =
        new DurableApp(simulation, scenario.getServer(readerName), NAME, DurableApp.SUBJECT);

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).containsExactlyInAnyOrderElementsOf(DurableApp.listIds(beforeStarts));
  }

  @Test
  @ExpectedFailure(bug = "backlogfix-1", message = "the messages after either start")
  void concurrentStartsSkipNoMessageAfterBothLogsTurnedOver() {
    // A site of five turns its logs over in a split, since each server has custody of only a part.
    startCluster(Settings.createUniform(2, 5).limitBudget(4 << 20));
    List<SentMessage> beforeStarts =
        createOnBothSides(
            () -> {
              List<SimulatedClient> bulk =
                  List.of(simulation.addClient(first), simulation.addClient(second));
              for (int count = 0; count < 220; count++) {
                bulk.forEach(client -> client.publish(1, 20_000));
                scenario.runFor(SECOND / 40);
              }
            });
    DurableApp app = new DurableApp(simulation, second, NAME, DurableApp.SUBJECT);

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received)
        .as("the messages after either start")
        .containsAll(DurableApp.listIds(beforeStarts));
  }

  @Test
  @ExpectedFailure(bug = "backlogfix-4", message = "the message before the later start")
  void acknowledgementAfterTheLaterStartSkipsNoEarlierMessage() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    DurableApp app = new DurableApp(simulation, first, NAME, DurableApp.SUBJECT);
    SentMessage beforeStart = publishMatch(second);
    DurableApp late = DurableApp.createDetached(simulation, second, NAME, DurableApp.SUBJECT);
    late.acknowledge(
        late.attach(
            new DurableSubscriptions.Request(
                new Subscription.Start.Latest(), List.of(DurableApp.SUBJECT), true)));
    heal.run();
    scenario.runFor(10 * SECOND);

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received)
        .as("the message before the later start")
        .isEqualTo(DurableApp.listIds(List.of(beforeStart)));
  }

  /** Returns one message of each side, which precedes only that side's start. */
  private List<SentMessage> createOnBothSides(Runnable beforeHeal) {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    List<SentMessage> beforeStarts = List.of(publishMatch(first), publishMatch(second));
    for (SimulatedServer server : List.of(first, second)) {
      DurableApp.createDetached(simulation, server, NAME, DurableApp.SUBJECT)
          .attach(
              new DurableSubscriptions.Request(
                  new Subscription.Start.Latest(), List.of(DurableApp.SUBJECT), true));
    }
    beforeHeal.run();
    heal.run();
    scenario.runFor(10 * SECOND);
    return beforeStarts;
  }

  @Test
  void acknowledgementLeavesASubscriptionWithOtherFilters() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    DurableApp crew = new DurableApp(simulation, first, NAME, "crew/#");
    DurableApp track = new DurableApp(simulation, second, NAME, DurableApp.SUBJECT);
    SentMessage release = publishMatch(second);
    heal.run();
    scenario.runFor(10 * SECOND);

    assertThatThrownBy(() -> crew.moveTo(second).acknowledge(second.getNode().getDelivered()))
        .hasMessageContaining("the acknowledgement is for others");

    track.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(track.received).isEqualTo(DurableApp.listIds(List.of(release)));
  }

  private void startCluster(Settings settings) {
    scenario = new Scenario(settings);
    simulation = scenario.simulation;
    first = scenario.getServer("site1-1");
    second = scenario.getServer("site2-1");
  }

  private SentMessage publishMatch(SimulatedServer server) {
    SimulatedClient client = simulation.addClient(server);
    client.observe(scenario.publishAndWait(simulation.addClient(server)), Frontier.EMPTY);
    SentMessage message = scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    return message;
  }
}
