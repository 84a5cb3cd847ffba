package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.node.ProtocolNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A cluster with a retained state, whose disks are replaced. */
abstract class DiskRemovalScenarioFixture {
  Scenario scenario;
  Simulation simulation;
  RetainedOracle oracle;

  void start(Settings settings) {
    settings.changesRoster = true;
    scenario = new Scenario(settings.limitBudget(2 << 20));
    simulation = scenario.simulation;
    oracle = new RetainedOracle(simulation);
  }

  Map<String, List<SentMessage>> finish() {
    scenario.finish();
    return oracle.checkFinalStates();
  }

  /** The final checks expect each server to have synced each message, which these have adopted. */
  Map<String, List<SentMessage>> finishWithAddedServers() {
    long messageCount =
        simulation.getClients().stream().mapToLong(SimulatedClient::getUnrefusedCount).sum();
    simulation.waitUntil(
        "all messages are delivered",
        30 * SECOND,
        () ->
            simulation.getServers().stream()
                .allMatch(server -> server.getStatus().deliveredCount() == messageCount));
    return oracle.checkFinalStates();
  }

  List<SentMessage> publishValues(SimulatedServer server, int count, int payloadBytes) {
    AtomicInteger index = new AtomicInteger();
    simulation.getSettings().messageDecorator =
        message -> message.retainedSubject = "track/" + index.getAndIncrement();
    SimulatedClient client = simulation.addClient(server);
    List<SentMessage> values =
        IntStream.range(0, count)
            .mapToObj(_ -> client.publish(1, payloadBytes).getFirst())
            .toList();
    simulation.getSettings().messageDecorator = _ -> {};
    simulation.waitUntil("the values are stored", 10 * SECOND, values.getLast()::isStored);
    return values;
  }

  void trimLogs() {
    RetentionScenarioTest.publishBudgets(
        scenario, simulation.getServers().subList(0, 1), 2, 2 * SECOND);
    scenario.runFor(3 * SECOND);
    assertThat(simulation.getServers())
        .noneMatch(server -> server.getStatus().log().historyStartsAfter().isEmpty());
  }

  static Baselines getBaselines(SimulatedServer server) {
    return ((ProtocolNode) server.getNode()).getParts().retention.baselines;
  }

  static void replaceDisk(SimulatedServer server) {
    server.wipeDisk();
    server.start();
  }

  void waitUntilNextDiskMayGo(List<SimulatedServer> servers) {
    simulation.waitUntil(
        "the next disk may be replaced",
        90 * SECOND,
        () ->
            servers.stream()
                .map(SimulatedServer::getStatus)
                .allMatch(
                    status ->
                        status.ready()
                            && status.log().custodyAudited()
                            && status.log().underReplicatedBytes() == 0));
  }
}
