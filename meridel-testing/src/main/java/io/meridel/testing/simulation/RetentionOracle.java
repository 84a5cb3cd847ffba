package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.FAIL;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks, all through a run that trims, the size of each disk and what the custodians still have.
 */
final class RetentionOracle {
  private static final long BUDGET_CHECK_INTERVAL_MICROS = 20 * MILLISECOND;
  private static final int SAMPLED_MESSAGE_COUNT = 8;

  private final Simulation simulation;
  private final Environment environment;

  /** For each server, the messages that all earlier servers had synced before it existed. */
  private final Map<SimulatedServer, Set<SentMessage>> earlierMessages = new HashMap<>();

  RetentionOracle(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
  }

  void start() {
    simulation.repeat(() -> BUDGET_CHECK_INTERVAL_MICROS, this::runChecks);
  }

  private void runChecks() {
    for (SimulatedServer server : simulation.getServers()) {
      if (!earlierMessages.containsKey(server)) {
        earlierMessages.put(
            server,
            earlierMessages.isEmpty() || !simulation.getSettings().changesRoster
                ? Set.of()
                : listSyncedMessages());
      }
      long usedBytes = server.getUsedBytes();
      // A power loss can bring back deleted files, which the next start deletes again.
      if (server.hasPower() && usedBytes > server.getBudgetBytes()) {
        FAIL.accept(
            new Violation(
                Promise.P9,
                server
                    + " has "
                    + usedBytes
                    + " bytes, more than its budget: "
                    + sumFileSizesByKind(server)));
      }
    }

    for (int count = 0;
        count < SAMPLED_MESSAGE_COUNT && !simulation.getClients().isEmpty();
        count++) {
      List<SentMessage> messages = environment.drawElement(simulation.getClients()).getMessages();
      if (!messages.isEmpty()) {
        checkCustody(environment.drawElement(messages));
      }
    }
  }

  /** P2: until every server has synced a message, each acknowledging server alone can supply it. */
  private void checkCustody(SentMessage message) {
    if (!message.isStored() || isSyncedAt(simulation.getServers(), message)) {
      return;
    }
    for (String name : message.storedOn) {
      SimulatedServer server = simulation.getServer(name);
      ServerProcess process = server.getProcess();
      if (process != null && !server.hasLostData()) {
        environment.counters().increment("custody checks");
        if (process.getLog().findBatch(message.stream, message.streamSequence) == null) {
          FAIL.accept(
              new Violation(
                  Promise.P2, name + " acknowledged " + message + " and freed it while unstable"));
        }
      }
    }
  }

  private Set<SentMessage> listSyncedMessages() {
    List<SimulatedServer> known =
        simulation.getServers().stream().filter(earlierMessages::containsKey).toList();
    return simulation.getClients().stream()
        .flatMap(client -> client.getMessages().stream())
        .filter(message -> message.isStored() && isSyncedAt(known, message))
        .collect(Collectors.toSet());
  }

  private boolean isSyncedAt(List<SimulatedServer> servers, SentMessage message) {
    return servers.stream()
        .allMatch(
            server ->
                server.getObservedDisk().hasSynced(message.producer, message.producerSequence)
                    || earlierMessages.getOrDefault(server, Set.of()).contains(message));
  }

  private static Map<String, Long> sumFileSizesByKind(SimulatedServer server) {
    Map<String, Long> sizes = new TreeMap<>();
    server
        .getObservedDisk()
        .listFiles()
        .forEach(
            (name, size) -> sizes.merge(name.replaceAll("[0-9a-f]{16}", "*"), size, Long::sum));
    return sizes;
  }
}
