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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion reaches every copy, so a later subscription of that name takes no cursor from one. */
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
    assertThatThrownBy(() -> attachAt(restarted, new Subscription.Start.Latest()))
        .hasMessageContaining("catching up");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionCoversCopyThatWasCreatedAcrossSplit(boolean losesPower) {
    durable.visit(restarted);
    scenario.runFor(3 * SECOND);
    Runnable heal = scenario.isolate(List.of(restarted));
    acknowledgeNewMessage();
    deleteAt(restarted);
    attachAt(restarted, new Subscription.Start.Earliest());
    scenario.runFor(SECOND);
    if (losesPower) {
      restarted.losePower();
      restarted.start();
    }

    heal.run();
    assertOnlyNewCopy(restarted);
  }

  @Test
  void deletionCoversCopyThatIsNotYetPublished() {
    durable.visit(restarted);
    scenario.runFor(3 * SECOND);
    scenario.publishAndWait(scenario.simulation.addClient(other));
    durable.visit(other);
    deleteAt(restarted);
    attachAt(restarted, new Subscription.Start.Earliest());

    assertOnlyNewCopy(restarted);
  }

  @Test
  void deletionCoversCopyInRestoredBackup() {
    acknowledgeNewMessage();
    other.kill();
    Runnable restoreBackup = other.createBackup();
    other.start();
    scenario.runFor(5 * SECOND);
    deleteAt(other);
    scenario.runFor(3 * SECOND);
    attachAt(restarted, new Subscription.Start.Earliest());

    other.kill();
    restoreBackup.run();
    other.start();
    assertOnlyNewCopy(restarted);
  }

  @Test
  void copyThatIsCreatedDuringCatchUpIgnoresTheDeletedSubscription() {
    restartAfter(
        () -> {
          deleteAt(other);
          acknowledgeNewMessage();
          deleteAt(other);
          restarted.wipeDisk();
        });
    attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY));

    assertOnlyNewCopy(restarted);
  }

  private void acknowledgeNewMessage() {
    scenario.publishAndWait(scenario.simulation.addClient(other));
    scenario.runFor(SECOND);
    durable.visit(other);
    scenario.runFor(3 * SECOND);
  }

  private void assertOnlyNewCopy(SimulatedServer holder) {
    scenario.runFor(15 * SECOND);
    for (SimulatedServer server : scenario.simulation.getServers()) {
      List<DurableSubscriptions.Listing> listings = getSubscriptions(server).listCopies();
      assertThat(listings).map(listing -> listing.copy().cursor()).containsExactly(Frontier.EMPTY);
      assertThat(listings.getFirst().server()).isEqualTo(holder.getName());
    }
  }

  private static void attachAt(SimulatedServer server, Subscription.Start start) {
    DurableSubscriptions.Request request =
        new DurableSubscriptions.Request(start, List.of("#"), true);
    DurableSubscriptions.Attachment attachment =
        new DurableSubscriptions.Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {}

          @Override
          public void onEnded(AdminException cause) {}
        };
    getSubscriptions(server).attach(NAME, CALLER, request, attachment);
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
