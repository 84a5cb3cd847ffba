package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.Subscription;
import io.meridel.core.log.Disk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** When a server gives up a damaged, stable batch. */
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

  private static void readAllBatches(SimulatedServer server) {
    Subscription replay =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
    while (replay.poll() instanceof Subscription.Messages messages) {
      replay.readBatch(messages, _ -> {});
    }
  }

  private static void corruptFirstPayload(SimulatedServer server, int segmentIndex) {
    Disk disk = server.getObservedDisk();
    String segment =
        disk.listFiles().keySet().stream()
            .filter(name -> name.endsWith(".segment"))
            .toList()
            .get(segmentIndex);
    ByteBuffer content =
        disk.read(segment, 0, Math.toIntExact(disk.listFiles().getOrDefault(segment, 0L)))
            .getView();
    int payloadOffset = StandardCharsets.ISO_8859_1.decode(content).toString().indexOf("xxxxxxxx");
    server.markDataLost();
    try (Disk.Output output = disk.open(segment)) {
      output.write(payloadOffset, ByteBuffer.allocate(1));
      output.sync();
    }
  }
}
