package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.SECOND;
import static io.meridel.testing.simulation.SimulatedDurable.CALLER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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

  @Test
  void firstAttachmentWithACursorGetsNoCopyThatWasDeletedMeanwhile() {
    restartAfter(() -> deleteAt(other));
    AttachmentResult result = attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY));
    scenario.runFor(5 * SECOND);

    assertThat(result.attached).isFalse();
    assertThat(result.error).hasMessageContaining("catching up");
    result = attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY));
    assertOnlyNewCopy(restarted);
    assertThat(result.attached).isTrue();
    assertThat(result.error).isNull();
  }

  @Test
  void filtersOfACopyThatWasDeletedMeanwhileCauseNoConflict() {
    restartAfter(() -> deleteAt(other));
    assertThatThrownBy(
            () -> attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY), "track/#"))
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
  void copyIsCreatedAfterCatchUpAndIgnoresTheDeletedSubscription() {
    restartAfter(
        () -> {
          deleteAt(other);
          acknowledgeNewMessage();
          deleteAt(other);
          restarted.wipeDisk();
        });
    assertThatThrownBy(() -> attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY)))
        .hasMessageContaining("catching up");
    scenario.simulation.waitUntil(
        "the server is ready", 10 * SECOND, () -> restarted.getStatus().ready());
    attachAt(restarted, new Subscription.Start.After(Frontier.EMPTY));

    assertOnlyNewCopy(restarted);
  }

  @Test
  void appOfADeletedSubscriptionCannotAcknowledgeOrResumeItsSuccessor() {
    scenario.publishAndWait(scenario.simulation.addClient(other));
    DurableApp oldApp = new DurableApp(scenario.simulation, other, NAME, "#");
    Frontier cursor = other.getNode().getDelivered();
    deleteAt(other);
    assertThat(oldApp.resume(cursor)).as("a resumption undoes the deletion").isNull();
    attachAt(other, new Subscription.Start.Earliest());
    scenario.runFor(SECOND);

    for (SimulatedServer server : List.of(other, restarted)) {
      assertThatThrownBy(() -> oldApp.moveTo(server).acknowledge(cursor))
          .hasMessageContaining("was deleted");
      assertThat(oldApp.resume(cursor)).isNull();
      assertThat(oldApp.error).hasMessageContaining("was deleted");
    }
    assertOnlyNewCopy(other);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creationAfterACompletedDeletionIsANewSubscription(boolean crashes) {
    acknowledgeNewMessage();
    AtomicBoolean deleted = new AtomicBoolean();
    getSubscriptions(restarted).delete(NAME, CALLER, () -> deleted.set(true));
    while (!deleted.get()) {
      scenario.runFor(SECOND / 1000);
    }
    if (crashes) {
      restarted.kill();
    }

    attachAt(other, new Subscription.Start.After(Frontier.EMPTY));

    if (crashes) {
      restarted.start();
    }
    assertOnlyNewCopy(other);
  }

  @Test
  void lateDeletionSparesTheSuccessor() {
    acknowledgeNewMessage();
    DurableIdentity identity = getSubscriptions(restarted).findIdentity(NAME, CALLER);
    deleteAt(other);
    attachAt(other, new Subscription.Start.Earliest());
    scenario.runFor(2 * SECOND);

    getSubscriptions(restarted).deleteGeneration(NAME, CALLER, identity, () -> {});

    assertOnlyNewCopy(other);
  }

  @Test
  void clientWithoutIdentitiesCannotSkipMessagesOfASuccessor() {
    acknowledgeNewMessage();
    Frontier cursor = other.getNode().getDelivered();
    deleteAt(other);
    DurableApp app = new DurableApp(scenario.simulation, other, NAME, "#");

    app.attach(
        new DurableSubscriptions.Request(
            new Subscription.Start.After(cursor), List.of("#"), false, cursor, null, true));

    assertThat(app.error).hasMessageContaining("upgrade the client");
    assertThatThrownBy(
            () -> getSubscriptions(other).acknowledge(NAME, CALLER, null, cursor, () -> {}))
        .hasMessageContaining("upgrade the client");
    assertOnlyNewCopy(other);
  }

  /** A later time at the other side stands for a fast clock. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deletionsAcrossSplitSpareASubscriptionThatFollowsAnotherDeletion(int deletionCount) {
    durable.visit(restarted);
    scenario.runFor(3 * SECOND);
    Runnable heal = scenario.isolate(List.of(restarted));
    deleteAt(restarted);
    attachAt(restarted, new Subscription.Start.Earliest());
    for (int count = 0; count < deletionCount; count++) {
      scenario.publishAndWait(scenario.simulation.addClient(other));
      new DurableApp(scenario.simulation, other, NAME, "#").readAndAcknowledge(Integer.MAX_VALUE);
      scenario.runFor(3 * SECOND);
      deleteAt(other);
    }

    heal.run();
    assertOnlyNewCopy(restarted);
  }

  @Test
  void subscriptionsThatBothSidesOfASplitRecreateMerge() {
    durable.visit(restarted);
    scenario.runFor(3 * SECOND);
    Runnable heal = scenario.isolate(List.of(restarted));
    deleteAt(restarted);
    attachAt(restarted, new Subscription.Start.Earliest());
    deleteAt(other);
    acknowledgeNewMessage();

    heal.run();
    scenario.runFor(10 * SECOND);

    assertThat(getSubscriptions(restarted).listCopies().getFirst().copy().isAcknowledged())
        .isTrue();
    deleteAt(other);
    scenario.runFor(5 * SECOND);
    assertThat(getSubscriptions(restarted).listCopies()).isEmpty();
  }

  @Test
  void tombstoneOfRelease020CoversEveryLowerGeneration() {
    Tombstones tombstones = new Tombstones();
    tombstones.addDelivered(new ControlRecord.DurableTombstone(NAME, "app", 1000).upgradeFormat());

    assertThat(tombstones.findDeletion(NAME, new DurableIdentity("app", 999))).isPresent();
    assertThat(tombstones.findDeletion(NAME, new DurableIdentity("app", 1000))).isEmpty();
    assertThat(tombstones.listOpenGenerations(NAME, "app")).containsExactly(1000L);
  }

  private void acknowledgeNewMessage() {
    scenario.publishAndWait(scenario.simulation.addClient(other));
    scenario.runFor(SECOND);
    durable.visit(other);
    scenario.runFor(3 * SECOND);
  }

  /** The new copy has a second one beside it. */
  private void assertOnlyNewCopy(SimulatedServer holder) {
    scenario.runFor(15 * SECOND);
    for (SimulatedServer server : scenario.simulation.getServers()) {
      List<DurableSubscriptions.Listing> listings = getSubscriptions(server).listCopies();
      assertThat(listings)
          .map(listing -> listing.copy().cursor())
          .containsExactly(Frontier.EMPTY, Frontier.EMPTY);
      assertThat(listings).map(DurableSubscriptions.Listing::server).contains(holder.getName());
    }
  }

  private static AttachmentResult attachAt(SimulatedServer server, Subscription.Start start) {
    return attachAt(server, start, "#");
  }

  private static AttachmentResult attachAt(
      SimulatedServer server, Subscription.Start start, String filter) {
    AttachmentResult result = new AttachmentResult();
    getSubscriptions(server)
        .attach(
            NAME, CALLER, new DurableSubscriptions.Request(start, List.of(filter), true), result);
    return result;
  }

  private static final class AttachmentResult implements DurableSubscriptions.Attachment {
    boolean attached;
    AdminException error;

    @Override
    public void onAttached(Frontier cursor, boolean afterGap) {
      attached = true;
    }

    @Override
    public void onEnded(AdminException cause) {
      error = cause;
    }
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
