package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BatchRateScenarioTest {
  @Test
  void batchRateAtAServerDoesNotGrowWithTheNumberOfPublishingSites() {
    Scenario scenario = new Scenario(6, 2);
    List<SimulatedServer> servers = scenario.simulation.getServers();
    List<SimulatedClient> clients = scenario.startTraffic(servers, 200);
    scenario.runFor(SECOND);
    AtomicLong batchCount = new AtomicLong();
    scenario.network.dropFrames(
        (receiver, frame) -> {
          if (receiver.equals(servers.getFirst()) && frame instanceof ReplicationFrame.Transfer) {
            batchCount.incrementAndGet();
          }
          return false;
        });
    Scenario.Interval interval = scenario.runFor(SECOND);
    assertThat(batchCount.get()).isBetween(100L, 500L);
    scenario.finish();
    scenario.checkLatency(clients, scenario.getSubscribers(servers), interval, 250);
  }
}
