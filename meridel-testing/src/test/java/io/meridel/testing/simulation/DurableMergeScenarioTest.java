package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both sides of a split create a durable subscription under one name. */
class DurableMergeScenarioTest {
  private static final String NAME = "board";

  private final Scenario scenario = new Scenario(Settings.createUniform(2, 2));
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final SimulatedServer second = scenario.getServer("site2-1");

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
    List<SentMessage> beforeStarts = createOnBothSides();
    DurableApp app =
        new DurableApp(simulation, scenario.getServer(readerName), NAME, DurableApp.SUBJECT);

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).containsExactlyInAnyOrderElementsOf(DurableApp.listIds(beforeStarts));
  }

  @Test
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
  private List<SentMessage> createOnBothSides() {
    Runnable heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(3 * SECOND);
    List<SentMessage> beforeStarts = List.of(publishMatch(first), publishMatch(second));
    for (SimulatedServer server : List.of(first, second)) {
      DurableApp.createDetached(simulation, server, NAME, DurableApp.SUBJECT)
          .attach(
              new DurableSubscriptions.Request(
                  new Subscription.Start.Latest(), List.of(DurableApp.SUBJECT), true));
    }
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

  @Test
  void twoOwnersOfOneNameEachReadAndDeleteTheirOwn() {
    Scenario large = new Scenario(2, 3);
    Runnable heal = large.isolate(large.simulation.getSite(1));
    large.runFor(3 * SECOND);
    SimulatedServer home = large.getServer("site1-1");
    SimulatedServer otherHome = large.getServer("site2-1");
    DurableApp app = new DurableApp(large.simulation, home, NAME, "#");
    DurableApp other = DurableApp.createDetached(large.simulation, otherHome, NAME, "#");
    other.caller = new DurableSubscriptions.Caller("crew", false, true, 0);
    other.attach();
    heal.run();
    large.runFor(10 * SECOND);

    for (SimulatedServer server : large.simulation.getSite(1)) {
      assertThat(app.moveTo(server).attach()).as("%s", app.error).isNotNull();
    }
    assertThat(other.moveTo(home).attach()).isNull();
    assertThat(other.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(other.error).hasMessageContaining(otherHome.getName());
    DurableApp.getSubscriptions(home).delete(NAME, other.caller, () -> {});
    large.runFor(3 * SECOND);

    assertThat(DurableApp.getSubscriptions(otherHome).listCopies())
        .hasSize(3)
        .allMatch(listing -> listing.copy().owner().equals(app.caller.user()));
    assertThat(other.attach()).isNull();
    assertThat(other.error.getCode()).isEqualTo(ErrorCode.NOT_AUTHORIZED);
  }

  private SentMessage publishMatch(SimulatedServer server) {
    SimulatedClient client = simulation.addClient(server);
    client.observe(scenario.publishAndWait(simulation.addClient(server)), Frontier.EMPTY);
    SentMessage message = scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    return message;
  }
}
