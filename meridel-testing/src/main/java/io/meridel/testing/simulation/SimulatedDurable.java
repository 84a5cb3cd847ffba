package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.core.Node;
import io.meridel.core.Subscription;
import io.meridel.core.admin.AdminException;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An app with a durable subscription, which moves between servers. At each attachment its cursor
 * must cover what that server has confirmed, and nothing that the app has not acknowledged.
 */
final class SimulatedDurable {
  private static final DurableSubscriptions.Caller CALLER =
      new DurableSubscriptions.Caller("app", false);

  private final Simulation simulation;
  private final String name;
  private final Map<SimulatedServer, Frontier> confirmedByServer = new HashMap<>();
  private final Map<SimulatedServer, Integer> dataLossCounts = new HashMap<>();
  private final Map<SimulatedServer, ServerProcess> visitedProcesses = new HashMap<>();
  private Frontier acknowledged = Frontier.EMPTY;

  SimulatedDurable(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
  }

  /** Attaches at {@code server}, and acknowledges all that it has delivered. */
  void visit(SimulatedServer server) {
    ServerProcess process = server.getProcess();
    if (process == null) {
      return;
    }
    process.execute(
        () -> {
          Node node = process.getNode();
          forgetLostCopy(server, process);
          Frontier confirmed = confirmedByServer.getOrDefault(server, Frontier.EMPTY);
          if (listHolders(server).isEmpty()) {
            // A server that has not heard of the subscription creates it at its history floor.
            Subscription earliest = node.openSubscription(new Subscription.Start.Earliest(), false);
            acknowledged = acknowledged.join(earliest.getCursor());
            earliest.close();
          }
          getSubscriptions(server)
              .attach(
                  name,
                  CALLER,
                  new Subscription.Start.Earliest(),
                  new DurableSubscriptions.Attachment() {
                    @Override
                    public void onAttached(Subscription.Start start) {
                      Frontier cursor = ((Subscription.Start.After) start).cursor();
                      process.execute(
                          () -> {
                            checkCovered(node, confirmed, cursor, "rewinds");
                            checkCovered(node, cursor, acknowledged, "skips messages");
                            acknowledge(server, node.getDelivered());
                          });
                    }

                    @Override
                    public void onEnded(AdminException cause) {
                      simulation.getCounters().increment("durable attachments ended");
                    }
                  });
        });
  }

  /** Deletes the subscription at one server, and checks that no copy is left anywhere. */
  void deleteEverywhere() {
    List<SimulatedServer> servers = simulation.getServers();
    simulation.waitUntil(
        "all servers list the same copies of " + name,
        30 * SECOND,
        () -> servers.stream().map(this::listHolders).distinct().count() == 1);
    SimulatedServer server = simulation.getEnvironment().drawElement(servers);
    if (!listHolders(server).isEmpty()) {
      Objects.requireNonNull(server.getProcess())
          .execute(() -> getSubscriptions(server).delete(name, CALLER, () -> {}));
    }
    simulation.waitUntil(
        "no server lists a copy of " + name,
        30 * SECOND,
        () -> servers.stream().allMatch(other -> listHolders(other).isEmpty()));
  }

  /** Damage to the disk takes effect on the cursor at the server's next start. */
  private void forgetLostCopy(SimulatedServer server, ServerProcess process) {
    if (!process.equals(visitedProcesses.put(server, process))
        && dataLossCounts.getOrDefault(server, 0) < server.getDataLossCount()) {
      dataLossCounts.put(server, server.getDataLossCount());
      confirmedByServer.remove(server);
    }
  }

  private void acknowledge(SimulatedServer server, Frontier cursor) {
    acknowledged = acknowledged.join(cursor);
    getSubscriptions(server)
        .acknowledge(
            name,
            CALLER,
            cursor,
            () -> {
              simulation.getCounters().increment("durable cursors confirmed");
              confirmedByServer.merge(server, cursor, Frontier::join);
            });
  }

  private void checkCovered(Node node, Frontier lower, Frontier upper, String failure) {
    CausalOrder order = node.compareTokens(lower, upper);
    if (order == CausalOrder.AFTER || order == CausalOrder.CONCURRENT) {
      Environment.FAIL.accept(
          new Violation(
              Promise.P4,
              "durable subscription "
                  + name
                  + " "
                  + failure
                  + ": "
                  + upper
                  + " does not cover "
                  + lower));
    }
  }

  private List<String> listHolders(SimulatedServer server) {
    return getSubscriptions(server).listCopies().stream()
        .filter(copy -> copy.name().equals(name))
        .map(DurableSubscriptions.Listing::server)
        .toList();
  }

  private static DurableSubscriptions getSubscriptions(SimulatedServer server) {
    return server.getNode().getAdministration().durableSubscriptions;
  }
}
