package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All servers start at once, and their links come up late and one by one. */
class ColdStartScenarioTest {
  @Test
  void slowConnectionsDoNotMakeEveryServerLead() {
    Simulation simulation = new Simulation(1, Settings.createUniform(3, 20));
    List<SimulatedServer> servers = simulation.getServers();
    for (int first = 0; first < servers.size(); first++) {
      for (int second = 0; second < first; second++) {
        simulation.schedule(
            simulation.getRandom().nextLong(SECOND, 2 * SECOND),
            simulation.getNetwork().cut(List.of(servers.get(first)), List.of(servers.get(second))));
      }
    }
    servers.forEach(SimulatedServer::start);
    long[] peakLeaderCount = {0};
    simulation.repeat(
        () -> 100 * MILLISECOND,
        () -> peakLeaderCount[0] = Math.max(peakLeaderCount[0], countLeaders(servers)));

    long micros = simulation.waitForOneView(servers, 20 * SECOND);

    long topologyBytes =
        simulation.getNetwork().getStatistics().getTotalsByType().get("Topology").byteCount;
    System.out.printf(
        "cold start: up to %d leaders, %d bytes of topologies, one view after %d ms%n",
        peakLeaderCount[0], topologyBytes, micros / MILLISECOND);
    assertThat(peakLeaderCount[0]).isLessThan(servers.size() / 2);
  }

  @Test
  @Tag("long")
  void serversThatWaitForTheFoundingOpenNoMoreLinks() {
    Simulation simulation = new Simulation(1, Settings.createUniform(4, 8));
    List<SimulatedServer> servers = simulation.getServers();
    servers.subList(1, servers.size()).forEach(SimulatedServer::start);
    simulation.runFor(10 * SECOND);
    long preconnectCount = countFrames(simulation, "Preconnect");

    simulation.runFor(10 * SECOND);

    assertThat(countFrames(simulation, "Preconnect")).isEqualTo(preconnectCount);
    servers.getFirst().start();
    simulation.waitForOneView(servers, 10 * SECOND);
    simulation.runFor(2 * SECOND);
    assertThat(servers).allMatch(server -> server.getStatus().ready());
  }

  private static long countFrames(Simulation simulation, String type) {
    return simulation.getNetwork().getStatistics().getTotalsByType().get(type).frameCount;
  }

  private static long countLeaders(List<SimulatedServer> servers) {
    return servers.stream()
        .filter(server -> server.isRunning() && server.getStatus().roles().contains("leader"))
        .count();
  }
}
