package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.core.node.Node;
import io.meridel.protocol.Subscription;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.storage.Log;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An app with a durable subscription, which moves between servers. At each attachment its cursor
 * must cover what that server has confirmed, and nothing that the app has not acknowledged. The
 * server must still have the history after it.
 */
final class SimulatedDurable {
  static final DurableSubscriptions.Caller CALLER =
      new DurableSubscriptions.Caller("app", false, true, 0);

  /** A confirmed cursor, with the disk and the journal record that have it. */
  private record Confirmation(Frontier cursor, int diskReplacementCount, String record) {}

  private final Simulation simulation;
  private final String name;
  private final Map<SimulatedServer, List<Confirmation>> confirmationsByServer = new HashMap<>();
  private final Map<SimulatedServer, String> lastRecordByServer = new HashMap<>();
  private Frontier acknowledged = Frontier.EMPTY;

  /** An attachment takes a round trip, and a newer one at the same process would end it. */
  private @Nullable ServerProcess attachingProcess;

  SimulatedDurable(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
  }

  /** Attaches at {@code server}, and acknowledges all that it has delivered. */
  void visit(SimulatedServer server) {
    ServerProcess process = server.getProcess();
    if (process == null || process.equals(attachingProcess)) {
      return;
    }
    process.execute(
        () -> {
          Node node = process.getNode();
          Frontier confirmed = computeConfirmed(server);
          if (!confirmed.isEmpty() && !server.hasLostHistory()) {
            checkCovered(node, readFloor(node), acknowledged, "is trimmed");
          }
          if (confirmed.isEmpty() && listHolders(server).isEmpty() && mayHaveTrimmed(server)) {
            // A server that has not heard of the subscription creates it at its history floor.
            acknowledged = acknowledged.join(readFloor(node));
          }
          tryRequest(server, () -> attach(server, process, confirmed));
        });
  }

  private void attach(SimulatedServer server, ServerProcess process, Frontier confirmed) {
    Node node = process.getNode();
    Subscription.Start start = new Subscription.Start.After(readFloor(node));
    AtomicReference<DurableIdentity> identity = new AtomicReference<>();
    identity.set(
        getSubscriptions(server)
            .attach(
                name,
                CALLER,
                new DurableSubscriptions.Request(start, List.of("#"), true),
                new DurableSubscriptions.Attachment() {
                  @Override
                  public void onAttached(Frontier cursor, boolean afterGap) {
                    attachingProcess = null;
                    process.execute(
                        () -> {
                          checkCovered(node, confirmed, cursor, "rewinds");
                          checkCovered(node, cursor, acknowledged, "skips messages");
                          acknowledge(
                              server, Objects.requireNonNull(identity.get()), node.getDelivered());
                        });
                  }

                  @Override
                  public void onEnded(AdminException cause) {
                    attachingProcess = null;
                    simulation.getCounters().increment("durable attachments ended");
                  }
                })
            .identity());
    attachingProcess = process;
  }

  /** Returns false if {@code server} is unavailable, which it may be only while it catches up. */
  private boolean tryRequest(SimulatedServer server, Runnable request) {
    try {
      request.run();
      return true;
    } catch (AdminException refusal) {
      boolean catchingUp =
          !server.getStatus().ready() || getSubscriptions(server).isCatchingUpAfterPause();
      if (refusal.getCode() != ErrorCode.UNAVAILABLE || !catchingUp) {
        throw refusal;
      }
      simulation.getCounters().increment("durable requests refused");
      return false;
    }
  }

  /** Deletes the subscription at one server, and checks that no copy is left anywhere. */
  void deleteEverywhere() {
    List<SimulatedServer> servers = simulation.getServers();
    simulation.waitUntil(
        "all servers list the same copies of " + name,
        30 * SECOND,
        () -> servers.stream().map(this::listHolders).distinct().count() == 1);
    simulation.waitUntil(
        "no server refuses durable requests for an earlier pause",
        30 * SECOND,
        () ->
            servers.stream().noneMatch(other -> getSubscriptions(other).isCatchingUpAfterPause()));
    SimulatedServer server = simulation.getEnvironment().drawElement(servers);
    AtomicBoolean deleted = new AtomicBoolean(listHolders(server).isEmpty());
    Runnable request = () -> getSubscriptions(server).delete(name, CALLER, () -> {});
    simulation.waitUntil(
        server + " deletes " + name,
        30 * SECOND,
        () -> {
          Objects.requireNonNull(server.getProcess())
              .execute(() -> deleted.set(deleted.get() || tryRequest(server, request)));
          return deleted.get();
        });
    simulation.waitUntil(
        "no server lists a copy of " + name,
        30 * SECOND,
        () -> servers.stream().allMatch(other -> listHolders(other).isEmpty()));
  }

  /** Leaves out the cursors whose disk was replaced, or whose own record was destroyed. */
  private Frontier computeConfirmed(SimulatedServer server) {
    for (Confirmation confirmation :
        confirmationsByServer.getOrDefault(server, List.of()).reversed()) {
      if (confirmation.diskReplacementCount() == server.getDiskReplacementCount()
          && !server.isDestroyedOnDisk(confirmation.record())) {
        return confirmation.cursor();
      }
    }
    return Frontier.EMPTY;
  }

  /** Only lost data or a log that has been nearly full justifies a history floor. */
  private boolean mayHaveTrimmed(SimulatedServer server) {
    return server.hasLostData() || server.getUsedBytes() > simulation.getSettings().budgetBytes / 3;
  }

  private static Frontier readFloor(Node node) {
    Subscription earliest = node.openSubscription(new Subscription.Start.Earliest(), false);
    Frontier floor = earliest.getCursor();
    earliest.close();
    return floor;
  }

  private void acknowledge(SimulatedServer server, DurableIdentity identity, Frontier cursor) {
    acknowledged = acknowledged.join(cursor);
    Log log = Objects.requireNonNull(server.getProcess()).getLog();
    long previousEnd = log.getJournalEnd();
    AtomicReference<Confirmation> confirmation = new AtomicReference<>();
    getSubscriptions(server)
        .acknowledge(
            name,
            CALLER,
            new DurableSubscriptions.Target(
                identity, DurableSubscriptions.hashFilters(List.of("#")), Frontier.EMPTY),
            cursor,
            () -> {
              simulation.getCounters().increment("durable cursors confirmed");
              confirmationsByServer
                  .computeIfAbsent(server, _ -> new ArrayList<>())
                  .add(Objects.requireNonNull(confirmation.get()));
            });
    // A repeated cursor relies on the previous record.
    if (log.getJournalEnd() > previousEnd) {
      lastRecordByServer.put(
          server,
          new String(
              Objects.requireNonNull(log.readJournal(log.getJournalEnd() - 1)),
              StandardCharsets.ISO_8859_1));
    }
    confirmation.set(
        new Confirmation(
            cursor, server.getDiskReplacementCount(), lastRecordByServer.getOrDefault(server, "")));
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
        .filter(listing -> listing.copy().name().equals(name))
        .map(DurableSubscriptions.Listing::server)
        .sorted()
        .toList();
  }

  private static DurableSubscriptions getSubscriptions(SimulatedServer server) {
    return server.getNode().getAdministration().durableSubscriptions;
  }
}
