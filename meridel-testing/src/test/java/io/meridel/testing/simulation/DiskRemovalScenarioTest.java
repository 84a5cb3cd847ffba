package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.roster.Roster;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.Operation;
import io.meridel.services.admin.RosterChange;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.peer.RepairFrame;
import io.meridel.wire.peer.RetainedFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No command or status lets a disk go while it has the last copy of anything. */
class DiskRemovalScenarioTest extends DiskRemovalScenarioFixture {
  /** All messages are stable, so the drain has no custody to hand over. */
  @Test
  void retirementWaitsUntilTwoRemainingServersHaveTheHistory() {
    start(Settings.createUniform(1, 2));
    List<SimulatedServer> old = simulation.getServers();
    SentMessage value = publishValues(old.getFirst(), 1, 0).getFirst();
    trimLogs();
    List<SimulatedServer> added =
        List.of(simulation.addServer(old.getFirst()), simulation.addServer(old.getFirst()));
    Runnable endLoss =
        scenario.network.dropFrames((_, frame) -> frame instanceof RetainedFrame.StatePage);
    added.forEach(SimulatedServer::start);
    added.forEach(server -> SimulatedCommand.addServer(simulation, old.getFirst(), server).await());
    SimulatedCommand command =
        SimulatedCommand.retireServers(simulation, old.getFirst(), old, false);
    scenario.runFor(20 * SECOND);
    assertThat(command.toString())
        .contains("RUNNING", "is still needed", "lacks the retained state");
    endLoss.run();
    assertThat(command.await().state()).isEqualTo(Operation.State.DONE);
    old.forEach(simulation::removeServer);
    assertThat(finishWithAddedServers()).isEqualTo(Map.of("track/0", List.of(value)));
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "2, true", "3, true"})
  void everyServerIsReplacedInTurnAndEachDiskIsDiscardedAtOnce(
      int serverCount, boolean delaysBaseline) {
    start(Settings.createUniform(1, serverCount));
    List<SentMessage> values = publishValues(simulation.getServers().getFirst(), 20, 1000);
    trimLogs();
    simulation.schedule(
        delaysBaseline ? 0 : 30 * SECOND,
        scenario.network.dropFrames((_, frame) -> frame instanceof RetainedFrame.StatePage));
    for (SimulatedServer old : simulation.getServers()) {
      SimulatedServer added = simulation.addServer(old);
      simulation.schedule(
          delaysBaseline ? 8 * SECOND : 0,
          scenario.network.dropFrames(
              (receiver, frame) ->
                  receiver.equals(added) && frame instanceof RepairFrame.BaselinePage));
      added.start();
      scenario.runFor(SECOND);
      var request =
          new RosterChange.Request(List.of(added.getInfo()), List.of(old.getName()), false, false);
      assertThat(
              SimulatedCommand.start(simulation, old, admin -> admin.startRosterChange(request))
                  .await()
                  .state())
          .isEqualTo(Operation.State.DONE);
      simulation.removeServer(old);
      scenario.runFor(SECOND);
    }
    assertThat(finishWithAddedServers().values().stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(values);
  }

  /** The cut makes the wiped server ready without the state. */
  @Test
  void nextDiskWaitsForTheRetainedStateOfThePreviousOne() {
    start(Settings.createUniform(1, 2));
    List<SimulatedServer> servers = simulation.getServers();
    SentMessage value = publishValues(servers.getFirst(), 1, 0).getFirst();
    trimLogs();
    Runnable endLoss =
        scenario.network.dropFrames((_, frame) -> frame instanceof RetainedFrame.StatePage);
    replaceDisk(servers.getFirst());
    scenario.runFor(8 * SECOND);
    Runnable heal = scenario.isolate(servers.subList(0, 1));
    scenario.runFor(6 * SECOND);
    heal.run();
    simulation.waitForOneView(servers, 20 * SECOND);
    scenario.runFor(5 * SECOND);
    assertThat(servers)
        .allMatch(server -> server.getStatus().ready())
        .noneMatch(server -> server.getStatus().log().custodyAudited());
    endLoss.run();
    waitUntilNextDiskMayGo(servers);
    replaceDisk(servers.getLast());
    assertThat(finish()).isEqualTo(Map.of("track/0", List.of(value)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreachableServerIsNotRetiredAfterItsPartnerLostItsDisk(boolean withPartner) {
    start(Settings.createUniform(2, 2));
    SimulatedServer wiped = scenario.getServer("site2-1");
    SimulatedServer holder = scenario.getServer("site2-2");
    Runnable heal = scenario.isolate(simulation.getSite(2));
    scenario.runFor(2 * SECOND);
    scenario.publishAndWait(simulation.addClient(wiped));
    holder.kill();
    replaceDisk(wiped);
    heal.run();
    simulation.waitUntil(wiped + " is ready", 20 * SECOND, () -> wiped.getStatus().ready());
    wiped.kill();
    wiped.start();
    List<SimulatedServer> retired = withPartner ? List.of(wiped, holder) : List.of(holder);
    assertThat(
            SimulatedCommand.retireServers(
                    simulation, scenario.getServer("site1-1"), retired, false)
                .await()
                .message())
        .contains("only on two of site2-1, site2-2");
    holder.start();
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreachableServerIsRetiredOnlyIfItsPartnerHasMetItSinceARestart(boolean met) {
    start(Settings.createUniform(1, 3));
    SimulatedServer partner = scenario.getServer("site1-1");
    SimulatedServer dead = scenario.getServer("site1-2");
    scenario.runFor(SECOND);
    partner.kill();
    if (met) {
      partner.start();
      simulation.waitForOneView(simulation.getServers(), 20 * SECOND);
      scenario.runFor(SECOND);
    }
    dead.kill();
    partner.start();
    scenario.runFor(3 * SECOND);

    assertThat(
            SimulatedCommand.retireServers(simulation, partner, List.of(dead), false)
                .await()
                .message())
        .contains(met ? "retired site1-2" : "site1-1 started after the last view of all servers");
  }

  @Test
  void lastHolderIsNotRetiredAfterItsPartnerReturnsWithAnOldDirectory() {
    start(Settings.createUniform(1, 3));
    SimulatedServer partner = scenario.getServer("site1-1");
    SimulatedServer holder = scenario.getServer("site1-2");
    SimulatedServer absent = scenario.getServer("site1-3");
    scenario.runFor(SECOND);
    Runnable restoreDirectory = partner.createBackup();
    absent.kill();
    scenario.runFor(2 * SECOND);
    scenario.publishAndWait(simulation.addClient(partner));
    holder.kill();
    restoreDirectory.run();
    partner.start();
    absent.start();
    scenario.runFor(5 * SECOND);
    assertThat(
            SimulatedCommand.retireServers(simulation, absent, List.of(holder), false)
                .await()
                .message())
        .contains("--force");
  }

  @Test
  void diskIsNeededWhileAnotherServerCannotReadItsRetainedState() {
    start(Settings.createUniform(1, 2));
    SimulatedServer leaving = scenario.getServer("site1-1");
    publishValues(leaving, 1, 0);
    trimLogs();
    waitUntilNextDiskMayGo(simulation.getServers());
    Runnable endFault =
        scenario
            .getServer("site1-2")
            .failReads(SimulatedDisk.ReadFault.createOutage(".*\\.retained", false));

    SimulatedCommand audit =
        SimulatedCommand.start(simulation, leaving, Administration::startDiskAudit);
    scenario.runFor(5 * SECOND);

    assertThat(audit.toString()).contains("RUNNING", "site1-2 needs a new disk first", ".retained");
    endFault.run();
    assertThat(audit.await().state()).isEqualTo(Operation.State.DONE);
  }

  /** The message is stable, so only the two copies of the subscription keep it. */
  @Test
  void retirementRepairsTheRemainingCopyOfAnUnacknowledgedMessage() {
    start(Settings.createUniform(1, 3));
    SimulatedServer leaving = scenario.getServer("site1-1");
    List<SimulatedServer> remaining = simulation.getServersExcept(List.of(leaving));
    assertThat(new DurableApp(simulation, leaving, "app").error).isNull();
    scenario.runFor(3 * SECOND);
    SentMessage message = scenario.publishAndWait(simulation.addClient(leaving));
    scenario.startTraffic(leaving, 30, 1, 4000);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(3 * SECOND);
    for (SimulatedServer server : remaining) {
      assertThat(getBaselines(server).getSequence(message.stream))
          .isGreaterThanOrEqualTo(message.streamSequence);
      server.flipBatchBit(
          server.getProcess().getLog().findBatch(message.stream, message.streamSequence));
    }

    SimulatedCommand.retireServers(simulation, leaving, List.of(leaving), false).await();
    simulation.removeServer(leaving);
    // The restart empties the caches.
    remaining.forEach(SimulatedServer::kill);
    remaining.forEach(SimulatedServer::start);
    scenario.runFor(SECOND);

    List<Boolean> readResults = new ArrayList<>();
    for (SimulatedServer server : remaining) {
      Log log = server.getProcess().getLog();
      Optional.ofNullable(log.findBatch(message.stream, message.streamSequence))
          .ifPresent(location -> log.readBatch(location, batch -> readResults.add(batch != null)));
    }
    scenario.runFor(SECOND);
    assertThat(readResults).contains(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAreReadBeforeADryRunEndsOrForceIsAdvised(boolean dryRun) {
    start(Settings.createUniform(1, 3));
    SimulatedServer holder = scenario.getServer("site1-1");
    publishValues(holder, 1, 0);
    trimLogs();
    scenario.getServer("site1-2").kill();
    scenario.getServer("site1-3").kill();
    scenario.getServer("site1-3").start();
    Runnable endFault =
        holder.failReads(SimulatedDisk.ReadFault.createOutage(".*\\.retained", false));
    scenario.runFor(3 * SECOND);
    var request = new RosterChange.Request(List.of(), List.of("site1-2"), false, dryRun);

    SimulatedCommand command =
        SimulatedCommand.start(simulation, holder, admin -> admin.startRosterChange(request));
    scenario.runFor(8 * SECOND);

    assertThat(command.toString()).contains("RUNNING", "site1-1 needs a new disk first");
    endFault.run();
    assertThat(command.await().message()).contains("--force loses nothing");
  }

  @Test
  void auditInAPairRepairsTheHistory() {
    start(Settings.createUniform(1, 2));
    SimulatedServer leaving = scenario.getServer("site1-1");
    SimulatedServer remaining = scenario.getServer("site1-2");
    SentMessage message = scenario.publishAndWait(simulation.addClient(leaving));
    scenario.startTraffic(leaving, 30, 1, 4000);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(4 * SECOND);
    Log log = remaining.getProcess().getLog();
    BatchLocation damaged = log.findBatch(message.stream, message.streamSequence);
    remaining.flipBatchBit(damaged);

    SimulatedCommand.start(simulation, leaving, Administration::startDiskAudit).await();

    assertThat(log.findBatch(message.stream, message.streamSequence))
        .isNotNull()
        .isNotEqualTo(damaged);
  }

  @Test
  void auditRewritesAnUnreadableFileOfTheRetainedState() {
    start(Settings.createUniform(1, 2));
    SimulatedServer leaving = scenario.getServer("site1-1");
    SimulatedServer remaining = scenario.getServer("site1-2");
    SentMessage value = publishValues(leaving, 1, 0).getFirst();
    trimLogs();
    String file =
        remaining.getObservedDisk().listFiles().keySet().stream()
            .filter(name -> name.endsWith(".retained"))
            .findFirst()
            .orElseThrow();
    remaining.failReads(SimulatedDisk.ReadFault.createOutage(file, false));

    SimulatedCommand.start(simulation, leaving, Administration::startDiskAudit).await();

    remaining.kill();
    replaceDisk(leaving);
    remaining.start();
    assertThat(finish()).isEqualTo(Map.of("track/0", List.of(value)));
  }

  @Test
  void auditWaitsForAnAbsentHolderOnlyAtTheOtherHolderAndNamesTheSubscription() {
    start(Settings.createUniform(1, 4));
    SimulatedServer absent = scenario.getServer("site1-4");
    new DurableApp(simulation, absent, "board", "track/#");
    scenario.runFor(3 * SECOND);
    SimulatedServer holder =
        scenario.getServer(DurableApp.getSubscriptions(absent).listCopies().getLast().server());
    absent.kill();
    SimulatedServer other = simulation.getServersExcept(List.of(absent, holder)).getFirst();

    SimulatedCommand otherAudit =
        SimulatedCommand.start(simulation, other, Administration::startDiskAudit);
    SimulatedCommand holderAudit =
        SimulatedCommand.start(simulation, holder, Administration::startDiskAudit);
    // The custody that is shared with the absent server is copied after a minute.
    scenario.runFor(80 * SECOND);

    assertThat(otherAudit.isDone()).as("%s", otherAudit).isTrue();
    assertThat(holderAudit.toString()).contains("RUNNING", "durable subscription board");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void serversWithDamagedFilesWaitForEachOtherOnlyIfNoOtherIsIntact(int serverCount) {
    start(Settings.createUniform(1, serverCount));
    List<SimulatedServer> damaged = simulation.getServers().subList(0, 2);
    trimLogs();
    for (SimulatedServer server : damaged) {
      server.failReads(SimulatedDisk.ReadFault.createOutage(".*\\.marks", false));
    }

    SimulatedCommand audit =
        SimulatedCommand.start(simulation, damaged.getFirst(), Administration::startDiskAudit);
    scenario.runFor(15 * SECOND);

    assertThat(audit.toString())
        .contains(serverCount == 2 ? "site1-2 needs a new disk first" : "may be replaced");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void fullLogRepairsItsCustodyBeforeTheAbsentServerIsRetired(int damagedCount) {
    start(Settings.createUniform(1, 6));
    SimulatedServer absent = scenario.getServer("site1-6");
    List<SimulatedServer> present = simulation.getServersExcept(List.of(absent));
    absent.kill();
    scenario.runFor(2 * SECOND);
    present.forEach(server -> scenario.startTraffic(server, 160, 1, 8000));
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(3 * SECOND);
    SimulatedServer fullest =
        present.stream()
            .max(Comparator.comparingLong(server -> server.getStatus().log().pinnedBytes()))
            .orElseThrow();
    List<SentMessage> kept =
        simulation.getClients().getFirst().getMessages().stream()
            .filter(sent -> sent.isStored() && sent.getStoredOn().contains(fullest.getName()))
            .toList();
    assertThat(kept).hasSizeGreaterThanOrEqualTo(damagedCount);
    IntStream.range(0, damagedCount)
        .mapToObj(index -> kept.get(index * kept.size() / damagedCount))
        .map(sent -> fullest.getProcess().getLog().findBatch(sent.stream, sent.streamSequence))
        .distinct()
        .forEach(fullest::flipBatchBit);

    SimulatedCommand retirement =
        SimulatedCommand.retireServers(simulation, fullest, List.of(absent), false);
    Roster roster = ((ProtocolNode) fullest.getNode()).getParts().roster;
    simulation.waitUntil(
        "the absent server is retired",
        60 * SECOND,
        () -> roster.isRetired(absent.getInfo().computeId()));
    // From now on, messages are stable without it.
    simulation.removeServer(absent);
    assertThat(retirement.await().state()).isEqualTo(Operation.State.DONE);
  }

  @Test
  void deadServerIsRetiredAfterTheAdditionOfItsSuccessor() {
    start(Settings.createUniform(1, 3));
    SimulatedServer member = scenario.getServer("site1-1");
    SimulatedServer dead = scenario.getServer("site1-3");
    dead.kill();
    SimulatedServer added = simulation.addServer(member);
    added.start();
    scenario.runFor(SECOND);
    SimulatedCommand.addServer(simulation, member, added).await();
    assertThat(
            SimulatedCommand.retireServers(simulation, member, List.of(dead), false)
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
  }

  @Test
  void onlyServerOfASiteIsReplacedUnderLoad() {
    start(new Settings(List.of(2, 1)));
    SimulatedServer old = scenario.getServer("site2-1");
    SimulatedServer added = simulation.addServer(old);
    added.start();
    scenario.runFor(3 * SECOND);
    SimulatedClient client = scenario.startTraffic(old, 50, 1, 500);
    scenario.runFor(8 * SECOND);
    assertThat(client.getMessages())
        .filteredOn(SentMessage::isStored)
        .isNotEmpty()
        .noneMatch(message -> message.getStoredOn().contains(added.getName()));
    var request =
        new RosterChange.Request(List.of(added.getInfo()), List.of(old.getName()), false, false);
    assertThat(
            SimulatedCommand.start(simulation, old, admin -> admin.startRosterChange(request))
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
  }

  @Test
  void drainedServerOfTwoIsReplaced() {
    start(Settings.createUniform(1, 2));
    SimulatedServer old = scenario.getServer("site1-1");
    SimulatedServer added = simulation.addServer(old);
    added.start();
    scenario.runFor(3 * SECOND);
    SimulatedCommand.start(simulation, old, Administration::startDrain).await();
    scenario.runFor(7 * SECOND);
    var request =
        new RosterChange.Request(List.of(added.getInfo()), List.of(old.getName()), false, false);
    assertThat(
            SimulatedCommand.start(simulation, old, admin -> admin.startRosterChange(request))
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2"})
  void replacementInACutOffSiteOfTwoIsRefusedUntilTheNewServerIsAdded(String commandServerName) {
    start(Settings.createUniform(2, 2));
    SimulatedServer old = scenario.getServer("site1-1");
    SimulatedServer commandServer = scenario.getServer(commandServerName);
    SimulatedServer added = simulation.addServer(old);
    scenario.isolate(List.of(old, scenario.getServer("site1-2"), added));
    added.start();
    scenario.runFor(5 * SECOND);
    SimulatedClient client = simulation.addClient(old);
    scenario.publishAndWait(client);
    var request =
        new RosterChange.Request(List.of(added.getInfo()), List.of(old.getName()), false, false);

    Operation.Progress refusal =
        SimulatedCommand.start(simulation, commandServer, admin -> admin.startRosterChange(request))
            .await();

    assertThat(refusal.state()).isEqualTo(Operation.State.REFUSED);
    assertThat(refusal.message()).contains("roster add");
    scenario.publishAndWait(client);
    assertThat(SimulatedCommand.addServer(simulation, commandServer, added).await().state())
        .isEqualTo(Operation.State.DONE);
    assertThat(
            SimulatedCommand.retireServers(simulation, commandServer, List.of(old), false)
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
  }
}
