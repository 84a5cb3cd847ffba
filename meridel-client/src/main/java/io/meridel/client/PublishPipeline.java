package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.ProducerState.Refusal;
import io.meridel.client.protocol.ProducerState.Run;
import io.meridel.client.protocol.ServerContact;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.Subjects;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches the app's messages into runs, bounds their memory and reports their outcomes.
 *
 * <p>Runs are sent at once while few are in flight. Otherwise they collect until 2 ms after the
 * previous write, or until they are large, so writes grow with the load and an idle client adds no
 * delay. Each write asks for the server's frontier, and the runs follow its answer.
 */
final class PublishPipeline {
  private static final int MAX_EAGER_RUNS = 2;
  private static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_LINGERING_BYTES = MessageLimits.MAX_RUN_BYTES * 3 / 4;
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Refusal CLOSED = new Refusal("client_closed", "the client was closed");

  private static final String TOKEN_LIMIT_DETAIL =
      "the token would enlarge the context beyond the limit of "
          + ClientProtocol.MAX_TOKEN_ENTRIES
          + " entries";

  private final ClientOptions options;
  private final ProducerId producer;
  private final CausalContext context;
  private final SerialExecutor callbackExecutor;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition bufferReleased = lock.newCondition();
  private final Condition outcomesComplete = lock.newCondition();
  private final ProducerState<PendingRun> state;

  /** The sealed runs that have no final outcome, oldest first, before and after their timeout. */
  private final Set<PendingRun> waitingRuns = new LinkedHashSet<>();

  private final Set<PendingRun> timedOutRuns = new LinkedHashSet<>();

  /** The reports of the refused runs that wait for the outcome of an earlier run. */
  private final Map<PendingRun, Runnable> deferredRefusals = new HashMap<>();

  private @Nullable Connection connection;
  private long clusterId;

  /** The ids of the run whose outcome is being applied. */
  private List<ProducerRun> storedIdRuns = List.of();

  private List<FirstCopy> storedFirstCopies = List.of();

  private @Nullable PendingRun openRun;
  private @Nullable Frontier openRunFirstToken;
  private int nextRunCapacity;
  private long unsentBytes;
  private long writtenAtNanos = System.nanoTime();
  private boolean writingContinuously;

  /** Whether the writer wakes by itself at the end of the linger time. */
  private boolean lingering;

  private long bufferedBytes;
  private long refusalCount;

  /** Whether the callback thread has a refusal to report, and has begun none since. */
  private boolean refusalQueued;

  private boolean closed;
  private String unknownReason = "timeout";
  private boolean retryPending;
  private long retryAtNanos;
  private long retryDelayNanos = MIN_RETRY_NANOS;
  private boolean progressed;
  private boolean refreshPending;
  private long refreshedAtNanos;
  private boolean retryAtSameServer;

  /** When the server last made runs wait for admission, and when {@code publish} last blocked. */
  private long throttledAtNanos = System.nanoTime();

  private long blockedAtNanos = System.nanoTime();

  PublishPipeline(
      ClientOptions options,
      ProducerId producer,
      CausalContext context,
      SerialExecutor callbackExecutor) {
    this.options = options;
    this.producer = producer;

    this.context = context;
    this.callbackExecutor = callbackExecutor;
    this.state =
        new ProducerState<>(
            isNamed(),
            options.firstSequence,
            options.firstNewSequence,
            options.servers.size(),
            context,
            new OutcomeListener());
  }

  /** Validates and enqueues a message, and blocks while the buffer is full. */
  void publish(
      OutgoingMessage message, ServerFrame.Welcome welcome, Consumer<PublishOutcome> callback) {
    Refusal refusal;
    boolean invalid = false;
    try {
      byte[] subject = Subjects.encode(message.subject());
      byte[] headers = Header.encodeAll(message.headers());
      welcome.limits().checkLengths(subject.length, headers.length, message.payload().remaining());
      Frontier after =
          getFrontier(message.after(), welcome).join(getFrontier(message.firstToken(), welcome));
      refusal = enqueue(message, subject, headers, after, callback);
    } catch (IllegalArgumentException e) {
      String reason =
          e instanceof InvalidMessageException error
              ? error.getReason().getCode()
              : ErrorCode.WRONG_CLUSTER.getCode();
      invalid = reason.equals(RefusalReason.INVALID_MESSAGE.getCode());
      refusal = callLocked(() -> refuseNext(new Refusal(reason, String.valueOf(e.getMessage()))));
    }
    if (refusal != null) {
      reportUnqueued(refusal, invalid, callback);
    }
  }

  /** No process can have stored a message that is {@code invalid}. */
  private void reportUnqueued(Refusal refusal, boolean invalid, Consumer<PublishOutcome> callback) {
    boolean possiblyStored =
        callLocked(() -> state.isPossiblyStored(state.takeRefusedSequence(), refusal));
    PendingRun.invokeCallback(
        callback,
        possiblyStored && !invalid
            ? new PublishOutcome.Unknown(
                refusal.reason(), CompletableFuture.failedFuture(createFailure(refusal)))
            : new PublishOutcome.Refused(refusal.reason(), refusal.detail()));
  }

  private static Frontier getFrontier(@Nullable Token token, ServerFrame.Welcome welcome) {
    return token == null ? Frontier.EMPTY : token.requireCluster(welcome.clusterId());
  }

  private static MeridelException createFailure(Refusal refusal) {
    return new MeridelException(ErrorCode.UNAVAILABLE, refusal.reason() + ": " + refusal.detail());
  }

  /**
   * Adds a token to the context, without making messages that are already published wait for it.
   */
  void includeToken(Frontier token) {
    if (context.getFrontier().join(token).size() > ClientProtocol.MAX_TOKEN_ENTRIES) {
      throw new IllegalArgumentException(TOKEN_LIMIT_DETAIL);
    }
    runLocked(() -> includeTokenLocked(token));
  }

  void resume() {
    runLocked(
        () -> {
          // The app must not continue behind refused messages that it cannot know of yet.
          if (state.getRefusal() != null
              && deferredRefusals.isEmpty()
              && !refusalQueued
              && !closed) {
            state.resume();
            if (connection != null
                && !state.isSessionOpen()
                && !(retryPending && retryAtSameServer)) {
              scheduleRetry(true, 0);
            }
          }
        });
  }

  boolean isNamed() {
    return options.producerName != null;
  }

  ServerContact getContact() {
    return callLocked(state::getContact);
  }

  long getNextSequence() {
    return callLocked(() -> state.getNextSequence() + (openRun == null ? 0 : openRun.getCount()));
  }

  /**
   * Waits until every message has a final outcome that its callback has seen. On the callback
   * thread, those callbacks are only queued.
   */
  boolean awaitOutcomes(Duration timeout) throws InterruptedException {
    lock.lock();
    try {
      long remainingNanos = timeout.toNanos();
      while (lacksOutcomes() && remainingNanos > 0) {
        remainingNanos = outcomesComplete.awaitNanos(remainingNanos);
      }
      return !lacksOutcomes();
    } finally {
      lock.unlock();
    }
  }

  private boolean lacksOutcomes() {
    return callbackExecutor.isCurrentThread() ? hasPendingRuns() : bufferedBytes > 0;
  }

  private boolean hasPendingRuns() {
    return openRun != null || !waitingRuns.isEmpty() || !timedOutRuns.isEmpty();
  }

  void onConnected(Connection newConnection, ServerFrame.Welcome welcome) {
    runLocked(
        () -> {
          connection = newConnection;
          clusterId = welcome.clusterId();
          // The app published the open run at the previous server.
          sealOpenRun();
          state.setServer(welcome.server(), welcome.site());
          refreshServerFrontier(newConnection);
          if (!closed) {
            startSession();
          }
        });
  }

  void onDisconnected() {
    runLocked(
        () -> {
          connection = null;
          retryPending = false;
          state.endSession();
        });
  }

  /**
   * Passes a due frontier query to {@code querySink}, adds the runs to write after it to {@code
   * output}, and returns the nanoseconds until the next write.
   */
  long pollTransmissions(
      int windowBytes,
      Consumer<ClientFrame> querySink,
      List<ProducerState.Transmission<PendingRun>> output) {
    return callLocked(
        () -> {
          long nowNanos = System.nanoTime();
          boolean due = isEager() || nowNanos - writtenAtNanos >= MAX_LINGER_NANOS;
          pollSealedRuns(windowBytes, output);
          if (due && openRun != null && state.canTransmit(openRun.getBlockBytes(), windowBytes)) {
            sealOpenRun();
            pollSealedRuns(windowBytes, output);
          }
          ClientFrame query =
              due || unsentBytes >= MAX_LINGERING_BYTES ? state.pollFrontierQuery() : null;
          if (query != null) {
            querySink.accept(query);
            unsentBytes = 0;
          }
          if (query != null || (due && !output.isEmpty())) {
            writingContinuously = nowNanos - writtenAtNanos < 2 * MAX_LINGER_NANOS;
            writtenAtNanos = nowNanos;
          }
          long lingerNanos = writtenAtNanos + MAX_LINGER_NANOS - nowNanos;
          // A busy writer sets its timer before the next message, which then need not wake it.
          lingering = !isEager() && lingerNanos > 0 && (writingContinuously || hasUnsentRuns());
          return lingering ? lingerNanos : Long.MAX_VALUE;
        });
  }

  /** {@code namedMessages} is null unless the producer is named. */
  void onStored(
      @Nullable List<ProducerRun> namedMessages,
      ServerFrame.Stored stored,
      List<FirstCopy> firstCopies) {
    runLocked(
        () -> {
          storedIdRuns =
              namedMessages == null
                  ? List.of(new ProducerRun(producer, stored.firstSequence(), stored.count()))
                  : namedMessages;
          storedFirstCopies = firstCopies;
          state.onStored(stored, firstCopies);
          if (hasUnsentRuns()) {
            signalWriterUnlessLingering();
          }
        });
  }

  void onFrontier(ServerFrame.SessionFrontier answer) {
    runLocked(
        () -> {
          state.onFrontier(answer);
          if (answer.session() == ProducerState.REFRESH_QUERY.session()) {
            refreshPending = false;
          } else {
            // A server that answers queries can still be unable to store the runs in flight.
            progressed |= state.getInFlightRunCount() == 0;
            signalWriter();
          }
        });
  }

  void onWaiting(ServerFrame.PublishWaiting waiting) {
    runLocked(
        () -> {
          progressed = true;
          if (waiting.windowBytes() > 0) {
            throttledAtNanos = System.nanoTime();
            state.onThrottled(waiting.windowBytes());
          }
        });
  }

  void onRefused(ServerFrame.Refused refused) {
    runLocked(
        () -> {
          sealOpenRun();
          ProducerState.Retry retry = state.onRefused(refused);
          if (retry != ProducerState.Retry.NONE) {
            unknownReason = refused.reason().getCode();
          }
          if (retry == ProducerState.Retry.AT_NEXT_SERVER) {
            scheduleRetry(false, 0);
          } else if (retry == ProducerState.Retry.AFTER_SPLIT) {
            scheduleRetry(true, 0);
          } else if (retry != ProducerState.Retry.NONE) {
            scheduleRetry(retry == ProducerState.Retry.AT_SAME_SERVER, retryDelayNanos);
            throttledAtNanos = retryAtSameServer ? System.nanoTime() : throttledAtNanos;
            retryDelayNanos = Math.min(MAX_RETRY_NANOS, 2 * retryDelayNanos);
          }
        });
  }

  /**
   * Runs timeouts and retries. Returns whether runs waited for the server with no news of them
   * since the last call.
   */
  boolean advanceTime() {
    return callLocked(
        () -> {
          if (bufferedBytes > 0) {
            long nowNanos = System.nanoTime();
            reportTimeouts(nowNanos - options.publishTimeout.toNanos());
            if (retryPending && nowNanos - retryAtNanos >= 0) {
              retry();
            }
          }
          if (connection != null
              && !refreshPending
              && System.nanoTime() - refreshedAtNanos >= REFRESH_INTERVAL_NANOS) {
            refreshServerFrontier(connection);
          }
          boolean stalled =
              (state.getInFlightRunCount() > 0 || state.isQueryPending()) && !progressed;
          progressed = false;
          return stalled;
        });
  }

  /** Refuses what was never transmitted, and reports the rest as unknown. */
  void close() {
    runLocked(
        () -> {
          closed = true;
          retryPending = false;
          sealOpenRun();
          state.endSession();
          state.refuseUnsent(CLOSED);
          refuseNext(CLOSED);
          while (hasPendingRuns()) {
            PendingRun run =
                (timedOutRuns.isEmpty() ? waitingRuns : timedOutRuns).iterator().next();
            finishRun(run, () -> run.abandon(CLOSED.reason(), MeridelException.createClosed()));
            reportDueRefusals();
          }
        });
  }

  private @Nullable Refusal enqueue(
      OutgoingMessage message,
      byte[] subject,
      byte[] headers,
      Frontier after,
      Consumer<PublishOutcome> callback) {
    ByteBuffer payload = message.payload();
    Frontier firstToken = message.firstToken() == null ? null : after;
    lock.lock();
    try {
      Run<PendingRun> head = state.findRefusableHead();
      // An app that has blocked behind a message follows backpressure, however long that waits.
      if (options.overloadTimeout != null
          && head != null
          && blockedAtNanos - head.messages().getStartNanos() <= 0) {
        refuseIfThrottled(System.nanoTime() - options.overloadTimeout.toNanos());
      }
      Refusal refusal =
          bufferedBytes >= options.maxBufferedBytes ? awaitBufferSpace() : state.getRefusal();
      if (refusal != null) {
        return refusal;
      }
      if (!after.isEmpty()
          && context.getFrontier().join(after).size() > ClientProtocol.MAX_TOKEN_ENTRIES) {
        return refuseNext(new Refusal(RefusalReason.TOO_LARGE.getCode(), TOKEN_LIMIT_DETAIL));
      }
      includeTokenLocked(after);
      int contentBytes = headers.length + payload.remaining();
      if (openRun != null
          && (!openRun.hasFreeSpace(subject.length, contentBytes)
              || !Objects.equals(firstToken, openRunFirstToken)
              || openRun.getRetainedSubjectHashes().size() == ClientProtocol.MAX_QUERY_SUBJECTS
              || state.isRunComplete(openRun.getCount(), openRun.getBlockBytes()))) {
        sealOpenRun();
      }
      PendingRun run = openRun;
      if (run == null) {
        run = new PendingRun(Math.max(contentBytes, nextRunCapacity));
        openRun = run;
        openRunFirstToken = firstToken;
        bufferedBytes += run.getChargedBytes();
        signalWriterUnlessLingering();
      }
      bufferedBytes -= run.getChargedBytes();
      run.add(subject, headers, payload, callback);
      if (message.isRetained()) {
        run.markRetained(RetainedBlocks.hashSubject(message.subject(), !payload.hasRemaining()));
      }
      bufferedBytes += run.getChargedBytes();

      return null;
    } finally {
      lock.unlock();
    }
  }

  private @Nullable Refusal awaitBufferSpace() {
    long refusalCountBefore = refusalCount;
    long remainingNanos = options.publishTimeout.toNanos();
    // The callback thread releases the space, so it must not wait for it.
    while (bufferedBytes >= options.maxBufferedBytes
        && state.getRefusal() == null
        && !callbackExecutor.isCurrentThread()) {
      if (remainingNanos <= 0) {
        return refuseNext(
            new Refusal(
                "buffer_full",
                "messages with no outcome filled maxBufferedBytes "
                    + options.maxBufferedBytes
                    + " for "
                    + options.publishTimeout.toMillis()
                    + " ms"));
      }
      try {
        remainingNanos = bufferReleased.awaitNanos(remainingNanos);
        blockedAtNanos = System.nanoTime();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return refuseNext(new Refusal("interrupted", "interrupted while waiting for buffer space"));
      }
    }
    if (state.getRefusal() == null && refusalCount != refusalCountBefore) {
      // The app resumed during the wait, but this message was queued behind the refused one.
      return refuseNext(
          new Refusal(
              "buffer_full",
              "an earlier message was refused while this one waited for buffer space"));
    }
    return state.getRefusal();
  }

  private Refusal refuseNext(Refusal cause) {
    sealOpenRun();
    state.refuseNext(cause);
    refusalCount++;
    bufferReleased.signalAll();
    return cause;
  }

  private void includeTokenLocked(Frontier token) {
    if (!token.isEmpty() && !context.getFrontier().covers(token)) {
      sealOpenRun();
      context.include(token);
    }
  }

  private void sealOpenRun() {
    PendingRun run = openRun;
    if (run != null) {
      openRun = null;
      state.enqueue(run.getCount(), run.getBlockBytes(), openRunFirstToken, run);
      waitingRuns.add(run);
      unsentBytes += run.getBlockBytes();
      // A token can end a run early, which must not make the next ones small.
      nextRunCapacity =
          Math.min(
              (int) Math.min(MessageLimits.MAX_RUN_BYTES, state.getMaxRunBytes()),
              Math.max(2 * run.getBlockBytes(), nextRunCapacity / 2));
      signalWriterUnlessLingering();
    }
  }

  private void pollSealedRuns(
      int windowBytes, List<ProducerState.Transmission<PendingRun>> output) {
    ProducerState.Transmission<PendingRun> transmission;
    while ((transmission = state.pollTransmission(windowBytes)) != null) {
      output.add(transmission);
    }
    if (state.canTransmit(0, windowBytes)) {
      unsentBytes = 0;
    }
  }

  private boolean hasUnsentRuns() {
    return openRun != null
        || waitingRuns.size() + timedOutRuns.size() > state.getInFlightRunCount();
  }

  private boolean isEager() {
    return state.getInFlightRunCount() < MAX_EAGER_RUNS;
  }

  private void signalWriterUnlessLingering() {
    if (!lingering || isEager() || unsentBytes >= MAX_LINGERING_BYTES) {
      signalWriter();
    }
  }

  private void reportTimeouts(long expiredStartNanos) {
    if (openRun != null && openRun.getStartNanos() - expiredStartNanos <= 0) {
      sealOpenRun();
    }
    refuseIfThrottled(expiredStartNanos);
    if (unknownReason.equals(RefusalReason.CATCHING_UP.getCode())) {
      refuseIfExpired(expiredStartNanos, RefusalReason.CATCHING_UP);
    }
    String reason = connection == null ? "disconnected" : unknownReason;
    while (!waitingRuns.isEmpty()) {
      PendingRun run = waitingRuns.iterator().next();
      if (run.getStartNanos() - expiredStartNanos > 0) {
        return;
      }
      waitingRuns.remove(run);
      timedOutRuns.add(run);
      callbackExecutor.execute(() -> run.reportUnknown(reason));
      reportDueRefusals();
    }
  }

  private void refuseIfThrottled(long expiredStartNanos) {
    if (throttledAtNanos - expiredStartNanos > 0) {
      refuseIfExpired(expiredStartNanos, RefusalReason.OVERLOADED);
    }
  }

  /** Refuses all untransmitted messages if the oldest precedes {@code expiredStartNanos}. */
  private void refuseIfExpired(long expiredStartNanos, RefusalReason reason) {
    Run<PendingRun> head = state.findRefusableHead();
    if (head != null && head.messages().getStartNanos() - expiredStartNanos <= 0) {
      sealOpenRun();
      state.refuseUnsent(Refusal.createFromServer(reason));
    }
  }

  private void scheduleRetry(boolean atSameServer, long delayNanos) {
    retryPending = true;
    retryAtSameServer = atSameServer;
    retryAtNanos = System.nanoTime() + delayNanos;
    if (delayNanos == 0) {
      retry();
    }
  }

  /** Waits for the outcomes of the runs before the refused one, which a new session would lose. */
  private void retry() {
    if (state.getInFlightRunCount() > 0) {
      return;
    }
    if (options.servers.size() > 1 && !retryAtSameServer) {
      leaveServer();
    } else {
      startSession();
    }
  }

  private void leaveServer() {
    retryPending = false;
    if (connection != null) {
      connection.close("the server refused messages: " + unknownReason);
    }
  }

  private void startSession() {
    retryPending = false;
    state.startSession();
    signalWriter();
  }

  private void refreshServerFrontier(Connection target) {
    refreshPending = true;
    refreshedAtNanos = System.nanoTime();
    target.send(ProducerState.REFRESH_QUERY);
  }

  private void signalWriter() {
    if (connection != null) {
      connection.signalWriter();
    }
  }

  /** Reports the refusals that no run without an outcome precedes. */
  private void reportDueRefusals() {
    while (!deferredRefusals.isEmpty()) {
      PendingRun run = waitingRuns.iterator().next();
      Runnable report = deferredRefusals.remove(run);
      if (report == null) {
        return;
      }
      refusalQueued = true;
      finishRun(
          run,
          () -> {
            runLocked(() -> refusalQueued = false);
            report.run();
          });
    }
  }

  /** Releases the run's space after its callbacks, so that slow callbacks cannot fill the heap. */
  private void finishRun(PendingRun run, Runnable callbacks) {
    if (!waitingRuns.remove(run)) {
      timedOutRuns.remove(run);
    }
    if (!hasPendingRuns()) {
      outcomesComplete.signalAll();
    }
    callbackExecutor.execute(
        () -> {
          callbacks.run();
          runLocked(
              () -> {
                bufferedBytes -= run.getChargedBytes();
                bufferReleased.signalAll();
                if (bufferedBytes == 0) {
                  outcomesComplete.signalAll();
                }
              });
        });
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private <T> T callLocked(Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  private final class OutcomeListener implements ProducerState.Listener<PendingRun> {
    @Override
    public void onStored(Run<PendingRun> run, ServerFrame.Stored stored) {
      unknownReason = "timeout";
      retryDelayNanos = MIN_RETRY_NANOS;
      run.messages().recycleBuffer();
      long storedClusterId = clusterId;
      List<ProducerRun> idRuns = storedIdRuns;
      List<FirstCopy> firstCopies = storedFirstCopies;
      progressed = true;
      finishRun(
          run.messages(),
          () ->
              run.messages()
                  .complete(
                      index ->
                          new PublishOutcome.Stored(
                              storedClusterId, idRuns, stored, firstCopies, index)));
      reportDueRefusals();
    }

    @Override
    public List<Long> getRetainedSubjectHashes(PendingRun run) {
      return run.getRetainedSubjectHashes();
    }

    @Override
    public int getBlockBytes(PendingRun run) {
      return run.getBlockBytes();
    }

    @Override
    public List<PendingRun> splitMessages(PendingRun run) {
      List<PendingRun> parts = run.split();
      callbackExecutor.execute(() -> run.passFinalOutcomes(parts));
      bufferedBytes +=
          parts.stream().mapToLong(PendingRun::getChargedBytes).sum() - run.getChargedBytes();
      Set<PendingRun> runs = waitingRuns.contains(run) ? waitingRuns : timedOutRuns;
      List<PendingRun> replaced =
          runs.stream()
              .flatMap(other -> other.equals(run) ? parts.stream() : Stream.of(other))
              .toList();
      runs.clear();
      runs.addAll(replaced);
      return parts;
    }

    @Override
    public void onRefused(Run<PendingRun> run, Refusal refusal) {
      refusalCount++;
      progressed = true;
      PendingRun messages = run.messages();
      PublishOutcome outcome = new PublishOutcome.Refused(refusal.reason(), refusal.detail());
      Runnable report =
          state.isPossiblyStored(run.firstSequence(), refusal)
              ? () -> messages.abandon(refusal.reason(), createFailure(refusal))
              : () -> messages.complete(index -> outcome);
      if (waitingRuns.contains(messages)) {
        deferredRefusals.put(messages, report);
        reportDueRefusals();
      } else {
        finishRun(messages, report);
      }
      // A publisher that waits for space follows a refused message.
      bufferReleased.signalAll();
    }
  }
}
