package io.meridel.services.session;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The wills of this server's connections. A will is in the log, and this server's checkpoints keep
 * it, so it outlasts the process. It ends when a later connection of its client is accepted, at any
 * server.
 */
public final class Wills {
  /** Every checkpoint holds the stored wills, so they take this fraction of the log budget. */
  private static final int BUDGET_DIVISOR = 64;

  private static final long MAX_BYTES = 32 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final Context context;
  private final SessionEnvironment environment;
  private final SessionWriter writer;
  private final UserQuota quota;
  private final ConnectAttempts attempts;

  /** A client has a second will until its later connection is accepted. */
  private final Map<SessionKey, List<Will>> willsByKey = new LinkedHashMap<>();

  private final TreeSet<Will> scheduled =
      new TreeSet<>(
          Comparator.comparingLong((Will will) -> will.dueAtMicros)
              .thenComparingLong(will -> will.record.epoch()));

  /** Due wills of an earlier start. They keep their due times, and so their order. */
  private final Set<Will> awaitingWholeView = new LinkedHashSet<>();

  /** The wills that are only in memory until the log can take them. */
  private final Set<Will> unstoredWills = new LinkedHashSet<>();

  private final WillWithdrawals withdrawals;
  private Runnable onWithdrawalsStored = () -> {};
  private boolean inheritedWithdrawalsChecked;
  private long storeAttemptedAtMicros;
  private Consumer<Will> orphanListener = _ -> {};

  /** Tells the records of this start from those of earlier ones. */
  private long startId = Ids.NONE;

  /** One connection's will, whose content the node does not interpret. */
  public final class Will {
    private final SessionUpdate.Will record;
    private boolean stored;
    private Runnable onDue = () -> {};
    private Runnable onEnded = () -> {};
    private long dueAtMicros;
    private String refusal = "";

    /** Later attempts do not delay the will, so a client that keeps failing cannot suppress it. */
    private long maxAttemptStartMicros = Long.MAX_VALUE;

    private boolean ended;

    private Will(SessionUpdate.Will record, boolean stored) {
      this.record = record;
      this.stored = stored;
    }

    public byte[] getContent() {
      return record.content();
    }

    /** Sets the action that follows {@link #remove} or the client's next connection. */
    public void setEndListener(Runnable listener) {
      onEnded = listener;
      if (ended) {
        listener.run();
      }
    }

    /**
     * Runs {@code action} after {@code delayMicros}, once this server can publish and has caught up
     * with its component, unless the will has ended by then.
     */
    public void schedule(long delayMicros, Runnable action) {
      if (!ended) {
        dueAtMicros = context.getNow() + delayMicros;
        onDue = action;
        scheduled.add(this);
      }
    }

    /** Notes why the last attempt to publish it was refused. */
    public void setRefusal(String description) {
      refusal = description;
    }

    /** Ends a will that must not be published, not even after a restart. */
    public void remove() {
      if (!ended && stored) {
        long epoch = record.epoch();
        withdrawals.add(epoch);
        writer.add(record.key().user(), record.createRemoval(), _ -> withdrawals.remove(epoch));
      }
      end();
    }

    /** Ends a will that its publisher has handled, and would handle alike after a restart. */
    public void complete() {
      if (!ended && stored) {
        writer.add(record.key().user(), record.createRemoval(), _ -> {});
      }
      end();
    }

    private void end() {
      if (!ended) {
        ended = true;
        willsByKey.computeIfPresent(
            record.key(), (_, wills) -> wills.remove(this) && wills.isEmpty() ? null : wills);
        scheduled.remove(this);
        awaitingWholeView.remove(this);
        unstoredWills.remove(this);
        quota.charge(record.key().user(), -computeStoredBytes());
        onEnded.run();
      }
    }

    private boolean hasPendingAttempt() {
      return attempts.hasAttemptAbove(record.key(), record.epoch(), maxAttemptStartMicros);
    }

    private void runUnlessClientIsConnecting() {
      if (hasPendingAttempt()) {
        maxAttemptStartMicros =
            Math.min(maxAttemptStartMicros, context.getNow() + ConnectAttempts.TIMEOUT_MICROS);
        schedule(Timing.RETRY_INTERVAL_MICROS, onDue);
      } else if (!ended) {
        onDue.run();
      }
    }

    /** A server that is alone queues no record, since nothing bounds that queue. */
    private boolean tryStore(Runnable onStored) {
      String user = record.key().user();
      stored =
          environment.findSendBlockReason() != RefusalReason.NO_SECOND_SERVER
              && writer.canWrite(user)
              && quota.hasFreeBytes(user, 1);
      if (stored) {
        quota.charge(user, computeStoredBytes());
        writer.add(user, record, _ -> onStored.run());
      }
      return stored;
    }

    private boolean isWithdrawnOrphan() {
      return isOrphan() && withdrawals.isJournaled(record.epoch());
    }

    private boolean isOrphan() {
      return record.startId() != startId;
    }

    private long computeStoredBytes() {
      return stored
          ? (long) ENTRY_OVERHEAD_BYTES + record.key().clientId().length() + record.content().length
          : 0;
    }
  }

  Wills(Context context, SessionEnvironment environment, SessionWriter writer) {
    this.context = context;
    this.environment = environment;
    this.writer = writer;
    withdrawals = new WillWithdrawals(context, environment);
    attempts = new ConnectAttempts(context);
    quota = new UserQuota(() -> Math.min(MAX_BYTES, environment.getBudgetBytes() / BUDGET_DIVISOR));
  }

  /** Passes each will that an earlier start of this server has left, now and at its delivery. */
  public void setOrphanListener(Consumer<Will> listener) {
    orphanListener = listener;
    listWills(Will::isOrphan).forEach(listener);
  }

  /** Runs {@code action} once the log has the removal of each withdrawn will. */
  public void runWhenWithdrawalsStored(Runnable action) {
    onWithdrawalsStored = action;
    flushWithdrawals();
  }

  /** Runs {@code onStored} at once if the will cannot be stored yet. */
  Will add(SessionKey key, long epoch, byte[] content, Runnable onStored) {
    if (startId == Ids.NONE) {
      startId = context.generateId();
    }
    SessionUpdate.Will record =
        new SessionUpdate.Will(key, epoch, context.getSelfId(), startId, content);
    Will will = put(record, false);
    if (!will.tryStore(onStored)) {
      unstoredWills.add(will);
      onStored.run();
    }
    return will;
  }

  void apply(SessionUpdate.Will record) {
    if (record.owner() != context.getSelfId()) {
      return;
    }
    List<Will> present = listWills(record.key(), epoch -> epoch == record.epoch());
    if (record.content().length == 0) {
      present.forEach(Will::end);
    } else if (record.startId() != startId && present.isEmpty()) {
      orphanListener.accept(put(record, true));
    }
  }

  ConnectAttempts getAttempts() {
    return attempts;
  }

  /**
   * {@code delivered} is false for the outcome of a lease of this server, which may have no record.
   */
  void apply(SessionUpdate.Outcome outcome, boolean delivered) {
    attempts.remove(outcome.key(), outcome.epoch());
    if (!outcome.accepted()) {
      return;
    }
    for (Will will : listWills(outcome.key(), epoch -> epoch < outcome.epoch())) {
      // A replay of the log has the outcome that ends an orphan, but may have a will after it.
      if (will.isOrphan() && delivered) {
        will.end();
      } else {
        will.remove();
      }
    }
  }

  /** A baseline skips the claims that it covers, so the clients may have connected again. */
  void dropOrphans() {
    listWills(Will::isOrphan).forEach(Will::end);
  }

  List<SessionUpdate.Will> listRecords() {
    return listWills(will -> will.stored).stream().map(will -> will.record).toList();
  }

  void tick() {
    attempts.removeExpired();
    flushWithdrawals();
    if (!inheritedWithdrawalsChecked && canPublish() && environment.isViewWhole()) {
      checkInheritedWithdrawals();
    }
    if (context.getAge(storeAttemptedAtMicros) >= Timing.REFRESH_INTERVAL_MICROS) {
      storeAttemptedAtMicros = context.getNow();
      unstoredWills.removeIf(will -> will.tryStore(() -> {}));
    }
    if (!awaitingWholeView.isEmpty() && environment.isViewWhole()) {
      scheduled.addAll(awaitingWholeView);
      awaitingWholeView.clear();
    }
    while (!scheduled.isEmpty()
        && scheduled.first().dueAtMicros <= context.getNow()
        && canPublish()) {
      Will will = scheduled.removeFirst();
      if (will.isWithdrawnOrphan()) {
        will.remove();
        continue;
      } else if (will.isOrphan() && !environment.isViewWhole()) {
        // Its client has had the whole downtime to connect to any of the absent servers.
        awaitingWholeView.add(will);
        continue;
      }
      environment.awaitSites(
          _ -> true,
          passed -> {
            if (passed) {
              will.runUnlessClientIsConnecting();
            } else {
              will.schedule(Context.SECOND, will.onDue);
            }
          });
    }
  }

  /** Returns which wills a retirement of this server would lose, or nothing. */
  Optional<String> describeUnpublished() {
    List<Will> wills = listWills(_ -> true);
    long remainingMicros =
        scheduled.isEmpty() ? 0 : Math.max(0, scheduled.last().dueAtMicros - context.getNow());
    Optional<String> refusal =
        wills.stream()
            .filter(will -> !will.refusal.isEmpty())
            .findFirst()
            .map(
                will ->
                    "; that of "
                        + will.record.key().clientId()
                        + " is refused with "
                        + will.refusal);
    return wills.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "unpublished MQTT wills: "
                + wills.size()
                + (wills.stream().anyMatch(Will::isOrphan) && !environment.isViewWhole()
                    ? ", which wait for a view of all servers"
                    : ", the last due in " + Math.ceilDiv(remainingMicros, Context.SECOND) + " s")
                + refusal.orElse(""));
  }

  /** A drain stops no will, since only this server has it. */
  private boolean canPublish() {
    RefusalReason reason = environment.findSendBlockReason();
    return reason == null || reason == RefusalReason.DRAINING;
  }

  private List<Will> listWills(Predicate<Will> filter) {
    return willsByKey.values().stream().flatMap(List::stream).filter(filter).toList();
  }

  private List<Will> listWills(SessionKey key, LongPredicate epochFilter) {
    return willsByKey.getOrDefault(key, List.of()).stream()
        .filter(will -> epochFilter.test(will.record.epoch()))
        .toList();
  }

  private void flushWithdrawals() {
    withdrawals.flush(!canPublish());
    if (!withdrawals.hasPending()) {
      onWithdrawalsStored.run();
    }
  }

  /** An earlier start may have stored such a removal after all, or never the will itself. */
  private void checkInheritedWithdrawals() {
    inheritedWithdrawalsChecked = true;
    if (withdrawals.hasInherited()) {
      environment.awaitSites(
          _ -> true,
          passed -> {
            inheritedWithdrawalsChecked = passed;
            if (passed) {
              listWills(Will::isWithdrawnOrphan).forEach(Will::remove);
              withdrawals.removeInherited();
            }
          });
    }
  }

  private Will put(SessionUpdate.Will record, boolean stored) {
    Will will = new Will(record, stored);
    willsByKey.computeIfAbsent(record.key(), _ -> new ArrayList<>(1)).add(will);
    quota.charge(record.key().user(), will.computeStoredBytes());
    return will;
  }
}
