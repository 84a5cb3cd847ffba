package io.meridel.services.session;

import io.meridel.protocol.runtime.Timing;
import io.meridel.services.session.SessionUpdate.State;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The lease of one connection: decides its claim, and confirms its writes. */
final class LocalLease implements SessionLease {
  private final LocalLeases leases;
  private final Request request;
  private final SessionKey key;
  private final String account;
  private final long epoch;
  private final Listener listener;
  private final long startedAtMicros;

  /** Shows that a claim can succeed, before any record ends the session's connection. */
  private final QuorumCheck probe = new QuorumCheck();

  private final QuorumCheck claimCheck = new QuorumCheck();
  private final PublishGates.Gate gate;

  /** Whether the attempt is stored, or need not be. */
  private boolean announced;

  /** Whether the attempt has a record, which one of its outcome must follow. */
  private boolean outcomeRequired;

  private boolean historyChecked;
  private boolean searchingHolders;
  private boolean outcomeReported;
  private boolean revocationPublished;
  private boolean claimPublished;
  private @Nullable Frontier claimToken;
  private SessionContent content = SessionContent.createEmpty(0);
  private MergeBarrier.@Nullable Check mergeCheck;
  private @Nullable Restored restored;
  private boolean writing;

  /** Whether the claim is granted, although the listener may not know yet. */
  private boolean present;

  private boolean presenceRecorded;
  private byte @Nullable [] unstoredWill;
  private Wills.@Nullable Will will;

  /** Whether a whole attached state has been written, to which later writes can refer. */
  private boolean attached;

  /** All that must confirm a write. The last is this lease's own. */
  private List<Quorum> quorums = List.of();

  private int unstoredCount;
  private long writeStartedAtMicros;
  private int unconfirmedCount;
  private Frontier lastToken = Frontier.EMPTY;

  /** Whether the lease is refused, revoked or closed. */
  private boolean ended;

  /** Whether a later claim or write is delivered, or the lease is closed. */
  private boolean fenced;

  private boolean writeFailed;

  LocalLease(LocalLeases leases, Request request, long epoch, Listener listener) {
    this.leases = leases;
    this.startedAtMicros = leases.context.getNow();
    this.request = request;
    this.key = request.key();
    this.account = request.mayPublish() ? SessionWriter.PUBLISHER_ACCOUNT : key.user();
    this.epoch = epoch;
    this.listener = listener;
    gate = leases.gates.createGate(request, epoch, listener::onSuperseded);
  }

  SessionKey getKey() {
    return key;
  }

  boolean isBelow(long laterEpoch) {
    return epoch < laterEpoch;
  }

  boolean isPersistent() {
    return request.persistent();
  }

  PublishGates.Gate getGate() {
    return gate;
  }

  void reportOutdatedCursor() {
    if (attached && !ended) {
      listener.onCursorOutdated();
    }
  }

  /** A server that cannot store records still serves the connections that need none. */
  void start() {
    RefusalReason sendBlockReason = leases.environment.findSendBlockReason();
    RefusalReason blockReason = findRecordBlockReason();
    if (sendBlockReason == RefusalReason.DRAINING || sendBlockReason == RefusalReason.RETIRED) {
      listener.onRefused(sendBlockReason, "");
    } else if (blockReason != null && needsRecords()) {
      listener.onRefused(blockReason, "a persistent session cannot be stored");
    } else {
      leases.add(this);
      mergeCheck = leases.mergeBarrier.startCheck(request);
    }
  }

  /** A due will sees this record, or else the barrier of the claim sees the will. */
  void announce() {
    if (ended) {
      return;
    }
    SessionUpdate.Attempt attempt = new SessionUpdate.Attempt(key, epoch);
    leases.apply(attempt);
    announced = request.keyGenerated() || (findRecordBlockReason() != null && !needsRecords());
    if (!announced) {
      announced = leases.environment.findSendBlockReason() != null && !needsRecords();
      outcomeRequired = true;
      leases.writer.add(account, attempt, _ -> announced = true);
    }
  }

  private boolean needsRecords() {
    return request.persistent() || findResumable() != null;
  }

  private @Nullable RefusalReason findRecordBlockReason() {
    if (leases.environment.findSendBlockReason() == RefusalReason.NO_SECOND_SERVER) {
      return RefusalReason.NO_SECOND_SERVER;
    }
    return leases.writer.canWrite(account) ? null : RefusalReason.BUDGET_FULL;
  }

  /** Returns true once the listener has the outcome of the claim. */
  boolean tryDecide() {
    if (ended) {
      return true;
    }
    State state = findResumable();
    MergeBarrier.Check check = Objects.requireNonNull(mergeCheck);
    if (!present && tryPassChecks(check, state)) {
      if (request.persistent() && !isStored() && !leases.table.hasSpace(key.user(), true)) {
        ended = true;
        listener.onQuotaExceeded();
        return true;
      }
      leases.revokeBelow(key, epoch);
      if (!leases.isWriting(key) && (state == null || tryInherit(state))) {
        grant(state);
      }
    }
    if (present
        && ((presenceRecorded && unstoredCount == 0 && unstoredWill == null)
            || !canStoreRecords())) {
      listener.onGranted(restored);
      return true;
    }
    boolean failed = !present && state == null && check.hasTimedOut();
    if (!failed && leases.context.getAge(startedAtMicros) < Timing.REQUEST_TIMEOUT_MICROS) {
      return false;
    }
    refuse(state);
    return true;
  }

  /** Until this returns true, the lease has no effect on a session or its connection. */
  private boolean tryPassChecks(MergeBarrier.Check check, @Nullable State state) {
    // Each makes progress only when it is called.
    boolean hasQuorum = !request.persistent() || trySelectQuorum();
    boolean passed = check.tryPass(state);
    boolean reachable = state == null || claimPublished || probe.tryConfirm(state, Frontier.EMPTY);
    return announced && hasQuorum && passed && reachable && (state == null || tryCheckHistory());
  }

  /** A session whose messages no server has is granted, so that its reader reports the loss. */
  private boolean tryCheckHistory() {
    if (!historyChecked) {
      historyChecked = true;
      ReadPosition position =
          request.seeks() || leases.table.isExpired(key) ? null : leases.positions.apply(key);
      if (position != null && !leases.holderQueries.isHolder(key, position)) {
        searchingHolders = true;
        leases.holderQueries.findHolders(
            key, position.generation(), position.cursor(), this::endSearch);
      }
    }
    return !searchingHolders;
  }

  private void endSearch(HolderQueries.Result others) {
    searchingHolders = false;
    if (!ended && !others.isEmpty()) {
      ended = true;
      listener.onHistoryMissing(others);
    }
  }

  void failIfStalled(RefusalReason reason) {
    if (attached
        && unstoredCount > 0
        && leases.context.getAge(writeStartedAtMicros) > Timing.REQUEST_TIMEOUT_MICROS) {
      failWrite(reason);
    }
  }

  private void failWrite(RefusalReason reason) {
    if (!writeFailed) {
      writeFailed = true;
      listener.onWriteFailed(reason, "the session cannot be stored");
    }
  }

  void revokeIfBelow(long laterEpoch) {
    if (epoch < laterEpoch && !ended) {
      ended = true;
      gate.startHandover();
      listener.onRevoked();
    }
  }

  void evict() {
    if (!ended) {
      ended = true;
      listener.onRefused(RefusalReason.DRAINING, "this server is being retired");
    }
  }

  void fenceIfBelow(long laterEpoch) {
    if (epoch < laterEpoch && !fenced) {
      gate.supersede();
      revokeIfBelow(laterEpoch);
      fenced = true;
      if (unconfirmedCount > 0) {
        listener.onSuperseded();
      }
    }
  }

  @Override
  public boolean write(SessionStatus status, SessionContent written, LongConsumer onStored) {
    SessionContent merged = written.mergeWith(content);
    if (status != SessionStatus.ENDED
        && merged.computeBytes() > content.computeBytes()
        && !leases.table.hasSpace(key.user(), false)) {
      return false;
    }
    long version = leases.allocateVersion();
    boolean first = !attached;
    addUpdate(
        createUpdate(status, written, version),
        token -> {
          if (status != SessionStatus.ATTACHED) {
            onStored.accept(version);
            return;
          }
          if (leases.writer.isOverdue(account)) {
            failWrite(RefusalReason.BUDGET_FULL);
            return;
          }
          confirmOwnership(
              token,
              () -> {
                if (first) {
                  completeAttachment();
                }
                onStored.accept(version);
              });
        });
    attached = status == SessionStatus.ATTACHED;
    content = merged;
    return true;
  }

  @Override
  public void confirmOwnership(Frontier token, Runnable action) {
    confirmWith(leases.rounds, token, action);
  }

  @Override
  public void confirmDeliveries(Runnable action) {
    confirmWith(leases.deliveryRounds, Frontier.EMPTY, action);
  }

  @Override
  public void confirmRoute(Consumer<Boolean> onResult) {
    leases.rounds.confirm(
        quorums,
        Frontier.EMPTY,
        () -> false,
        confirmed -> {
          if (fenced || confirmed || leases.environment.findSendBlockReason() == null) {
            onResult.accept(!fenced);
          } else {
            confirmRoute(onResult);
          }
        });
  }

  private void confirmWith(QuorumRounds source, Frontier token, Runnable action) {
    if (fenced) {
      listener.onSuperseded();
      return;
    }
    unconfirmedCount++;
    source.confirm(
        quorums,
        token,
        () -> fenced,
        confirmed -> {
          unconfirmedCount--;
          if (confirmed) {
            action.run();
          } else {
            listener.onWriteFailed(
                RefusalReason.NO_SECOND_SERVER, "no witness of this server is reachable");
          }
        });
  }

  @Override
  public boolean isCurrent(long monotonicMicros) {
    return gate.isOpen(leases.context.toNodeTime(monotonicMicros));
  }

  @Override
  public void confirmCurrent(long monotonicMicros, Runnable action) {
    gate.runWhenOpen(leases.context.toNodeTime(monotonicMicros), action);
  }

  @Override
  public void accept() {
    reportOutcome(true);
  }

  private void reportOutcome(boolean accepted) {
    if (outcomeReported) {
      return;
    }
    outcomeReported = true;
    SessionUpdate.Outcome outcome = new SessionUpdate.Outcome(key, epoch, accepted);
    if (outcomeRequired) {
      leases.writer.add(account, outcome, _ -> {});
    }
    leases.apply(outcome, false);
  }

  @Override
  public void release() {
    leases.setAwaitingWitnesses(this, false);
    if (writing) {
      writing = false;
      endWritingIfDone();
    }
  }

  @Override
  public void setWill(byte[] willContent) {
    unstoredWill = willContent;
  }

  @Override
  public Wills.@Nullable Will takeWill() {
    Wills.Will taken = will;
    will = null;
    return taken;
  }

  @Override
  public void close() {
    if (will != null) {
      will.remove();
    }
    release();
    ended = true;
    fenced = true;
    reportOutcome(false);
    gate.close();
    leases.remove(this);
    if (mergeCheck != null) {
      mergeCheck.close();
    }
    if (present) {
      present = false;
      leases.presence.removeConnection(request);
    }
  }

  /** Lets others take the session over, once the witnesses have all that came before. */
  void addWitnesses() {
    writeQuorums(
        List.of(quorums.getLast(), new Quorum(leases.context.getSelfId(), true)),
        token -> confirmOwnership(token, this::completeAttachment));
  }

  /** Each claim that the earlier quorums confirm from now on finds this lease's state. */
  private void completeAttachment() {
    if (!writing) {
      return;
    }
    if (quorums.size() > 1) {
      writeQuorums(List.of(quorums.getLast()), _ -> {});
    }
    if (!quorums.getLast().witnessed()) {
      leases.setAwaitingWitnesses(this, true);
    }
  }

  private void writeQuorums(List<Quorum> changed, Consumer<Frontier> onStored) {
    quorums = changed;
    addUpdate(
        new SessionUpdate.Quorums(State.computeLeaseId(leases.context.getSelfId(), epoch), changed),
        onStored);
  }

  private void addUpdate(SessionUpdate update, Consumer<Frontier> onStored) {
    writeStartedAtMicros = unstoredCount == 0 ? leases.context.getNow() : writeStartedAtMicros;
    if (unstoredCount++ == 0 && !writing) {
      leases.changeWriterCount(key, 1);
    }
    leases.writer.add(
        account,
        update,
        token -> {
          unstoredCount--;
          writeStartedAtMicros = leases.context.getNow();
          lastToken = token;
          endWritingIfDone();
          onStored.accept(token);
        });
  }

  private SessionUpdate createUpdate(SessionStatus status, SessionContent written, long version) {
    if (attached
        && status == SessionStatus.ATTACHED
        && written.subscriptions().length == 0
        && written.expirySeconds() == content.expirySeconds()) {
      return new SessionUpdate.Exchanges(
          State.computeLeaseId(leases.context.getSelfId(), epoch), version, written.exchanges());
    }
    return new State(
        key,
        epoch,
        version,
        leases.context.getSelfId(),
        quorums,
        status,
        status == SessionStatus.ENDED
            ? SessionContent.createEmpty(content.expirySeconds())
            : written,
        Frontier.EMPTY);
  }

  private void endWritingIfDone() {
    if (!writing && unstoredCount == 0) {
      leases.endWritingAtDelivery(key, lastToken);
    }
  }

  private @Nullable State findResumable() {
    State state = request.resume() ? leases.table.find(key) : null;
    return state == null || state.status() == SessionStatus.ENDED ? null : state;
  }

  private boolean canStoreRecords() {
    return leases.environment.findSendBlockReason() == null
        && leases.writer.canWrite(account)
        && leases.writer.canWrite(SessionWriter.SERVER_ACCOUNT);
  }

  /** A server that finds none of its witnesses goes on without them. */
  private boolean trySelectQuorum() {
    boolean witnessed = leases.witnesses.canReachWitness();
    quorums = List.of(new Quorum(leases.context.getSelfId(), witnessed));
    return leases.witnesses.requireRecord()
        && (witnessed || leases.context.getAge(startedAtMicros) > Timing.DISCOVERY_TIMEOUT_MICROS);
  }

  /**
   * Returns whether {@code state} has all that its owners will ever confirm. An owner that is in
   * the view first stores what it has read and makes its last write, which spares the client any
   * repeats.
   */
  private boolean tryInherit(State state) {
    if (state.status() == SessionStatus.ATTACHED
        && state.owner() != leases.context.getSelfId()
        && leases.environment.isInView(state.owner())) {
      if (!revocationPublished) {
        revocationPublished = true;
        leases.writer.add(account, new SessionUpdate.Revocation(key, epoch), _ -> {});
      }
      return false;
    }
    if (!claimPublished) {
      claimPublished = true;
      leases.writer.add(
          account, new SessionUpdate.Claim(key, epoch), stored -> claimToken = stored);
    }
    return claimToken != null && claimCheck.tryConfirm(state, claimToken);
  }

  private void refuse(@Nullable State state) {
    ended = true;
    for (Quorum quorum : state == null || present ? List.<Quorum>of() : state.quorums()) {
      Long absent = leases.rounds.findAbsentServer(quorum);
      if (absent != null && !claimCheck.confirmed.contains(quorum)) {
        listener.onOwnerUnreachable(leases.roster.getName(absent));
        return;
      }
    }
    listener.onRefused(
        RefusalReason.CATCHING_UP,
        "this server has not yet delivered what the client may have done at another");
  }

  private boolean isStored() {
    State stored = leases.table.find(key);
    return stored != null && stored.status() != SessionStatus.ENDED;
  }

  /** {@code resumable} is null for a new session. */
  private void grant(@Nullable State resumable) {
    State stored = leases.table.find(key);
    if (resumable != null && !leases.table.isExpired(key)) {
      restored = leases.table.createRestored(resumable);
      LinkedHashSet<Quorum> union = new LinkedHashSet<>(resumable.quorums());
      quorums.forEach(union::addLast);
      quorums = List.copyOf(union);
    }
    Objects.requireNonNull(mergeCheck).close();
    present = true;
    leases.presence.addConnection(request, () -> presenceRecorded = true);
    if (unstoredWill != null) {
      will = leases.wills.add(key, epoch, unstoredWill, () -> unstoredWill = null);
    }
    writing = true;
    leases.changeWriterCount(key, 1);
    content = stored == null ? content : stored.content();
    if (isStored() && !request.persistent()) {
      write(SessionStatus.ENDED, content, _ -> {});
    }
  }

  /** One question to each quorum that the session names. */
  private final class QuorumCheck {
    private final Set<Quorum> asked = new HashSet<>();
    private final Set<Quorum> confirmed = new HashSet<>();

    /** Returns whether all quorums of {@code state} have confirmed {@code token}. */
    boolean tryConfirm(State state, Frontier token) {
      for (Quorum quorum : state.quorums()) {
        if (asked.add(quorum)) {
          leases.rounds.confirm(
              List.of(quorum),
              token,
              () -> ended || present,
              result -> {
                if (result) {
                  confirmed.add(quorum);
                }
              });
        }
      }
      return confirmed.containsAll(state.quorums());
    }
  }
}
