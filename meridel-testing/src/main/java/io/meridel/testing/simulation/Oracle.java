package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.CHECKS;
import static io.meridel.testing.simulation.Environment.FAIL;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.Publisher;
import io.meridel.protocol.Subscription;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The checks that no client could make, because they compare a claim with all disks and nodes. */
final class Oracle {
  private final Environment environment;
  private final Map<String, SimulatedServer> serversByName;

  /** For each client, the acknowledged messages that no server has reported stable yet. */
  private final Map<Integer, ArrayDeque<SentMessage>> unstableMessages = new TreeMap<>();

  private final Map<SimulatedServer, Frontier> deliveredAtCrash = new HashMap<>();
  private final Map<SimulatedServer, Long> deliveredCounts = new HashMap<>();
  private final Map<Long, List<String>> membersByView = new HashMap<>();
  private final Map<Long, Map<String, Transition>> transitionsByView = new HashMap<>();

  private record Transition(long previousViewId, List<String> members) {}

  private final Map<String, Long> lostCountsByServer = new HashMap<>();
  private final RosterOracle rosterOracle;

  Oracle(
      Environment environment,
      Map<String, SimulatedServer> serversByName,
      RosterOracle rosterOracle) {
    this.rosterOracle = rosterOracle;
    this.environment = environment;
    this.serversByName = serversByName;
  }

  /** P1, at the moment at which a node emits the acknowledgement. */
  void checkAcknowledgement(Publisher.Stored stored) {
    for (long sequence = stored.firstSequence();
        sequence < stored.firstSequence() + stored.count();
        sequence++) {
      List<String> syncedOn = new ArrayList<>(2);
      for (String name : stored.storedOn()) {
        if (hasSynced(name, stored.run().producer(), sequence)) {
          syncedOn.add(name);
        }
      }
      CHECKS.checkTwoCopies(
          "sequence " + sequence + " with storedOn " + stored.storedOn(), syncedOn);
    }
  }

  void recordStored(SentMessage message) {
    unstableMessages.computeIfAbsent(message.client, client -> new ArrayDeque<>()).add(message);
  }

  /**
   * P8, whenever a node's stable frontier advances. A true report stays true, so once is enough.
   */
  void checkStabilityReport(Node reporter) {
    environment.counters().increment("stability reports");
    for (ArrayDeque<SentMessage> messages : unstableMessages.values()) {
      while (!messages.isEmpty() && reporter.isStable(messages.element().getToken())) {
        SentMessage message = messages.remove();
        List<String> required = rosterOracle.listRequired(message);
        List<String> exempt =
            required.stream()
                .filter(
                    name ->
                        rosterOracle.hasPassedOver(name, message)
                            && reporter.coversLostMessage(message.getToken()))
                .toList();
        exempt.forEach(name -> lostCountsByServer.merge(name, 1L, Long::sum));
        required.removeAll(exempt);
        CHECKS.checkStability(
            message.toString(),
            required,
            name ->
                hasSynced(name, message.producer, message.producerSequence)
                    && mayHaveDelivered(name, message.getToken())
                    && (getServer(name).hasLostData()
                        || rosterOracle.mayHaveLogged(name, message)));
      }
    }
  }

  RosterOracle getRosterOracle() {
    return rosterOracle;
  }

  boolean areAllMessagesStable() {
    return unstableMessages.values().stream().allMatch(ArrayDeque::isEmpty);
  }

  void recordCrash(SimulatedServer server) {
    deliveredAtCrash.put(server, server.getNode().getDelivered());
    checkStatus(server);
  }

  /** P4: recovery alone, before any peer is heard, restores all that the server had delivered. */
  void checkRecovery(SimulatedServer server) {
    Frontier before = deliveredAtCrash.get(server);
    if (server.hasLostData()) {
      deliveredCounts.remove(server);
    } else if (before != null) {
      environment.counters().increment("recoveries");
      if (!server.getNode().hasDelivered(before)) {
        FAIL.accept(
            new Violation(
                Promise.P4,
                server
                    + " had delivered "
                    + before
                    + " but recovered "
                    + server.getNode().getDelivered()));
      }
      checkStatus(server);
    }
  }

  /** P4 and P8 on the counts of a running server's status, which it returns. */
  NodeStatus checkStatus(SimulatedServer server) {
    NodeStatus status = server.getStatus();
    Long earlierCount = deliveredCounts.put(server, status.deliveredCount());
    CHECKS.checkNoRewind(
        server.getName(), earlierCount == null ? 0 : earlierCount, status.deliveredCount());
    long syncedCount = server.getObservedDisk().getSyncedMessageCount();
    if (status.deliveredCount() > syncedCount) {
      FAIL.accept(
          new Violation(
              Promise.P4,
              server
                  + " counts "
                  + status.deliveredCount()
                  + " delivered messages but has synced "
                  + syncedCount));
    }
    CHECKS.checkStability(
        "each of " + status.stableCount() + " messages in the status of " + server,
        rosterOracle.listConfigured(),
        name ->
            getServer(name).getObservedDisk().getSyncedMessageCount()
                    + lostCountsByServer.getOrDefault(name, 0L)
                >= status.stableCount());
    return status;
  }

  /** Checks that a view id names the same members wherever it is shown. */
  void checkView(long viewId, List<String> members) {
    List<String> known = membersByView.putIfAbsent(viewId, members);
    if (known == null) {
      environment.counters().increment("views shown");
    }
    Environment.require(
        known == null || known.equals(members),
        () -> "view " + Ids.format(viewId) + " has the members " + known + " and also " + members);
  }

  /**
   * Two servers that install a view are in each other's transitional set exactly if they come from
   * one view.
   */
  void checkTransition(String server, long previousViewId, Subscription.ViewChange transitional) {
    Map<String, Transition> transitions =
        transitionsByView.computeIfAbsent(transitional.viewId(), viewId -> new TreeMap<>());
    Transition own = new Transition(previousViewId, transitional.members());
    transitions.forEach(
        (otherServer, other) -> {
          boolean consistent =
              other.previousViewId() == previousViewId
                  ? other.members().equals(own.members())
                  : Collections.disjoint(other.members(), own.members());
          if (!consistent) {
            FAIL.accept(
                new Violation(
                    Promise.P12,
                    "%s enters view %s by %s, and %s by %s"
                        .formatted(
                            server, Ids.format(transitional.viewId()), own, otherServer, other)));
          }
        });
    if (transitions.put(server, own) == null && own.members().size() > 1) {
      environment.counters().increment("transitions with other servers");
    }
  }

  private boolean hasSynced(String name, ProducerId producer, long sequence) {
    return getServer(name).getObservedDisk().hasSynced(producer, sequence);
  }

  private boolean mayHaveDelivered(String name, Frontier token) {
    SimulatedServer server = getServer(name);
    return !server.isRunning() || server.hasLostData() || server.getNode().hasDelivered(token);
  }

  private SimulatedServer getServer(String name) {
    SimulatedServer server = serversByName.get(name);
    // A server shows the id of one that it has neither met nor learned of from the log.
    return server != null
        ? server
        : serversByName.values().stream()
            .filter(other -> Ids.format(other.getInfo().computeId()).equals(name))
            .findFirst()
            .orElseThrow(() -> new AssertionError("no server is named " + name));
  }
}
