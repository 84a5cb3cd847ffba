package io.meridel.core.session;

import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.wire.Ids;
import io.meridel.wire.RefusalReason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

  /**
   * A removal needs a second server. While one is late, this local value voids the wills up to its
   * epoch.
   */
  private static final String VOID_EPOCH_KEY = "wills/void-epoch";

  private static final long WITHDRAWAL_TIMEOUT_MICROS = 100 * Context.MILLISECOND;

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

  /** When each will whose removal is not yet stored was withdrawn, by epoch. */
  private final TreeMap<Long, Long> withdrawalTimes = new TreeMap<>();

  private Runnable onWithdrawalsStored = () -> {};

  /** What earlier starts have left under {@link #VOID_EPOCH_KEY}. Null until it is first read. */
  private @Nullable Long inheritedVoidEpoch;

  private long voidEpoch;
  private Consumer<Will> orphanListener = _ -> {};

  /** Tells the records of this start from those of earlier ones. */
  private long startId = Ids.NONE;

  /** One connection's will, whose content the node does not interpret. */
  public final class Will {
    private final SessionUpdate.Will record;
    private final boolean stored;
    private Runnable onDue = () -> {};
    private Runnable onEnded = () -> {};
    private long dueAtMicros;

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

    /** Ends a will that must not be published, not even after a restart. */
    public void remove() {
      if (!ended && stored) {
        long epoch = record.epoch();
        withdrawalTimes.put(epoch, context.getNow());
        writer.add(record.key().user(), record.createRemoval(), _ -> withdrawalTimes.remove(epoch));
        if (!canPublish()) {
          updateVoidEpoch();
        }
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
    updateVoidEpoch();
  }

  /** Runs {@code onStored} at once if the user's quotas leave the will only in memory. */
  Will add(SessionKey key, long epoch, byte[] content, Runnable onStored) {
    if (startId == Ids.NONE) {
      startId = context.generateId();
    }
    SessionUpdate.Will record =
        new SessionUpdate.Will(key, epoch, context.getSelfId(), startId, content);
    Will will = put(record, writer.canWrite(key.user()) && quota.hasFreeBytes(key.user(), 1));
    if (will.stored) {
      writer.add(key.user(), record, _ -> onStored.run());
    } else {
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

  void apply(SessionUpdate.Attempt attempt) {
    attempts.add(attempt);
  }

  void apply(SessionUpdate.Outcome outcome) {
    attempts.remove(outcome.key(), outcome.epoch());
    if (!outcome.accepted()) {
      return;
    }
    for (Will will : listWills(outcome.key(), epoch -> epoch < outcome.epoch())) {
      // A replay of the log has the outcome that ends an orphan, but may have a will after it.
      if (will.isOrphan()) {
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
    updateVoidEpoch();
    while (!scheduled.isEmpty()
        && scheduled.first().dueAtMicros <= context.getNow()
        && canPublish()) {
      Will will = scheduled.removeFirst();
      if (will.isOrphan() && will.record.epoch() <= getInheritedVoidEpoch()) {
        will.complete();
        continue;
      } else if (will.isOrphan() && !environment.isViewWhole()) {
        // Its client has had the whole downtime to connect to any of the absent servers.
        will.schedule(Context.SECOND, will.onDue);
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
    return wills.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "unpublished MQTT wills: "
                + wills.size()
                + (wills.stream().anyMatch(Will::isOrphan) && !environment.isViewWhole()
                    ? ", which wait for a view of all servers"
                    : ", the last due in " + Math.ceilDiv(remainingMicros, Context.SECOND) + " s"));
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

  private long getInheritedVoidEpoch() {
    if (inheritedVoidEpoch == null) {
      String text = environment.findLocalValue(VOID_EPOCH_KEY);
      inheritedVoidEpoch = text == null ? 0 : Long.parseLong(text);
      voidEpoch = inheritedVoidEpoch;
    }
    return inheritedVoidEpoch;
  }

  private void updateVoidEpoch() {
    boolean late =
        !withdrawalTimes.isEmpty()
            && (!canPublish()
                || context.getAge(Collections.min(withdrawalTimes.values()))
                    > WITHDRAWAL_TIMEOUT_MICROS);
    long epoch = Math.max(getInheritedVoidEpoch(), late ? withdrawalTimes.lastKey() : 0);
    if (epoch != voidEpoch) {
      voidEpoch = epoch;
      environment.storeLocalValue(VOID_EPOCH_KEY, Long.toString(epoch));
    }
    if (withdrawalTimes.isEmpty()) {
      onWithdrawalsStored.run();
    }
  }

  private Will put(SessionUpdate.Will record, boolean stored) {
    Will will = new Will(record, stored);
    willsByKey.computeIfAbsent(record.key(), _ -> new ArrayList<>(1)).add(will);
    quota.charge(record.key().user(), will.computeStoredBytes());
    return will;
  }
}
