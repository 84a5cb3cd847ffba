package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.NodeAssembly;
import io.meridel.core.node.ProtocolNode;
import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.MembershipFrame;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A server of a small site has restarted, and cannot get the one stream that all others follow. */
class FarBehindScenarioTest {
  private final Scenario scenario = new Scenario(new Settings(List.of(12, 2)));
  private final Simulation simulation = scenario.simulation;
  private final List<SimulatedServer> largeSite = simulation.getSite(1);
  private final SimulatedServer lateServer = scenario.getServer("site2-1");

  @Test
  void serversOfALargeSiteTakeTurnsToReport() {
    Runnable resume = restartFarBehind();
    AtomicInteger reportCount = new AtomicInteger();
    scenario.network.setArrivalObserver(
        (receiver, frame) -> {
          if (receiver.equals(lateServer) && frame instanceof MembershipFrame.Summary) {
            reportCount.incrementAndGet();
          }
        });

    scenario.runFor(SECOND);

    // All twelve are linked to it, and each would send 25 a second.
    assertThat(reportCount).hasValueBetween(1, 60);
    resume.run();
    scenario.finish();
  }

  @Test
  void itsDelayLengthensNoTimeoutOfOtherSites() {
    Runnable resume = restartFarBehind();
    long startMicros = simulation.getNowMicros();
    scenario.network.setPathDelay(
        (source, _) ->
            source.equals(lateServer) ? (simulation.getNowMicros() - startMicros) / 10 : 0);

    scenario.runFor(5 * SECOND);

    assertThat(largeSite)
        .allMatch(server -> getParts(server).links.getMaxRoundTrip() < 100 * MILLISECOND);
    scenario.network.setPathDelay((_, _) -> 0);
    resume.run();
    scenario.finish();
  }

  @Test
  void repeatedReportsVisitTheUndeliveredStreamsOnce() {
    Runnable resume = restartFarBehind();
    SimulatedServer writer = scenario.getServer("site2-2");
    for (int restart = 0; restart < 20; restart++) {
      writer.kill();
      writer.start();
      scenario.runFor(SECOND / 2);
      scenario.publishAndWait(simulation.addClient(writer));
    }
    scenario.runFor(SECOND);
    Frontier delivered = writer.getNode().getDelivered();
    NodeAssembly parts = getParts(lateServer);
    WorkCounter.enable();
    long startCount = WorkCounter.getVisitCount();
    parts.streams.expandUndelivered(delivered);
    long expansionCount = WorkCounter.getVisitCount() - startCount;
    parts.replicator.onDeliveredElsewhere(delivered);

    startCount = WorkCounter.getVisitCount();
    parts.replicator.onDeliveredElsewhere(delivered);
    assertThat(WorkCounter.getVisitCount() - startCount).isLessThan(expansionCount / 2);
    resume.run();
    scenario.finish();
  }

  /** Returns the action that lets the missing stream through. */
  private Runnable restartFarBehind() {
    lateServer.kill();
    SentMessage missing = scenario.publishAndWait(simulation.addClient(largeSite.getFirst()));
    long missingStream = missing.getToken().getStreamAt(0);
    scenario.startTraffic(scenario.getServer("site1-2"), 30, 1, 0);
    Runnable resume =
        scenario.network.dropFrames(
            (receiver, frame) ->
                receiver.equals(lateServer)
                    && frame instanceof ReplicationFrame.Transfer transfer
                    && transfer.stream() == missingStream);
    lateServer.start();
    scenario.runFor(4 * SECOND);
    return resume;
  }

  private static NodeAssembly getParts(SimulatedServer server) {
    return ((ProtocolNode) server.getNode()).getParts();
  }
}
