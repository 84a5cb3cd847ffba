package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static io.meridel.testing.simulation.RetentionScenarioTest.publishBudgets;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.Rule;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Disk;
import io.meridel.storage.DiskException;
import io.meridel.storage.Log;
import io.meridel.storage.LogInspector;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.LinkFrame;
import io.meridel.wire.peer.PeerFrame;
import io.meridel.wire.peer.RepairFrame;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged, old, empty and full disks. */
class BadDiskScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 2000;

  enum Damage {
    CORRUPTED,
    EMPTIED,
    REMOVED
  }

  @ParameterizedTest
  @EnumSource
  void damagedSegmentOnOnlySourceIsNeverPassedOnAndIsRepaired(Damage damage) {
    Scenario scenario = createScenario(3, 1);
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer source = scenario.getServer("site2-1");
    SimulatedServer lagging = scenario.getServer("site3-1");
    lagging.kill();
    SimulatedClient client = scenario.startTraffic(origin, 100, 1, PAYLOAD_BYTES);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(List.of(origin));
    source.kill();
    applyDamage(source, listFiles(source, ".segment").get(3), damage);
    source.start();
    lagging.start();
    scenario.runFor(15 * SECOND);
    assertThat(source.getStatus().log().damaged()).isNotEmpty();
    assertThat(lagging.getStatus().deliveredCount())
        .isBetween(1L, client.getMessages().size() / 2L);

    Runnable healLagging = scenario.network.cut(List.of(origin), List.of(lagging));
    heal.run();
    scenario.simulation.waitUntil(
        "the source is repaired and the lagging server has all messages",
        20 * SECOND,
        () ->
            source.getStatus().log().repairedCount() > 0
                && scenario.hasReceived(
                    scenario.getSubscriber(lagging), client.getMessages().getLast()));
    healLagging.run();
    scenario.finish();
  }

  @ParameterizedTest
  @EnumSource
  void damageToOtherFilesIsRebuiltOrRefusedByName(Damage damage) {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-3");
    publishBudgets(scenario, List.of(server), 2, 2 * SECOND);
    long deliveredCount = server.getStatus().deliveredCount();
    Log log = ((ProtocolNode) server.getNode()).getParts().context.getLog();
    String firstSegment = Ids.format(log.listSegments().getFirst().id());
    server.kill();
    List<String> files = new ArrayList<>(listFiles(server, ""));
    files.removeIf(name -> name.endsWith(".segment") || name.endsWith(".tmp"));
    assertThat(files).hasSizeGreaterThan(3);
    for (String file : files) {
      Runnable restore = server.createBackup();
      // Earlier files are freed segments that wait for reuse, and a start deletes them.
      List<String> segments =
          listFiles(server, ".segment").stream()
              .filter(name -> name.compareTo(firstSegment) > 0)
              .toList();
      applyDamage(server, file, damage);
      try {
        server.start();
        assertThat(server.getStatus().deliveredCount()).as(file).isEqualTo(deliveredCount);
        scenario.runFor(SECOND / 10);
      } catch (DiskException refusal) {
        assertThat(refusal).hasMessageContaining(file);
        assertThat(listFiles(server, ".segment")).containsAll(segments);
      }
      restore.run();
    }
    server.start();
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void emptyOrOldDiskAdoptsBaselineAndCountsLikeItsPeers(boolean empty) {
    Scenario scenario = createScenario(2, 2);
    SimulatedServer server = scenario.getServer("site2-2");
    List<SimulatedServer> senders = List.of(server, scenario.getServer("site1-1"));
    publishBudgets(scenario, senders, 1, 2 * SECOND);
    Runnable replaceDisk = empty ? server::wipeDisk : server.createBackup();
    publishBudgets(scenario, senders, 3, 4 * SECOND);
    replaceDisk.run();
    server.start();
    scenario.startTraffic(senders, 20);
    assertThat(server.getStatus().refusalReason()).isEqualTo("catching_up");
    // A crash at any stage of the download or the adoption must leave marks and frontier
    // consistent.
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (frame instanceof RepairFrame.BaselinePage
              && scenario.simulation.getRandom().nextInt(3) == 0) {
            scenario.simulation.schedule(
                scenario.simulation.getRandom().nextLong(30_000),
                () -> {
                  receiver.losePower();
                  receiver.start();
                });
          }
        });
    scenario.runFor(10 * SECOND);
    scenario.finish();
    assertThat(scenario.simulation.getCounters().get("baselines adopted")).isPositive();
    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
  }

  @Test
  void baselineIsRequestedForDeliveredBatchThatNobodyOffers() {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-3");
    publishBudgets(scenario, List.of(scenario.getServer("site1-1")), 2, 2 * SECOND);
    scenario.network.dropFrames((_, frame) -> frame instanceof RepairFrame.BaselineOffer);
    server.wipeDisk();
    server.start();
    scenario.runFor(SECOND);
    // The news of the delivered messages expires.
    scenario.network.dropFrames(
        (receiver, frame) -> receiver.equals(server) && !(frame instanceof LinkFrame.Ping));
    scenario.runFor(4 * SECOND);

    List<PeerFrame> frames = new ArrayList<>();
    scenario.network.setArrivalObserver((_, frame) -> frames.add(frame));
    scenario.runFor(2 * SECOND);

    assertThat(frames).hasAtLeastOneElementOfType(RepairFrame.BaselineQuery.class);
    scenario.network.dropFrames((_, _) -> false);
    scenario.finish();
  }

  /** The log has the smallest segments of a real server, and the client has 2 MiB in flight. */
  @Test
  void fullFileSystemStillDeliversAcceptedSends() {
    Settings settings = Settings.createUniform(1, 3);
    settings.budgetBytes = 64 << 20;
    settings.maxSegmentBytes = 256 << 20;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient client = scenario.simulation.addClient(server);
    Runnable freeDisk = server.fillDisk();
    // All runs arrive in one cycle, before an allocation can fail.
    scenario.simulation.schedule(10 * MILLISECOND, server.pause());

    for (int count = 0; count < 64; count++) {
      client.publish(1, 32 << 10);
    }

    scenario.runFor(2 * SECOND);

    long acceptedCount = scenario.simulation.getCounters().get("message copies encoded");
    assertThat(acceptedCount).as("accepted sends, of which a segment holds 31").isGreaterThan(31);

    assertThat(scenario.getSubscriber(server).getDeliveries()).hasSize((int) acceptedCount);
    assertThat(server.getStatus().refusalReason()).isEqualTo("disk_full");
    freeDisk.run();
    scenario.finish();
  }

  @Test
  void emptyDiskReplaysAllWhileNothingIsTrimmed() {
    Scenario scenario = createScenario(1, 3);
    scenario.startTraffic(scenario.getServer("site1-1"), 100, 1, PAYLOAD_BYTES);
    scenario.runFor(3 * SECOND);
    SimulatedServer server = scenario.getServer("site1-2");
    server.wipeDisk();
    server.start();
    scenario.finish();
    assertThat(server.getStatus().log().historyStartsAfter()).isEmpty();
  }

  @Test
  void fullFileSystemRefusesSendsKeepsHistoryAndRecovers() {
    Scenario scenario = createScenario(1, 3);
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient client = scenario.startTraffic(server, 100, 1, PAYLOAD_BYTES);
    scenario.runFor(SECOND);
    Runnable freeDisk = server.fillDisk();
    scenario.runFor(3 * SECOND);
    assertThat(client.getMessages().getLast().isStored()).isFalse();
    assertThat(server.getStatus().refusalReason()).isEqualTo("disk_full");
    SimulatedSubscriber reader = scenario.simulation.addSubscriber(server, false);
    scenario.runFor(SECOND);
    assertThat(reader.getDeliveries()).hasSize((int) server.getStatus().deliveredCount());
    assertThat(reader.getTrimCount()).isZero();
    freeDisk.run();
    scenario.runFor(2 * SECOND);
    scenario.finish();
    assertThat(client.getMessages().getLast().isStored()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void deliveredBatchWithDestroyedRecordHeaderIsFetchedAgain(int isolatedStartCount) {
    Scenario scenario = createScenario(1, 2);
    SimulatedServer server = scenario.getServer("site1-2");
    scenario.simulation.addClient(scenario.getServer("site1-1")).publish(1, PAYLOAD_BYTES);
    scenario.runFor(SECOND);
    server.kill();
    // The record header ends where the batch starts.
    overwriteBytes(
        server, listFiles(server, ".segment").getFirst(), findLastBatch(server).offset() - 8, 8);
    Runnable heal = scenario.isolate(List.of(server));
    for (int count = 0; count < isolatedStartCount; count++) {
      server.start();
      scenario.runFor(SECOND);
      server.kill();
    }
    heal.run();
    server.start();
    scenario.runFor(2 * SECOND);
    assertThat(server.getStatus().log().repairedCount()).isOne();
    assertThat(server.getStatus().log().damaged()).isEmpty();
    scenario.finish();
  }

  /** A kill before the END record leaves no evidence that the batch was synced. */
  @Test
  void custodianRestoresAcknowledgedBatchThatLookedLikeTornTail() {
    Scenario scenario = new Scenario(new Settings(List.of(2, 1)).limitBudget(BUDGET_BYTES));
    SimulatedServer absent = scenario.getServer("site2-1");
    absent.kill();
    scenario.runFor(3 * SECOND);
    SimulatedServer origin =
        scenario.simulation.getSite(1).stream()
            .filter(server -> server.getStatus().roles().contains("standby"))
            .findFirst()
            .orElseThrow();
    SimulatedServer damaged =
        scenario.simulation.getServersExcept(List.of(origin, absent)).getFirst();
    checkTornTailIsRestored(scenario, origin, damaged, absent);
  }

  @Test
  void custodianAtAnotherSiteRestoresAcknowledgedBatchThatLookedLikeTornTail() {
    Scenario scenario = createScenario(3, 1);
    SimulatedServer absent = scenario.getServer("site3-1");
    absent.kill();
    scenario.runFor(3 * SECOND);
    checkTornTailIsRestored(
        scenario, scenario.getServer("site1-1"), scenario.getServer("site2-1"), absent);
  }

  private static void checkTornTailIsRestored(
      Scenario scenario, SimulatedServer origin, SimulatedServer damaged, SimulatedServer absent) {
    // The damaged disk stalls before its server hears of the second copy, so it logs no delivery.
    Runnable resumeOriginDisk = origin.stallDisk();
    SimulatedClient client = scenario.simulation.addClient(origin);
    client.setAcknowledgementFilter(
        _ -> {
          scenario.simulation.schedule(0, damaged::kill);
          return true;
        });
    SentMessage message = client.publish(1, PAYLOAD_BYTES).getFirst();
    scenario.simulation.waitUntil(
        damaged + " has synced the batch",
        SECOND,
        () -> damaged.getObservedDisk().hasSynced(message.producer, message.producerSequence));
    scenario.runFor(SECOND / 100);
    Runnable resumeDisk = damaged.stallDisk();
    resumeOriginDisk.run();
    scenario.runFor(SECOND);
    resumeDisk.run();
    assertThat(message.getStoredOn()).contains(damaged.getName());
    damaged.markDataLost();
    overwriteBytes(
        damaged,
        listFiles(damaged, ".segment").getFirst(),
        findLastBatch(damaged).offset() + PAYLOAD_BYTES,
        1);

    damaged.start();
    assertThat(damaged.getStatus().log().damaged()).isEmpty();
    assertThat(damaged.getStatus().heldCount() + damaged.getStatus().deliveredCount()).isZero();
    scenario.waitForDelivery(message, List.of(damaged), 5 * SECOND);
    origin.destroy();
    absent.start();
    scenario.finish();
  }

  @Test
  void damagedBatchIsNoSecondCopy() {
    assertThat(countDeliveriesBesideDamagedCopy(Set.of())).isZero();
    assertThat(countDeliveriesBesideDamagedCopy(Set.of(Rule.DAMAGED_BATCH_IS_NO_COPY))).isOne();
  }

  /**
   * Two servers sync a batch without hearing of each other's copy, and then one copy is damaged.
   */
  private static long countDeliveriesBesideDamagedCopy(Set<Rule> disabledRules) {
    Settings settings = Settings.createUniform(1, 2).limitBudget(BUDGET_BYTES);
    settings.checkpointRecordCount = 3;
    settings.disabledRules = disabledRules;
    Scenario scenario = new Scenario(settings);
    SimulatedServer damaged = scenario.getServer("site1-1");
    SimulatedServer intact = scenario.getServer("site1-2");
    SimulatedClient client = scenario.simulation.addClient(damaged);
    scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    Runnable resumeDisk = intact.stallDisk();
    Runnable resumeOtherDisk = damaged.stallDisk();
    client.publish(1, PAYLOAD_BYTES);
    scenario.runFor(SECOND / 20);
    Runnable heal = scenario.isolate(List.of(damaged));
    resumeDisk.run();
    resumeOtherDisk.run();
    scenario.runFor(5 * SECOND / 2);
    scenario.network.dropFrames((_, frame) -> frame.getAttachment() != null);
    damaged.kill();
    for (String segment : listFiles(damaged, ".segment")) {
      ByteBuffer content =
          damaged.getObservedDisk().read(segment, 0, settings.maxSegmentBytes).getView();
      int payloadOffset =
          StandardCharsets.ISO_8859_1.decode(content).toString().indexOf("xxxxxxxx");
      if (payloadOffset >= 0) {
        overwriteBytes(damaged, segment, payloadOffset - 64, 64);
      }
    }

    damaged.start();
    heal.run();
    scenario.runFor(3 * SECOND);
    assertThat(damaged.getStatus().log().damaged()).hasSize(1);
    return intact.getStatus().deliveredCount() - 1;
  }

  private static Scenario createScenario(int siteCount, int serversPerSite) {
    return new Scenario(
        Settings.createUniform(siteCount, serversPerSite).limitBudget(BUDGET_BYTES));
  }

  private static BatchLocation findLastBatch(SimulatedServer server) {
    List<BatchLocation> batches = new ArrayList<>();
    LogInspector.inspect(
        server.getObservedDisk(),
        new LogInspector.Visitor() {
          @Override
          public void onBatch(BatchLocation location, BatchHeader header) {
            batches.add(location);
          }

          @Override
          public void onDamage(String description) {
            throw new AssertionError(description);
          }
        });
    return batches.getLast();
  }

  private static List<String> listFiles(SimulatedServer server, String suffix) {
    return server.getObservedDisk().listFiles().keySet().stream()
        .filter(name -> name.endsWith(suffix))
        .toList();
  }

  private static void applyDamage(SimulatedServer server, String file, Damage damage) {
    Disk disk = server.getObservedDisk();
    server.markDataLost();
    if (damage == Damage.CORRUPTED) {
      overwriteBytes(server, file, disk.listFiles().getOrDefault(file, 0L) / 2, 1);
      return;
    }
    disk.delete(file);
    if (damage == Damage.EMPTIED) {
      disk.open(file).close();
    }
    disk.syncDirectory();
  }

  private static void overwriteBytes(SimulatedServer server, String file, long offset, int length) {
    Disk disk = server.getObservedDisk();
    ByteBuffer original = disk.read(file, offset, length).getView();
    ByteBuffer inverted = ByteBuffer.allocate(length);
    while (original.hasRemaining()) {
      inverted.put((byte) ~original.get());
    }
    try (Disk.Output output = disk.open(file)) {
      output.write(offset, inverted.flip());
      output.sync();
    }
  }
}
