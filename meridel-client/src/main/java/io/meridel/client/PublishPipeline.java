package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.ProducerState.Refusal;
import io.meridel.client.protocol.ProducerState.Run;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.Subjects;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches the app's messages into runs, bounds their memory and reports their outcomes.
 *
 * <p>Runs are sent at once while few are in flight. Otherwise they collect until 2 ms after the
 * previous write, or until they are large, so writes grow with the load and an idle client adds no
 * delay. Each write asks for the server's frontier, and the runs follow its answer.
 */
final class PublishPipeline extends RunSender<PendingRun> {
  private static final int MAX_LINGERING_BYTES = MessageLimits.MAX_RUN_BYTES * 3 / 4;

  private final ProducerId producer;
  private final ProducerId boundProducer;
  private final CausalContext context;
  private final SerialExecutor callbackExecutor;

  private final Condition bufferReleased = lock.newCondition();
  private final Condition outcomesComplete = lock.newCondition();
  private final ProducerState<PendingRun> state;

  /** The sealed runs that have no final outcome, oldest first, before and after their timeout. */
  private final Set<PendingRun> waitingRuns = new LinkedHashSet<>();

  private final Set<PendingRun> timedOutRuns = new LinkedHashSet<>();

  /** The reports of the refused runs that wait for the outcome of an earlier run. */
  private final Map<PendingRun, Runnable> deferredRefusals = new HashMap<>();

  private volatile MessageLimits limits = MessageLimits.DEFAULT;

  /** The first copies of the run whose outcome is being applied. */
  private List<FirstCopy> storedFirstCopies = List.of();

  private @Nullable PendingRun openRun;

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

  /** When {@code publish} last blocked. */
  private long blockedAtNanos = System.nanoTime();

  PublishPipeline(
      ClientOptions options,
      ProducerId producer,
      CausalContext context,
      SerialExecutor callbackExecutor) {
    super(options);
    this.producer = producer;
    this.boundProducer = producer.bindToUser(options.user);
    this.context = context;
    this.callbackExecutor = callbackExecutor;
    this.state = new ProducerState<>(options.servers.size(), context, new OutcomeListener());
  }

  @Override
  ProducerState<PendingRun> getState() {
    return state;
  }

  @Override
  ProducerId getProducer() {
    return producer;
  }

  @Override
  void publish(OutgoingMessage message, Consumer<PublishOutcome> callback) {
    Refusal refusal;
    try {
      byte[] subject = Subjects.encode(message.subject());
      byte[] headers = Header.encodeAll(message.headers());
      limits.checkLengths(subject.length, headers.length, message.payload().remaining());
      Frontier after =
          message.after() == null ? Frontier.EMPTY : message.after().requireCluster(getClusterId());
      refusal = enqueue(message, subject, headers, after, callback);
    } catch (IllegalArgumentException e) {
      refusal = callLocked(() -> refuseNext(describeInvalidMessage(e)));
    }
    if (refusal != null) {
      PendingRun.invokeCallback(
          callback, new PublishOutcome.Refused(refusal.reason(), refusal.detail()));
    }
  }

  @Override
  void includeToken(Token token) {
    Frontier added = token.requireCluster(getClusterId());
    checkTokenSize(context.getFrontier().join(added));
    runLocked(() -> includeTokenLocked(added));
  }

  @Override
  void resume() {
    runLocked(
        () -> {
          // The app must not continue behind refused messages that it cannot know of yet.
          if (state.getRefusal() != null
              && deferredRefusals.isEmpty()
              && !refusalQueued
              && !closed) {
            state.resume();
            reopenSession();
          }
        });
  }

  @Override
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

  @Override
  void changeServer(ServerFrame.Welcome welcome) {
    limits = welcome.limits();
    // The app published the open run at the previous server.
    sealOpenRun();
    state.setServer(welcome.server(), welcome.site());
  }

  @Override
  long pollTransmissions(
      int windowBytes,
      Consumer<ClientFrame> querySink,
      List<ProducerState.Transmission<? extends RunBlock>> output) {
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

  @Override
  void applyStored(ServerFrame.Stored stored, List<FirstCopy> firstCopies) {
    storedFirstCopies = firstCopies;
    state.onStored(stored, firstCopies);
    if (hasUnsentRuns()) {
      signalWriterUnlessLingering();
    }
  }

  @Override
  ProducerState.Retry applyRefusal(ServerFrame.Refused refused) {
    sealOpenRun();
    return state.onRefused(refused);
  }

  /** Refuses what was never transmitted, and reports the rest as unknown. */
  @Override
  void close() {
    runLocked(
        () -> {
          closed = true;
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
      if (!after.isEmpty()) {
        checkTokenSize(context.getFrontier().join(after));
      }
      includeTokenLocked(after);
      int contentBytes = headers.length + payload.remaining();
      if (openRun != null
          && (!openRun.hasFreeSpace(subject.length, contentBytes)
              || openRun.getBlockBytes() >= state.getMaxRunBytes())) {
        sealOpenRun();
      }
      PendingRun run = openRun;
      if (run == null) {
        run = new PendingRun(Math.max(contentBytes, nextRunCapacity));
        openRun = run;

        bufferedBytes += run.getChargedBytes();
        signalWriterUnlessLingering();
      }
      bufferedBytes -= run.getChargedBytes();
      run.add(subject, headers, payload, callback);
      if (message.isRetained()) {
        run.markRetained();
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
      state.enqueue(run.getCount(), run.getBlockBytes(), run);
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
      int windowBytes, List<ProducerState.Transmission<? extends RunBlock>> output) {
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

  private void signalWriterUnlessLingering() {
    if (!lingering || isEager() || unsentBytes >= MAX_LINGERING_BYTES) {
      signalWriter();
    }
  }

  @Override
  void reportTimeouts(long nowNanos) {
    if (!hasPendingRuns()) {
      return;
    }
    long expiredStartNanos = nowNanos - options.publishTimeout.toNanos();
    if (openRun != null && openRun.getStartNanos() - expiredStartNanos <= 0) {
      sealOpenRun();
    }
    refuseIfThrottled(expiredStartNanos);
    if (getUnknownReason().equals(RefusalReason.CATCHING_UP.getCode())) {
      refuseIfExpired(expiredStartNanos, RefusalReason.CATCHING_UP);
    }
    String reason = connection == null ? "disconnected" : getUnknownReason();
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

  private final class OutcomeListener implements ProducerState.Listener<PendingRun> {
    @Override
    public void onStored(Run<PendingRun> run, ServerFrame.Stored stored) {

      run.messages().recycleBuffer();
      long storedClusterId = clusterId;

      List<FirstCopy> firstCopies = storedFirstCopies;
      finishRun(
          run.messages(),
          () ->
              run.messages()
                  .complete(
                      index ->
                          new PublishOutcome.Stored(
                              storedClusterId, boundProducer, stored, firstCopies, index)));
      reportDueRefusals();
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
      recordProgress();
      PendingRun messages = run.messages();
      PublishOutcome outcome = new PublishOutcome.Refused(refusal.reason(), refusal.detail());
      Runnable report = () -> messages.complete(index -> outcome);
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
