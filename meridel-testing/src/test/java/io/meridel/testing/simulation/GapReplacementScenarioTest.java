package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hold precedes a named producer's request. The producer restarts across a split and publishes a
 * cancellation, whose token a third client passes with a retained message.
 */
class GapReplacementScenarioTest {
  private static final String TRACK = "track/7";

  private final Scenario scenario = new Scenario(2, 3);
  private final Simulation simulation = scenario.simulation;
  private final RetainedOracle oracle = new RetainedOracle(simulation);
  private final SimulatedServer north = scenario.getServer("site1-1");
  private final SimulatedServer south = scenario.getServer("site2-1");
  private final SimulatedClient restarted = simulation.addClient(north);
  private final SimulatedClient follower = simulation.addClient(south);
  private Runnable heal = () -> {};

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void messageReplacesTheHoldAndLeavesAConcurrentValue(boolean deletion, boolean named) {
    publishAcrossGap(simulation.addClient(north));
    if (named) {
      follower.useDigests();
    }
    SentMessage successor = publishRetained(follower, deletion);
    assertThat(successor.isHeld()).isTrue();
    // The server's later deliveries are in no context.
    SentMessage later = publishRetained(simulation.addClient(south), false);

    heal.run();

    assertThat(readFinalValues())
        .containsExactlyInAnyOrderElementsOf(deletion ? List.of(later) : List.of(successor, later));
  }

  @Test
  void deletionLeavesAValueThatFollowsTheRequest() {
    publishAcrossGap(simulation.addClient(north));
    SentMessage concurrent = publishRetained(simulation.addClient(north), false);
    publishRetained(follower, true);

    heal.run();

    assertThat(readFinalValues()).containsExactly(concurrent);
  }

  /** Its context is fixed in the split, and it reaches its server after the heal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionThatIsNotHeldRemovesTheHold(boolean restartedProducerHolds) {
    scenario.publishAndWait(follower);
    SentMessage cancellation =
        publishAcrossGap(restartedProducerHolds ? restarted : simulation.addClient(north));
    Runnable forward = follower.delayRuns();
    SentMessage deletion = sendRetained(follower, true);
    scenario.runFor(SECOND / 10);
    Runnable resume = follower.suspend();
    heal.run();
    scenario.waitForDelivery(cancellation, List.of(south), 10 * SECOND);
    resume.run();
    forward.run();

    assertThat(readFinalValues()).isEmpty();
    assertThat(deletion.isHeld()).isFalse();
  }

  @Test
  void nextLeaderRemovesTheHold() {
    publishAcrossGap(simulation.addClient(north));
    SentMessage deletion = publishRetained(follower, true);
    heal.run();
    scenario.waitForDelivery(deletion, List.of(north), 10 * SECOND);

    north.kill();
    south.kill();
    scenario.runFor(10 * SECOND);

    assertThat(oracle.readState(scenario.getServer("site1-2"))).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "causal-4", message = "the state at the delivery of the deletion")
  void holdIsRemovedWithTheDeliveryOfTheDeletion() {
    publishAcrossGap(simulation.addClient(north));
    SentMessage deletion = publishRetained(follower, true);
    heal.run();
    scenario.waitForDelivery(deletion, List.of(north), 10 * SECOND);

    assertThat(oracle.readState(north)).as("the state at the delivery of the deletion").isEmpty();
  }

  /** Returns the cancellation. */
  private SentMessage publishAcrossGap(SimulatedClient holder) {
    restarted.useDigests();
    heal = scenario.isolate(simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    publishRetained(holder, false);
    scenario.publishAndWait(restarted);
    restarted.moveTo(south);
    restarted.restartWithoutToken(0);
    SentMessage cancellation = scenario.publishAndWait(restarted);
    follower.includeToken(cancellation.getToken());
    return cancellation;
  }

  private List<SentMessage> readFinalValues() {
    scenario.runFor(10 * SECOND);
    scenario.finish();
    return oracle.checkFinalStates().getOrDefault(TRACK, List.of());
  }

  private SentMessage publishRetained(SimulatedClient client, boolean deletion) {
    SentMessage message = sendRetained(client, deletion);
    simulation.waitUntil(message + " is stored", 10 * SECOND, message::isStored);
    return message;
  }

  private SentMessage sendRetained(SimulatedClient client, boolean deletion) {
    Settings settings = simulation.getSettings();
    settings.messageDecorator =
        message -> {
          message.retainedSubject = TRACK;
          message.deletion = deletion;
        };
    SentMessage message = client.publish();
    settings.messageDecorator = _ -> {};
    return message;
  }
}
