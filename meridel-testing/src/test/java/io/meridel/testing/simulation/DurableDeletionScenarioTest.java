package io.meridel.testing.simulation;

import static io.meridel.core.runtime.Context.SECOND;
import static io.meridel.testing.simulation.SimulatedDurable.CALLER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.Subscription;
import io.meridel.core.admin.AdminException;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.wire.Frontier;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restarted server does not act on its outdated list of a durable subscription's copies. */
class DurableDeletionScenarioTest {
  private static final String NAME = "billing";

  private final Scenario scenario = new Scenario(1, 3);
  private final SimulatedServer restarted = scenario.getServer("site1-1");
  private final SimulatedServer other = scenario.getServer("site1-2");
  private final SimulatedDurable durable = new SimulatedDurable(scenario.simulation, NAME);

  @Test
  void deletionWaitsForTheCopiesThatWereCreatedMeanwhile() {
    restartAfter(() -> durable.visit(other));
    assertThatThrownBy(() -> deleteAt(restarted)).hasMessageContaining("catching up");

    scenario.runFor(5 * SECOND);
    deleteAt(restarted);
    scenario.runFor(5 * SECOND);
    assertThat(scenario.simulation.getServers())
        .allMatch(server -> getSubscriptions(server).listCopies().isEmpty());
  }

  @Test
  void copyThatWasDeletedMeanwhileIsNotAttached() {
    restartAfter(() -> deleteAt(other));
    DurableSubscriptions.Request request =
        new DurableSubscriptions.Request(new Subscription.Start.Latest(), List.of("#"), true);
    DurableSubscriptions.Attachment attachment =
        new DurableSubscriptions.Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {}

          @Override
          public void onEnded(AdminException cause) {}
        };
    assertThatThrownBy(() -> getSubscriptions(restarted).attach(NAME, CALLER, request, attachment))
        .hasMessageContaining("catching up");
  }

  private void restartAfter(Runnable actionDuringOutage) {
    durable.visit(restarted);
    scenario.runFor(3 * SECOND);
    restarted.kill();
    scenario.runFor(3 * SECOND);
    actionDuringOutage.run();
    scenario.runFor(3 * SECOND);
    restarted.start();
  }

  private static void deleteAt(SimulatedServer server) {
    getSubscriptions(server).delete(NAME, CALLER, () -> {});
  }

  private static DurableSubscriptions getSubscriptions(SimulatedServer server) {
    return server.getNode().getAdministration().durableSubscriptions;
  }
}
