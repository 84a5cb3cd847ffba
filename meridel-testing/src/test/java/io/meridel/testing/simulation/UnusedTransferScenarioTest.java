package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Batches that a server receives and cannot use. */
class UnusedTransferScenarioTest {
  /** A missed ping makes a gateway prefer another server of the stream's site for a moment. */
  @Test
  void shortPausesOfParentsRepeatNoBatchesOnFullLink() {
    int batchCount = 7;
    int payloadBytes = 200_000;
    Settings settings = new Settings(List.of(4, 2));
    settings.bytesPerSecond = 500_000;
    settings.streamPerServer = true;
    Scenario scenario = new Scenario(settings);
    Simulation simulation = scenario.simulation;
    List<SimulatedServer> sources = simulation.getSite(1);
    scenario.startTraffic(sources, 5);
    SimulatedClient client = simulation.addClient(sources.getFirst());
    scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    for (int index = 0; index < batchCount; index++) {
      client.publish(1, payloadBytes);
      scenario.runFor(50 * MILLISECOND);
    }
    AtomicInteger pauseCount = new AtomicInteger();
    Runnable stopPauses =
        simulation.repeat(
            () -> 250 * MILLISECOND,
            () -> {
              SimulatedServer server = sources.get(pauseCount.getAndIncrement() % sources.size());
              simulation.schedule(220 * MILLISECOND, server.pause());
            });
    scenario.runFor(3 * SECOND);
    stopPauses.run();
    scenario.finish();

    assertThat(
            scenario.network.getTransmittedBytes(sources.getFirst(), scenario.getServer("site2-1")))
        .isLessThan(5L * batchCount * payloadBytes / 4);
  }

  @Test
  void batchBehindVanishedPredecessorIsReleasedWithItsBacklog() {
    Settings settings = Settings.createUniform(1, 2);
    settings.cacheBytes = 0;
    settings.streamPerServer = true;
    Scenario scenario = new Scenario(settings);
    SimulatedServer sequencer = scenario.getServer("site1-1");
    SimulatedServer receiver = scenario.getServer("site1-2");
    SimulatedClient client = scenario.simulation.addClient(sequencer);
    SentMessage stored = scenario.publishAndWait(client);
    scenario.runFor(SECOND);
    scenario.network.dropFrames(
        (_, frame) ->
            frame instanceof ReplicationFrame.Transfer transfer
                && transfer.stream() == stored.stream
                && transfer.batch().header().firstSequence() == stored.streamSequence + 1);
    Runnable restoreDisk = sequencer.slowDisk(SECOND);
    for (int index = 0; index < 2; index++) {
      client.publish();
      scenario.runFor(20 * MILLISECOND);
    }
    sequencer.wipeDisk();
    restoreDisk.run();
    sequencer.start();
    scenario.runFor(2 * SECOND);
    assertThat(receiver.countLiveBytes()).isNotEmpty();

    scenario.runFor(5 * SECOND);

    assertThat(receiver.getStatus().sites()).allMatch(site -> site.backlogCount() == 0);
    assertThat(receiver.countLiveBytes()).isEmpty();
    scenario.finish();
  }
}
