package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.ProtocolNode;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.Frontier;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Side streams of which a server that is no custodian has no space for any batch. */
class UnstoredHeldScenarioTest {
  @Test
  void heldBatchThatIsNotStoredIsNoLiveTraffic() {
    Scenario scenario = new Scenario(Settings.createUniform(1, 6).limitBudget(2 << 20));
    SimulatedServer server = scenario.getServer("site1-1");
    SimulatedClient bulk = scenario.simulation.addClient(server);
    bulk.includeToken(Frontier.of(12_345, 1));
    Runnable stopBulk = bulk.startTraffic(100, 1, 4000);
    scenario.runFor(5 * SECOND / 2);
    stopBulk.run();
    scenario.runFor(2 * SECOND);

    SimulatedClient light = scenario.simulation.addClient(server);
    light.includeToken(Frontier.of(67_890, 1));
    SentMessage held = scenario.publishAndWait(light);
    light.startTraffic(2, 1, 0);
    List<SimulatedClient> others = scenario.startTraffic(scenario.simulation.getServers(), 20);
    Scenario.Interval interval = scenario.runFor(10 * SECOND);
    scenario.runFor(SECOND);

    assertThat(scenario.simulation.getServers())
        .map(other -> ((ProtocolNode) other.getNode()).getParts().streams.get(held.stream))
        .anyMatch(stream -> stream.getReceived() == 0)
        .allMatch(StreamState::isSideStream);
    scenario.checkLatency(
        others, scenario.getSubscribers(scenario.simulation.getServers()), interval, 1000);
  }
}
