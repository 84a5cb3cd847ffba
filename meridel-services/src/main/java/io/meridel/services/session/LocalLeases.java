package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The leases of this server's connections, by key, and the parts that they share. */
final class LocalLeases {

  private record StoredWrite(SessionKey key, Frontier token) {}

  final Context context;
  final Roster roster;
  final SessionEnvironment environment;
  final SessionTable table;
  final SessionWriter writer;
  final QuorumRounds rounds;
  final QuorumRounds deliveryRounds;
  final WitnessSelector witnesses;
  final MergeBarrier mergeBarrier;
  final ClientPresence presence;
  final Wills wills;
  final PublishGates gates;
  final HolderQueries holderQueries;
  final Function<SessionKey, @Nullable ReadPosition> positions;
  private final Consumer<SessionKey> onWritingEnded;
  private final Map<SessionKey, List<LocalLease>> leasesByKey = new HashMap<>();
  private final ArrayDeque<LocalLease> unannounced = new ArrayDeque<>();
  private final Set<LocalLease> undecided = new LinkedHashSet<>();
  private final Set<LocalLease> unwitnessed = new LinkedHashSet<>();

  /** For each key, the leases that have writes to come or that the table lacks. */
  private final Map<SessionKey, Integer> writerCounts = new HashMap<>();

  private final ArrayDeque<StoredWrite> undeliveredWrites = new ArrayDeque<>();

  /** Starts at a random value, so that a report of an earlier start matches no write of this. */
  private long lastVersion;

  private long checkedAtMicros;

  /** {@code onWritingEnded} gets each key for which {@link #isWriting} becomes false. */
  LocalLeases(
      Context context,
      Roster roster,
      SessionEnvironment environment,
      SessionTable table,
      SessionWriter writer,
      QuorumRounds rounds,
      QuorumRounds deliveryRounds,
      WitnessSelector witnesses,
      MergeBarrier mergeBarrier,
      ClientPresence presence,
      Wills wills,
      HolderQueries holderQueries,
      Function<SessionKey, @Nullable ReadPosition> positions,
      Consumer<SessionKey> onWritingEnded) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.table = table;
    this.writer = writer;
    this.rounds = rounds;
    this.deliveryRounds = deliveryRounds;
    this.witnesses = witnesses;
    this.mergeBarrier = mergeBarrier;
    this.presence = presence;
    this.wills = wills;
    gates =
        new PublishGates(
            context, wills.getAttempts(), new PauseBarrier(context, roster, environment));
    this.holderQueries = holderQueries;
    this.positions = positions;
    this.onWritingEnded = onWritingEnded;
  }

  SessionLease open(SessionLease.Request request, long epoch, SessionLease.Listener listener) {
    if (lastVersion == 0) {
      lastVersion = context.getRandom().nextLong(1, 1L << 48);
    }
    LocalLease lease = new LocalLease(this, request, epoch, listener);
    lease.start();
    return lease;
  }

  /** Returns whether this server may still change the table's state of {@code key}. */
  boolean isWriting(SessionKey key) {
    return writerCounts.containsKey(key);
  }

  void apply(SessionUpdate.Attempt attempt) {
    wills.getAttempts().add(attempt);
    forEachLeaseBelow(attempt.key(), attempt.epoch(), lease -> lease.getGate().update());
  }

  void apply(SessionUpdate.Outcome outcome) {
    apply(outcome, true);
  }

  void apply(SessionUpdate.Outcome outcome, boolean delivered) {
    wills.apply(outcome, delivered);
    if (outcome.accepted()) {
      forEachLeaseBelow(outcome.key(), outcome.epoch(), lease -> lease.getGate().supersede());
      revokeBelow(outcome.key(), outcome.epoch());
    }
  }

  void revokeBelow(SessionKey key, long epoch) {
    leasesByKey.getOrDefault(key, List.of()).forEach(lease -> lease.revokeIfBelow(epoch));
  }

  private void forEachLeaseBelow(SessionKey key, long epoch, Consumer<LocalLease> action) {
    leasesByKey.getOrDefault(key, List.of()).stream()
        .filter(lease -> lease.isBelow(epoch))
        .forEach(action);
  }

  void fenceBelow(SessionKey key, long epoch) {
    leasesByKey.getOrDefault(key, List.of()).forEach(lease -> lease.fenceIfBelow(epoch));
  }

  void reportOutdatedCursor(SessionKey key) {
    leasesByKey.getOrDefault(key, List.of()).forEach(LocalLease::reportOutdatedCursor);
  }

  /** Ends all connections of a draining server. */
  void evictAll() {
    leasesByKey.values().forEach(leases -> leases.forEach(LocalLease::evict));
  }

  int countClients() {
    return leasesByKey.size();
  }

  /** A baseline skips the claims that it covers, so any up to {@code epoch} may have been made. */
  void fencePersistentBelow(long epoch) {
    leasesByKey.values().stream()
        .flatMap(List::stream)
        .filter(LocalLease::isPersistent)
        .forEach(lease -> lease.fenceIfBelow(epoch));
  }

  void tick() {
    while (!undeliveredWrites.isEmpty()
        && environment.hasDelivered(undeliveredWrites.getFirst().token)) {
      changeWriterCount(undeliveredWrites.remove().key, -1);
    }
    // A connection that was abandoned during a pause closes before it can revoke a later one.
    while (!unannounced.isEmpty() && !environment.hasRecentPause()) {
      unannounced.remove().announce();
    }
    gates.tick();
    undecided.removeIf(LocalLease::tryDecide);
    RefusalReason blockReason = environment.findSendBlockReason();
    if (blockReason != null && context.getAge(checkedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS) {
      checkedAtMicros = context.getNow();
      leasesByKey
          .values()
          .forEach(leases -> leases.forEach(lease -> lease.failIfStalled(blockReason)));
    }
    if (!unwitnessed.isEmpty() && witnesses.canReachWitness()) {
      unwitnessed.forEach(LocalLease::addWitnesses);
      unwitnessed.clear();
    }
  }

  void add(LocalLease lease) {
    leasesByKey.computeIfAbsent(lease.getKey(), _ -> new ArrayList<>(1)).add(lease);
    unannounced.add(lease);
    undecided.add(lease);
  }

  void remove(LocalLease lease) {
    undecided.remove(lease);
    leasesByKey.computeIfPresent(
        lease.getKey(), (_, leases) -> leases.remove(lease) && leases.isEmpty() ? null : leases);
  }

  /** An awaiting lease adds its witnesses as soon as one is in reach. */
  void setAwaitingWitnesses(LocalLease lease, boolean awaiting) {
    if (awaiting) {
      unwitnessed.add(lease);
    } else {
      unwitnessed.remove(lease);
    }
  }

  long allocateVersion() {
    return ++lastVersion;
  }

  /** Counts one writer of {@code key} less once {@code token} is delivered. */
  void endWritingAtDelivery(SessionKey key, Frontier token) {
    undeliveredWrites.add(new StoredWrite(key, token));
  }

  void changeWriterCount(SessionKey key, int change) {
    if (writerCounts.merge(key, change, (count, _) -> count + change == 0 ? null : count + change)
        == null) {
      onWritingEnded.accept(key);
    }
  }
}
