package io.meridel.testing.simulation;

import static io.meridel.testing.simulation.Environment.CHECKS;
import static io.meridel.testing.simulation.Environment.require;
import static io.meridel.testing.simulation.EventQueue.MILLISECOND;
import static io.meridel.testing.simulation.EventQueue.SECOND;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.Promise;
import io.meridel.checker.Violation;
import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.services.group.Groups;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The quiet phase that ends every run, and the checks of the state that it converges to. */
final class FinalChecks {
  private static final long CONVERGENCE_TIMEOUT_MICROS = 30 * SECOND;
  private static final long POLL_INTERVAL_MICROS = 100 * MILLISECOND;
  private static final int MAX_REPLAYED_SERVERS = 16;
  private static final int COMPARED_PAIR_COUNT = 40;

  private final Simulation simulation;
  private final Environment environment;
  private final List<SimulatedServer> servers;

  FinalChecks(Simulation simulation) {
    this.simulation = simulation;
    this.environment = simulation.getEnvironment();
    this.servers =
        simulation.getServers().stream().filter(server -> !server.isDestroyed()).toList();
  }

  /** Returns why {@code group} is not exactly one view, or null if it is. */
  static @Nullable String findViewDisagreement(List<SimulatedServer> group) {
    List<String> names = group.stream().map(SimulatedServer::getName).sorted().toList();
    NodeStatus.ViewStatus first = group.getFirst().getStatus().view();
    if (!first.members().equals(names)) {
      return group.getFirst() + " is in " + first;
    }
    for (SimulatedServer server : group) {
      NodeStatus.ViewStatus view = server.getStatus().view();
      if (!view.equals(first)) {
        return server + " is in " + view + " and " + group.getFirst() + " in " + first;
      }
    }
    return null;
  }

  long run() {
    environment.trace().record(Trace.Level.FAULTS, "", () -> "* the quiet phase begins");
    long elapsedMicros = waitForConvergence();
    replayLogs();
    CHECKS.checkFinalRecord(mergeHistories());
    checkTokens();
    servers.forEach(
        server ->
            environment
                .counters()
                .add("messages repaired", server.getStatus().log().repairedCount()));
    checkBuffersReleased();
    Objects.requireNonNull(servers.getFirst().getProcess()).countJournalRecords();
    return elapsedMicros;
  }

  private long waitForConvergence() {
    long startMicros = simulation.getNowMicros();
    for (String reason = findDivergence(); reason != null; reason = findDivergence()) {
      if (simulation.getNowMicros() - startMicros > CONVERGENCE_TIMEOUT_MICROS) {
        throw new PromiseViolatedError(
            new Violation(
                Promise.P7,
                "no convergence in " + CONVERGENCE_TIMEOUT_MICROS / SECOND + " s: " + reason));
      }
      simulation.runFor(POLL_INTERVAL_MICROS);
    }
    return simulation.getNowMicros() - startMicros;
  }

  private @Nullable String findDivergence() {
    long messageCount = 0;
    for (SimulatedClient client : simulation.getClients()) {
      if (client.hasPendingMessages()) {
        return "client "
            + client.getHistory().getClient()
            + " waits for outcomes at "
            + client.getServer();
      }
      messageCount += client.getUnrefusedCount();
    }
    String reason = findViewDisagreement(servers);
    for (int index = 0; reason == null && index < servers.size(); index++) {
      reason =
          findStatusMismatch(simulation.getOracle().checkStatus(servers.get(index)), messageCount);
    }
    if (reason == null && isRosterPresent()) {
      // An acknowledgement can reach its client after the last stability report.
      simulation.getOracle().checkStabilityReport(servers.getFirst().getNode());
      if (!simulation.getOracle().areAllMessagesStable()) {
        reason = "the token of an acknowledged message is not stable";
      }
    }
    return reason != null ? reason : findLaggingApp();
  }

  private @Nullable String findStatusMismatch(NodeStatus status, long messageCount) {
    if (status.deliveredCount() != messageCount || status.heldCount() != 0) {
      return "%s has delivered %d of %d messages and holds %d: %s"
          .formatted(
              status.id(),
              status.deliveredCount(),
              messageCount,
              status.heldCount(),
              status.held());
    }
    if (!status.ready() || !status.acceptingSends()) {
      return status.id() + " refuses sends with " + status.refusalReason();
    }
    if (!status.log().damaged().isEmpty()) {
      return status.id() + " has not repaired " + status.log().damaged();
    }
    if (!isRosterPresent()) {
      return null;
    }
    if (status.stableCount() != messageCount) {
      return "%s counts %d of %d messages as stable, blocked by %s"
          .formatted(status.id(), status.stableCount(), messageCount, status.stabilityBlockers());
    }
    return status.sites().stream()
        .filter(site -> !site.reachable() || site.backlogCount() != 0)
        .map(site -> status.id() + " reports " + site)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findLaggingApp() {
    for (SimulatedSubscriber subscriber : simulation.getSubscribers()) {
      if (!subscriber.getServer().isDestroyed() && !subscriber.isAtHead()) {
        return subscriber.getHistory().getName()
            + " is not at the head of "
            + subscriber.getServer();
      }
    }
    for (SimulatedMember member : simulation.getMembers()) {
      List<Groups.Member> expected =
          simulation.getMembers().stream()
              .filter(other -> other.getGroup().equals(member.getGroup()))
              .map(SimulatedMember::getIdentity)
              .sorted(Comparator.comparing(Groups.Member::name))
              .toList();
      if (!member.getVisibleMembers().equals(expected)) {
        return member.getIdentity()
            + " sees "
            + member.getVisibleMembers()
            + ", expected "
            + expected;
      }
    }
    return null;
  }

  /** Reads whole logs, which shows every view that those servers have been in. */
  private void replayLogs() {
    List<SimulatedServer> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled, environment.random());
    List<SimulatedSubscriber> readers =
        shuffled.stream()
            .limit(MAX_REPLAYED_SERVERS)
            .map(server -> simulation.addSubscriber(server, true))
            .toList();
    // Only the histories are checked, and long cursors would exhaust the heap.
    readers.forEach(reader -> reader.setListener(_ -> reader.getDeliveries().clear()));
    simulation.runFor(MILLISECOND);
    simulation.waitUntil(
        "new subscribers have read the logs", 60 * SECOND, () -> findLaggingApp() == null);
    countComparedViews(readers);
  }

  private HistoryRecord mergeHistories() {
    List<HistoryRecord> records = new ArrayList<>();
    simulation.getClients().forEach(client -> records.add(client.getHistory().toRecord()));
    for (SimulatedSubscriber subscriber : simulation.getSubscribers()) {
      if (!subscriber.getServer().isDestroyed()) {
        records.add(subscriber.getHistory().toRecord());
      }
    }
    return HistoryRecord.merge(records);
  }

  /** Counts the views with messages that the P12 check compares between servers. */
  private void countComparedViews(List<SimulatedSubscriber> readers) {
    long count =
        readers.stream()
            .flatMap(reader -> reader.getHistory().toRecord().viewSets().stream())
            .filter(set -> set.messageCount() > 0)
            .collect(
                Collectors.groupingBy(
                    set -> List.of(set.viewId(), set.nextViewId()), Collectors.counting()))
            .values()
            .stream()
            .filter(subscriberCount -> subscriberCount > 1)
            .count();
    environment.counters().add("views compared", count);
  }

  /** Compares token order with what clients saw before they sent, and with real time. */
  private void checkTokens() {
    List<SentMessage> stored =
        simulation.getClients().stream()
            .flatMap(client -> client.getMessages().stream())
            .filter(SentMessage::isStored)
            .toList();
    List<SimulatedSubscriber.Delivery> deliveries =
        simulation.getSubscribers().getFirst().getDeliveries();
    for (int pair = 0; pair < COMPARED_PAIR_COUNT && !stored.isEmpty(); pair++) {
      Node node = environment.drawElement(servers).getNode();
      SentMessage message = environment.drawElement(stored);
      Frontier token = message.getToken();
      for (Frontier cause : message.causeTokens) {
        checkOrder(node, cause, token, Set.of(CausalOrder.BEFORE), "a cause of " + message);
      }
      checkOrder(
          node,
          node.compactToken(token),
          token,
          Set.of(CausalOrder.EQUAL),
          "the compact token of " + message);
      SimulatedSubscriber.Delivery other =
          deliveries.isEmpty() ? null : environment.drawElement(deliveries);
      if (other != null && other.arrivalMicros() < message.sendMicros) {
        checkOrder(
            node,
            other.token(),
            token,
            Set.of(CausalOrder.BEFORE, CausalOrder.CONCURRENT),
            other.message() + ", delivered before the send of " + message);
      }
    }
  }

  private void checkOrder(
      Node node, Frontier first, Frontier second, Set<CausalOrder> expected, String subject) {
    CausalOrder order = node.compareTokens(first, second);
    if (order != null && !expected.contains(order)) {
      throw new PromiseViolatedError(
          new Violation(
              Promise.P3, subject + ": " + first + " compares as " + order + " with " + second));
    }
    require(
        order != null || !isRosterPresent(),
        () -> "the stable tokens " + first + " and " + second + " cannot be compared");
    environment.counters().increment("token comparisons");
  }

  /** Without the log's cache nothing has a reason to keep a buffer once everything is stable. */
  private void checkBuffersReleased() {
    if (simulation.getSettings().cacheBytes > 0) {
      return;
    }
    for (SimulatedServer server : servers) {
      long deadlineMicros = simulation.getNowMicros() + 5 * SECOND;
      while (!server.countLiveBytes().isEmpty()) {
        require(
            simulation.getNowMicros() < deadlineMicros,
            () -> server + " leaks bytes: " + server.countLiveBytes());
        simulation.runFor(POLL_INTERVAL_MICROS);
      }
    }
  }

  private boolean isRosterPresent() {
    return servers.size() == simulation.getServers().size();
  }
}
