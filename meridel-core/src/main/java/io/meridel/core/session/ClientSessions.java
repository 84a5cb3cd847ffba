package io.meridel.core.session;

import io.meridel.core.roster.Roster;
import io.meridel.core.runtime.Context;
import io.meridel.core.session.SessionUpdate.Claim;
import io.meridel.core.session.SessionUpdate.State;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Client sessions that outlive connections and servers. Every server keeps every session, from
 * control records. Only its <em>owner</em> writes a session. Another server claims it, and the
 * owner hands it over after its last write, so causal order gives the new owner all that the client
 * has done. {@link TakeoverRule} covers an owner that cannot answer. See journal/mqtt-sessions.md.
 */
public final class ClientSessions implements SessionStore {
  /** The bits of an epoch below its wall time. They are random, which makes epochs unique. */
  private static final int EPOCH_RANDOM_BITS = 20;

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final SessionTable table;
  private final SessionWriter writer;
  private final TakeoverRule takeoverRule;
  private final AbsentSites absentSites;
  private final ClientPresence presence;
  private final MergeBarrier mergeBarrier;
  private final OwnershipGuard guard;
  private final LocalLeases leases;

  /** The claims of other servers that wait for this server's last write. */
  private final Map<SessionKey, Claim> pendingHandovers = new LinkedHashMap<>();

  /** This server's sessions that may be attached without a lease, or have a removed user. */
  private final Set<SessionKey> orphanCandidates = new LinkedHashSet<>();

  private Predicate<String> isUserRemoved = _ -> false;
  private long highestEpoch;
  private long rosterDigest;
  private byte @Nullable [] unwrittenReport;
  private boolean reportInFlight;

  public ClientSessions(Context context, Roster roster, SessionEnvironment environment) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    table = new SessionTable(environment::getBudgetBytes);
    writer = new SessionWriter(environment);
    takeoverRule = new TakeoverRule(roster, context.getNow());
    absentSites = new AbsentSites(roster);
    presence = new ClientPresence(context, absentSites, writer);
    mergeBarrier = new MergeBarrier(context, environment, absentSites, presence);
    guard = new OwnershipGuard(context, environment, takeoverRule, mergeBarrier);
    leases =
        new LocalLeases(
            context,
            roster,
            environment,
            table,
            writer,
            takeoverRule,
            guard,
            mergeBarrier,
            presence,
            orphanCandidates::add);
  }

  /** The epoch is a hybrid clock, so after a split the later of two concurrent claims wins. */
  @Override
  public SessionLease claim(SessionLease.Request request, SessionLease.Listener listener) {
    highestEpoch = advanceEpoch() + context.getRandom().nextLong(1, 1 << (EPOCH_RANDOM_BITS - 4));
    return leases.open(request, highestEpoch, listener);
  }

  @Override
  public void reportCursors(byte[] report) {
    unwrittenReport = report;
  }

  @Override
  public void endSessionsOfRemovedUsers(Predicate<String> isRemoved) {
    isUserRemoved = isRemoved;
    table.listStates(this::mustEndHere).forEach(state -> orphanCandidates.add(state.key()));
  }

  /** Applies a delivered record. Records of other kinds have no effect. */
  public void apply(ControlRecord record) {
    if (!(record instanceof ControlRecord.SessionUpdates(List<byte[]> updates))) {
      return;
    }
    for (byte[] update : updates) {
      switch (SessionUpdate.CODEC.decode(update)) {
        case Claim claim -> applyClaim(claim);
        case State state -> applyState(state);
        case SessionUpdate.Exchanges exchanges -> {
          State reattached = table.apply(exchanges, update);
          if (reattached != null) {
            applyState(reattached);
          }
        }
        case SessionUpdate.Cursors cursors -> table.apply(cursors);
        case SessionUpdate.Presence clients -> presence.apply(clients);
      }
    }
  }

  /** Returns the records from which {@link #apply} restores the sessions. */
  public List<ControlRecord> listRecords() {
    List<byte[]> updates = table.encodeAll();
    return updates.isEmpty() ? List.of() : List.of(new ControlRecord.SessionUpdates(updates));
  }

  /** Forgets all sessions, before the records of a baseline that covers this server's own. */
  public void clear() {
    table.clear();
  }

  public void onFrame(String senderSite, SessionFrame frame, Consumer<SessionFrame> reply) {
    mergeBarrier.onFrame(senderSite, frame, reply);
  }

  public void tick() {
    takeoverRule.observeView(environment.getViewMembers(), context.getNow());
    presence.tick(
        absentSites.observeView(
            environment.getViewMembers(), environment::isReachable, context.getNow()));
    boolean rosterChanged = rosterDigest != roster.getDigest();
    guard.tick(this::advanceEpoch, rosterChanged);
    if (rosterChanged) {
      // A retired server writes no more, so each server lets its sessions expire.
      rosterDigest = roster.getDigest();
      table
          .listStates(
              state -> state.status() == SessionStatus.ATTACHED && roster.isRetired(state.owner()))
          .forEach(state -> table.apply(table.interrupt(state, context.getWallMillis())));
    }
    table.removeExpired(context.getWallMillis());
    leases.tick();
    if ((orphanCandidates.isEmpty() && pendingHandovers.isEmpty() && unwrittenReport == null)
        || environment.findSendBlockReason() == RefusalReason.CATCHING_UP) {
      return;
    }
    // An orphan's cursor is in the previous report, so it is written before the next one.
    orphanCandidates.forEach(this::closeIfOrphaned);
    orphanCandidates.clear();
    pendingHandovers.values().removeIf(this::tryHandOver);
    if (unwrittenReport != null && !reportInFlight) {
      reportInFlight = true;
      writer.add(
          SessionWriter.SERVER_ACCOUNT,
          new SessionUpdate.Cursors(context.getSelfId(), unwrittenReport),
          _ -> reportInFlight = false);
      unwrittenReport = null;
    }
  }

  public void runCycle() {
    writer.flush();
  }

  /** Returns an epoch that is at least all earlier ones, and below all later ones. */
  private long advanceEpoch() {
    highestEpoch = Math.max(highestEpoch, context.getWallMillis() << EPOCH_RANDOM_BITS);
    return highestEpoch;
  }

  private void applyClaim(Claim claim) {
    observeEpoch(claim.key(), claim.epoch());
    if (claim.server() != context.getSelfId() && claim.resume()) {
      pendingHandovers.merge(
          claim.key(), claim, (first, second) -> first.epoch() > second.epoch() ? first : second);
    }
  }

  private void applyState(State state) {
    observeEpoch(state.key(), state.epoch());
    table.apply(state);
    if ((isAttachedHere(state) || mustEndHere(state)) && !leases.isWriting(state.key())) {
      orphanCandidates.add(state.key());
    }
  }

  private void observeEpoch(SessionKey key, long epoch) {
    highestEpoch = Math.max(highestEpoch, epoch);
    leases.revokeBelow(key, epoch);
  }

  private boolean isAttachedHere(State state) {
    return state.owner() == context.getSelfId() && state.status() == SessionStatus.ATTACHED;
  }

  private boolean mustEndHere(State state) {
    return state.owner() == context.getSelfId()
        && state.status() != SessionStatus.ENDED
        && isUserRemoved.test(state.key().user());
  }

  private void closeIfOrphaned(SessionKey key) {
    State state = table.find(key);
    if (state == null || leases.isWriting(key)) {
      return;
    }
    if (mustEndHere(state)) {
      writer.add(SessionWriter.SERVER_ACCOUNT, state.markEnded(context.getWallMillis()), _ -> {});
    } else if (isAttachedHere(state)) {
      writer.add(
          SessionWriter.SERVER_ACCOUNT, table.interrupt(state, context.getWallMillis()), _ -> {});
    }
  }

  /** Returns false while the table may lack this server's last write of the session. */
  private boolean tryHandOver(Claim claim) {
    State state = table.find(claim.key());
    if (state != null && state.epoch() >= claim.epoch()) {
      return true;
    }
    if (leases.isWriting(claim.key()) || (state != null && isAttachedHere(state))) {
      return false;
    }
    if (state == null) {
      state =
          new State(
              claim.key(),
              0,
              0,
              claim.owner(),
              SessionStatus.ENDED,
              0,
              SessionContent.createEmpty(0),
              Frontier.EMPTY);
    }
    if (state.owner() == context.getSelfId()) {
      if (!guard.isTrusted(state.epoch())) {
        return false;
      }
      leases.writeHandover(state.transferTo(claim));
    }
    return true;
  }
}
