package io.meridel.services.admin;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.runtime.Timing;
import io.meridel.services.durable.Tombstones;
import io.meridel.wire.ControlRecord.DurableDeletion;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Completes a deletion once the members of the view have delivered it, so that a later creation at
 * any of them does not attach to the deleted subscription. A creation at the latest message waits
 * in the same way, so that none of them creates the name again. A member that takes longer than
 * {@link Timing#MAX_MEMBER_LAG_MICROS} is leaving the view.
 */
final class DeletionWaits {
  /**
   * After a pause the view and the clock would end a wait at once, before the server has seen that
   * the client is gone. So an undelivered creation waits for this many ticks.
   */
  private static final long MIN_CREATION_TICK_COUNT = Context.SECOND / 2 / Links.TICK_INTERVAL;

  /** {@code isDelivered} gets the names whose deletions this server has not delivered. */
  private record Wait(
      Predicate<Set<String>> isDelivered,
      long startedAtMicros,
      long minTickCount,
      Runnable onDone) {}

  /** Asks for the records that this server delivered in one tick. */
  private final class Round {
    final long startedAtMicros = context.getNow();
    final Frontier token = journal.getDurableHead().delivered();
    final Set<Long> unansweredServers = new LinkedHashSet<>(listOtherMembers());
    final List<Wait> waits;

    Round(List<Wait> waits) {
      this.waits = waits;
      for (long server : List.copyOf(unansweredServers)) {
        peers.queries().queryDelivered(server, token, _ -> unansweredServers.remove(server));
      }
    }

    boolean isDone() {
      return unansweredServers.stream().noneMatch(peers::isInView) || hasTimedOut(startedAtMicros);
    }
  }

  private final Context context;
  private final Journal journal;
  private final SyncQueue syncQueue;
  private final Tombstones tombstones;
  private final DurableSubscriptions.Peers peers;
  private final List<Round> rounds = new ArrayList<>();
  private List<Wait> undeliveredWaits = new ArrayList<>();
  private long tickCount;

  DeletionWaits(
      Context context,
      Journal journal,
      SyncQueue syncQueue,
      Tombstones tombstones,
      DurableSubscriptions.Peers peers) {
    this.context = context;
    this.journal = journal;
    this.syncQueue = syncQueue;
    this.tombstones = tombstones;
    this.peers = peers;
  }

  /** The deletion of {@code name} is durable at this server. */
  void addWait(String name, Runnable onDone) {
    undeliveredWaits.add(new Wait(names -> !names.contains(name), context.getNow(), 0, onDone));
  }

  /** {@code isDelivered} returns whether this server has delivered the record of a creation. */
  void addCreationWait(BooleanSupplier isDelivered, Runnable onDone) {
    undeliveredWaits.add(
        new Wait(
            _ -> isDelivered.getAsBoolean(),
            context.getNow(),
            tickCount + MIN_CREATION_TICK_COUNT,
            onDone));
  }

  void tick() {
    tickCount++;
    if (!undeliveredWaits.isEmpty()) {
      startRound();
    }
    List<Round> finished = rounds.stream().filter(Round::isDone).toList();
    rounds.removeAll(finished);
    finished.forEach(round -> round.waits.forEach(wait -> wait.onDone.run()));
  }

  private void startRound() {
    Set<String> undeliveredNames =
        tombstones.listUndelivered().stream()
            .map(DurableDeletion::name)
            .collect(Collectors.toSet());
    boolean alone = listOtherMembers().isEmpty();
    List<Wait> waits = undeliveredWaits;
    undeliveredWaits = new ArrayList<>();
    List<Wait> delivered = new ArrayList<>();
    for (Wait wait : waits) {
      if (wait.isDelivered.test(undeliveredNames)) {
        delivered.add(wait);
      } else if (tickCount >= wait.minTickCount && (alone || hasTimedOut(wait.startedAtMicros))) {
        wait.onDone.run();
      } else {
        undeliveredWaits.add(wait);
      }
    }
    if (!delivered.isEmpty()) {
      syncQueue.runWhenDurable(() -> rounds.add(new Round(delivered)));
    }
  }

  private List<Long> listOtherMembers() {
    return peers.links().getRoster().getMembers().stream()
        .filter(server -> server != context.getSelfId() && peers.isInView(server))
        .toList();
  }

  private boolean hasTimedOut(long startedAtMicros) {
    return context.getAge(startedAtMicros) > Timing.MAX_MEMBER_LAG_MICROS;
  }
}
