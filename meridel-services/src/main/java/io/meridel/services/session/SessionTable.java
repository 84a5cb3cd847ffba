package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.services.session.SessionUpdate.Age;
import io.meridel.services.session.SessionUpdate.State;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replicated state: the greatest delivered state of each session, and the cursor reports. */
final class SessionTable {
  /** Every checkpoint holds the table, so it is limited to this fraction of the log budget. */
  private static final int BUDGET_DIVISOR = 32;

  private static final long MAX_BYTES = 64 << 20;

  /** The memory of an entry beside its content. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** The servers other than the owner examine an expired session in turn, this far apart. */
  private static final long TURN_MICROS = 60 * Context.SECOND;

  private static final class Entry {
    /** Interned, so that the quota finds it in the processor's cache. */
    final String user;

    final boolean attached;

    /** The last whole state. */
    State state;

    /** When this server got the state, by its monotonic clock, which no wall time can advance. */
    long storedAtMicros;

    /** When the expiry of a session that is not attached is examined. */
    long deadlineMicros;

    long version;
    int exchangesLength;

    /** Both stay encoded, so that a checkpoint encodes only the states that are new. */
    byte @Nullable [] encodedState;

    byte @Nullable [] encodedExchanges;

    Entry(State state) {
      this.state = state;
      user = state.key().user().intern();
      attached = state.status() == SessionStatus.ATTACHED;
      version = state.version();
      exchangesLength = state.content().exchanges().length;
    }

    State getState() {
      if (encodedExchanges == null) {
        return state;
      }
      var update = (SessionUpdate.Exchanges) SessionUpdate.CODEC.decode(encodedExchanges);
      return state.withExchanges(version, update.exchanges());
    }

    boolean isPersistent() {
      return state.status() != SessionStatus.ENDED && state.content().expirySeconds() > 0;
    }

    long computeLeaseId() {
      return State.computeLeaseId(state.owner(), state.epoch());
    }

    long computeExpiryMicros() {
      return storedAtMicros + state.content().expirySeconds() * Context.SECOND;
    }

    long computeBytes() {
      return ENTRY_OVERHEAD_BYTES
          + (long) state.key().user().length()
          + state.key().clientId().length()
          + state.content().subscriptions().length
          + exchangesLength;
    }
  }

  private final Map<SessionKey, Entry> entries = new LinkedHashMap<>();
  private final Map<Long, Entry> entriesByLeaseId = new HashMap<>();
  private final TreeSet<Entry> entriesByDeadline =
      new TreeSet<>(
          Comparator.comparingLong((Entry entry) -> entry.deadlineMicros)
              .thenComparing(entry -> entry.state.key().clientId())
              .thenComparing(entry -> entry.user));
  private final Map<Long, SessionUpdate.Cursors> reportsByServer = new TreeMap<>();
  private final Map<Long, Map<Long, Frontier>> decodedReports = new HashMap<>();
  private final Context context;
  private final Roster roster;
  private final UserQuota quota;
  private int persistentCount;
  private long turn;
  private long turnDigest;

  SessionTable(Context context, Roster roster, LongSupplier budgetBytes) {
    this.context = context;
    this.roster = roster;
    quota = new UserQuota(() -> Math.min(MAX_BYTES, budgetBytes.getAsLong() / BUDGET_DIVISOR));
  }

  @Nullable State find(SessionKey key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.getState();
  }

  Set<SessionKey> getKeys() {
    return entries.keySet();
  }

  boolean hasPersistentSessions() {
    return persistentCount > 0;
  }

  void apply(State state) {
    State previous = find(state.key());
    if (previous != null && State.PRECEDENCE.compare(previous, state) >= 0) {
      return;
    }
    if (state.status() == SessionStatus.ENDED || state.content().subscriptions().length > 0) {
      put(state);
    } else if (previous != null && previous.epoch() == state.epoch()) {
      put(state.withContent(state.content().mergeWith(previous.content())));
    }
  }

  /** Returns the session's state if {@code update} has made it attached again, or else null. */
  @Nullable State apply(SessionUpdate.Exchanges update, byte[] encoded) {
    Entry entry = entriesByLeaseId.get(update.leaseId());
    if (entry == null
        || entry.state.status() == SessionStatus.ENDED
        || entry.version >= update.version()) {
      return null;
    }
    if (!entry.attached) {
      State state = entry.getState().withExchanges(update.version(), update.exchanges());
      put(state);
      return state;
    }
    quota.charge(entry.user, (long) update.exchanges().length - entry.exchangesLength);
    entry.version = update.version();
    entry.exchangesLength = update.exchanges().length;
    entry.encodedExchanges = encoded;
    return null;
  }

  void apply(SessionUpdate.Quorums update) {
    Entry entry = entriesByLeaseId.get(update.leaseId());
    if (entry != null) {
      entry.state = entry.state.withQuorums(update.quorums());
      entry.encodedState = null;
    }
  }

  void apply(Age age) {
    Entry entry = entriesByLeaseId.get(age.leaseId());
    if (entry != null && !entry.attached && entry.version == age.version()) {
      entry.storedAtMicros =
          Math.min(entry.storedAtMicros, context.getNow() - age.seconds() * Context.SECOND);
      scheduleExpiry(entry);
    }
  }

  void apply(SessionUpdate.Cursors cursors) {
    reportsByServer.put(cursors.server(), cursors);
    decodedReports.remove(cursors.server());
  }

  int countReportingServers() {
    return reportsByServer.size();
  }

  /** Returns an attached {@code state} as interrupted, with its owner's last reported cursor. */
  State interrupt(State state) {
    SessionUpdate.Cursors cursors = reportsByServer.get(state.owner());
    return state.markInterrupted(
        cursors == null
            ? Frontier.EMPTY
            : decodedReports
                .computeIfAbsent(state.owner(), _ -> CursorReport.decode(cursors.report()))
                .getOrDefault(state.version(), Frontier.EMPTY));
  }

  /** Returns what the next connection of {@code stored} continues from. */
  SessionLease.Restored createRestored(State stored) {
    State state = stored.status() == SessionStatus.ATTACHED ? interrupt(stored) : stored;
    return new SessionLease.Restored(
        state.content(), state.status() == SessionStatus.INTERRUPTED, state.acknowledged());
  }

  /** Lists the states that {@code filter} accepts, in time linear in the size of the table. */
  List<State> listStates(Predicate<State> filter) {
    return entries.values().stream().map(Entry::getState).filter(filter).toList();
  }

  /** A new session needs more free space than a growing one, so that existing ones can work. */
  boolean hasSpace(String user, boolean newSession) {
    return quota.hasFreeBytes(user, newSession ? 2 : 1);
  }

  /** Returns whether the table has had the session without a connection for its expiry interval. */
  boolean isExpired(SessionKey key) {
    Entry entry = entries.get(key);
    return entry != null && !entry.attached && entry.computeExpiryMicros() <= context.getNow();
  }

  /** Removes the expired tombstones, and returns each session that this server should end, once. */
  List<State> pollExpired() {
    List<State> expired = new ArrayList<>();
    while (!entriesByDeadline.isEmpty()
        && entriesByDeadline.first().deadlineMicros <= context.getNow()) {
      State state = entriesByDeadline.removeFirst().state;
      if (state.status() == SessionStatus.ENDED) {
        remove(state.key());
      } else {
        expired.add(state);
      }
    }
    return expired;
  }

  /** Has {@link #pollExpired} return the session again after {@code delayMicros}. */
  void postponeExpiry(SessionKey key, long delayMicros) {
    setDeadline(Objects.requireNonNull(entries.get(key)), context.getNow() + delayMicros);
  }

  List<Age> listAges() {
    return entries.values().stream()
        .filter(entry -> !entry.attached)
        .map(
            entry ->
                new Age(
                    entry.computeLeaseId(),
                    entry.version,
                    context.getAge(entry.storedAtMicros) / Context.SECOND))
        .toList();
  }

  void clear() {
    List.copyOf(entries.keySet()).forEach(this::remove);
  }

  /** Returns the encoded updates that restore the table. */
  List<byte[]> encodeAll() {
    List<byte[]> updates = new ArrayList<>(entries.size());
    for (Entry entry : entries.values()) {
      if (entry.encodedState == null) {
        entry.encodedState = SessionUpdate.CODEC.encode(entry.state);
      }
      updates.add(entry.encodedState);
      if (entry.encodedExchanges != null) {
        updates.add(entry.encodedExchanges);
      }
    }
    reportsByServer.values().forEach(cursors -> updates.add(SessionUpdate.CODEC.encode(cursors)));
    return updates;
  }

  private void put(State state) {
    remove(state.key());
    Entry entry = new Entry(state);
    entries.put(state.key(), entry);
    entriesByLeaseId.put(entry.computeLeaseId(), entry);
    quota.charge(entry.user, entry.computeBytes());
    persistentCount += entry.isPersistent() ? 1 : 0;
    entry.storedAtMicros = context.getNow();
    if (!entry.attached) {
      scheduleExpiry(entry);
    }
  }

  /** The other servers stand in for an owner that is down or retired, or has no such entry. */
  private void scheduleExpiry(Entry entry) {
    boolean immediate =
        entry.state.owner() == context.getSelfId() || entry.state.status() == SessionStatus.ENDED;
    setDeadline(entry, entry.computeExpiryMicros() + (immediate ? 0 : getTurn() * TURN_MICROS));
  }

  private long getTurn() {
    if (turnDigest != roster.getDigest()) {
      turnDigest = roster.getDigest();
      turn = 1 + roster.getMembers().stream().filter(id -> id < context.getSelfId()).count();
    }
    return turn;
  }

  private void setDeadline(Entry entry, long deadlineMicros) {
    entriesByDeadline.remove(entry);
    entry.deadlineMicros = deadlineMicros;
    entriesByDeadline.add(entry);
  }

  private void remove(SessionKey key) {
    Entry entry = entries.remove(key);
    if (entry != null) {
      quota.charge(entry.user, -entry.computeBytes());
      persistentCount -= entry.isPersistent() ? 1 : 0;
      entriesByLeaseId.remove(entry.computeLeaseId());
      entriesByDeadline.remove(entry);
    }
  }
}
