package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.DurableApp.listIds;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filtered durable subscriptions whose messages outlive the history floor. */
class SpillScenarioTest {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final int DUPLICATE_COUNT = 300;

  private record SpilledDuplicates(DurableApp app, Frontier remoteCursor, Frontier mergedCursor) {}

  private final List<SentMessage> releases = new ArrayList<>();
  private Simulation simulation;
  private SimulatedServer server;
  private SimulatedClient releaser;
  private SentMessage hold;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  @Tag("long")
  void readersGetEachMatchOnceAcrossPowerLossesAndTheFilesAreFreed(long seed) {
    startCluster(seed, 1, 3);
    Random random = new Random(seed);
    List<DurableApp> apps =
        new ArrayList<>(
            List.of(
                createApp("absent", "track/release"), createApp("slow", "+/release", "crew/#")));
    SimulatedClient bulk = simulation.addClient(simulation.getServer("site1-2"));

    releaser.moveTo(simulation.getServer("site1-3"));
    Runnable stopReleases =
        simulation.repeat(() -> 50 * MILLISECOND, () -> publishRelease(random.nextInt(2000)));
    for (int round = 0; round < 16; round++) {
      // Bulk traffic during a restart would fill the other logs with custody.
      Runnable stopBulk = bulk.startTraffic(60, 1, 20_000);
      simulation.runFor(SECOND / 4 + random.nextLong(SECOND));
      stopBulk.run();
      switch (random.nextInt(4)) {
        case 0 -> {
          server.losePower();
          server.start();
          simulation.waitUntil(
              "the server is ready", 10 * SECOND, () -> server.getStatus().acceptingSends());
          simulation.runFor(SECOND);
        }
        case 1 -> apps.add(createApp("late" + round, "track/release/#"));
        default -> apps.get(random.nextInt(1, apps.size())).readAndAcknowledge(random.nextInt(10));
      }
    }
    stopReleases.run();

    simulation.runFor(SECOND);

    assertThat(bulk.getMessages())
        .hasSizeGreaterThan((int) (2 * BUDGET_BYTES / 20_000))
        .allMatch(SentMessage::isStored);
    assertThat(releases).allMatch(SentMessage::isStored);
    assertThat(getSpilledBytes()).isBetween(1L, BUDGET_BYTES / 4);
    for (DurableApp app : apps) {
      app.readAndAcknowledge(Integer.MAX_VALUE);
      assertThat(app.error).isNull();
      assertThat(app.trimmed).isFalse();
      int firstIndex = app.name.startsWith("late") ? releases.size() - app.received.size() : 0;
      assertThat(app.received)
          .isNotEmpty()
          .isEqualTo(listIds(releases.subList(firstIndex, releases.size())));
    }
    simulation.waitUntil("the spill files are deleted", SECOND, () -> getSpilledBytes() == 0);
  }

  /** The server delivers the backlog of a cut in few records, each with several batches. */
  @Test
  void readerThatTheFloorPassesInsideARecordContinuesInTheSpillFiles() {
    startCluster(1, 1, 3);
    DurableApp app = createApp("paused", "track/release");
    Frontier start = app.attach();
    releaser.moveTo(simulation.getServer("site1-3"));
    Runnable heal =
        simulation.getNetwork().cut(List.of(server), simulation.getServersExcept(List.of(server)));
    simulation.runFor(2 * SECOND);
    for (int count = 0; count < 20; count++) {
      publishRelease(0);
      simulation.runFor(20 * MILLISECOND);
    }
    heal.run();
    simulation.runFor(3 * SECOND);
    Subscription reader = app.openReader(start);
    app.readEvents(reader, 5);
    assertThat(reader.findPosition()).as("a position between two records").isNull();

    publishPastBudget(simulation.getServer("site1-2"));
    app.readEvents(reader, Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @ParameterizedTest
  @ValueSource(strings = {"site1-1", "site1-2"})
  void logThatFillsBehindASlowScanRefusesNothingAndRecovers(String sender) {
    startCluster(1, 1, 4);
    DurableApp app = createApp("absent", "track/release");
    releaser.moveTo(simulation.getServer("site1-3"));
    Runnable stopReleases = simulation.repeat(() -> 100 * MILLISECOND, () -> publishRelease(0));
    server.delayNextRead(4 * SECOND);
    publishPastBudget(simulation.getServer(sender));
    stopReleases.run();
    simulation.waitUntil(
        "all is delivered",
        10 * SECOND,
        () ->
            !releaser.hasPendingMessages()
                && server
                    .getNode()
                    .hasDelivered(simulation.getServer("site1-2").getNode().getDelivered()));
    simulation.runFor(SECOND);

    assertThat(simulation.getCounters().get("refusals budget_full")).isZero();
    app.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @Test
  void idleCopyCanMoveAtAnyTimeWhileAnotherCopyDelaysTheScan() {
    startCluster(1, 1, 3);
    DurableApp absent = createApp("absent", "track/release");
    List<DurableApp> idleApps =
        IntStream.range(0, 40).mapToObj(index -> createApp("idle" + index, "crew/#")).toList();
    simulation.repeat(() -> 100 * MILLISECOND, () -> publishRelease(0));
    simulation.addClient(server).startTraffic(60, 1, 20_000);
    simulation.runFor(5 * SECOND);
    assertThat(getSpilledBytes()).as(absent.name).isPositive();

    server = simulation.getServer("site1-2");
    for (DurableApp app : idleApps) {
      simulation.runFor(50 * MILLISECOND);
      // The cursor is below the history floor, so only the copy's progress makes it readable.
      Frontier cursor = app.moveTo(server).attach();
      app.read(cursor, Integer.MAX_VALUE);
      assertThat(app.error).as(app.name).isNull();
      assertThat(app.trimmed).as(app.name).isFalse();
      getSubscriptions().delete(app.name, SimulatedDurable.CALLER, () -> {});
    }
  }

  /** A client's connection can send an event of the reader before the cause of the end. */
  @ParameterizedTest
  @ValueSource(strings = {"NOT_FOUND", "LIMIT_EXCEEDED"})
  void readerOfAnEndedAttachmentReportsNoTrimmedCursor(ErrorCode cause) {
    startCluster(1, 1, 3);
    DurableApp app = createApp("absent", "track/release");
    publishRelease(2000);
    publishPastBudget(server);
    Subscription reader =
        server
            .getNode()
            .openPinnedSubscription(new Subscription.Start.After(app.attach()), false, app.name);

    if (cause == ErrorCode.NOT_FOUND) {
      getSubscriptions().delete(app.name, SimulatedDurable.CALLER, () -> {});
    } else {
      getSubscriptions().setLimit(app.name, 1, () -> {});
    }
    simulation.waitUntil("the attachment has ended", 5 * SECOND, () -> app.error != null);

    assertThat(app.error.getCode()).isEqualTo(cause);
    assertThat(reader.poll()).isNull();
  }

  @Test
  void retiredServerKeepsItsCursorWhenASuccessorTakesOver() {
    startCluster(1, 1, 3);
    DurableApp app = createApp("billing", "track/release");
    long copyId = getSubscriptions().listCopies().getFirst().copy().id();
    simulation.runFor(SECOND);
    SimulatedCommand.retireServers(
            simulation, simulation.getServer("site1-2"), List.of(server), false)
        .await();
    Frontier cursor = server.getNode().getDelivered();
    app.acknowledge(cursor);
    simulation.runFor(2 * SECOND);

    assertThat(getSubscriptions().listCopies())
        .hasSize(3)
        .anyMatch(listing -> listing.copy().id() == copyId);
    assertThat(app.attach()).isEqualTo(cursor);
    for (SimulatedServer successor : simulation.getServersExcept(List.of(server))) {
      assertThat(DurableApp.getSubscriptions(successor).listCopies().getFirst().copy().cursor())
          .isEqualTo(cursor);
    }
  }

  @Test
  void cursorThatCoversADuplicateCoversTheSpilledMessage() {
    startCluster(1, 2, 2);
    DurableApp app = createApp("moved", "track/release");
    simulation.runFor(2 * SECOND);
    SimulatedServer remote = simulation.getServer("site2-1");
    Runnable heal =
        simulation
            .getNetwork()
            .cut(simulation.getSite(1), simulation.getServersExcept(simulation.getSite(1)));
    releaser.setAcknowledgementFilter(_ -> false);
    publishRelease(0);
    simulation.runFor(200 * MILLISECOND);
    releaser.setAcknowledgementFilter(_ -> true);
    releaser.moveTo(remote);
    simulation.runFor(2 * SECOND);
    Frontier remoteCursor = remote.getNode().getDelivered();
    heal.run();
    simulation.runFor(3 * SECOND);
    publishRelease(0);
    publishPastBudget(server);

    app.acknowledge(remoteCursor);
    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases.subList(1, 2)));
  }

  @Test
  void cursorImpliesManyDuplicatesInOneSearchOfTheStreams() {
    SpilledDuplicates spilled = spillDuplicatesBeforeManyStreams();
    DurableApp app = spilled.app();

    long visitCount = countVisitsOfRead(app, spilled.mergedCursor());
    assertThat(app.received).containsExactlyElementsOf(listIds(List.of(releases.getLast())));
    app.received.clear();
    app.read(spilled.remoteCursor(), Integer.MAX_VALUE);

    // The remote site has delivered the first resends, and held the others until the heal.
    int coveredCount = releases.size() - app.received.size();
    assertThat(coveredCount).isBetween(1, DUPLICATE_COUNT);
    assertThat(app.received).isEqualTo(listIds(releases.subList(coveredCount, releases.size())));
    assertThat(visitCount).isLessThan(50L * DUPLICATE_COUNT);
  }

  @Test
  void readOfSpillFilesSearchesNoStreamsForEachMessage() {
    SpilledDuplicates spilled = spillDuplicatesBeforeManyStreams();

    assertThat(countVisitsOfRead(spilled.app(), spilled.remoteCursor()))
        .as("visits of streams")
        .isLessThan(100L * DUPLICATE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingSpillFileIsAnError(boolean restarts) {
    startCluster(1, 1, 2);
    DurableApp app = createApp("absent", "track/release");
    publishRelease(0);
    publishPastBudget(server);
    SimulatedServer second = simulation.getServer("site1-2");
    deleteSpillFiles(server, restarts);

    app.allowsRefusal = true;
    app.readAndAcknowledge(1);
    assertThat(app.error).hasMessageContaining("subscribe at one of [site1-2]");

    app.allowsRefusal = false;
    deleteSpillFiles(second, restarts);
    simulation.runFor(2 * SECOND);
    app.moveTo(second).readAndAcknowledge(1);
    assertThat(app.trimmed).isTrue();
  }

  @Test
  void spillFileThatIsUnreadableAtAStartIsReadLater() {
    startCluster(1, 1, 2);
    DurableApp app = createApp("absent", "track/release");
    publishRelease(0);
    publishPastBudget(server);
    Runnable endFault = server.failReads(SimulatedDisk.ReadFault.createOutage("spill$", false));
    for (int count = 0; count < 2; count++) {
      server.kill();
      server.start();
      simulation.waitUntil(
          "the server is ready", 10 * SECOND, () -> server.getStatus().acceptingSends());
    }
    publishRelease(0);
    publishPastBudget(server);
    endFault.run();
    simulation.runFor(2 * SECOND);

    app.readAndAcknowledge(Integer.MAX_VALUE);

    assertThat(app.received).isEqualTo(listIds(releases));
  }

  @Test
  void scanKeepsUpWithSmallBatchesOnASlowDisk() {
    Settings settings = Settings.createUniform(1, 4).limitBudget(2 * BUDGET_BYTES);
    settings.cacheBytes = 16 * BUDGET_BYTES;
    simulation = new Simulation(1, settings);
    simulation.startCluster();
    server = simulation.getServer("site1-4");
    createApp("idle", "none/#");
    server.slowDisk(200 * MILLISECOND);
    simulation.addClient(simulation.getServer("site1-1")).startTraffic(500, 1, 20);

    for (int second = 0; second < 30; second++) {
      simulation.runFor(SECOND);
      assertThat(server.getStatus().log().pinnedBytes()).isLessThan(settings.budgetBytes / 4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitCountsOnlyUnacknowledgedMessagesAndEachOnce(boolean overlaps) {
    startCluster(1, 1, 2);
    DurableApp app =
        overlaps
            ? createApp("board", "track/release", "+/release")
            : createApp("board", "track/release");
    getSubscriptions().setLimit("board", 300_000, () -> {});
    if (!overlaps) {
      for (int count = 0; count < 25; count++) {
        publishRelease(20_000);
        simulation.runFor(20 * MILLISECOND);
        app.readAndAcknowledge(Integer.MAX_VALUE);
      }
    }
    IntStream.range(0, 10).forEach(_ -> publishRelease(20_000));
    Runnable stopBulk = simulation.addClient(server).startTraffic(60, 1, 20_000);
    simulation.waitUntil("the messages are spilled", 5 * SECOND, () -> getSpilledBytes() > 0);
    simulation.runFor(300 * MILLISECOND);
    if (!overlaps) {
      getSubscriptions().setLimit(createApp("other", "track/release").name, BUDGET_BYTES, () -> {});
    }
    simulation.runFor(3 * SECOND);
    stopBulk.run();
    simulation.runFor(SECOND);

    app.readAndAcknowledge(Integer.MAX_VALUE);
    assertThat(app.error).isNull();
    assertThat(app.received).isEqualTo(listIds(releases));

    IntStream.range(0, 20).forEach(_ -> publishRelease(20_000));
    simulation.addClient(server).startTraffic(60, 1, 20_000);
    simulation.waitUntil("the limit ends the subscription", 5 * SECOND, () -> app.error != null);
    assertThat(app.error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void ownCursorStaysValidAtEveryServerAfterAMove() {
    startCluster(1, 1, 3);
    DurableApp app = createApp("board", "track/release");
    publishRelease(0);
    simulation.runFor(SECOND);
    Frontier cursor = app.read(app.attach(), Integer.MAX_VALUE);
    app.acknowledge(cursor);
    publishBulk(server);
    publishRelease(0);
    simulation.runFor(SECOND);

    for (SimulatedServer next : simulation.getServers().reversed()) {
      app.received.clear();
      app.moveTo(next).resume(cursor);
      app.read(cursor, Integer.MAX_VALUE);
      assertThat(app.received).as(next.getName()).isEqualTo(listIds(releases.subList(1, 2)));
      simulation.runFor(2 * SECOND);
    }
  }

  private void startCluster(long seed, int siteCount, int serversPerSite) {
    simulation =
        new Simulation(
            seed, Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES));
    simulation.startCluster();
    server = simulation.getServer("site1-1");
    releaser = simulation.addClient(server);
    hold = simulation.addClient(server).publish();
    simulation.runFor(SECOND);
  }

  private SpilledDuplicates spillDuplicatesBeforeManyStreams() {
    startCluster(1, 2, 2);
    DurableApp app = createApp("moved", "track/release");
    simulation.runFor(2 * SECOND);
    SimulatedServer remote = simulation.getServer("site2-1");
    List<SimulatedServer> remoteSite = simulation.getServersExcept(simulation.getSite(1));
    Runnable heal = simulation.getNetwork().cut(simulation.getSite(1), remoteSite);
    releaser.setAcknowledgementFilter(_ -> false);
    for (int count = 0; count < DUPLICATE_COUNT; count++) {
      publishRelease(0);
      simulation.runFor(MILLISECOND / 2);
    }
    simulation.runFor(200 * MILLISECOND);
    releaser.setAcknowledgementFilter(_ -> true);
    releaser.moveTo(remote);
    simulation.runFor(2 * SECOND);
    // Each restart opens a stream, so later cursors only imply the first stream of the duplicates.
    for (int count = 0; count < 20; count++) {
      remoteSite.forEach(SimulatedServer::kill);
      remoteSite.forEach(SimulatedServer::start);
      simulation.waitUntil(
          "the server is ready", 10 * SECOND, () -> remote.getStatus().acceptingSends());
      SentMessage message = simulation.addClient(remote).publish();
      simulation.waitUntil("the message is stored", 10 * SECOND, message::isStored);
    }
    Frontier remoteCursor = remote.getNode().getDelivered();
    heal.run();
    simulation.runFor(5 * SECOND);
    Frontier mergedCursor = server.getNode().getDelivered();
    publishRelease(0);
    publishPastBudget(server);
    return new SpilledDuplicates(app, remoteCursor, mergedCursor);
  }

  private static long countVisitsOfRead(DurableApp app, Frontier cursor) {
    WorkCounter.enable();
    long visitCountBefore = WorkCounter.getVisitCount();
    app.resume(cursor);
    app.read(cursor, Integer.MAX_VALUE);
    return WorkCounter.getVisitCount() - visitCountBefore;
  }

  private void deleteSpillFiles(SimulatedServer damaged, boolean restarts) {
    ObservedDisk disk = damaged.getObservedDisk();
    disk.listFiles().keySet().stream()
        .filter(name -> name.endsWith(".spill"))
        .toList()
        .forEach(disk::delete);
    if (restarts) {
      damaged.kill();
      damaged.start();
      simulation.waitUntil(
          "the server is ready", 10 * SECOND, () -> damaged.getStatus().acceptingSends());
    }
  }

  private void publishRelease(int payloadBytes) {
    releaser.observe(hold, Frontier.EMPTY);
    releases.addAll(releaser.publish(1, payloadBytes));
  }

  private void publishPastBudget(SimulatedServer sender) {
    publishBulk(sender);
    assertThat(getSpilledBytes()).isPositive();
  }

  private void publishBulk(SimulatedServer sender) {
    Runnable stop = simulation.addClient(sender).startTraffic(60, 1, 20_000);
    simulation.runFor(6 * SECOND);
    stop.run();
    simulation.runFor(SECOND);
  }

  private DurableSubscriptions getSubscriptions() {
    return server.getNode().getAdministration().durableSubscriptions;
  }

  private long getSpilledBytes() {
    return server.getProcess().getLog().getSpillFiles().getTotalBytes();
  }

  private DurableApp createApp(String name, String... filters) {
    DurableApp app = DurableApp.createDetached(simulation, server, name, filters);
    app.allowsRefusal = false;
    app.attach();
    app.payloadCheck =
        (id, payload) ->
            assertThat(payload).isEqualTo(releases.get((int) id.sequence() - 1).payload);
    return app;
  }
}
