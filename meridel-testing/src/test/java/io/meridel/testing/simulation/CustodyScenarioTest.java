package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.retention.KeepRule;
import io.meridel.services.admin.Administration;
import io.meridel.services.admin.Operation;
import io.meridel.services.admin.RosterChange;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.peer.CustodyFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Custody that a disk has lost is counted and restored, while one server is absent. */
class CustodyScenarioTest {
  private static final int PAYLOAD_BYTES = 8000;

  private final Scenario scenario = new Scenario(Settings.createUniform(1, 6).limitBudget(2 << 20));
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer absent = scenario.getServer("site1-6");
  private final List<SimulatedServer> present = simulation.getServersExcept(List.of(absent));

  @Test
  void fullLogsSurviveSuccessiveWipesOfAllServers() {
    absent.kill();
    scenario.runFor(2 * SECOND);
    publishMessages(1000);
    assertThat(present).noneMatch(server -> server.getStatus().acceptingSends());

    for (SimulatedServer server : present) {
      server.wipeDisk();
      server.start();
      assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
    }

    absent.start();
    scenario.finish();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "1,true"})
  @Tag("long")
  void lostCustodyOfSubstitutedBatchIsRestored(int firstIndex, boolean survivorRestarts) {
    List<SimulatedServer> custodians = storeWithSubstitute();
    SimulatedServer survivor = custodians.get(1 - firstIndex);

    custodians.get(firstIndex).wipeDisk();
    if (survivorRestarts) {
      survivor.kill();
    }
    present.forEach(SimulatedServer::start);
    assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
    survivor.wipeDisk();

    simulation.getServers().forEach(SimulatedServer::start);
    scenario.finish();
  }

  /** No baseline covers the first batch, one of whose custodians then stops. */
  @Test
  void custodySharedWithAnAbsentServerIsCopiedBeforeTheOthersReleaseIt() {
    SentMessage message = scenario.publishAndWait(simulation.addClient(present.getFirst()));
    SimulatedServer stopped = scenario.getServer(message.getStoredOn().getLast());
    List<SimulatedServer> running = simulation.getServersExcept(List.of(stopped));
    scenario.runFor(3 * SECOND);
    stopped.kill();
    scenario.runFor(2 * SECOND);
    assertThat(
            scenario.getServer(message.getStoredOn().getFirst()).getStatus().log().custodyAudited())
        .isFalse();
    RetentionScenarioTest.publishBudgets(scenario, running.subList(0, 1), 1, 3 * SECOND);
    for (SimulatedServer server : running) {
      server.wipeDisk();
      server.start();
      assertThat(SuccessiveWipes.waitForReplication(simulation, running)).isTrue();
    }
    stopped.start();
    scenario.finish();
  }

  /** A custodian stops, and the logs then turn over in less than the audit's interval of 1 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoRunningServersKeepEachBatchWhileLogsTurnOver(int stoppedIndex) {
    SimulatedClient client = simulation.addClient(present.getFirst());
    List<SentMessage> messages = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      messages.addAll(client.publish(1, PAYLOAD_BYTES));
      scenario.runFor(5 * MILLISECOND);
    }
    simulation.waitUntil("all are stored", 5 * SECOND, messages.getLast()::isStored);
    List<String> custodians = messages.getLast().getStoredOn();
    SimulatedServer stopped = scenario.getServer(custodians.get(stoppedIndex));
    SimulatedServer survivor = scenario.getServer(custodians.get(1 - stoppedIndex));
    List<SimulatedServer> running = simulation.getServersExcept(List.of(stopped));
    stopped.kill();
    simulation.waitForOneView(running, 5 * SECOND);

    running.forEach(server -> scenario.startTraffic(server, 100, 1, PAYLOAD_BYTES));
    for (int millis = 10; millis <= 700; millis += 10) {
      scenario.runFor(10 * MILLISECOND);
      for (SentMessage message : messages) {
        assertThat(running.stream().filter(server -> isKept(server, message)).count())
            .as("the running servers that keep %s after %d ms", message, millis)
            .isGreaterThanOrEqualTo(2);
      }
    }
    scenario.stopTraffic();
    assertThat(listHolders(running, messages.getLast())).hasSizeLessThan(running.size());

    survivor.wipeDisk();
    survivor.start();
    simulation.waitUntil(survivor + " is ready", 10 * SECOND, () -> survivor.getStatus().ready());
    stopped.start();
    scenario.finish();
  }

  /** The wiped server fills up with the batches that name it before it is asked for this one. */
  @Test
  void custodySharedWithAnAbsentServerIsRestoredIntoFullLogsAfterAWipe() {
    SentMessage message = scenario.publishAndWait(simulation.addClient(present.getFirst()));
    SimulatedServer stopped = scenario.getServer(message.getStoredOn().getLast());
    List<SimulatedServer> running = simulation.getServersExcept(List.of(stopped));
    scenario.runFor(3 * SECOND);
    stopped.kill();
    scenario.runFor(2 * SECOND);
    running.forEach(server -> scenario.startTraffic(server, 20, 1, PAYLOAD_BYTES));
    scenario.runFor(10 * SECOND);
    scenario.stopTraffic();
    assertThat(SuccessiveWipes.waitForReplication(simulation, running)).isTrue();
    SimulatedServer substitute =
        running.stream()
            .filter(
                server ->
                    !message.getStoredOn().contains(server.getName())
                        && getLog(server).findBatch(message.stream, message.streamSequence) != null
                        && findNeed(server, message) == KeepRule.Need.CUSTODY)
            .findFirst()
            .orElseThrow();
    Runnable endLoss =
        scenario.network.dropFrames(
            (_, frame) ->
                frame instanceof CustodyFrame.CustodyRequest request
                    && request.stream() == message.stream
                    && request.firstSequence() <= message.streamSequence);

    substitute.wipeDisk();
    substitute.start();
    scenario.runFor(15 * SECOND);
    endLoss.run();

    assertThat(SuccessiveWipes.waitForReplication(simulation, running))
        .as("custody is restored")
        .isTrue();
    stopped.start();
    scenario.finish();
  }

  /** The bit flips after the other servers have released their copies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedCustodyIsRepairedBeforeTheNextDiskIsReplaced(boolean reversed) {
    List<SimulatedServer> custodians =
        reversed ? storeWithSubstitute().reversed() : storeWithSubstitute();
    SentMessage message = simulation.getClients().getFirst().getMessages().getLast();
    custodians
        .getFirst()
        .flipBatchBit(
            getLog(custodians.getFirst()).findBatch(message.stream, message.streamSequence));
    for (SimulatedServer server :
        List.of(simulation.getServersExcept(custodians).getFirst(), custodians.getLast())) {
      server.wipeDisk();
      server.start();
      assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
    }
    absent.start();
    scenario.finish();
  }

  @Test
  void bitThatFlipsJustBeforeAWipeLosesNothing() {
    List<SimulatedServer> custodians = storeWithSubstitute();
    SentMessage message = simulation.getClients().getFirst().getMessages().getLast();
    assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
    custodians
        .getFirst()
        .flipBatchBit(
            getLog(custodians.getFirst()).findBatch(message.stream, message.streamSequence));

    assertThat(
            SimulatedCommand.start(simulation, custodians.getLast(), Administration::startDiskAudit)
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
    custodians.getLast().wipeDisk();
    simulation.getServers().forEach(SimulatedServer::start);
    scenario.finish();
  }

  /** The status is the only go-ahead, and the wipe destroys the last intact copy. */
  @Test
  @ExpectedFailure(bug = "K1", message = "P7: no convergence")
  void bitThatFlipsAfterTheLastReadLosesNothing() {
    List<SimulatedServer> custodians = storeWithSubstitute();
    SentMessage message = simulation.getClients().getFirst().getMessages().getLast();
    assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
    custodians
        .getFirst()
        .flipBatchBit(
            getLog(custodians.getFirst()).findBatch(message.stream, message.streamSequence));
    custodians.getLast().wipeDisk();
    simulation.getServers().forEach(SimulatedServer::start);
    scenario.finish();
  }

  @Test
  void secondWipeLosesMessagesWithoutTheAudit() {
    scenario.network.dropFrames((_, frame) -> frame instanceof CustodyFrame.CustodyQuery);
    for (SimulatedServer server : storeWithSubstitute().reversed()) {
      server.wipeDisk();
      server.start();
      scenario.runFor(10 * SECOND);
    }
    absent.start();

    assertThatThrownBy(scenario::finish).isInstanceOf(PromiseViolatedError.class);
  }

  @Test
  void replacementWaitsUntilNoBytesAreUnderReplicated() {
    List<SimulatedServer> custodians = storeWithSubstitute();
    scenario.network.dropFrames((_, frame) -> frame instanceof CustodyFrame.CustodyRequest);
    custodians.getLast().wipeDisk();
    custodians.getLast().start();
    simulation.waitForOneView(present, 30 * SECOND);
    SimulatedServer added = simulation.addServer(absent);
    // It never starts, so the oracles must not expect it to have the stable messages.
    simulation.removeServer(added);
    assertThat(replaceAbsentServer(added).message())
        .contains("only on two of " + custodians.getLast() + ", " + absent);
    SimulatedServer replaced = simulation.getServersExcept(custodians).getFirst();
    var administration = custodians.getLast().getNode().getAdministration();
    long operation =
        administration.startRosterChange(
            new RosterChange.Request(
                List.of(added.getInfo()), List.of(replaced.getName()), false, false));

    scenario.runFor(8 * SECOND);
    long byteCount = custodians.getFirst().getStatus().log().underReplicatedBytes();
    assertThat(byteCount).isGreaterThan(PAYLOAD_BYTES);
    assertThat(administration.pollOperation(operation).message())
        .contains(custodians.getFirst() + " has " + byteCount + " under-replicated bytes");

    scenario.network.dropFrames((_, _) -> false);
    simulation.waitUntil(
        "the drain begins",
        30 * SECOND,
        () -> administration.pollOperation(operation).message().startsWith("draining"));
    assertThat(sumUnderReplicatedBytes()).isZero();
    // The logs have space for the drained custody only once it is stable.
    absent.start();
    simulation.waitUntil(
        "the replacement is done",
        30 * SECOND,
        () -> administration.pollOperation(operation).state() == Operation.State.DONE);
    assertThat(sumUnderReplicatedBytes()).isZero();
  }

  @Test
  void forcedReplacementOfTheAbsentServerRestoresTheCustodyOfAWipedOne() {
    List<SimulatedServer> custodians = storeWithSubstitute();
    Runnable endLoss =
        scenario.network.dropFrames((_, frame) -> frame instanceof CustodyFrame.CustodyRequest);
    custodians.getLast().wipeDisk();
    custodians.getLast().start();
    simulation.waitForOneView(present, 30 * SECOND);
    SimulatedServer added = simulation.addServer(absent);
    // It never starts, so the oracles must not expect it to have the stable messages.
    simulation.removeServer(added);
    var request =
        new RosterChange.Request(List.of(added.getInfo()), List.of(absent.getName()), true, false);
    assertThat(
            SimulatedCommand.start(
                    simulation, custodians.getLast(), admin -> admin.startRosterChange(request))
                .await()
                .state())
        .isEqualTo(Operation.State.DONE);
    scenario.runFor(8 * SECOND);
    assertThat(sumUnderReplicatedBytes()).isGreaterThan(PAYLOAD_BYTES);

    endLoss.run();

    simulation.waitUntil("custody is restored", 30 * SECOND, () -> sumUnderReplicatedBytes() == 0);
    SentMessage message = simulation.getClients().getFirst().getMessages().getLast();
    assertThat(present)
        .filteredOn(
            server -> getLog(server).findBatch(message.stream, message.streamSequence) != null)
        .filteredOn(server -> findNeed(server, message) == KeepRule.Need.CUSTODY)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void absentServerIsReplacedAndNoDiskThenHasTheOnlyCopy() {
    List<SimulatedServer> custodians = storeWithSubstitute();
    SimulatedServer added = simulation.addServer(absent);
    // It never starts, so nothing becomes stable.
    simulation.removeServer(added);
    assertThat(replaceAbsentServer(added).state()).isEqualTo(Operation.State.DONE);
    for (SimulatedServer server : custodians) {
      assertThat(SuccessiveWipes.waitForReplication(simulation, present)).isTrue();
      long deliveredCount = server.getStatus().deliveredCount();
      server.wipeDisk();
      server.start();
      simulation.waitUntil(
          server + " has all messages",
          60 * SECOND,
          () -> server.getStatus().deliveredCount() >= deliveredCount);
    }
  }

  @Test
  void wipedServerReleasesBatchThatItsSubstituteKeeps() {
    SimulatedServer wiped = scenario.getServer("site1-5");
    absent.kill();
    scenario.runFor(2 * SECOND);
    SentMessage message = publishPastStalledDisk(wiped);
    wiped.wipeDisk();
    wiped.start();
    scenario.runFor(10 * SECOND);

    assertThat(scenario.hasReceived(scenario.getSubscriber(wiped), message)).isTrue();
    assertThat(wiped.getStatus().log().pinnedBytes()).isLessThan(PAYLOAD_BYTES);
    // The client has published other messages before one named the stalled server.
    for (SimulatedServer server : present) {
      long custodyBytes =
          simulation.getClients().getFirst().getMessages().stream()
              .filter(sent -> sent.getStoredOn().contains(server.getName()))
              .mapToLong(
                  sent -> getLog(server).findBatch(sent.stream, sent.streamSequence).length())
              .sum();
      assertThat(server.getStatus().log().pinnedBytes())
          .as("the pinned bytes of %s", server)
          .isBetween(custodyBytes, custodyBytes + PAYLOAD_BYTES - 1);
    }
    assertThat(present)
        .filteredOn(server -> findNeed(server, message) == KeepRule.Need.CUSTODY)
        .extracting(SimulatedServer::getName)
        .containsExactlyInAnyOrderElementsOf(message.getStoredOn());
  }

  @Test
  void serverThatAcknowledgedWhileCatchingUpKeepsBatchThatOthersRecord() {
    SimulatedServer origin = present.getFirst();
    SimulatedServer restarted = present.getLast();
    simulation.getServersExcept(List.of(origin)).forEach(SimulatedServer::kill);
    scenario.runFor(2 * SECOND);
    restarted.start();
    scenario.runFor(SECOND / 2);
    SimulatedClient client = simulation.addClient(origin);
    SentMessage message = scenario.publishAndWait(client);
    // Its header announces the first acknowledgement.
    scenario.publishAndWait(client);
    assertThat(isNamed(restarted, message)).isTrue();
    assertThat(restarted.getStatus().ready()).isFalse();

    present.forEach(SimulatedServer::start);
    simulation.waitForOneView(present, 10 * SECOND);
    var request =
        new CustodyFrame.CustodyRequest(
            message.stream, message.streamSequence, message.streamSequence, false);
    present.subList(1, 3).forEach(server -> Scenario.injectFrame(origin, server, request));
    scenario.runFor(2 * SECOND);
    // The partner's restart makes the audit ask again, and so find the two records.
    origin.kill();
    origin.start();
    scenario.runFor(5 * SECOND);

    assertThat(findNeed(restarted, message)).isEqualTo(KeepRule.Need.CUSTODY);
    absent.start();
    scenario.finish();
  }

  @Test
  void staggeredRestartWithIntactDisksCopiesNothing() {
    absent.kill();
    scenario.runFor(2 * SECOND);
    publishMessages(300);
    present.forEach(SimulatedServer::kill);
    scenario.network.setArrivalObserver(
        (_, frame) -> assertThat(frame).isNotInstanceOf(CustodyFrame.CustodyRequest.class));

    for (SimulatedServer server : present) {
      server.start();
      scenario.runFor(6 * SECOND);
      assertThat(sumUnderReplicatedBytes()).isZero();
    }

    assertThat(present).allMatch(server -> server.getStatus().log().custodyAudited());
  }

  /**
   * Stops the absent server while batches name it, and then lets the others release their spare
   * copies. Returns the named custodian and the substitute of one such batch.
   */
  private List<SimulatedServer> storeWithSubstitute() {
    return releaseSpareCopies(publishPastStalledDisk(absent));
  }

  /** Returns a message whose header names {@code stalled}, which has lost power without it. */
  private SentMessage publishPastStalledDisk(SimulatedServer stalled) {
    SimulatedClient client = simulation.addClient(present.getFirst());
    while (true) {
      Runnable resumeDisk = stalled.stallDisk();
      SentMessage message = client.publish(1, PAYLOAD_BYTES).getFirst();
      simulation.waitUntil(message + " is stored", 5 * SECOND, message::isStored);
      if (isNamed(stalled, message)) {
        // Every server keeps the batch until it learns of the acknowledgement.
        scenario.runFor(SECOND);
        stalled.losePower();
        resumeDisk.run();
        return message;
      }
      resumeDisk.run();
      scenario.runFor(SECOND / 20);
    }
  }

  private List<SimulatedServer> releaseSpareCopies(SentMessage message) {
    publishMessages(400);
    List<SimulatedServer> holders =
        listHolders(present, message).stream()
            .sorted(Comparator.comparing(server -> !isNamed(server, message)))
            .toList();
    assertThat(holders)
        .extracting(SimulatedServer::getName)
        .containsExactlyInAnyOrderElementsOf(message.getStoredOn());
    return holders;
  }

  private static List<SimulatedServer> listHolders(
      List<SimulatedServer> servers, SentMessage message) {
    return servers.stream()
        .filter(server -> getLog(server).findBatch(message.stream, message.streamSequence) != null)
        .toList();
  }

  /** Returns whether the server's baseline covers {@code message}, or it may not release it. */
  private static boolean isKept(SimulatedServer server, SentMessage message) {
    var streams = ((ProtocolNode) server.getNode()).getParts().streams;
    return streams.get(message.stream).getBaseline() >= message.streamSequence
        || (getLog(server).findBatch(message.stream, message.streamSequence) != null
            && findNeed(server, message) != KeepRule.Need.SPARE);
  }

  private boolean isNamed(SimulatedServer server, SentMessage message) {
    Log log = getLog(scenario.getServer(message.getStoredOn().getFirst()));
    return log.readHeader(log.findBatch(message.stream, message.streamSequence))
        .custodians()
        .contains(server.getInfo().computeId());
  }

  private Operation.Progress replaceAbsentServer(SimulatedServer added) {
    var request =
        new RosterChange.Request(List.of(added.getInfo()), List.of(absent.getName()), false, false);
    return SimulatedCommand.start(
            simulation, present.getFirst(), admin -> admin.startRosterChange(request))
        .await();
  }

  private static KeepRule.Need findNeed(SimulatedServer server, SentMessage message) {
    BatchLocation location = getLog(server).findBatch(message.stream, message.streamSequence);
    return ((ProtocolNode) server.getNode()).getParts().keepRule.findNeed(location);
  }

  private static Log getLog(SimulatedServer server) {
    return Objects.requireNonNull(server.getProcess()).getLog();
  }

  private void publishMessages(int count) {
    present.forEach(
        server -> scenario.startTraffic(server, count / 5 / present.size(), 1, PAYLOAD_BYTES));
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(3 * SECOND);
  }

  private long sumUnderReplicatedBytes() {
    return present.stream()
        .filter(SimulatedServer::isRunning)
        .mapToLong(server -> server.getStatus().log().underReplicatedBytes())
        .sum();
  }
}
