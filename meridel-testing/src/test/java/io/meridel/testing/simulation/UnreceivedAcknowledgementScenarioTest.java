package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.roster.Roster;
import io.meridel.wire.peer.ReplicationFrame;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All servers with a run's batch fail after its acknowledgement has reached the accepting one. */
class UnreceivedAcknowledgementScenarioTest {
  private final Scenario scenario = new Scenario(1, 5);
  private final List<SimulatedServer> servers =
      scenario.simulation.getServers().stream()
          .sorted(
              Comparator.comparingLong(
                  server -> Roster.computeSequencerOrder(server.getInfo().computeId())))
          .toList();
  private final List<SimulatedServer> failing = servers.subList(0, 3);
  private final List<SimulatedServer> pair = servers.subList(3, 5);

  @Test
  void anotherAppAtTheServerFollowsTheAcknowledgedMessage() {
    checkReleaseFollowsHold(SECOND * 2 / 5);
  }

  @Test
  void anotherAppAtALaggingServerFollowsTheAcknowledgedMessage() {
    checkReleaseFollowsHold(SECOND);
  }

  /** Only a durable delivery outlasts a power loss while the custodians are unreachable. */
  @Test
  void serverWithAStalledDiskAcknowledgesNothing() {
    scenario.runFor(SECOND);
    Runnable resumeDisk = pair.getFirst().stallDisk();
    SentMessage hold = scenario.simulation.addClient(pair.getFirst()).publish();
    scenario.waitForDelivery(hold, failing, 2 * SECOND);
    scenario.runFor(SECOND);
    assertThat(hold.isStored()).isFalse();
    resumeDisk.run();
    scenario.simulation.waitUntil("the hold is stored", SECOND, hold::isStored);
    scenario.finish();
  }

  private void checkReleaseFollowsHold(long lagMicros) {
    Runnable forwardBatches = dropBatchesToPair();
    SentMessage hold = scenario.simulation.addClient(pair.getFirst()).publish();
    killOthersAfter(lagMicros, forwardBatches);
    scenario.simulation.waitUntil("the hold is stored", 5 * SECOND, hold::isStored);

    SentMessage release = scenario.publishAndWait(scenario.simulation.addClient(pair.getFirst()));
    scenario.waitForDelivery(release, pair, 5 * SECOND);

    assertThat(scenario.getSubscribers(pair))
        .as("servers that have the release and lack the hold")
        .allMatch(subscriber -> scenario.hasReceived(subscriber, hold));
    failing.forEach(SimulatedServer::start);
    scenario.finish();
  }

  @Test
  void theServerPublishesFurtherControlRecords() {
    Runnable forwardBatches = dropBatchesToPair();
    scenario.simulation.addMember("earlier", pair.getFirst());
    killOthersAfter(SECOND, forwardBatches);

    scenario.simulation.addMember("crew", pair.getFirst());
    SimulatedMember observer = scenario.simulation.addMember("crew", pair.getLast());
    scenario.runFor(5 * SECOND);

    assertThat(observer.getVisibleMembers()).hasSize(2);
  }

  private Runnable dropBatchesToPair() {
    scenario.runFor(SECOND);
    return scenario.network.dropFrames(
        (receiver, frame) -> pair.contains(receiver) && frame instanceof ReplicationFrame.Transfer);
  }

  private void killOthersAfter(long delayMicros, Runnable forwardBatches) {
    scenario.runFor(delayMicros);
    failing.forEach(SimulatedServer::kill);
    scenario.runFor(SECOND / 10);
    forwardBatches.run();
    scenario.runFor(3 * SECOND);
  }
}
