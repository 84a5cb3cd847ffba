package io.meridel.testing.simulation;

import io.meridel.client.protocol.HistorySearch;
import io.meridel.client.protocol.MoveCandidates;
import io.meridel.wire.Frontier;
import java.util.List;
import java.util.Optional;

/**
 * Changes the server of a subscriber that has all addresses of its site, by the rules of the Java
 * client: failover, advice to move, probes during a wait for its cursor, and the search for
 * history.
 */
final class SubscriberFailover {
  static final long TICK_MILLIS = 25;

  private final SimulatedSubscriber subscriber;
  private final List<SimulatedServer> servers;
  private MoveCandidates<SimulatedServer> candidates;
  private HistorySearch search;
  private boolean suspended;
  private long unservedMillis;

  SubscriberFailover(SimulatedSubscriber subscriber, List<SimulatedServer> servers) {
    this.subscriber = subscriber;
    this.servers = servers;
    this.search = new HistorySearch(servers.size());
    this.candidates = createCandidates(subscriber.getServer());
  }

  /** Returns false if the subscription ends. */
  boolean continueAfterTrim() {
    HistorySearch.Action action = search.recordTrimmed(subscriber.getServer().getName(), true);
    suspended = action == HistorySearch.Action.AWAIT_SERVERS;
    if (action == HistorySearch.Action.TRY_NEXT_SERVER) {
      moveToNextServer();
    }
    return action != HistorySearch.Action.FAIL;
  }

  void resetSearch() {
    search = new HistorySearch(servers.size());
  }

  void tick() {
    SimulatedServer current = subscriber.getServer();
    search.advanceTime(TICK_MILLIS);
    candidates.advanceTime(TICK_MILLIS);
    if (current.getProcess() == null) {
      moveToNextServer();
    } else if (suspended && search.isExpired()) {
      moveTo(current);
    } else {
      findTarget(current).ifPresent(this::moveTo);
    }
  }

  private Optional<SimulatedServer> findTarget(SimulatedServer current) {
    Frontier cursor = subscriber.getCursor();
    boolean unserved = suspended || !current.getNode().hasDelivered(cursor);
    unservedMillis = unserved ? unservedMillis + TICK_MILLIS : 0;
    if (!unserved && current.getNode().findMoveReason() == null) {
      return Optional.empty();
    }
    return (unserved
            ? candidates.pollUrgentCandidate(false, unservedMillis)
            : candidates.pollCandidate(false))
        .filter(target -> target.getProcess() != null)
        .filter(
            target ->
                suspended
                    ? !search.hasAnswered(target.getName())
                    : target.getNode().acceptMove(current.getName(), List.of(cursor), unserved));
  }

  private void moveToNextServer() {
    moveTo(servers.get((servers.indexOf(subscriber.getServer()) + 1) % servers.size()));
  }

  private void moveTo(SimulatedServer target) {
    suspended = false;
    unservedMillis = 0;
    candidates = createCandidates(target);
    subscriber.moveTo(target);
  }

  private MoveCandidates<SimulatedServer> createCandidates(SimulatedServer current) {
    return new MoveCandidates<>(
        servers.stream().filter(server -> !server.equals(current)).toList());
  }
}
