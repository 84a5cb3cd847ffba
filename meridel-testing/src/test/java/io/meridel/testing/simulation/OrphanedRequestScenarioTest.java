package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A forwarded request can outlive the process that sent it, or a lost {@code Cancel}. */
class OrphanedRequestScenarioTest {
  private static final long ORPHANED_REQUEST_ID = 77;

  @Test
  void orphanedRequestDoesNotPostponeTheRetryOfALostBatch() {
    Scenario scenario = new Scenario(2, 2);
    SimulatedServer origin = scenario.getServer("site1-1");
    SimulatedServer forwarder = scenario.getServer("site2-1");
    SimulatedServer requester = scenario.getServer("site2-2");
    SimulatedClient client = scenario.startTraffic(origin, 20, 1, 0);
    scenario.runFor(SECOND);
    requester.kill();
    scenario.runFor(2 * SECOND);
    SentMessage lost = scenario.publishAndWait(client);
    scenario.runFor(2 * SECOND);
    AtomicBoolean dropped = new AtomicBoolean();
    scenario.network.dropFrames(
        (receiver, frame) ->
            receiver.equals(requester)
                && frame instanceof ReplicationFrame.Transfer transfer
                && transfer.batch().header().stream() == lost.stream
                && transfer.batch().header().computeLastSequence() >= lost.streamSequence
                && !dropped.getAndSet(true));
    requester.start();
    scenario.runFor(SECOND / 2);
    assertThat(dropped).isTrue();

    Scenario.injectFrame(
        requester,
        forwarder,
        new ReplicationFrame.Fetch(
            lost.stream,
            ORPHANED_REQUEST_ID,
            scenario.publishAndWait(client).streamSequence,
            1 << 20,
            requester.getInfo().computeId(),
            origin.getInfo().computeId()));

    scenario.waitForDelivery(lost, List.of(requester), 5 * SECOND);
  }
}
