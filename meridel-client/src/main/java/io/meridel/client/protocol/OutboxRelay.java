package io.meridel.client.protocol;

import io.meridel.client.protocol.OutboxStore.Row;
import io.meridel.client.protocol.OutboxStore.Snapshot;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.MessageLimits;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Moves the messages of an outbox to a {@link ProducerState}. It has no threads, storage or clocks:
 * the caller executes what {@link #pollTask} and {@link #pollQuery} return.
 *
 * <p>No (id, sequence) ever has two contents or two pasts, even if the store is restored or cloned:
 *
 * <ul>
 *   <li>A message is transmitted only after its assignment is durable. It was written with that
 *       state, or is read while the store still has the state's version.
 *   <li>Only the relay that drew an id assigns numbers of it, and only until one of its writes
 *       fails or the version changes. A fresh id follows once all assigned messages have outcomes.
 *   <li>A refused message is retried. Discarding it retires the id.
 * </ul>
 *
 * <p>Any number of relays may share a store. One that finds another's version stands by until that
 * stops making progress. This only saves work: safety rests on the conditional write.
 */
public final class OutboxRelay {
  private static final long TAKEOVER_TIMEOUT_MILLIS = 3000;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final long CONTEXT_INTERVAL_MILLIS = 200;

  private static final int MAX_READ_BYTES = 4 << 20;

  /** Calls to the store. The caller runs one at a time, and then its result like any other call. */
  public interface Task {
    Runnable execute(OutboxStore store);
  }

  /** Receives the relay's events. It must not call the relay. */
  public interface Listener {
    /** The oldest entries from {@link #submitEntry} are durable, from {@code position} on. */
    void onAppended(long position, int entryCount);

    /**
     * Of the submitted entries, the oldest {@code uncertainCount} may be stored and no other is.
     */
    void onAppendFailed(int uncertainCount, IOException error);

    /** The store keeps {@code row} until the caller runs {@code confirmation}, in this order. */
    void onStored(
        Row row, ServerFrame.Stored stored, List<FirstCopy> firstCopies, Runnable confirmation);

    /** Returns whether to discard the first message of {@code row}, which is otherwise retried. */
    boolean onRefused(Row row, long sequence, RefusalReason reason);

    void onDiscarded(Row row, RefusalReason reason);

    /** The caller must start a session as {@link #getProducer}. */
    void onProducerChanged();

    /** Another relay or a restore has changed the store, so known positions may get no outcome. */
    void onReplaced();

    /** A task has failed, and is retried. */
    void onStoreError(IOException error);
  }

  private interface StoreCall<R> {
    R apply(OutboxStore store) throws IOException;
  }

  private record Write(long version, OutboxState state, boolean discards) {}

  private record Discard(Row row, RefusalReason reason) {}

  private final String user;
  private final long maxPollMillis;
  private final RandomGenerator random;
  private final Listener listener;
  private final ProducerState<OutboxEntry> producerState;
  private final OutboxContextKeeper contextKeeper;
  private final OutboxDependencies dependencies = new OutboxDependencies();
  private final OutboxSubmissions submissions = new OutboxSubmissions();
  private final OutboxWindow window;
  private final OutboxEntryIds entryIds;

  /** The store's version, state and last position, as last read or written. */
  private long version;

  private OutboxState state = OutboxState.EMPTY;
  private long lastPosition;

  private boolean started;
  private boolean active;
  private boolean stopping;
  private boolean ownsVersion;
  private boolean ownsProducer;

  private volatile ProducerId producer;
  private ProducerId freshProducer;

  private @Nullable Discard discard;

  /** A write that has not succeeded, until a snapshot shows what the store has. */
  private @Nullable Write uncertainWrite;

  private boolean taskRunning;
  private int taskTurn;
  private long nowMillis;
  private long retryAtMillis;
  private long unchangedSinceMillis;
  private long contextDueMillis;
  private long pollAtMillis;
  private long pollDelayMillis = 1;
  private long snapshotRequestCount = 1;
  private long servedRequestCount;

  /**
   * Creates a relay whose first task reads the store.
   *
   * @param maxPollMillis the longest interval between snapshots, which find other writers' changes
   */
  public OutboxRelay(
      String user,
      int serverCount,
      long maxPollMillis,
      CausalContext context,
      RandomGenerator random,
      Listener listener) {
    this.user = user;
    this.maxPollMillis = maxPollMillis;
    this.random = random;
    this.listener = listener;
    this.window = new OutboxWindow(serverCount, context, listener);
    this.producerState = window.getProducerState();
    this.contextKeeper = new OutboxContextKeeper(context);
    this.freshProducer = ProducerId.generate(random, user);
    this.producer = freshProducer;
    this.entryIds = new OutboxEntryIds(random);
  }

  /** Returns the state whose runs the caller transmits. Outcomes go through this class. */
  public ProducerState<OutboxEntry> getProducerState() {
    return producerState;
  }

  /** Returns the id of those runs, before its binding to the user. Any thread may call this. */
  public ProducerId getProducer() {
    return producer;
  }

  public OutboxContext getContext() {
    return contextKeeper.getContext();
  }

  public void setCluster(long clusterId, MessageLimits limits) {
    contextKeeper.setCluster(clusterId, limits);
  }

  /** Queues an entry for the store. It waits for its id, or for {@link #releaseSubmissions}. */
  public void submitEntry(OutboxEntry entry) {
    submissions.addEntry(entry);
    dependencies.addContact(producerState.getContact());
    if (!active) {
      requestSnapshot();
    }
  }

  /**
   * Lets the submitted entries go to the store without ids. A retained one keeps waiting for the
   * server's frontier, unless {@code all} gives it the last known one.
   */
  public void releaseSubmissions(boolean all) {
    submissions.releaseEntries(all, producerState.getContact().getFrontier());
  }

  /** Records that this client's app is about to add an entry itself, which may commit later. */
  public void onEnqueuing() {
    if (active) {
      dependencies.addContact(producerState.getContact());
    }
  }

  /** Reads the store next, and then at doubling intervals. */
  public void requestSnapshot() {
    snapshotRequestCount++;
    pollDelayMillis = 1;
  }

  /** Leaves only the tasks that save what is in memory. */
  public void stop() {
    stopping = true;
    releaseSubmissions(true);
  }

  /**
   * Returns whether all messages have outcomes, and if {@code durably} whether the store says so.
   */
  public boolean isDrained(boolean durably) {
    return servedRequestCount == snapshotRequestCount
        && submissions.isEmpty()
        && (durably || !active ? state.progress() : window.getAcknowledged()).position()
            >= lastPosition;
  }

  /** Returns the time at which a task is due without a further event, or the context's check is. */
  public long getNextTaskMillis() {
    return Math.max(retryAtMillis, servedRequestCount < snapshotRequestCount ? 0 : pollAtMillis);
  }

  /**
   * Returns whether a change of the client's context, which causes no event, has made a task due.
   */
  public boolean isContextDue(long timeMillis) {
    return (stopping || timeMillis >= contextDueMillis) && contextKeeper.hasUnsavedFrontier();
  }

  /** Returns the frontier query that is due, or null. */
  public OutboxDependencies.@Nullable Query pollQuery() {
    boolean due =
        submissions.needsAnswer()
            || (active
                && (lastPosition > Math.max(dependencies.getPosition(), state.getAssignedPosition())
                    || (submissions.isEmpty() && dependencies.hasUnqueriedContact())));
    OutboxDependencies.Query query =
        due && !stopping ? dependencies.startQuery(lastPosition) : null;
    if (query != null && query.isComplete()) {
      submissions.onQuery(query);
    }
    return query;
  }

  public void onAnswer(OutboxDependencies.Query query, Frontier answer) {
    dependencies.applyAnswer(query, answer, producerState.getContact());
    submissions.onAnswer(query, dependencies.getFrontier());
  }

  public void onStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies) {
    window.applyOutcome(stored, firstCopies);
  }

  /** Applies a refusal, and returns when the caller must start the next session. */
  public ProducerState.Retry onRefused(ServerFrame.Refused refused) {
    ProducerState.Retry retry = producerState.onRefused(refused);
    // With an earlier run in flight, the retry reports the refusal again.
    if (retry != ProducerState.Retry.AFTER_DELAY
        || refused.reason() == RefusalReason.CATCHING_UP
        || producerState.getInFlightRunCount() > 0) {
      return retry;
    }
    if (!listener.onRefused(window.getOldestRow(), refused.firstSequence(), refused.reason())) {
      // Every server would refuse this content, and a move interrupts the client's subscriptions.
      return ProducerState.MESSAGE_REASONS.contains(refused.reason())
          ? ProducerState.Retry.AT_SAME_SERVER
          : retry;
    }
    discard = new Discard(window.getOldestRow(), refused.reason());
    window.dropRuns();
    return ProducerState.Retry.NONE;
  }

  /** Returns the next task, or null if none is due or one has no result yet. */
  public @Nullable Task pollTask(long timeMillis) {
    nowMillis = timeMillis;
    if (taskRunning || nowMillis < retryAtMillis) {
      return null;
    }
    if (!started || uncertainWrite != null) {
      return createSnapshotTask();
    }
    if (contextKeeper.hasUnsavedCluster()) {
      return createContextTask();
    }
    // Under load every kind of task is always due, so they take turns.
    for (int attempt = 0; attempt < 5; attempt++) {
      taskTurn = (taskTurn + 1) % 5;
      Task task =
          switch (taskTurn) {
            case 0 -> isSnapshotDue() ? createSnapshotTask() : null;
            case 1 -> pollWriteTask();
            case 3 -> pollAppendTask();
            case 2 -> pollReadTask();
            default -> isContextDue(nowMillis) ? createContextTask() : null;
          };
      if (task != null) {
        return task;
      }
    }
    return null;
  }

  private boolean isSnapshotDue() {
    return servedRequestCount < snapshotRequestCount || (nowMillis >= pollAtMillis && !stopping);
  }

  private Task createSnapshotTask() {
    long requestCount = snapshotRequestCount;
    long clusterId = getContext().clusterId();
    return createTask(
        store -> {
          Snapshot snapshot = store.readSnapshot();
          snapshot.state().checkUser(user);
          snapshot.context().requireCluster(clusterId);
          return snapshot;
        },
        snapshot -> {
          servedRequestCount = requestCount;
          applySnapshot(snapshot);
        },
        error -> failTask(0, error));
  }

  private void applySnapshot(Snapshot snapshot) {
    contextKeeper.onRead(snapshot.context());
    if (uncertainWrite != null && uncertainWrite.version == snapshot.version()) {
      applyWrite(uncertainWrite);
      ownsProducer = false;
    }
    uncertainWrite = null;
    if (snapshot.version() != version || snapshot.lastPosition() < lastPosition) {
      deactivate();
    }
    if (snapshot.version() != version || lastPosition == state.progress().position()) {
      unchangedSinceMillis = nowMillis;
    }
    if (active && snapshot.lastPosition() > lastPosition) {
      pollDelayMillis = 1;
    }
    pollAtMillis = nowMillis + pollDelayMillis;
    pollDelayMillis = Math.min(maxPollMillis, 2 * pollDelayMillis);
    version = snapshot.version();
    state = snapshot.state();
    lastPosition = snapshot.lastPosition();
    if (!active
        && (!started
            || !submissions.isEmpty()
            || nowMillis - unchangedSinceMillis >= TAKEOVER_TIMEOUT_MILLIS)) {
      active = true;
      window.reset(state);
      if (!state.assignments().isEmpty()) {
        startProducer();
      }
    }
    started = true;
  }

  private void deactivate() {
    // An inactive relay also queries, for its submissions.
    dependencies.resetPosition();
    if (active) {
      active = false;
      ownsVersion = false;
      ownsProducer = false;
      discard = null;
      window.dropRuns();
      requestSnapshot();
      listener.onReplaced();
    }
  }

  private void startProducer() {
    window.reset(state);
    producer = state.producer().id();
    listener.onProducerChanged();
  }

  /** Only the relay that sends an entry can report its outcome, so it first writes its version. */
  private @Nullable Task pollAppendTask() {
    List<OutboxEntry> entries = ownsVersion ? submissions.listReleasedEntries() : List.of();
    if (entries.isEmpty()
        || (canAssignSubmissions() && !submissions.listAnsweredEntries().isEmpty())) {
      return null;
    }
    return createTask(
        store -> store.appendEntries(entries.stream().map(entryIds::addHeaders).toList()),
        position -> {
          if (position <= lastPosition) {
            deactivate();
          }
          applyAppend(position, entries.size());
          if (!active) {
            listener.onReplaced();
          }
        },
        error -> failWrite(entries.size(), error));
  }

  private void applyAppend(long position, int entryCount) {
    lastPosition = position - 1;
    for (int index = 0; index < entryCount; index++) {
      lastPosition += submissions.removeOldest().count();
    }
    listener.onAppended(position, entryCount);
  }

  private @Nullable Task pollWriteTask() {
    if (!active || (discard != null && !window.getConfirmed().equals(window.getAcknowledged()))) {
      return null;
    }
    OutboxState next =
        discard == null
            ? state.withProgress(window.getConfirmed())
            : skipMessage(discard.row.position());
    List<Row> newRows = List.of();
    if (!stopping && discard == null && (ownsProducer || next.assignments().isEmpty())) {
      long position = Math.max(dependencies.getPosition(), next.getAssignedPosition());
      if (canAssignSubmissions()) {
        newRows = Row.createRows(position, submissions.listAnsweredEntries());
        position += newRows.stream().mapToLong(row -> row.entry().count()).sum();
      }
      if (position > next.getAssignedPosition()) {
        next =
            (ownsProducer ? next : next.withProducer(takeFreshProducer(), user))
                .withAssignment(position, dependencies.getFrontier());
      }
    }
    return next.equals(state) && (ownsVersion || submissions.listReleasedEntries().isEmpty())
        ? null
        : createWriteTask(new Write(random.nextLong(), next, discard != null), newRows);
  }

  private boolean canAssignSubmissions() {
    return !stopping
        && discard == null
        && (ownsProducer || state.getAssignedPosition() == window.getConfirmed().position())
        && Math.max(dependencies.getPosition(), state.getAssignedPosition()) == lastPosition;
  }

  private OutboxState skipMessage(long position) {
    dependencies.restoreAssigned(state.getDependency(position));
    return state
        .withDiscard(window.getConfirmed().withPosition(position))
        .withProducer(takeFreshProducer(), user);
  }

  private ProducerId takeFreshProducer() {
    ProducerId taken = freshProducer;
    freshProducer = ProducerId.generate(random, user);
    return taken;
  }

  private Task createWriteTask(Write write, List<Row> newRows) {
    long expectedVersion = version;
    return createTask(
        store -> store.writeState(expectedVersion, write.version, write.state, newRows),
        written -> {
          if (!written) {
            // The snapshot shows whether the version or only the last position has changed.
            uncertainWrite = write;
            return;
          }
          applyWrite(write);
          if (!newRows.isEmpty()) {
            applyAppend(newRows.get(0).position(), newRows.size());
            window.adoptRows(newRows, state);
          }
        },
        error -> {
          uncertainWrite = write;
          failWrite(newRows.size(), error);
        });
  }

  private void failWrite(int entryCount, IOException error) {
    if (error instanceof OutboxStore.RejectedException && entryCount > 0) {
      // The store may still take the smaller writes that empty it.
      failSubmissions(0, error);
    } else {
      ownsProducer = false;
      failTask(entryCount, error);
    }
  }

  private void applyWrite(Write write) {
    OutboxState previous = state;
    version = write.version;
    state = write.state;
    ownsVersion = true;
    if (state.getAssignedPosition() > previous.getAssignedPosition()) {
      dependencies.removeAssigned(state.assignments().get(state.assignments().size() - 1));
    }
    if (write.discards && discard != null) {
      listener.onDiscarded(discard.row, discard.reason);
      discard = null;
    }
    if (!state.producer().equals(previous.producer())) {
      ownsProducer = true;
      startProducer();
    }
  }

  private @Nullable Task pollReadTask() {
    long firstPosition = window.getLoadedPosition() + 1;
    long assignedPosition = state.getAssignedPosition();
    if (!active
        || stopping
        || discard != null
        || firstPosition > assignedPosition
        || window.isFull()) {
      return null;
    }
    long expectedVersion = version;
    return createTask(
        store -> {
          List<Row> rows = store.readRows(firstPosition, assignedPosition, MAX_READ_BYTES);
          // After a restore, the positions can hold other messages.
          return store.readSnapshot().version() == expectedVersion
              ? OutboxWindow.selectConsecutiveRows(rows, firstPosition)
              : List.<Row>of();
        },
        rows -> {
          if (rows.isEmpty()) {
            deactivate();
          } else if (discard == null) {
            rows.forEach(row -> window.loadRow(row, state));
          }
        },
        error -> failTask(0, error));
  }

  private Task createContextTask() {
    OutboxContextKeeper.Update update = contextKeeper.createUpdate();
    long clusterId = getContext().clusterId();
    contextDueMillis = nowMillis + CONTEXT_INTERVAL_MILLIS;
    return createTask(
        store -> store.updateContext(update.operator()).requireCluster(clusterId),
        result -> contextKeeper.onSaved(update, result),
        error -> failTask(0, error));
  }

  private <R> Task createTask(
      StoreCall<R> call, Consumer<R> resultHandler, Consumer<IOException> errorHandler) {
    taskRunning = true;
    return store -> {
      Runnable handler = executeCall(store, call, resultHandler, errorHandler);
      return () -> {
        taskRunning = false;
        handler.run();
      };
    };
  }

  private static <R> Runnable executeCall(
      OutboxStore store,
      StoreCall<R> call,
      Consumer<R> resultHandler,
      Consumer<IOException> errorHandler) {
    try {
      R result = call.apply(store);
      return () -> resultHandler.accept(result);
    } catch (IOException e) {
      return () -> errorHandler.accept(e);
    } catch (RuntimeException e) {
      return () -> errorHandler.accept(new IOException("the outbox has failed: " + e, e));
    }
  }

  private void failTask(int uncertainCount, IOException error) {
    retryAtMillis = nowMillis + RETRY_DELAY_MILLIS;
    requestSnapshot();
    failSubmissions(uncertainCount, error);
    listener.onStoreError(error);
  }

  private void failSubmissions(int uncertainCount, IOException error) {
    if (!submissions.isEmpty()) {
      submissions.clear();
      listener.onAppendFailed(uncertainCount, error);
    }
  }
}
