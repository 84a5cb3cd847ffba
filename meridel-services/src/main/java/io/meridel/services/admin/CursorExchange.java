package io.meridel.services.admin;

import io.meridel.protocol.Rule;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.link.Peer;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.SharedCopies;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.peer.SubscriptionFrame;
import io.meridel.wire.peer.SubscriptionFrame.AttachedClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Exchanges the cursor of a local copy with the servers of the subscription's other copies. It uses
 * no log records, so it works on full logs. A server that does not answer is left out, which can
 * only repeat messages.
 */
final class CursorExchange {
  /** One query to each server, and the actions that wait for the answers. */
  private static final class Round {
    final Set<Long> unansweredServers = new TreeSet<>();
    final Set<Long> askedServers = new HashSet<>();
    final List<Runnable> actions = new ArrayList<>();
    boolean needsAllAnswers;
    long id;
    long startedAtMicros;
  }

  private final Context context;
  private final Links links;
  private final LongPredicate isInView;
  private final DurablePins pins;
  private final SharedCopies shared;
  private final Map<String, Round> activeByName = new LinkedHashMap<>();
  private final Map<String, Round> queuedByName = new HashMap<>();
  private Function<String, AttachedClient> clientSource = _ -> AttachedClient.NONE;
  private long lastRoundId;

  CursorExchange(
      Context context, Links links, LongPredicate isInView, DurablePins pins, SharedCopies shared) {
    this.context = context;
    this.links = links;
    this.isInView = isInView;
    this.pins = pins;
    this.shared = shared;
  }

  /** {@code source} returns the client that the queries about a subscription name. */
  void setClientSource(Function<String, AttachedClient> source) {
    clientSource = source;
  }

  /** Runs {@code action} once one other server has stored the present cursor. */
  void storeCursor(String name, Runnable action) {
    queuedByName.computeIfAbsent(name, _ -> new Round()).actions.add(action);
    startRound(name);
  }

  /** Runs {@code action} once every other server has reported its cursor. */
  void fetchCursors(String name, Runnable action) {
    queuedByName.computeIfAbsent(name, _ -> new Round()).needsAllAnswers = true;
    storeCursor(name, action);
  }

  /** The caller has applied {@code answer}. */
  void onAnswer(long sender, SubscriptionFrame.CursorAnswer answer) {
    Round round = activeByName.get(answer.name());
    if (round != null && round.id == answer.queryId() && round.unansweredServers.remove(sender)) {
      if (!round.needsAllAnswers && answer.stored()) {
        round.unansweredServers.clear();
      }
      advanceRound(answer.name(), round);
    }
  }

  void tick() {
    new LinkedHashMap<>(activeByName).forEach(this::advanceRound);
  }

  private void startRound(String name) {
    Round round = activeByName.containsKey(name) ? null : queuedByName.remove(name);
    if (round == null) {
      return;
    }
    round.id = ++lastRoundId;
    round.startedAtMicros = context.getNow();
    shared.listUndeleted(name).forEach(copy -> round.unansweredServers.add(copy.server()));
    activeByName.put(name, round);
    advanceRound(name, round);
  }

  private void advanceRound(String name, Round round) {
    DurableCopy local = pins.findCopy(name);
    round.unansweredServers.removeIf(server -> local == null || !askServer(server, round, local));
    if (round.unansweredServers.isEmpty()
        || context.getAge(round.startedAtMicros) > Timing.TRANSFER_TIMEOUT_MICROS) {
      activeByName.remove(name);
      round.actions.forEach(Runnable::run);
      startRound(name);
    }
  }

  /** Sends the query once there is a link. Returns whether an answer can be expected. */
  private boolean askServer(long server, Round round, DurableCopy local) {
    Peer peer = links.getRoster().contains(server) ? links.require(server) : null;
    if (peer == null || !context.isEnabled(Rule.QUERY_PINNING_CURSORS)) {
      return false;
    }
    if (peer.isLive() && round.askedServers.add(server)) {
      peer.send(
          new SubscriptionFrame.CursorQuery(
              round.id, local, false, clientSource.apply(local.name())));
    }
    // The links inside a site are always open, and others are opened on demand.
    return peer.isLive() || (!peer.isLocal() && isInView.test(server));
  }
}
