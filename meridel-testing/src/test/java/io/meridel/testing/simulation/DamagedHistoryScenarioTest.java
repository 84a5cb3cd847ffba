package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.storage.Disk;
import io.meridel.storage.Log;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What damaged batches and journal records cost of a server's history. */
class DamagedHistoryScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;

  /** The peers have trimmed the batch, and each subscriber retries while the other still waits. */
  @Test
  void subscribersOfDamagedBatchDoNotStallCatchUp() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 5).limitBudget(BUDGET_BYTES));
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer damaged = scenario.getServer("site1-5");
    scenario.startTraffic(origin, 100, 1, 2000);
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(5 * SECOND);
    damaged.kill();
    RetentionScenarioTest.publishBudgets(scenario, List.of(origin), 1, 2 * SECOND);
    corruptFirstPayload(damaged, 3);

    damaged.start();
    scenario.simulation.addSubscriber(damaged, false);
    scenario.runFor(5 * SECOND / 2);
    scenario.simulation.addSubscriber(damaged, false);

    scenario.simulation.waitUntil(
        "the server is ready", 30 * SECOND, () -> damaged.getStatus().ready());
    scenario.finish();
  }

  @Test
  void furtherDamageDoesNotProlongSearch() {
    Settings settings = Settings.createUniform(1, 2).limitBudget(BUDGET_BYTES);
    settings.cacheBytes = 0;
    Scenario scenario = new Scenario(settings);
    SimulatedServer damaged = scenario.getServer("site1-1");
    scenario.startTraffic(damaged, 100, 1, 4000);
    scenario.runFor(2 * SECOND);
    scenario.finish();

    scenario.simulation.getServers().forEach(server -> corruptFirstPayload(server, 0));
    for (int segmentIndex = 1; segmentIndex <= 10; segmentIndex++) {
      corruptFirstPayload(damaged, segmentIndex);
      scenario.runFor(2 * SECOND);
    }

    assertThat(damaged.getStatus().log().repairedCount()).isPositive();
    assertThat(damaged.getStatus().log().historyStartsAfter()).isNotEmpty();
  }

  @Test
  void batchThatWaitsForSlowLinkIsNotGivenUp() {
    Settings settings = Settings.createUniform(2, 1);
    settings.maxSegmentBytes = 256 << 10;
    settings.trimsHistory = true;
    settings.cacheBytes = 0;
    Scenario scenario = new Scenario(settings);
    SimulatedServer damaged = scenario.getServer("site1-1");
    scenario.startTraffic(damaged, 20, 1, 100_000);
    scenario.runFor(4 * SECOND);
    scenario.finish();
    scenario.network.setCapacity(damaged, scenario.getServer("site2-1"), 200_000);

    for (int segmentIndex = 1; segmentIndex <= 30; segmentIndex++) {
      corruptFirstPayload(damaged, segmentIndex);
    }

    Objects.requireNonNull(damaged.getProcess()).execute(() -> readAllBatches(damaged));

    scenario.simulation.waitUntil(
        "all 30 batches are repaired",
        60 * SECOND,
        () -> damaged.getStatus().log().repairedCount() == 30);
    assertThat(damaged.getStatus().log().historyStartsAfter()).isEmpty();
  }

  /** Each of the records is damaged in turn: deliveries, flushes and views among them. */
  @Test
  void damagedJournalRecordLeavesWholeHistoryReadableWithoutPeers() {
    Settings settings = Settings.createUniform(1, 3);
    settings.checkpointRecordCount = 100_000;
    Scenario scenario = new Scenario(settings);
    SimulatedServer damaged = scenario.getServer("site1-3");
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 4, 1, 0);
    scenario.runFor(SECOND);
    scenario.getServer("site1-2").kill();
    scenario.runFor(SECOND);
    scenario.getServer("site1-2").start();
    scenario.runFor(2 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(SECOND);
    Runnable heal = scenario.isolate(List.of(damaged));
    Log log = Objects.requireNonNull(damaged.getProcess()).getLog();
    List<String> records =
        LongStream.range(0, log.getJournalEnd())
            .mapToObj(index -> new String(log.readJournal(index), StandardCharsets.ISO_8859_1))
            .toList();
    damaged.kill();

    Runnable restore = () -> {};
    for (String record : records) {
      // No later record proves the second copy of the last delivery, so that one needs a peer.
      int expectedCount = client.getMessages().size() - (record.equals(records.getLast()) ? 1 : 0);
      restore.run();
      restore = damaged.createBackup();
      corruptText(damaged, 0, record);
      // The second start replays the damage again, and the third reads it from a checkpoint.
      damaged.start();
      for (int count = 0; count < 2; count++) {
        damaged.kill();
        damaged.start();
        scenario.runFor(SECOND / 2);
        assertThat(countReadableMessages(scenario, damaged))
            .as("messages after damage to record %d", records.indexOf(record))
            .isEqualTo(expectedCount);
      }
    }
    heal.run();
    scenario.finish();
    assertThat(countReadableMessages(scenario, damaged)).isEqualTo(client.getMessages().size());
  }

  private static int countReadableMessages(Scenario scenario, SimulatedServer server) {
    Subscription replay =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), true);
    AtomicInteger count = new AtomicInteger();
    Runnable stopPolling =
        scenario.simulation.repeat(
            () -> SECOND / 200,
            () -> {
              for (Subscription.Event event = replay.poll(); event != null; event = replay.poll()) {
                count.addAndGet(
                    event instanceof Subscription.Messages messages ? messages.count() : 0);
              }
            });
    scenario.runFor(SECOND / 10);
    stopPolling.run();
    replay.close();
    return count.get();
  }

  private static void readAllBatches(SimulatedServer server) {
    Subscription replay =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
    Runnable readAvailable =
        () -> {
          while (replay.poll() instanceof Subscription.Messages messages) {
            replay.readBatch(messages, _ -> {});
          }
        };
    Objects.requireNonNull(server.getProcess()).addDeliveryHook(readAvailable);
    readAvailable.run();
  }

  private static void corruptFirstPayload(SimulatedServer server, int segmentIndex) {
    corruptText(server, segmentIndex, "xxxxxxxx");
  }

  /** Flips a bit at the first occurrence of {@code text}, which has one character for each byte. */
  private static void corruptText(SimulatedServer server, int segmentIndex, String text) {
    Disk disk = server.getObservedDisk();
    String segment =
        disk.listFiles().keySet().stream()
            .filter(name -> name.endsWith(".segment"))
            .toList()
            .get(segmentIndex);
    ByteBuffer content =
        disk.read(segment, 0, Math.toIntExact(disk.listFiles().getOrDefault(segment, 0L)))
            .getView();
    int payloadOffset = StandardCharsets.ISO_8859_1.decode(content).toString().indexOf(text);
    server.markDataLost();
    try (Disk.Output output = disk.open(segment)) {
      output.write(payloadOffset, ByteBuffer.wrap(new byte[] {(byte) (text.charAt(0) ^ 1)}));
      output.sync();
    }
  }
}
