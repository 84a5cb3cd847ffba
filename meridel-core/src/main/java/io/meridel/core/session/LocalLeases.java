package io.meridel.core.session;

import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.session.SessionUpdate.State;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.ServerInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The leases of this server's connections: decides their claims and tracks their writes. */
final class LocalLeases {

  private record StoredWrite(SessionKey key, Frontier token) {}

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final SessionTable table;
  private final SessionWriter writer;
  private final TakeoverRule takeoverRule;
  private final OwnershipGuard guard;
  private final MergeBarrier mergeBarrier;
  private final ClientPresence presence;
  private final Consumer<SessionKey> onWritingEnded;
  private final Map<SessionKey, List<Lease>> leasesByKey = new HashMap<>();
  private final Set<Lease> undecided = new LinkedHashSet<>();

  /** For each key, the leases and handovers that have writes to come or that the table lacks. */
  private final Map<SessionKey, Integer> writerCounts = new HashMap<>();

  private final ArrayDeque<StoredWrite> undeliveredWrites = new ArrayDeque<>();

  /** Starts at a random value, so that a report of an earlier start matches no write of this. */
  private long lastVersion;

  /** {@code onWritingEnded} gets each key for which {@link #isWriting} becomes false. */
  LocalLeases(
      Context context,
      Roster roster,
      SessionEnvironment environment,
      SessionTable table,
      SessionWriter writer,
      TakeoverRule takeoverRule,
      OwnershipGuard guard,
      MergeBarrier mergeBarrier,
      ClientPresence presence,
      Consumer<SessionKey> onWritingEnded) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    this.table = table;
    this.writer = writer;
    this.takeoverRule = takeoverRule;
    this.guard = guard;
    this.mergeBarrier = mergeBarrier;
    this.presence = presence;
    this.onWritingEnded = onWritingEnded;
  }

  SessionLease open(SessionLease.Request request, long epoch, SessionLease.Listener listener) {
    if (lastVersion == 0) {
      lastVersion = context.getRandom().nextLong(1, 1L << 48);
    }
    Lease lease = new Lease(request, epoch, listener);
    lease.start();
    return lease;
  }

  /** Returns whether this server may still change the table's state of {@code key}. */
  boolean isWriting(SessionKey key) {
    return writerCounts.containsKey(key);
  }

  void revokeBelow(SessionKey key, long epoch) {
    for (Lease lease : leasesByKey.getOrDefault(key, List.of())) {
      if (lease.epoch < epoch && !lease.ended) {
        lease.ended = true;
        undecided.remove(lease);
        lease.listener.onRevoked();
      }
    }
  }

  void writeHandover(State state) {
    changeWriterCount(state.key(), 1);
    writer.add(
        state.key().user(),
        state,
        token -> undeliveredWrites.add(new StoredWrite(state.key(), token)));
  }

  void tick() {
    while (!undeliveredWrites.isEmpty()
        && environment.hasDelivered(undeliveredWrites.getFirst().token)) {
      changeWriterCount(undeliveredWrites.remove().key, -1);
    }
    undecided.removeIf(Lease::tryDecide);
  }

  private void changeWriterCount(SessionKey key, int change) {
    if (writerCounts.merge(key, change, (count, _) -> count + change == 0 ? null : count + change)
        == null) {
      onWritingEnded.accept(key);
    }
  }

  private final class Lease implements SessionLease {
    private final Request request;
    private final SessionKey key;
    private final long epoch;
    private final Listener listener;
    private final long startedAtMicros = context.getNow();

    /** Whether the claim is stored, or need not be. */
    private boolean claimed;

    /** Whether this server has caught up with its component. Null until the barrier ends. */
    private @Nullable Boolean caughtUp;

    /** The owner with whose site this server has caught up, or {@link Ids#NONE}. */
    private long caughtUpOwner = Ids.NONE;

    private SessionContent content = SessionContent.createEmpty(0);
    private MergeBarrier.@Nullable Check mergeCheck;
    private boolean writing;
    private boolean present;

    /** Whether a whole attached state has been written, to which later writes can refer. */
    private boolean attached;

    private int unstoredCount;
    private Frontier lastToken = Frontier.EMPTY;

    /** Whether the lease is refused, revoked or closed. */
    private boolean ended;

    Lease(Request request, long epoch, Listener listener) {
      this.request = request;
      this.key = request.key();
      this.epoch = epoch;
      this.listener = listener;
    }

    /** A server that cannot store records still serves the connections that need none. */
    void start() {
      State state = findResumable();
      boolean needsRecords = request.persistent() || state != null;
      RefusalReason sendBlockReason = environment.findSendBlockReason();
      RefusalReason blockReason =
          sendBlockReason == RefusalReason.NO_SECOND_SERVER
              ? sendBlockReason
              : writer.canWrite(key.user()) ? null : RefusalReason.BUDGET_FULL;
      if (sendBlockReason == RefusalReason.DRAINING || sendBlockReason == RefusalReason.RETIRED) {
        listener.onRefused(sendBlockReason, "");
        return;
      }
      if (blockReason != null && needsRecords) {
        listener.onRefused(blockReason, "a persistent session cannot be stored");
        return;
      }
      revokeBelow(key, epoch);
      leasesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(this);
      undecided.add(this);
      claimed = request.keyGenerated() || blockReason != null;
      if (!claimed) {
        long owner = state == null ? Ids.NONE : state.owner();
        writer.add(
            key.user(),
            new SessionUpdate.Claim(key, epoch, context.getSelfId(), request.resume(), owner),
            _ -> claimed = true);
        claimed = sendBlockReason != null && !needsRecords;
      }
      environment.awaitSites(_ -> true, passed -> caughtUp = passed);
      mergeCheck = mergeBarrier.startCheck(ClientPresence.hashClient(request));
      ServerInfo owner = state == null ? null : roster.find(state.owner());
      if (owner != null) {
        environment.awaitSites(
            owner.site()::equals, passed -> caughtUpOwner = passed ? owner.computeId() : Ids.NONE);
      }
    }

    /**
     * All that a resumed session has done went through its owner's site, so it does not wait for a
     * backlog from other sites. A new session may follow a connection at any server that the {@link
     * MergeBarrier} does not rule out.
     */
    boolean tryDecide() {
      State state = findResumable();
      State stored = table.find(key);
      if (stored != null && stored.epoch() > epoch) {
        ended = true;
        listener.onRevoked();
        return true;
      }
      boolean passed = Boolean.TRUE.equals(caughtUp);
      MergeBarrier.Check check = Objects.requireNonNull(mergeCheck);
      if (claimed
          && !isWriting(key)
          && (state == null
              ? passed || check.hasPassed()
              : canResume(state, passed, caughtUp != null || check.isCaughtUpWithSide()))) {
        grant(state, stored);
        return true;
      }
      boolean failed = state == null && Boolean.FALSE.equals(caughtUp) && !check.hasPassed();
      if (!failed && context.getAge(startedAtMicros) < Timing.REQUEST_TIMEOUT_MICROS) {
        return false;
      }
      ended = true;
      if (state != null
          && takeoverRule.isAbsent(state.owner())
          && !takeoverRule.canTakeOver(state.owner())) {
        listener.onOwnerUnreachable(roster.getName(state.owner()));
      } else {
        listener.onRefused(
            RefusalReason.CATCHING_UP,
            "this server has not yet delivered what the client may have done at another");
      }
      return true;
    }

    @Override
    public boolean write(SessionStatus status, SessionContent written, LongConsumer onStored) {
      SessionContent merged = written.mergeWith(content);
      if (status != SessionStatus.ENDED
          && merged.computeBytes() > content.computeBytes()
          && !table.hasSpace(key.user(), false)) {
        return false;
      }
      long version = ++lastVersion;
      if (unstoredCount++ == 0 && !writing) {
        changeWriterCount(key, 1);
      }
      writer.add(
          key.user(),
          createUpdate(status, written, version),
          token -> {
            unstoredCount--;
            lastToken = token;
            endWritingIfDone();
            guard.runWhenTrusted(epoch, () -> completeWrite(version, onStored));
          });
      attached = status == SessionStatus.ATTACHED;
      content = merged;
      return true;
    }

    @Override
    public void release() {
      if (writing) {
        writing = false;
        endWritingIfDone();
      }
    }

    @Override
    public void confirm(Runnable action) {
      environment.awaitSites(
          _ -> true,
          passed -> {
            if (!ended && passed) {
              action.run();
            } else if (!ended) {
              confirm(action);
            }
          });
    }

    @Override
    public void close() {
      release();
      ended = true;
      undecided.remove(this);
      if (mergeCheck != null) {
        mergeCheck.close();
      }
      if (present) {
        present = false;
        presence.removeConnection(ClientPresence.hashClient(request));
      }
      leasesByKey.computeIfPresent(
          key, (_, leases) -> leases.remove(this) && leases.isEmpty() ? null : leases);
    }

    private SessionUpdate createUpdate(SessionStatus status, SessionContent written, long version) {
      if (attached
          && status == SessionStatus.ATTACHED
          && written.subscriptions().length == 0
          && written.expirySeconds() == content.expirySeconds()) {
        return new SessionUpdate.Exchanges(
            State.computeLeaseId(context.getSelfId(), epoch), version, written.exchanges());
      }
      return new State(
          key,
          epoch,
          version,
          context.getSelfId(),
          status,
          context.getWallMillis(),
          status == SessionStatus.ENDED
              ? SessionContent.createEmpty(content.expirySeconds())
              : written,
          Frontier.EMPTY);
    }

    private void endWritingIfDone() {
      if (!writing && unstoredCount == 0) {
        undeliveredWrites.add(new StoredWrite(key, lastToken));
      }
    }

    /** A session also expires once its owner has been absent for the expiry interval. */
    private @Nullable State findResumable() {
      State state = request.resume() ? table.find(key) : null;
      if (state == null || state.status() == SessionStatus.ENDED) {
        return null;
      }
      long absentMicros =
          takeoverRule.isAbsent(state.owner())
              ? context.getAge(takeoverRule.getDepartureMicros(state.owner()))
              : 0;
      return absentMicros > state.content().expirySeconds() * Context.SECOND ? null : state;
    }

    /** After a takeover the write has no effect, so nothing may rely on it. */
    private void completeWrite(long version, LongConsumer onStored) {
      State stored = ended ? table.find(key) : null;
      if (stored != null && stored.epoch() > epoch) {
        listener.onSuperseded();
      } else {
        onStored.accept(version);
      }
    }

    private boolean canResume(State state, boolean componentPassed, boolean barrierEnded) {
      if (state.epoch() == epoch) {
        return barrierEnded;
      }
      return (state.owner() == context.getSelfId()
              ? guard.isTrusted(state.epoch())
              : takeoverRule.canTakeOver(state.owner()))
          && (componentPassed || (barrierEnded && caughtUpOwner == state.owner()));
    }

    private void grant(@Nullable State resumed, @Nullable State stored) {
      boolean exists = stored != null && stored.status() != SessionStatus.ENDED;
      if (!exists && request.persistent() && !table.hasSpace(key.user(), true)) {
        ended = true;
        listener.onQuotaExceeded();
        return;
      }
      present = true;
      presence.addConnection(ClientPresence.hashClient(request));
      writing = true;
      changeWriterCount(key, 1);
      content = stored == null ? content : stored.content();
      if (exists && !request.persistent()) {
        write(SessionStatus.ENDED, content, _ -> {});
      }
      if (resumed == null) {
        listener.onGranted(null);
        return;
      }
      State state =
          resumed.status() == SessionStatus.ATTACHED
              ? table.interrupt(resumed, context.getWallMillis())
              : resumed;
      listener.onGranted(
          new Restored(
              state.content(), state.status() == SessionStatus.INTERRUPTED, state.acknowledged()));
    }
  }
}
