package io.meridel.testing.simulation;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static io.meridel.testing.simulation.DurableApp.getSubscriptions;
import static io.meridel.testing.simulation.DurableApp.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.services.admin.Administration;
import io.meridel.services.admin.Operation;
import io.meridel.testing.ExpectedFailure;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ReplicationFrame;
import io.meridel.wire.peer.SubscriptionFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A durable subscription keeps its cursor and its messages through moves and full or lost disks.
 */
class DurableFailureScenarioTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final String NAME = "board";

  private final Scenario scenario =
      new Scenario(Settings.createUniform(1, 4).limitBudget(BUDGET_BYTES), _ -> false);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedServer first = scenario.getServer("site1-1");
  private final List<SentMessage> releases = new ArrayList<>();
  private final SimulatedClient releaser = simulation.addClient(scenario.getServer("site1-2"));

  @Test
  void movedAppRepeatsNothingThatItHasAcknowledged() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    scenario.runFor(2 * SECOND);

    for (int count = 0; count < 8; count++) {
      publishRelease();
      app.moveTo(simulation.getServers().get(count % 4)).readAndAcknowledge(Integer.MAX_VALUE);
    }

    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @ParameterizedTest
  @CsvSource({"#, false", "#, true", "track/release, false", "track/release, true"})
  void messagesOutliveTheFirstServerAndOtherServersNameTheirHolder(String filter, boolean retires) {
    DurableApp app = createAppBehindFloor(filter);
    SimulatedServer other = listOtherServers().getFirst();
    SimulatedServer second = findSecondHolder();
    if (retires) {
      assertThat(
              SimulatedCommand.retireServers(simulation, other, List.of(first), false)
                  .await()
                  .state())
          .isEqualTo(Operation.State.DONE);
      first.kill();
    } else {
      first.kill();
      first.wipeDisk();
      first.start();
    }
    scenario.runFor(8 * SECOND);

    // A wiped server catches up from a log that is pinned, and not from spill files.
    boolean isRestored = !retires && filter.equals("#");
    for (SimulatedServer server : retires || isRestored ? List.of(other) : List.of(other, first)) {
      assertThat(app.moveTo(server).attach()).as(server.getName()).isNull();
      assertThat(app.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(app.error).hasMessageContaining(second.getName() + "]");
    }
    scenario.runFor(2 * SECOND);
    assertThat(second.getStatus().log().custodyAudited()).isEqualTo(isRestored);
    app.moveTo(second).readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases));
    simulation.waitUntil(
        "the second disk may go", 20 * SECOND, () -> second.getStatus().log().custodyAudited());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCompleteCopyIsNotRetired(boolean isReachable) {
    createAppBehindFloor("track/release");
    SimulatedServer other = listOtherServers().getFirst();
    SimulatedServer second = findSecondHolder();
    second.kill();
    second.wipeDisk();
    second.start();
    scenario.runFor(10 * SECOND);
    if (!isReachable) {
      first.kill();
    }

    SimulatedCommand retirement =
        SimulatedCommand.retireServers(simulation, other, List.of(first), false);
    scenario.runFor(15 * SECOND);

    assertThat(retirement.isDone()).isFalse();
    assertThat(retirement.toString())
        .contains("unacknowledged messages of durable subscription board");
  }

  @Test
  void holdersThatLeaveTogetherHandTheirCopiesOver() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    publishRelease();
    scenario.runFor(2 * SECOND);
    SimulatedServer other = listOtherServers().getFirst();
    List<SimulatedServer> holders = List.of(first, findSecondHolder());

    SimulatedCommand retirement = SimulatedCommand.retireServers(simulation, other, holders, false);
    retirement.await();

    assertThat(retirement.isDone()).isTrue();
    app.moveTo(other).readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(app.received).isEqualTo(listIds(releases));
    scenario.runFor(SECOND);
    assertThatThrownBy(() -> getSubscriptions(first).setLimit(NAME, 0, () -> {}))
        .hasMessageContaining("is retired");
    assertThatThrownBy(
            () -> getSubscriptions(first).delete(NAME, SimulatedDurable.CALLER, () -> {}))
        .hasMessageContaining("is retired");
  }

  @Test
  void acknowledgementOutlivesTheDiskThatTookIt() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    scenario.runFor(2 * SECOND);
    for (int count = 0; count < 2; count++) {
      publishRelease();
      app.readAndAcknowledge(Integer.MAX_VALUE);
    }

    first.kill();
    first.wipeDisk();
    first.start();
    scenario.runFor(8 * SECOND);
    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @Test
  void largeFiltersAreLimitedInBytes() {
    String[] filters =
        IntStream.range(0, 60).mapToObj(index -> index + "/x".repeat(63)).toArray(String[]::new);
    Scenario large = new Scenario(1, 2);
    SimulatedServer server = large.getServer("site1-1");
    int count = 0;
    while (count < 200
        && new DurableApp(large.simulation, server, NAME + count, filters).error == null) {
      count++;
    }

    assertThat(count).isBetween(100, 199);
    assertThat(new DurableApp(large.simulation, server, "small", "track/#").error).isNull();
    getSubscriptions(server).delete(NAME + 0, SimulatedDurable.CALLER, () -> {});
    large.runFor(3 * SECOND);
    assertThat(new DurableApp(large.simulation, server, NAME + count, filters).error).isNull();
  }

  @Test
  void secondCopyOfRelease010TakesTheFiltersOfTheFirst() {
    ControlRecord record =
        new ControlRecord.UnfilteredDurableCopy(
            7, Ids.hashName(first.getName()), NAME, "app", Frontier.EMPTY, false);
    simulation
        .getServers()
        .forEach(server -> server.getNode().getAdministration().applyRecord(record));
    scenario.runFor(2 * SECOND);

    new DurableApp(simulation, first, NAME, "track/#");
    scenario.runFor(2 * SECOND);

    assertThat(getSubscriptions(first).listCopies())
        .hasSize(2)
        .allMatch(listing -> listing.copy().filters().equals(List.of("track/#")));
  }

  @Test
  void copyOfRelease010EndsWithItsServer() {
    SimulatedServer retired = scenario.getServer("site1-4");
    Administration administration = first.getNode().getAdministration();
    SimulatedCommand.retireServers(simulation, first, List.of(retired), false).await();

    administration.applyRecord(
        new ControlRecord.UnfilteredDurableCopy(
            7, Ids.hashName(retired.getName()), NAME, "app", Frontier.EMPTY, false));
    administration.applyRecord(new ControlRecord.RetireServer(retired.getName()));

    assertThat(getSubscriptions(first).listCopies()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "K18", message = "(?s).*messages across the cut.*")
  void appThatCrossesACutRepeatsNothingThatItHasAcknowledged() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    scenario.runFor(2 * SECOND);
    publishRelease();
    scenario.isolate(List.of(first));
    scenario.runFor(2 * SECOND);
    app.readAndAcknowledge(Integer.MAX_VALUE);

    app.moveTo(scenario.getServer("site1-2")).readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).as("messages across the cut").isEqualTo(listIds(releases));
  }

  /**
   * Its side sees the same as that of an app which has crossed the cut, so it cannot refuse that.
   */
  @Test
  void appThatNeverLeavesItsSideOfACutIsServed() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    scenario.runFor(2 * SECOND);
    publishRelease();
    scenario.isolate(List.of(first, findSecondHolder()));
    scenario.runFor(2 * SECOND);

    app.moveTo(listOtherServers().getFirst()).readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @Test
  void olderClientThatResumesDoesNotEndTheNewer() {
    DurableApp older = new DurableApp(simulation, scenario.getServer("site1-2"), NAME, "#");
    scenario.runFor(2 * SECOND);
    DurableApp newer = new DurableApp(simulation, first, NAME, "#");

    assertThat(older.moveTo(first).resume(Frontier.EMPTY)).isNull();

    assertThat(older.error.getCode()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(newer.error).isNull();
    assertThat(newer.resume(Frontier.EMPTY)).isNotNull();
  }

  @Test
  void copyThatItsAppHasLeftStaysWithinItsLimit() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    getSubscriptions(first).setLimit(NAME, BUDGET_BYTES / 16, () -> {});
    scenario.runFor(2 * SECOND);
    app.moveTo(scenario.getServer("site1-2"));
    simulation.addClient(scenario.getServer("site1-3")).startTraffic(60, 1, 20_000);

    for (int count = 0; count < 60; count++) {
      scenario.runFor(50 * MILLISECOND);
      app.readAndAcknowledge(Integer.MAX_VALUE);
      assertThat(getSubscriptions(first).listCopies())
          .noneMatch(listing -> listing.copy().limitExceeded());
    }
  }

  @Test
  void fullServerThatRestartsLetsItsAppAcknowledge() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    DurableApp idle = new DurableApp(simulation, first, "idle", "none/#");
    fillHolders();
    first.kill();
    first.start();
    scenario.runFor(3 * SECOND);
    assertThat(first.getStatus().ready()).isFalse();
    assertThat(idle.attach()).as("%s", idle.error).isNotNull();

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.error).isNull();
    simulation.waitUntil("the server catches up", 10 * SECOND, () -> first.getStatus().ready());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitEndsTheCopiesOnFullServers(boolean isSetAtHolder) {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    fillHolders();

    getSubscriptions(isSetAtHolder ? first : listOtherServers().getFirst())
        .setLimit(NAME, BUDGET_BYTES / 8, () -> {});

    simulation.waitUntil(
        "every server accepts sends",
        10 * SECOND,
        () ->
            simulation.getServers().stream()
                .allMatch(server -> server.getStatus().acceptingSends()));
    assertThat(app.error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  /** The full servers stop at the same message, and so stay in sync with each other. */
  @Test
  void serversWithSpaceFormAViewWhileTheirLeaderAndItsPartnerAreFull() {
    SimulatedServer leader =
        simulation.getServers().stream()
            .filter(server -> server.getStatus().roles().contains("leader"))
            .findFirst()
            .orElseThrow();
    new DurableApp(simulation, leader, NAME, "#");
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> others = listOtherServers();
    List<SimulatedServer> holders = simulation.getServersExcept(others);
    scenario.startTraffic(others.getFirst(), 60, 1, 20_000);
    simulation.waitUntil(
        "both holders are full",
        10 * SECOND,
        () -> holders.stream().noneMatch(server -> server.getStatus().acceptingSends()));
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    // A site that is overloaded at this moment changes no leader for its delivery lag.
    long overloadEndMicros = simulation.getNowMicros() + 7 * SECOND;
    scenario.network.dropFrames(
        (receiver, frame) ->
            (holders.contains(receiver) && frame instanceof ReplicationFrame.Transfer)
                || (frame instanceof MembershipFrame.SiteProgress report
                    && report.successor()
                    && simulation.getNowMicros() < overloadEndMicros));

    publishBulk(others.getFirst(), 1);

    simulation.waitForOneView(others, 20 * SECOND);
  }

  @Test
  @ExpectedFailure(bug = "K23", message = "(?s).*servers that accept sends.*")
  void abandonedSubscriptionStopsNoServer() {
    new DurableApp(simulation, first, NAME, "#");
    scenario.runFor(2 * SECOND);

    publishBulk(listOtherServers().getFirst(), 4);

    assertThat(simulation.getServers())
        .as("servers that accept sends")
        .allMatch(server -> server.getStatus().acceptingSends());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wipedServerCatchesUpAlthoughItsCopyWouldFillIt(boolean restarts) {
    Scenario large =
        new Scenario(Settings.createUniform(1, 7).limitBudget(BUDGET_BYTES), _ -> false);
    SimulatedServer absent = large.getServer("site1-1");
    new DurableApp(large.simulation, absent, NAME, "#");
    large.runFor(2 * SECOND);
    SimulatedServer second =
        large.getServer(getSubscriptions(absent).listCopies().getLast().server());
    absent.kill();
    second.kill();
    second.wipeDisk();
    large.runFor(2 * SECOND);
    RetentionScenarioTest.publishBudgets(
        large, large.simulation.getServersExcept(List.of(absent, second)), 1, 3 * SECOND);

    second.start();
    if (restarts) {
      large.simulation.waitUntil(
          "the copy is suspended",
          30 * SECOND,
          () ->
              getSubscriptions(second).listCopies().stream()
                  .anyMatch(listing -> listing.copy().limitExceeded()));
      large.runFor(50 * MILLISECOND);
      assertThat(second.getStatus().ready()).isFalse();
      second.kill();
      second.start();
    }

    large.simulation.waitUntil(
        "the wiped server is ready", 30 * SECOND, () -> second.getStatus().ready());
    large.runFor(SECOND);
    assertThat(getSubscriptions(second).listCopies())
        .hasSize(2)
        .noneMatch(listing -> listing.copy().limitExceeded());
  }

  @Test
  void acknowledgementsAtAnotherServerAddNothingToAFullLog() {
    new DurableApp(simulation, first, NAME, "#");
    DurableApp healthy = new DurableApp(simulation, first, "healthy", "none/#");
    fillHolders();
    SimulatedServer other = listOtherServers().getFirst();
    SimulatedClient client = simulation.addClient(other);
    healthy.moveTo(other).attach();
    long journalEnd = first.getProcess().getLog().getJournalEnd();

    for (int count = 0; count < 50; count++) {
      scenario.publishAndWait(client);
      scenario.runFor(10 * MILLISECOND);
      healthy.acknowledge(other.getNode().getDelivered());
    }

    assertThat(first.getProcess().getLog().getJournalEnd() - journalEnd).isLessThan(10);
  }

  @Test
  void limitReachesACopyAcrossASplitAndOutlastsAWipe() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    getSubscriptions(first).setLimit(NAME, 1 << 20, () -> {});
    scenario.runFor(2 * SECOND);
    SimulatedServer remote = listOtherServers().getFirst();
    Runnable heal = scenario.isolate(List.of(remote));
    scenario.runFor(2 * SECOND);
    app.moveTo(remote).attach();
    getSubscriptions(first).setLimit(NAME, 0, () -> {});
    heal.run();
    scenario.runFor(5 * SECOND);

    first.kill();
    first.wipeDisk();
    first.start();
    scenario.runFor(10 * SECOND);

    assertThat(getSubscriptions(first).listCopies())
        .hasSizeGreaterThan(1)
        .allMatch(listing -> listing.copy().limitBytes() == 0);
  }

  @Test
  void copyThatExceedsItsLimitAtAnOldCursorResumes() {
    DurableApp app = new DurableApp(simulation, first, NAME, "#");
    getSubscriptions(first).setLimit(NAME, BUDGET_BYTES / 8, () -> {});
    scenario.runFor(2 * SECOND);
    publishBulk(first, 1);
    assertThat(app.error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    // The app has meanwhile acknowledged everything at a server that was cut off from this one.
    DurableCopy ended = getSubscriptions(first).listCopies().getFirst().copy();
    Scenario.injectFrame(
        scenario.getServer("site1-2"),
        first,
        new SubscriptionFrame.CursorAnswer(
            0,
            NAME,
            ended.id(),
            List.of(new DurableRange(Frontier.EMPTY, first.getNode().getDelivered())),
            false,
            false,
            false,
            List.of(),
            List.of(),
            SubscriptionFrame.AttachedClient.NONE));
    scenario.runFor(SECOND);

    assertThat(app.attach()).as("%s", app.error).isNotNull();
  }

  /** Returns an app whose messages only the servers with a copy have. */
  private DurableApp createAppBehindFloor(String filter) {
    DurableApp app = new DurableApp(simulation, first, NAME, filter);
    publishRelease();
    publishRelease();
    scenario.runFor(2 * SECOND);
    List<SimulatedServer> others = listOtherServers();
    // The servers without a copy trim before the others are full.
    SimulatedClient bulk = simulation.addClient(others.getFirst());
    while (others.stream()
        .anyMatch(server -> server.getStatus().log().historyStartsAfter().isEmpty())) {
      bulk.publish(1, 20_000);
      scenario.runFor(50 * MILLISECOND);
    }
    if (!filter.equals("#")) {
      publishBulk(others.getFirst(), 4);
    }
    return app;
  }

  private SimulatedServer findSecondHolder() {
    List<SimulatedServer> holders = simulation.getServersExcept(listOtherServers());
    assertThat(holders).hasSize(2).startsWith(first);
    return holders.getLast();
  }

  private void publishRelease() {
    releaser.observe(scenario.publishAndWait(simulation.addClient(first)), Frontier.EMPTY);
    releases.add(scenario.publishAndWait(releaser));
    scenario.runFor(100 * MILLISECOND);
  }

  /** Publishes until the servers with a copy have stopped. */
  private void fillHolders() {
    scenario.runFor(2 * SECOND);
    publishBulk(listOtherServers().getFirst(), 4);
    assertThat(first.getStatus().acceptingSends()).isFalse();
  }

  private void publishBulk(SimulatedServer sender, int seconds) {
    Runnable stop = simulation.addClient(sender).startTraffic(60, 1, 20_000);
    scenario.runFor(seconds * SECOND);
    stop.run();
    scenario.runFor(2 * SECOND);
  }

  /** Returns the servers that have no copy. */
  private List<SimulatedServer> listOtherServers() {
    List<String> holders =
        getSubscriptions(first).listCopies().stream()
            .filter(listing -> listing.copy().name().equals(NAME))
            .map(listing -> listing.server())
            .toList();
    return simulation.getServers().stream()
        .filter(server -> !holders.contains(server.getName()))
        .toList();
  }
}
