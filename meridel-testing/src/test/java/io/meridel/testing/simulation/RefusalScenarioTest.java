package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.NodeStatus;
import io.meridel.storage.Log;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When refusal starts and ends. Budgets of 64 and 128 segments stand for 64 MiB and for more. */
class RefusalScenarioTest {
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int PAYLOAD_BYTES = 4000;

  @Test
  void fullLogTakesNoSendsWhileItCountsItsSegmentsAfterARestart() {
    Scenario scenario = createScenario(64);
    List<SimulatedServer> site = scenario.simulation.getSite(1);
    Runnable heal = scenario.isolate(site);
    scenario.startTraffic(site.getFirst(), 300, 1, PAYLOAD_BYTES);
    scenario.runFor(5 * SECOND);
    scenario.stopTraffic();
    long pinnedBytes = site.getFirst().getStatus().log().pinnedBytes();

    site.forEach(SimulatedServer::kill);
    List<Runnable> endFaults =
        site.stream().map(server -> server.slowDisk(400 * MILLISECOND)).toList();
    site.forEach(SimulatedServer::start);
    scenario.startTraffic(site.getFirst(), 300, 1, PAYLOAD_BYTES);
    scenario.runFor(20 * SECOND);
    endFaults.forEach(Runnable::run);
    scenario.runFor(2 * SECOND);

    assertThat(site.getFirst().getStatus().log().pinnedBytes())
        .isLessThan(pinnedBytes + 2 * SEGMENT_BYTES);
    heal.run();
    scenario.finish();
  }

  @ParameterizedTest
  @CsvSource({"64, 70", "128, 80"})
  void refusalIsPromptAndNeedsMostlyPinnedLog(int segmentCount, int minPinnedPercent) {
    Scenario scenario = createScenario(segmentCount);
    SimulatedServer server = scenario.getServer("site1-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    SimulatedClient client = scenario.startTraffic(server, 300, 1, PAYLOAD_BYTES);

    while (client.getMessages().stream().noneMatch(SentMessage::isRefused)) {
      scenario.runFor(10 * MILLISECOND);
      long dueMicros = scenario.simulation.getNowMicros() - 100 * MILLISECOND;
      assertThat(client.getMessages())
          .filteredOn(message -> message.getSendMicros() <= dueMicros)
          .allMatch(message -> message.isStored() || message.isRefused());
    }

    NodeStatus.LogStatus log = server.getStatus().log();
    long custodyBytes =
        PAYLOAD_BYTES * client.getMessages().stream().filter(SentMessage::isStored).count();
    System.out.printf(
        Locale.ROOT,
        "simulated: %d segments refuse at %.1f%% pinned, with %.1f%% of payload%n",
        segmentCount,
        100.0 * log.pinnedBytes() / log.budgetBytes(),
        100.0 * custodyBytes / log.budgetBytes());
    assertThat(custodyBytes).isGreaterThan(log.budgetBytes() * minPinnedPercent / 100);
    heal.run();
    scenario.finish();
  }

  /** The space oracle leaves the space for merges out of the pinned bytes. */
  @ParameterizedTest
  @ValueSource(ints = {64, 128})
  void spaceForMergingProducerMarksCausesNoRefusal(int segmentCount) {
    Scenario scenario = createScenario(segmentCount);
    SimulatedServer server = scenario.getServer("site1-1");
    Log log = ((ProtocolNode) server.getNode()).getParts().context.getLog();
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    scenario.runFor(2 * SECOND);
    SimulatedClient client = scenario.simulation.addClient(server);

    Runnable stopTraffic = client.startTraffic(50, 50, 0);

    Runnable stopProducers =
        scenario.simulation.repeat(
            () -> SECOND / 50,
            () ->
                scenario
                    .simulation
                    .getServers()
                    .forEach(each -> addMarks(each.getProcess().getLog(), 40)));
    scenario.simulation.waitUntil(
        "the marks take a 16th of the budget",
        30 * SECOND,
        () -> log.getNewestRunBytes() > log.getBudgetBytes() / 16);
    stopTraffic.run();
    stopProducers.run();

    RetentionScenarioTest.publishUntilFull(scenario, server);
    scenario.runFor(SECOND);

    assertThat(log.getMergeSpaceBytes()).isLessThan(SEGMENT_BYTES);
    heal.run();
    scenario.finish();
    assertThat(log.getMergeSpaceBytes()).isGreaterThanOrEqualTo(log.getNewestRunBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 128})
  void sendsResumeEarlyInMergeOfTwoFullSides(int segmentCount) {
    Scenario scenario = createScenario(segmentCount);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> senders =
        List.of(scenario.getServer("site1-1"), scenario.getServer("site2-1"));
    Runnable heal = scenario.isolate(simulation.getSite(1));
    senders.forEach(server -> RetentionScenarioTest.publishUntilFull(scenario, server));
    long backlogCount = senders.getLast().getStatus().deliveredCount();
    long ownCount = senders.getFirst().getStatus().deliveredCount();
    scenario.network.setCapacity(
        senders.getFirst(), senders.getLast(), (long) segmentCount * SEGMENT_BYTES / 20);

    heal.run();
    long resumeMicros =
        simulation.waitUntil(
            "both sides accept sends",
            30 * SECOND,
            () -> senders.stream().allMatch(server -> server.getStatus().acceptingSends()));
    senders.forEach(server -> scenario.publishAndWait(simulation.addClient(server)));

    long mergedCount = senders.getFirst().getStatus().deliveredCount() - ownCount;
    long mergeMicros =
        resumeMicros + simulation.waitForOneView(simulation.getServers(), 30 * SECOND);
    System.out.printf(
        Locale.ROOT,
        "simulated: %d segments accept sends after %d ms and %d of %d messages; merged in %d ms%n",
        segmentCount,
        resumeMicros / MILLISECOND,
        mergedCount,
        backlogCount,
        mergeMicros / MILLISECOND);
    assertThat(mergedCount).isLessThan(backlogCount / 2);
    scenario.finish();
  }

  private static Scenario createScenario(int segmentCount) {
    Settings settings =
        Settings.createUniform(2, 2).limitBudget((long) segmentCount * SEGMENT_BYTES);
    settings.maxSegmentBytes = SEGMENT_BYTES;
    return new Scenario(settings);
  }

  private static void addMarks(Log log, int count) {
    for (int index = 0; index < count; index++) {
      log.setProducerMark(ProducerId.createControl(Ids.mix(log.getAppendedPosition(), index)), 1);
    }
  }
}
