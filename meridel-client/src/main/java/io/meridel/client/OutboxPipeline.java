package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.OutboxContext;
import io.meridel.client.protocol.OutboxDependencies;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxEntryIds;
import io.meridel.client.protocol.OutboxRelay;
import io.meridel.client.protocol.OutboxStore;
import io.meridel.client.protocol.OutboxStore.Row;
import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.ProducerState.Refusal;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.Subjects;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes through an outbox. Its thread runs the tasks of an {@link OutboxRelay}, and the app's
 * messages collect while it writes, so that one sync serves many.
 */
final class OutboxPipeline extends RunSender<OutboxEntry> {
  /** How long a published message waits for its id before it goes to the outbox without one. */
  private static final long ASSIGNMENT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long retained messages wait for a connection before they go to the outbox. */
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_CLOSE_TIMEOUT_MILLIS = 5000;

  private final long startNanos = System.nanoTime();
  private final Outbox outbox;
  private final CausalContext context;
  private final ExchangeTable exchanges;
  private final SerialExecutor callbackExecutor;
  private final OutboxRelay relay;
  private final OutboxBuffer buffer;
  private final Thread thread;
  private final Condition taskDue = lock.newCondition();
  private final Condition stateChanged = lock.newCondition();
  private final Set<String> discardedIds = new HashSet<>();
  private volatile MessageLimits limits = MessageLimits.DEFAULT;
  private long connectedAtNanos = System.nanoTime();
  private String reportedRefusal = "";
  private @Nullable IOException storeError;
  private ProducerId boundProducer = new ProducerId(0, 0);

  /** Only the callback thread uses these two. */
  private boolean flushQueued;

  private @Nullable Runnable unflushedConfirmation;

  OutboxPipeline(
      ClientOptions options,
      Outbox outbox,
      CausalContext context,
      ExchangeTable exchanges,
      SerialExecutor callbackExecutor) {
    super(options);
    this.outbox = outbox;
    this.context = context;
    this.exchanges = exchanges;
    this.callbackExecutor = callbackExecutor;
    this.relay =
        new OutboxRelay(
            options.user,
            options.servers.size(),
            outbox.getMaxPollMillis(),
            context,
            new SecureRandom(),
            new RelayListener());
    this.buffer = new OutboxBuffer(options, lock, context, callbackExecutor, relay::submitEntry);
    this.thread = options.threadFactory.newThread(this::runRelay);
  }

  /**
   * Reads the outbox, whose state decides the first connection's producer id, and starts the
   * thread. Throws {@link MeridelException} if the outbox is unreadable or has another user's
   * messages.
   */
  void start() {

    runLocked(
        () ->
            Objects.requireNonNull(relay.pollTask(getNowMillis()))
                .execute(outbox.getStore())
                .run());
    if (storeError != null) {
      throw new MeridelException(
          ErrorCode.INVALID_REQUEST, String.valueOf(storeError.getMessage()), storeError);
    }
    runLocked(this::adoptStoredCluster);
    outbox.attachPipeline(this);
    thread.start();
  }

  OutboxContext getContext() {
    return callLocked(relay::getContext);
  }

  MessageLimits getLimits() {
    return limits;
  }

  void onEnqueuing() {
    runLocked(relay::onEnqueuing);
  }

  void onEnqueued() {
    runLocked(
        () -> {
          relay.requestSnapshot();
          taskDue.signal();
        });
  }

  void discardEntry(String entryId) {
    runLocked(() -> discardedIds.add(entryId));
  }

  @Override
  ProducerState<OutboxEntry> getState() {
    return relay.getProducerState();
  }

  @Override
  ProducerId getProducer() {
    return relay.getProducer();
  }

  @Override
  void publish(OutgoingMessage message, Consumer<PublishOutcome> callback) {
    Refusal refusal;
    try {
      byte[] subject = Subjects.encode(message.subject());
      byte[] headers = OutboxEntryIds.encodeOtherHeaders(message.headers());
      limits.checkLengths(
          subject.length,
          headers.length + OutboxEntryIds.HEADER_BYTES,
          message.payload().remaining());
      lock.lock();
      try {
        refusal = buffer.awaitSpace();
        if (refusal == null) {
          if (message.after() != null) {
            includeToken(message.after());
          }
          if (buffer.addMessage(subject, headers, message, callback)) {
            taskDue.signal();
          }
        }
      } finally {
        lock.unlock();
      }
    } catch (IllegalArgumentException e) {
      refusal = callLocked(() -> buffer.refuseNext(describeInvalidMessage(e)));
    }
    if (refusal != null) {
      PendingRun.invokeCallback(
          callback, new PublishOutcome.Refused(refusal.reason(), refusal.detail()));
    }
  }

  /** Before the first connection, the first token names the cluster. */
  @Override
  void includeToken(Token token) {
    runLocked(
        () -> {
          Frontier added =
              token.requireCluster(clusterId == Ids.NONE ? token.clusterId() : clusterId);
          if (!context.getFrontier().covers(added)) {
            checkTokenSize(context.getFrontier().join(added));
            clusterId = token.clusterId();
            relay.setCluster(clusterId, limits);
            buffer.sealOpenRun();
            context.include(added);
            taskDue.signal();
          }
        });
  }

  @Override
  void resume() {
    runLocked(buffer::resume);
  }

  @Override
  boolean awaitOutcomes(Duration timeout) throws InterruptedException {
    lock.lock();
    try {
      relay.requestSnapshot();
      taskDue.signal();
      long remainingNanos = timeout.toNanos();
      while (!isDrained() && remainingNanos > 0 && !closed) {
        remainingNanos = stateChanged.awaitNanos(remainingNanos);
      }
      return isDrained();
    } finally {
      lock.unlock();
    }
  }

  private boolean isDrained() {
    return callbackExecutor.isCurrentThread()
        ? !buffer.hasOpenRun() && relay.isDrained(false)
        : buffer.isEmpty() && relay.isDrained(true);
  }

  @Override
  long pollTransmissions(
      int windowBytes,
      Consumer<ClientFrame> querySink,
      List<ProducerState.Transmission<? extends RunBlock>> output) {
    runLocked(
        () -> {
          ProducerState.Transmission<OutboxEntry> next;
          while ((next = getState().pollTransmission(windowBytes)) != null) {
            if (next.run().blockBytes() <= limits.computeMaxBlockBytes()) {
              output.add(next);
            } else {
              // The limit has shrunk since the enqueue, and the server would close the connection.
              onRefused(
                  new ServerFrame.Refused(
                      next.session(), next.run().firstSequence(), RefusalReason.TOO_LARGE));
            }
          }
        });
    return Long.MAX_VALUE;
  }

  /** Saves the published messages, the reported outcomes and the context. */
  @Override
  void close() {
    runLocked(
        () -> {
          closed = true;
          buffer.close();
          getState().endSession();
          relay.stop();
          taskDue.signal();
          stateChanged.signalAll();
        });
    boolean interrupted = Thread.interrupted();
    try {
      thread.join(Math.max(options.publishTimeout.toMillis(), MIN_CLOSE_TIMEOUT_MILLIS));
    } catch (InterruptedException e) {
      interrupted = true;
    }
    runLocked(() -> buffer.abandonAll(CLOSED.reason(), MeridelException.createClosed()));
    outbox.detachPipeline(this);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  void changeServer(ServerFrame.Welcome welcome) {
    limits = welcome.limits();
    relay.setCluster(welcome.clusterId(), limits);
    // The app published the open run at the previous server.
    buffer.sealOpenRun();
    getState().setServer(welcome.server(), welcome.site());
    taskDue.signal();
  }

  @Override
  void applyStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies) {
    relay.onStored(stored, firstCopies);
    signalWriter();
  }

  @Override
  ProducerState.Retry applyRefusal(ServerFrame.Refused refused) {
    taskDue.signal();
    return relay.onRefused(refused);
  }

  @Override
  void reportTimeouts(long nowNanos) {
    connectedAtNanos = connection == null ? connectedAtNanos : nowNanos;
    buffer.reportTimeouts(nowNanos, connection == null ? "disconnected" : getUnknownReason());
    long waitNanos = buffer.getUnwrittenNanos(nowNanos);
    boolean releasesAll = isOffline() || waitNanos >= options.publishTimeout.toNanos() / 2;
    if (waitNanos > (releasesAll ? 0 : ASSIGNMENT_TIMEOUT_NANOS)) {
      relay.releaseSubmissions(releasesAll);
      taskDue.signal();
    }
    if (relay.isContextDue(getNowMillis())) {
      taskDue.signal();
    }
  }

  private boolean isOffline() {
    return connection == null && System.nanoTime() - connectedAtNanos >= RECONNECT_TIMEOUT_NANOS;
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private void adoptStoredCluster() {
    OutboxContext known = relay.getContext();
    limits = known.limits();
    clusterId = clusterId == Ids.NONE ? known.clusterId() : clusterId;
  }

  /** The store and the exchanges are called without the lock, since both call back with theirs. */
  private void runRelay() {
    lock.lock();
    try {
      while (true) {
        buffer.sealOpenRun();
        OutboxDependencies.Query query = relay.pollQuery();
        OutboxRelay.Task task = relay.pollTask(getNowMillis());
        if (query != null || task != null) {
          long lingerEndNanos = System.nanoTime() + MAX_LINGER_NANOS;
          executeTask(query, task);
          lingerUntil(lingerEndNanos);
        } else if (closed) {
          return;
        } else {
          awaitTask();
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private void executeTask(
      OutboxDependencies.@Nullable Query query, OutboxRelay.@Nullable Task task) {
    Runnable result;
    lock.unlock();
    try {
      if (query != null) {
        exchanges.open(new FrontierExchange(query));
      }
      result = task == null ? null : task.execute(outbox.getStore());
    } finally {
      lock.lock();
    }
    if (result != null) {
      result.run();
      adoptStoredCluster();
      stateChanged.signalAll();
      if (getState().hasUnsentRuns()) {
        signalWriter();
      }
    }
  }

  /** A quick disk would otherwise get a write, and the server a run, for every few messages. */
  private void lingerUntil(long endNanos) {
    if (!closed && !isEager()) {
      lock.unlock();
      try {
        LockSupport.parkNanos(this, endNanos - System.nanoTime());
      } finally {
        lock.lock();
      }
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private void awaitTask() {
    try {
      long waitMillis = Math.max(1, relay.getNextTaskMillis() - getNowMillis());
      boolean unused = taskDue.await(waitMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      // Only close() ends this thread.
    }
  }

  /** Confirms the outcomes that the callback thread has reported, once it has no more of them. */
  private void queueConfirmation(Runnable confirmation) {
    unflushedConfirmation = confirmation;
    if (!flushQueued) {
      flushQueued = true;
      callbackExecutor.execute(this::flushOutcomes);
    }
  }

  private void flushOutcomes() {
    flushQueued = false;
    try {
      options.outboxListener.flushOutcomes();
    } catch (RuntimeException e) {
      // The messages stay in the outbox until a later flush succeeds.
      SerialExecutor.logFailure(e);
      return;
    }
    runLocked(
        () -> {
          Objects.requireNonNull(unflushedConfirmation).run();
          taskDue.signal();
        });
  }

  /** A frontier query. The table repeats it at each new server. */
  private final class FrontierExchange implements Exchange {
    private final OutboxDependencies.Query query;

    FrontierExchange(OutboxDependencies.Query query) {
      this.query = query;
    }

    @Override
    public ClientFrame createOpeningFrame(long id) {
      return new ClientFrame.GetCurrentFrontier(id, List.of(), query.describePreviousServers());
    }

    @Override
    public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
      Frontier answer = Exchange.requireType(reply, ServerFrame.CurrentFrontier.class).frontier();
      runLocked(
          () -> {
            relay.onAnswer(query, answer);
            taskDue.signal();
          });
      return true;
    }

    @Override
    public void onUnavailable(String reason) {
      runLocked(() -> query.onDeclined(getState().getContact()));
    }

    /** The query must not be lost, and a limit of the client or the server may pass. */
    @Override
    public void onFailure(MeridelException error) {
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
          .execute(
              () -> {
                if (!callLocked(() -> closed)) {
                  exchanges.open(this);
                }
              });
    }

    @Override
    public void onClientClosed() {}
  }

  private final class RelayListener implements OutboxRelay.Listener {
    @Override
    public void onAppended(long position, int entryCount) {
      buffer.onAppended(position, entryCount);
    }

    @Override
    public void onAppendFailed(int uncertainCount, IOException error) {
      boolean full = error instanceof OutboxStore.RejectedException rejected && rejected.isFull();
      buffer.onAppendFailed(
          uncertainCount,
          new Refusal(full ? "outbox_full" : "outbox_error", String.valueOf(error.getMessage())));
    }

    @Override
    public void onStored(
        Row row, ServerFrame.Stored stored, List<FirstCopy> firstCopies, Runnable confirmation) {
      long storedClusterId = clusterId;
      ProducerId producer = boundProducer;
      storeError = null;
      buffer.reportOutcomes(
          row,
          index ->
              new PublishOutcome.Stored(storedClusterId, producer, stored, firstCopies, index));
      callbackExecutor.execute(() -> queueConfirmation(confirmation));
    }

    @Override
    public boolean onRefused(Row row, long sequence, RefusalReason reason) {
      OutgoingMessage message = OutboxBuffer.readMessages(row.entry()).get(0);
      String entryId = new MessageId(boundProducer, sequence).toString();
      if (discardedIds.contains(entryId)) {
        return true;
      }
      if (!reportedRefusal.equals(entryId + reason)) {
        reportedRefusal = entryId + reason;
        callbackExecutor.execute(
            () -> options.outboxListener.onRefused(entryId, message, reason.getCode()));
      }
      return false;
    }

    @Override
    public void onDiscarded(Row row, RefusalReason reason) {
      buffer.reportOutcomes(
          row, index -> new PublishOutcome.Refused(reason.getCode(), "the app has discarded it"));
    }

    @Override
    public void onProducerChanged() {
      boundProducer = relay.getProducer().bindToUser(options.user);
      startSession();
    }

    @Override
    public void onReplaced() {
      buffer.abandonAppended(
          "outbox_replaced",
          new MeridelException(
              ErrorCode.CONFLICT,
              "another client has taken over " + outbox + ", or it was restored"));
    }

    @Override
    public void onStoreError(IOException error) {
      boolean repeated =
          storeError != null && Objects.equals(storeError.getMessage(), error.getMessage());
      storeError = error;
      if (!repeated && thread.isAlive()) {
        callbackExecutor.execute(() -> options.outboxListener.onError(error));
      }
    }
  }
}
