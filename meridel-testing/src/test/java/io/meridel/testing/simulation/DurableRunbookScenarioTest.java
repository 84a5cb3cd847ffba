package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Durable subscriptions through backups, restores and the retirement of several servers. */
class DurableRunbookScenarioTest {
  private static final String NAME = "board";

  private final Scenario scenario =
      new Scenario(Settings.createUniform(2, 3).limitBudget(4 << 20), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final DurableApp app = new DurableApp(simulation, first, NAME, DurableApp.SUBJECT);

  @Test
  void holdersOfTwoSitesAreNotRetiredTogether() {
    scenario.runFor(2 * SECOND);
    List<String> neighbors =
        first.getStatus().neighbors().stream().map(neighbor -> neighbor.id()).toList();
    app.moveTo(
            simulation.getSite(2).stream()
                .filter(server -> !neighbors.contains(server.getName()))
                .toList()
                .getLast())
        .attach();
    trimUnacknowledgedMessage();

    SimulatedCommand retirement =
        SimulatedCommand.retireServers(simulation, findOtherServer(), listHolders(NAME), false);
    scenario.runFor(20 * SECOND);

    assertThat(retirement.isDone()).isFalse();
    assertThat(retirement.toString())
        .contains("unacknowledged messages of durable subscription board");
  }

  @Test
  void drainNamesTheHolderOfMessagesThatItsBackupWouldLack() {
    scenario.runFor(2 * SECOND);
    assertThat(describeOtherBackups(findOtherServer())).isEmpty();
    trimUnacknowledgedMessage();

    assertThat(describeOtherBackups(first)).isEmpty();
    assertThat(describeOtherBackups(findOtherServer()))
        .contains(NAME)
        .containsAnyOf(
            listHolders(NAME).stream().map(SimulatedServer::getName).toArray(String[]::new));

    app.readAndAcknowledge(Integer.MAX_VALUE);
    simulation.waitUntil(
        "one backup suffices",
        30 * SECOND,
        () -> describeOtherBackups(findOtherServer()).isEmpty());
  }

  @Test
  void restoredHistoryServesASubscriptionWhoseHoldersAreEmpty() {
    turnOverLogs();
    app.readAndAcknowledge(Integer.MAX_VALUE);
    app.received.clear();
    SimulatedClient client = simulation.addClient(first);
    client.observe(scenario.publishAndWait(simulation.addClient(first)), Frontier.EMPTY);
    SentMessage release = scenario.publishAndWait(client);
    publishBulk(50);
    SimulatedServer restored = findOtherServer();
    assertThat(describeOtherBackups(restored)).isEmpty();

    simulation.getServersExcept(List.of(restored)).forEach(SimulatedServer::wipeDisk);
    simulation.getServersExcept(List.of(restored)).forEach(SimulatedServer::start);
    scenario.runFor(10 * SECOND);
    turnOverLogs();
    app.moveTo(restored).readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).containsAll(DurableApp.listIds(List.of(release)));
  }

  @Test
  void acknowledgementOfMessagesThatARestoreHasLostChangesNothing() {
    Frontier cursor = app.attach();

    assertThatThrownBy(
            () ->
                getSubscriptions(first)
                    .acknowledge(
                        NAME, SimulatedDurable.CALLER, null, Frontier.of(7, 100), () -> {}))
        .hasMessageContaining("has not heard of");

    assertThat(app.attach()).isEqualTo(cursor);
  }

  @Test
  void copiesOfServersThatTheRosterLacksAreReplaced() {
    DurableCopy template = getSubscriptions(first).listCopies().getFirst().copy();
    for (int id = 1; id <= 2; id++) {
      DurableCopy copy =
          new DurableCopy(
              id,
              Ids.hashName("replaced" + id),
              "restored",
              template.owner(),
              template.generation(),
              template.filters(),
              template.skipped(),
              template.cursor(),
              template.origin(),
              0,
              false);
      simulation
          .getServers()
          .forEach(server -> server.getNode().getAdministration().applyRecord(copy));
    }

    scenario.runFor(5 * SECOND);

    assertThat(listHolders("restored")).hasSize(2);
  }

  @Test
  void serverThatRedirectsKeepsNoCopy() {
    trimUnacknowledgedMessage();

    assertThat(app.moveTo(findOtherServer()).attach()).isNull();
    scenario.runFor(3 * SECOND);

    assertThat(app.error).hasMessageContaining("subscribe at one of");
    assertThat(listHolders(NAME)).hasSize(2);
  }

  @Test
  void limitCountsFromTheCursorWithWhichAClientResumes() {
    DurableApp limited = new DurableApp(simulation, first, "limited", "#");
    getSubscriptions(first).setLimit(limited.name, 1 << 20, () -> {});
    SimulatedClient bulk = simulation.addClient(first);

    for (int count = 0; count < 100; count++) {
      bulk.publish(1, 20_000);
      scenario.runFor(50 * MILLISECOND);
      if (count % 10 == 0) {
        limited.resume(first.getNode().getDelivered());
      }
    }

    assertThat(limited.error).isNull();
  }

  @Test
  void secondCopyIsCreatedOnceItsOwnerIsKnown() {
    List<SimulatedServer> others = simulation.getServersExcept(List.of(first));
    others.forEach(server -> getSubscriptions(server).deleteRemovedOwners(_ -> true, _ -> false));
    new DurableApp(simulation, first, "early", "#");
    scenario.runFor(3 * SECOND);
    assertThat(listHolders("early")).hasSize(1);

    others.forEach(server -> getSubscriptions(server).deleteRemovedOwners(_ -> false, _ -> false));
    scenario.runFor(3 * SECOND);

    assertThat(listHolders("early")).hasSize(2);
  }

  @Test
  void removedUsersCopyAtAFailedServerBlocksNoRetirement() {
    scenario.runFor(3 * SECOND);
    SimulatedServer remaining = findOtherServer();
    first.destroy();
    scenario.runFor(5 * SECOND);
    simulation
        .getServersExcept(List.of(first))
        .forEach(server -> getSubscriptions(server).deleteRemovedOwners(_ -> true, _ -> true));
    scenario.runFor(3 * SECOND);

    SimulatedCommand.retireServers(simulation, remaining, List.of(first), false).await();
    scenario.runFor(3 * SECOND);

    assertThat(getSubscriptions(remaining).listCopies()).isEmpty();
  }

  @Test
  void limitTakesNoStartForAnAcknowledgement() {
    DurableApp limited = new DurableApp(simulation, first, "limited", "#");
    getSubscriptions(first).setLimit(limited.name, 1 << 20, () -> {});
    publishBulk(30);

    limited.resume(first.getNode().getDelivered(), false);
    publishBulk(40);

    assertThat(limited.error).hasMessageContaining("limit");
  }

  @Test
  void fullServerDoesNotRelyOnTheCopyOfAWipedOne() {
    new DurableApp(simulation, first, "archive", "#");
    getSubscriptions(first).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(3 * SECOND);
    List<SimulatedServer> holders = listHolders("archive");
    SimulatedClient bulk = simulation.addClient(simulation.getSite(2).getFirst());
    for (int count = 0; count < 230; count++) {
      bulk.publish(1, 20_000);
      scenario.runFor(25 * MILLISECOND);
    }
    scenario.runFor(10 * SECOND);
    DurableSubscriptions remaining = getSubscriptions(holders.getLast());
    assertThat(holders).noneMatch(holder -> holder.getStatus().acceptingSends());
    assertThat(remaining.describeSoleCopy(List.of())).isEmpty();

    holders.getFirst().wipeDisk();
    holders.getFirst().start();
    scenario.runFor(15 * SECOND);

    assertThat(remaining.describeSoleCopy(List.of())).get().asString().contains("archive");
  }

  @Test
  void idleCopyBecomesCompleteWithoutTraffic() {
    turnOverLogs();
    SimulatedServer second =
        listHolders(NAME).stream().filter(holder -> holder != first).findFirst().orElseThrow();

    for (int round = 0; round < 4; round++) {
      second.wipeDisk();
      second.start();
      scenario.runFor(10 * SECOND);
      assertThat(getSubscriptions(first).describeSoleCopy(List.of())).isEmpty();
      publishBulk(15);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void olderBackupServesTheMessagesBeforeItsGap(int gapCount) {
    trimUnacknowledgedMessage();
    List<SimulatedServer> holders = listHolders(NAME);
    SimulatedServer second =
        holders.stream().filter(holder -> holder != first).findFirst().orElseThrow();

    for (int gap = 0; gap < gapCount; gap++) {
      Runnable restore = first.createBackup();
      trimUnacknowledgedMessage();
      restore.run();
      first.start();
      scenario.runFor(10 * SECOND);
      trimUnacknowledgedMessage();
    }
    second.wipeDisk();
    second.start();
    scenario.runFor(10 * SECOND);
    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.trimmed).isTrue();
    assertThat(app.received).hasSize(gapCount == 1 ? 1 : 0);
  }

  @Test
  void secondGapKeepsTheMessagesBeforeTheFirstIfNoneLieBetween() {
    trimUnacknowledgedMessage();
    List<SimulatedServer> holders = listHolders(NAME);

    for (int gap = 0; gap < 2; gap++) {
      List<Runnable> restores = holders.stream().map(SimulatedServer::createBackup).toList();
      turnOverLogs();
      restores.forEach(Runnable::run);
      holders.forEach(SimulatedServer::start);
      scenario.runFor(10 * SECOND);
    }
    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"track/release, false", "#, false", "#, true"})
  void olderBackupServesAMatchThatWasNotSpilled(String filter, boolean restarts) {
    getSubscriptions(first).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(2 * SECOND);
    DurableApp reader = new DurableApp(simulation, first, NAME, filter);
    SimulatedClient client = simulation.addClient(first);
    client.observe(scenario.publishAndWait(simulation.addClient(first)), Frontier.EMPTY);
    SentMessage release = scenario.publishAndWait(client);
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> holders = listHolders(NAME);
    List<Runnable> restores = holders.stream().map(SimulatedServer::createBackup).toList();
    turnOverLogs();

    restores.forEach(Runnable::run);
    holders.forEach(SimulatedServer::start);
    scenario.runFor(10 * SECOND);
    if (restarts) {
      first.kill();
      first.start();
      scenario.runFor(5 * SECOND);
    }
    reader.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(reader.received)
        .as("the backlog in the backup")
        .isEqualTo(DurableApp.listIds(List.of(release)));
    assertThat(reader.trimmed).isTrue();
  }

  @Test
  void unfilteredCopyPinsTheLogAgainOnceItsGapIsAcknowledged() {
    getSubscriptions(first).delete(NAME, SimulatedDurable.CALLER, () -> {});
    scenario.runFor(2 * SECOND);
    DurableApp reader = new DurableApp(simulation, first, NAME, "#");
    publishBulk(10);
    Runnable restore = first.createBackup();
    for (int round = 0; round < 4; round++) {
      publishBulk(100);
      reader.readAndAcknowledge(Integer.MAX_VALUE);
    }

    restore.run();
    first.start();
    scenario.runFor(10 * SECOND);
    publishBulk(120);

    assertThat(first.getProcess().getLog().getSpillFiles().getTotalBytes()).isZero();
    reader.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(reader.error).isNull();
    assertThat(reader.trimmed).isFalse();
  }

  private void trimUnacknowledgedMessage() {
    SimulatedClient client = simulation.addClient(first);
    client.observe(scenario.publishAndWait(simulation.addClient(first)), Frontier.EMPTY);
    scenario.publishAndWait(client);
    scenario.runFor(2 * SECOND);
    turnOverLogs();
  }

  private void turnOverLogs() {
    publishBulk(400);
  }

  private void publishBulk(int messageCount) {
    SimulatedClient bulk = simulation.addClient(findOtherServer());
    for (int count = 0; count < messageCount; count++) {
      bulk.publish(1, 20_000);
      scenario.runFor(25 * MILLISECOND);
    }
    scenario.runFor(2 * SECOND);
  }

  private List<SimulatedServer> listHolders(String name) {
    List<String> holders =
        getSubscriptions(first).listCopies().stream()
            .filter(listing -> listing.copy().name().equals(name))
            .map(DurableSubscriptions.Listing::server)
            .toList();
    return simulation.getServers().stream()
        .filter(server -> holders.contains(server.getName()))
        .toList();
  }

  private SimulatedServer findOtherServer() {
    return simulation.getServersExcept(listHolders(NAME)).getFirst();
  }

  private static String describeOtherBackups(SimulatedServer server) {
    return server.getNode().getAdministration().drain.describeOtherBackups();
  }
}
