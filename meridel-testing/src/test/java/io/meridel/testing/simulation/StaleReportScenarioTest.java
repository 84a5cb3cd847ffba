package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.NodeStatus;
import io.meridel.wire.Ids;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relay's report of batches that its upstream server has since lost does not hold for ever. */
class StaleReportScenarioTest {
  private static final long LOST_MESSAGE_COUNT = 17;

  private final Scenario scenario = new Scenario(2, 2);

  @Test
  void backlogThatOnlyRelayReportedIsForgotten() {
    SimulatedServer origin = scenario.getServer("site1-1");
    SentMessage message = scenario.publishAndWait(scenario.simulation.addClient(origin));
    scenario.runFor(2 * SECOND);
    // A real inventory has another id than the injected one, and would withdraw its report.
    scenario.network.dropFrames((_, frame) -> frame instanceof ReplicationFrame.Inventory);
    var progress =
        new ReplicationFrame.StreamProgress(
            message.stream,
            Ids.NONE,
            message.streamSequence,
            message.streamSequence,
            origin.getInfo().computeId(),
            message.streamSequence + LOST_MESSAGE_COUNT);
    var inventory = new ReplicationFrame.Inventory(1, 0, 0, List.of(progress));
    List<SimulatedServer> site = scenario.simulation.getSite(2);

    Scenario.injectFrame(site.getFirst(), site.getLast(), inventory);
    Scenario.injectFrame(site.getLast(), site.getFirst(), inventory);
    scenario.runFor(SECOND);

    for (SimulatedServer server : site) {
      assertThat(server.getStatus().sites())
          .extracting(NodeStatus.SiteStatus::backlogCount)
          .contains(LOST_MESSAGE_COUNT);
    }
    scenario.finish();
  }
}
