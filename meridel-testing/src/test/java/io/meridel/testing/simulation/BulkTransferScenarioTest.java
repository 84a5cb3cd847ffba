package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.BatchLocation;
import io.meridel.storage.Disk;
import io.meridel.storage.LogInspector;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A receiver fails again and again while it writes bulk segments. The simulation's oracles check
 * that no subscriber misses or repeats a message, and that no server reports what it has not
 * synced.
 */
class BulkTransferScenarioTest {
  private static final int FAULT_COUNT = 4;

  enum Fault {
    KILL,
    POWER_LOSS,
    FLIPPED_BIT,
    DELETED_SEGMENT
  }

  @ParameterizedTest
  @EnumSource
  void faultsDuringTheTransferLoseAndRepeatNothing(Fault fault) {
    Settings settings = Settings.createUniform(2, 2);
    settings.maxSegmentBytes = 128 << 10;
    settings.bytesPerSecond = 1_000_000;
    settings.maxDiskLatencyMicros = 20 * MILLISECOND;
    Scenario scenario = new Scenario(settings);
    SimulatedServer receiver = scenario.getServer("site2-1");
    Runnable heal = scenario.isolate(scenario.simulation.getSite(1));
    SimulatedClient client = scenario.startTraffic(scenario.getServer("site1-1"), 200, 2, 2000);
    scenario.runFor(10 * SECOND);
    scenario.stopTraffic();
    heal.run();

    for (int count = 0; count < FAULT_COUNT; count++) {
      waitForBulkWrite(scenario, receiver);
      assertThat(receiver.getStatus().deliveredCount()).isLessThan(client.getMessages().size());
      injectFault(receiver, fault);
      receiver.start();
    }

    scenario.waitForDelivery(
        client.getMessages().getLast(), scenario.simulation.getServers(), 60 * SECOND);
    scenario.finish();
  }

  private static void waitForBulkWrite(Scenario scenario, SimulatedServer receiver) {
    long deliveredCount = receiver.getStatus().deliveredCount();
    long deadlineMicros = scenario.simulation.getNowMicros() + 30 * SECOND;
    while (receiver.getStatus().deliveredCount() < deliveredCount + 50
        || !receiver.getObservedDisk().hasTask(Disk.Queue.BACKLOG)) {
      assertThat(scenario.simulation.getNowMicros()).isLessThan(deadlineMicros);
      scenario.runFor(MILLISECOND);
    }
  }

  private static void injectFault(SimulatedServer receiver, Fault fault) {
    if (fault == Fault.KILL) {
      receiver.kill();
      return;
    }
    receiver.losePower();
    BatchLocation last = findLastBulkBatch(receiver);
    if (fault == Fault.FLIPPED_BIT) {
      receiver.flipBatchBit(last);
    } else if (fault == Fault.DELETED_SEGMENT) {
      receiver.markDataLost();
      receiver.getObservedDisk().delete(Ids.format(last.segment()) + ".segment");
    }
  }

  private static BatchLocation findLastBulkBatch(SimulatedServer server) {
    List<BatchLocation> batches = new ArrayList<>();
    LogInspector.inspect(
        server.getObservedDisk(),
        new LogInspector.Visitor() {
          @Override
          public void onBatch(BatchLocation location, BatchHeader header) {
            batches.add(location);
          }

          @Override
          public void onDamage(String description) {}
        });
    assertThat(batches.getLast().isInBulkSegment()).isTrue();
    return batches.getLast();
  }
}
