package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.peer.ReplicationFrame;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Servers keep their links but receive no batches, so they fall behind. */
class LaggingServerScenarioTest {
  private final Scenario scenario = new Scenario(2, 4);
  private final Simulation simulation = scenario.simulation;
  private final List<SimulatedServer> site = simulation.getSite(1);

  @Test
  void followerLeavesTheViewAndNeverLeads() {
    scenario.startTraffic(simulation.getSite(2), 10);
    scenario.runFor(SECOND);
    List<SimulatedServer> leaders = listLeaders();
    SimulatedServer follower =
        site.stream()
            .filter(
                server ->
                    !leaders.contains(server) && !server.getStatus().roles().contains("gateway"))
            .findFirst()
            .orElseThrow();
    simulation.repeat(() -> 20 * MILLISECOND, () -> assertThat(listLeaders()).isEqualTo(leaders));

    Runnable resume = dropBatches(follower);
    simulation.waitForOneView(simulation.getServersExcept(List.of(follower)), 6 * SECOND);
    simulation.waitForOneView(List.of(follower), 2 * SECOND);

    scenario.runFor(2 * SECOND);
    assertThat(leaders.getFirst().getStatus().stabilityBlockers())
        .containsExactly(follower.getName());
    resume.run();
    scenario.finish();
  }

  @Test
  void leaderHandsOverBeforeItsSiteLeavesTheView() {
    SimulatedServer leader = listLeaders().getFirst();
    List<SimulatedServer> others = simulation.getServersExcept(List.of(leader));
    simulation.repeat(
        () -> 20 * MILLISECOND,
        () ->
            assertThat(others)
                .allMatch(server -> server.getStatus().view().members().size() >= others.size()));
    scenario.startTraffic(simulation.getSite(2), 10);

    Runnable resume = dropBatches(leader);
    simulation.waitForOneView(others, 6 * SECOND);

    assertThat(listLeaders()).hasSize(1).doesNotContain(leader);
    resume.run();
    scenario.finish();
  }

  @Test
  void reconnectedHalvesOfASiteKeepTheirViewsUntilTheyAreInSync() {
    List<SimulatedServer> half = site.subList(0, 2);
    List<SimulatedServer> rest = simulation.getServersExcept(half);
    Runnable heal = scenario.isolate(half);
    scenario.startTraffic(simulation.getServers(), 10);
    scenario.runFor(4 * SECOND);
    Set<Long> halfIds =
        half.stream().map(server -> server.getInfo().computeId()).collect(Collectors.toSet());
    Runnable resume =
        scenario.network.dropFrames(
            (receiver, frame) ->
                frame instanceof ReplicationFrame.Transfer transfer
                    && half.contains(receiver)
                        != halfIds.contains(transfer.batch().header().sequencer()));

    heal.run();
    scenario.runFor(6 * SECOND);

    assertThat(FinalChecks.findViewDisagreement(half)).isNull();
    assertThat(FinalChecks.findViewDisagreement(rest)).isNull();
    resume.run();
    scenario.finish();
    assertThat(listLeaders()).hasSize(1);
  }

  private Runnable dropBatches(SimulatedServer server) {
    return scenario.network.dropFrames(
        (receiver, frame) -> receiver.equals(server) && frame instanceof ReplicationFrame.Transfer);
  }

  private List<SimulatedServer> listLeaders() {
    return site.stream().filter(server -> server.getStatus().roles().contains("leader")).toList();
  }
}
