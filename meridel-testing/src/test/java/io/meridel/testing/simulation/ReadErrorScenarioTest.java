package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.Subscription;
import io.meridel.storage.Disk;
import io.meridel.storage.simulated.SimulatedDisk.ReadFault;
import io.meridel.wire.Frontier;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that fail for a time, with an I/O error or silently. They must not delete anything. */
class ReadErrorScenarioTest {
  private static final long BUDGET_BYTES = 2 << 20;
  private static final int PAYLOAD_BYTES = 2000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageAtAllCustodiansDuringCompactionsLosesNothing(boolean silent) {
    Scenario scenario = new Scenario(createSettings(5).limitBudget(BUDGET_BYTES));
    SimulatedServer absent = scenario.getServer("site1-5");
    List<SimulatedServer> running = scenario.simulation.getServersExcept(List.of(absent));
    absent.kill();
    running.forEach(server -> scenario.startTraffic(server, 50, 1, PAYLOAD_BYTES));
    scenario.runFor(3 * SECOND);

    List<Runnable> ends = running.stream().map(server -> failSegmentReads(server, silent)).toList();
    scenario.runFor(3 * SECOND);
    scenario.stopTraffic();
    assertThat(running).allMatch(server -> !server.getStatus().log().damaged().isEmpty());
    scenario.runFor(15 * SECOND);
    ends.forEach(Runnable::run);
    scenario.runFor(20 * SECOND);

    assertThat(running).allMatch(server -> server.getStatus().log().damaged().isEmpty());
    absent.start();
    scenario.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageKeepsBacklogOfDurableSubscriptionThatNoPeerOffers(boolean silent) {
    Scenario scenario = new Scenario(createSettings(2));
    SimulatedServer server = scenario.getServer("site1-1");
    new SimulatedDurable(scenario.simulation, "billing").visit(server);
    publishStableHistory(scenario, server);
    scenario.getServer("site1-2").failReads(ReadFault.createOutage(".segment", false));

    // The scrub finds the batches unreadable, except for the oldest.
    Runnable end = server.failReads(new ReadFault(".segment", 64 << 10, 64 << 10, silent));
    scenario.runFor(60 * SECOND);
    assertThat(server.getStatus().log().damaged()).isNotEmpty();
    end.run();
    scenario.runFor(2 * SECOND);

    assertThat(server.getStatus().log().damaged()).isEmpty();
    assertThat(server.getStatus().log().historyStartsAfter()).isEmpty();
    assertReadableCount(scenario, server, server.getStatus().deliveredCount());
  }

  @Test
  void ioErrorsNeverTrimHistory() {
    Scenario scenario = new Scenario(createSettings(2));
    SimulatedServer server = scenario.getServer("site1-1");
    publishStableHistory(scenario, server);

    List<Runnable> ends =
        scenario.simulation.getServers().stream()
            .map(other -> failSegmentReads(other, false))
            .toList();
    scenario.runFor(60 * SECOND);
    Subscription subscription =
        server.getNode().openSubscription(new Subscription.Start.Earliest(), false);
    String[] damage = server.getStatus().log().damaged().getFirst().split("[:.]+", -1);
    Subscription.Messages damaged =
        new Subscription.Messages(
            Long.parseUnsignedLong(damage[0], 16),
            Long.parseLong(damage[1]),
            1,
            Frontier.EMPTY,
            0,
            0,
            0);
    assertThat(subscription.isUnobtainable(damaged)).isTrue();
    ends.forEach(Runnable::run);
    scenario.runFor(2 * SECOND);

    assertThat(subscription.isUnobtainable(damaged)).isFalse();
    subscription.close();
    assertReadableCount(scenario, server, server.getStatus().deliveredCount());
  }

  @Test
  void offeredBatchWaitsForSpace() {
    Scenario scenario = new Scenario(createSettings(2));
    SimulatedServer server = scenario.getServer("site1-1");
    publishStableHistory(scenario, server);
    Runnable freeDisk = server.fillDisk();
    scenario.startTraffic(scenario.getServer("site1-2"), 100, 1, 8 * PAYLOAD_BYTES);
    scenario.simulation.waitUntil(
        "the disk is full",
        10 * SECOND,
        () -> "disk_full".equals(server.getStatus().refusalReason()));
    scenario.runFor(2 * SECOND);
    scenario.stopTraffic();

    server.failReads(ReadFault.createOutage("0000000000000001.segment", true));
    scenario.runFor(120 * SECOND);

    assertThat(server.getStatus().log().damaged()).isNotEmpty();
    assertThat(server.getStatus().log().historyStartsAfter()).isEmpty();
    freeDisk.run();
    scenario.simulation.waitUntil(
        "the batches are repaired",
        20 * SECOND,
        () -> server.getStatus().log().damaged().isEmpty());
  }

  @Test
  void historyBeginsAfterSegmentThatIsLostWithItsIndex() {
    Scenario scenario = new Scenario(createSettings(2));
    SimulatedServer server = scenario.getServer("site1-1");
    publishStableHistory(scenario, server);
    server.kill();
    server.markDataLost();
    Disk disk = server.getObservedDisk();
    disk.listFiles().keySet().stream()
        .filter(name -> name.matches("0{15}2(-.*index|.segment)"))
        .forEach(disk::delete);
    server.start();
    scenario.runFor(3 * SECOND);

    SimulatedSubscriber reader = scenario.simulation.addSubscriber(server, false);
    scenario.runFor(3 * SECOND);

    assertThat(reader.getTrimCount()).isOne();
    assertThat(server.getStatus().log().historyStartsAfter()).isNotEmpty();
    scenario.finish();
  }

  private static Settings createSettings(int serverCount) {
    Settings settings = Settings.createUniform(1, serverCount);
    settings.cacheBytes = 0;
    settings.checkpointRecordCount = 100;
    settings.trimsHistory = true;
    return settings;
  }

  private static void publishStableHistory(Scenario scenario, SimulatedServer server) {
    scenario.startTraffic(server, 100, 1, PAYLOAD_BYTES);
    scenario.runFor(4 * SECOND);
    scenario.stopTraffic();
    scenario.runFor(3 * SECOND);
  }

  private static Runnable failSegmentReads(SimulatedServer server, boolean silent) {
    // The oracle's samples take a hidden batch for a freed one. The final checks still apply.
    server.markDataLost();
    return server.failReads(ReadFault.createOutage(".segment", silent));
  }

  private static void assertReadableCount(
      Scenario scenario, SimulatedServer server, long expectedCount) {
    SimulatedSubscriber reader = scenario.simulation.addSubscriber(server, false);
    scenario.runFor(3 * SECOND);
    assertThat(reader.getTrimCount()).isZero();
    assertThat(reader.getDeliveries()).hasSize((int) expectedCount);
  }
}
