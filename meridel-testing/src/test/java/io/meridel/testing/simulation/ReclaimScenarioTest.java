package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.log.Disk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Freeing log space on a slow disk. */
class ReclaimScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;

  /** The log turns over in 0.5 s, and the read takes longer than a subscriber may pause. */
  @Test
  void slowReadDoesNotTrimSubscriber() {
    Settings settings = Settings.createUniform(1, 3).limitBudget(BUDGET_BYTES);
    settings.cacheBytes = 0;
    settings.streamPerServer = true;
    Scenario scenario = new Scenario(settings);
    SimulatedServer server = scenario.getServer("site1-3");
    scenario.simulation.schedule(100 * MILLISECOND, () -> server.delayNextRead(2 * SECOND));

    RetentionScenarioTest.publishBudgets(
        scenario, List.of(scenario.getServer("site1-1")), 6, 3 * SECOND);
    scenario.finish();

    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
    assertThat(scenario.getSubscriber(server).getTrimCount()).isZero();
  }

  /** The batches leave a tenth of each segment unused, which only a copy of the segment frees. */
  @ParameterizedTest
  @ValueSource(longs = {5, 10, 20})
  void logThatHasRefusedStaysFullDuringSplit(long diskLatencyMillis) {
    Scenario scenario = new Scenario(Settings.createUniform(2, 2).limitBudget(BUDGET_BYTES));
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    Runnable heal = scenario.isolate(site);
    List<Runnable> endActions =
        site.stream().map(server -> server.slowDisk(diskLatencyMillis * MILLISECOND)).toList();
    SimulatedClient client = scenario.startTraffic(site.getFirst(), 100, 1, 14_000);
    scenario.simulation.waitUntil(
        "a send is refused",
        30 * SECOND,
        () -> client.getMessages().stream().anyMatch(SentMessage::isRefused));
    scenario.stopTraffic();

    scenario.runFor(3 * SECOND);

    assertThat(site.getFirst().getStatus().refusalReason()).isEqualTo("budget_full");
    endActions.forEach(Runnable::run);
    heal.run();
    scenario.finish();
  }

  /** Custody pins most of the log, and another site's batches take all the space that is freed. */
  @Test
  void sendToContendedLogIsRefusedWithinOneSecond() {
    Scenario scenario = new Scenario(new Settings(List.of(2, 6, 1)).limitBudget(BUDGET_BYTES));
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    SimulatedServer absent = scenario.getServer("site3-1");
    absent.kill();
    scenario.startTraffic(site.getFirst(), 100, 1, 4000);
    scenario.runFor(3800 * MILLISECOND);
    scenario.stopTraffic();
    List<Runnable> endActions =
        site.stream().map(server -> server.slowDisk(20 * MILLISECOND)).toList();
    scenario.startTraffic(scenario.getServer("site2-1"), 250, 1, 4000);
    SimulatedClient client = scenario.startTraffic(site.getFirst(), 20, 1, 0);

    scenario.simulation.waitUntil(
        "a send is refused",
        10 * SECOND,
        () -> client.getMessages().stream().anyMatch(SentMessage::isRefused));

    SentMessage refused =
        client.getMessages().stream().filter(SentMessage::isRefused).findFirst().orElseThrow();
    assertThat(scenario.simulation.getNowMicros() - refused.getSendMicros()).isLessThan(SECOND);
    endActions.forEach(Runnable::run);
    absent.start();
    scenario.finish();
  }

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
