package io.meridel.services.session;

import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.service.ReplicatedStateMachine;
import io.meridel.services.session.SessionUpdate.Claim;
import io.meridel.services.session.SessionUpdate.State;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.peer.SessionFrame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Client sessions that outlive connections and servers. Every server keeps every session, from
 * control records. Only its <em>owner</em> writes a session. Another server claims it, and a {@link
 * Quorum} gives the claimant all that the client has done. See journal/session-quorums.md.
 */
public final class ClientSessions implements ReplicatedStateMachine, SessionStore {
  /** The bits of an epoch below its wall time. They are random, which makes epochs unique. */
  private static final int EPOCH_RANDOM_BITS = 20;

  private final Context context;
  private final Roster roster;
  private final SessionEnvironment environment;
  private final SessionTable table;
  private final SessionWriter writer;
  private final WitnessSets witnessSets;
  private final QuorumRounds rounds;
  private final QuorumRounds deliveryRounds;
  private final WitnessSelector witnessSelector;
  private final QuorumSuccession succession;
  private final AbsentSites absentSites;
  private final ClientPresence presence;
  private final MergeBarrier mergeBarrier;
  private final Wills wills;
  private final HolderQueries holderQueries;
  private final SessionCoverage coverage;
  private final LocalLeases leases;
  private final SessionExpiry expiry;
  private final CursorReporter cursorReporter;

  /** This server's sessions that may be attached without a lease, or have a removed user. */
  private final Set<SessionKey> orphanCandidates = new LinkedHashSet<>();

  private Predicate<String> isUserRemoved = _ -> false;
  private final Set<SessionKey> changedKeys = new LinkedHashSet<>();
  private ReadPosition.@Nullable Decoder positionDecoder;
  private SessionHistory history = new SessionHistory() {};
  private long highestEpoch;
  private long rosterDigest;
  private boolean deliveryBlocked;

  public ClientSessions(Context context, Roster roster, SessionEnvironment environment) {
    this.context = context;
    this.roster = roster;
    this.environment = environment;
    table = new SessionTable(context, roster, environment::getBudgetBytes);
    writer = new SessionWriter(context, environment);
    witnessSets = new WitnessSets(roster);
    rounds = new QuorumRounds(context, environment, witnessSets, () -> false);
    deliveryRounds = new QuorumRounds(context, environment, witnessSets, () -> deliveryBlocked);
    witnessSelector = new WitnessSelector(context, environment, witnessSets, rounds, writer);
    succession =
        new QuorumSuccession(
            context, roster, environment, table, witnessSets, witnessSelector, rounds, writer);
    absentSites = new AbsentSites(roster);
    presence = new ClientPresence(context, absentSites, writer);
    mergeBarrier = new MergeBarrier(context, roster, environment, absentSites, presence, table);
    wills = new Wills(context, environment, writer);
    holderQueries = new HolderQueries(context, roster, environment, this::getHistory);
    coverage = new SessionCoverage(context, roster, environment, this);
    leases =
        new LocalLeases(
            context,
            roster,
            environment,
            table,
            writer,
            rounds,
            deliveryRounds,
            witnessSelector,
            mergeBarrier,
            presence,
            wills,
            holderQueries,
            this::findReadPosition,
            orphanCandidates::add);
    expiry = new SessionExpiry(table, rounds, leases, writer);
    cursorReporter = new CursorReporter(context, writer);
  }

  /** The epoch is a hybrid clock, so after a split the later of two concurrent claims wins. */
  @Override
  public SessionLease claim(SessionLease.Request request, SessionLease.Listener listener) {
    highestEpoch =
        Math.max(highestEpoch, context.getWallMillis() << EPOCH_RANDOM_BITS)
            + context.getRandom().nextLong(1, 1 << (EPOCH_RANDOM_BITS - 4));
    return leases.open(request, highestEpoch, listener);
  }

  @Override
  public Wills getWills() {
    return wills;
  }

  @Override
  public SessionHistory getHistory() {
    return history;
  }

  public void setHistory(SessionHistory history) {
    this.history = history;
  }

  /** Sets whether this server's deliveries may be waiting for one of its subscribers. */
  public void setDeliveryBlocked(boolean blocked) {
    deliveryBlocked = blocked;
  }

  @Override
  public HolderQueries getHolderQueries() {
    return holderQueries;
  }

  @Override
  public void setPositionDecoder(ReadPosition.Decoder decoder) {
    positionDecoder = decoder;
  }

  /** Returns whether {@link #findReadPosition} may have a result for any key. */
  public boolean hasReadPositions() {
    return positionDecoder != null && !table.getKeys().isEmpty();
  }

  /** Returns whether a session that can have a {@link ReadPosition} outlasts its connection. */
  public boolean hasPersistentSessions() {
    return positionDecoder != null && table.hasPersistentSessions();
  }

  public Set<SessionKey> getKeys() {
    return table.getKeys();
  }

  /** Returns the keys whose states have changed since the previous call. */
  public List<SessionKey> pollChangedKeys() {
    List<SessionKey> keys = List.copyOf(changedKeys);
    changedKeys.clear();
    return keys;
  }

  /** Returns why a session needs this disk if {@code leavingServers} are gone, or nothing. */
  public Optional<String> describeSoleSession(List<Long> leavingServers) {
    return coverage.describeSoleSession(leavingServers);
  }

  /** Names a session whose unacknowledged messages only {@code servers} may have. */
  public Optional<String> findSessionOnlyAt(List<Long> servers) {
    return coverage.findSessionOnlyAt(servers);
  }

  /** See {@link SessionCoverage#findGivenUpSession}. */
  public Optional<String> findGivenUpSession(List<Long> servers) {
    return coverage.findGivenUpSession(servers);
  }

  /** Names the other servers that a backup needs, each with one of its sessions. */
  public List<String> describeBackupHolders() {
    return coverage.describeBackupHolders();
  }

  /** Returns whether a connection here may have resumed the session only to end with it. */
  public boolean isEndingHere(SessionKey key) {
    State state = table.find(key);
    return state != null && state.status() == SessionStatus.ENDED && leases.isWriting(key);
  }

  /** Returns whether cursor reports can advance the session, which are not a change of its key. */
  public boolean isAttached(SessionKey key) {
    State state = table.find(key);
    return state != null && state.status() == SessionStatus.ATTACHED;
  }

  /** Returns where the session would resume if its owner failed now. */
  public @Nullable ReadPosition findReadPosition(SessionKey key) {
    State state = table.find(key);
    if (positionDecoder == null || state == null || state.status() == SessionStatus.ENDED) {
      return null;
    }
    return positionDecoder.decodePosition(table.createRestored(state));
  }

  @Override
  public void reportCursors(byte[] report) {
    cursorReporter.setReport(report);
  }

  @Override
  public void endSessionsOfRemovedUsers(Predicate<String> isRemoved) {
    isUserRemoved = isRemoved;
    table.listStates(this::mustEndHere).forEach(state -> orphanCandidates.add(state.key()));
  }

  /** Ends all connections, so that their sessions are stored and their wills become due. */
  public void evictClients() {
    leases.evictAll();
  }

  /** Lists what a retirement of this server must wait for. */
  public List<String> listRetirementDeficits() {
    return leases.countClients() > 0
        ? List.of("connected MQTT clients: " + leases.countClients())
        : wills.describeUnpublished().stream().toList();
  }

  @Override
  public void applyRecord(ControlRecord record) {
    if (!(record instanceof ControlRecord.SessionUpdates(List<byte[]> updates))) {
      return;
    }
    for (byte[] update : updates) {
      switch (SessionUpdate.CODEC.decode(update)) {
        case SessionUpdate.Attempt attempt -> {
          highestEpoch = Math.max(highestEpoch, attempt.epoch());
          leases.apply(attempt);
        }
        case SessionUpdate.Outcome outcome -> {
          highestEpoch = Math.max(highestEpoch, outcome.epoch());
          leases.apply(outcome);
        }
        case SessionUpdate.Revocation revocation ->
            leases.revokeBelow(revocation.key(), revocation.epoch());
        case Claim claim -> applyClaim(claim);
        case SessionUpdate.HandoverClaim claim -> observeEpoch(claim.key(), claim.epoch());
        case State state -> applyState(state);
        case SessionUpdate.WallClockState state -> applyState(state.toState());
        case SessionUpdate.Quorums quorums -> table.apply(quorums);
        case SessionUpdate.Witnesses witnesses -> witnessSets.apply(witnesses);
        case SessionUpdate.Successor successor -> witnessSets.apply(successor);
        case SessionUpdate.Checkpoint checkpoint -> {
          highestEpoch = Math.max(highestEpoch, checkpoint.highestEpoch());
          leases.fencePersistentBelow(checkpoint.highestEpoch());
          checkpoint.ages().forEach(table::apply);
          wills.dropOrphans();
        }
        case SessionUpdate.Exchanges exchanges -> {
          State reattached = table.apply(exchanges, update);
          if (reattached != null) {
            applyState(reattached);
          }
        }
        case SessionUpdate.Will will -> wills.apply(will);
        case SessionUpdate.Cursors cursors -> table.apply(cursors);
        case SessionUpdate.Presence clients -> presence.apply(clients);
      }
    }
  }

  @Override
  public List<ControlRecord> listRecords() {
    List<byte[]> updates = table.encodeAll();
    witnessSets.listRecords().forEach(record -> updates.add(SessionUpdate.CODEC.encode(record)));
    if (highestEpoch != 0) {
      updates.add(
          SessionUpdate.CODEC.encode(new SessionUpdate.Checkpoint(highestEpoch, table.listAges())));
    }
    wills.listRecords().forEach(record -> updates.add(SessionUpdate.CODEC.encode(record)));
    return updates.isEmpty() ? List.of() : List.of(new ControlRecord.SessionUpdates(updates));
  }

  /** Forgets all sessions, before the records of a baseline that covers this server's own. */
  @Override
  public void clearSuperseded() {
    table.clear();
  }

  public void onFrame(String senderSite, SessionFrame frame, Consumer<SessionFrame> reply) {
    switch (frame) {
      case SessionFrame.PresenceQuery query -> mergeBarrier.onQuery(senderSite, query, reply);
      case SessionFrame.PresenceAnswer answer -> mergeBarrier.onAnswer(senderSite, answer);
      case SessionFrame.HistoryQuery query -> reply.accept(holderQueries.createAnswer(query));
      case SessionFrame.HistoryAnswer answer -> holderQueries.onAnswer(answer);
      case SessionFrame.MissingSessionsQuery query -> coverage.onQuery(query, reply);
      case SessionFrame.MissingSessionsAnswer answer ->
          coverage.onAnswer(answer).forEach(leases::reportOutdatedCursor);
    }
  }

  public void tick() {
    presence.tick(
        absentSites.observeView(
            environment.getViewMembers(),
            environment::isReachable,
            environment.getDelivered(),
            context.getNow()));
    if (rosterDigest != roster.getDigest()) {
      // A retired server writes no more, so each server lets its sessions expire.
      rosterDigest = roster.getDigest();
      table
          .listStates(
              state -> state.status() == SessionStatus.ATTACHED && roster.isRetired(state.owner()))
          .forEach(state -> table.apply(table.interrupt(state)));
    }
    rounds.tick();
    deliveryRounds.tick();
    holderQueries.tick();
    coverage.tick();
    leases.tick();
    if (environment.findSendBlockReason() == RefusalReason.CATCHING_UP) {
      return;
    }
    witnessSelector.tick();
    succession.tick();
    expiry.tick();
    wills.tick();
    // An orphan's cursor is in the previous report, so it is written before the next one.
    orphanCandidates.forEach(this::closeIfOrphaned);
    orphanCandidates.clear();
    cursorReporter.tick(table.countReportingServers());
  }

  public void runCycle() {
    rounds.runCycle();
    deliveryRounds.runCycle();
    writer.flush();
  }

  /** A takeover without the owner needs this server's answer, and no run may be stored after it. */
  private void applyClaim(Claim claim) {
    State state = table.find(claim.key());
    if (state != null
        && state.status() == SessionStatus.ATTACHED
        && state.epoch() < claim.epoch()) {
      environment.fenceRuns(state.owner());
    }
    observeEpoch(claim.key(), claim.epoch());
  }

  private void applyState(State state) {
    observeEpoch(state.key(), state.epoch());
    table.apply(state);
    changedKeys.add(state.key());
    // A write from before a restart can have overtaken the record that closes its session.
    if (state.owner() == context.getSelfId() && !leases.isWriting(state.key())) {
      orphanCandidates.add(state.key());
    }
  }

  private void observeEpoch(SessionKey key, long epoch) {
    highestEpoch = Math.max(highestEpoch, epoch);
    leases.fenceBelow(key, epoch);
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
      writer.add(
          SessionWriter.SERVER_ACCOUNT, state.markEnded(state.content().expirySeconds()), _ -> {});
    } else if (isAttachedHere(state)) {
      writer.add(SessionWriter.SERVER_ACCOUNT, table.interrupt(state), _ -> {});
    }
  }
}
