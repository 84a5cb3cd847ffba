package io.meridel.client;

import io.meridel.client.protocol.CausalContext;
import io.meridel.client.protocol.OutboxEntry;
import io.meridel.client.protocol.OutboxEntryIds;
import io.meridel.client.protocol.OutboxStore.Row;
import io.meridel.client.protocol.ProducerState.Refusal;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.MessageLimits;
import io.meridel.wire.message.MessageReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The messages that the app has published through an outbox, until their callbacks have their final
 * outcomes. It batches them into entries and bounds their memory. The caller holds the lock.
 *
 * <p>A run counts with its content until its outcome or its timeout, which slows the app to the
 * cluster's rate. After the timeout only its callbacks count, since the outbox has the rest.
 */
final class OutboxBuffer {
  private final ClientOptions options;
  private final Lock lock;
  private final Condition spaceReleased;
  private final CausalContext context;
  private final SerialExecutor callbackExecutor;
  private final Consumer<OutboxEntry> entrySink;

  /** The sealed runs, oldest first, before and after the outbox has them. */
  private final Deque<Run> unwrittenRuns = new ArrayDeque<>();

  private final Deque<Run> appendedRuns = new ArrayDeque<>();

  /**
   * The suffix of all sealed runs whose timeout has not passed. It may start with finished ones.
   */
  private final Deque<Run> timedRuns = new ArrayDeque<>();

  private @Nullable PendingRun openRun;
  private int nextRunCapacity;
  private long bufferedBytes;
  private @Nullable Refusal refusal;
  private long refusalCount;

  /** The refusals that the callback thread has yet to report. */
  private int unreportedRefusalCount;

  private boolean closed;

  private static final class Run {
    final PendingRun messages;
    final int count;
    long chargedBytes;
    long position;
    boolean finished;

    /** The pooled bytes of the entry. The relay may transmit them until they are stored. */
    @Nullable ByteBuffer block;

    Run(PendingRun messages, long chargedBytes) {
      this.messages = messages;
      this.count = messages.getCount();
      this.chargedBytes = chargedBytes;
    }
  }

  OutboxBuffer(
      ClientOptions options,
      Lock lock,
      CausalContext context,
      SerialExecutor callbackExecutor,
      Consumer<OutboxEntry> entrySink) {
    this.options = options;
    this.lock = lock;
    this.spaceReleased = lock.newCondition();
    this.context = context;
    this.callbackExecutor = callbackExecutor;
    this.entrySink = entrySink;
  }

  /** Returns copies of the messages of {@code entry}. */
  static List<OutgoingMessage> readMessages(OutboxEntry entry) {
    List<OutgoingMessage> messages = new ArrayList<>();
    for (MessageReader reader = entry.createReader(); reader.advance(); ) {
      messages.add(
          new OutgoingMessage(
              reader.getSubject(),
              ByteBuffer.wrap(reader.copyPayload()),
              reader.getHeaders(),
              null));
    }
    return messages;
  }

  /** Blocks while the buffer is full. Returns the refusal of the next message, or null. */
  @Nullable Refusal awaitSpace() {
    long refusalCountBefore = refusalCount;
    // The oldest run's timeout, which releases space, comes first.
    long remainingNanos = 2 * options.publishTimeout.toNanos();
    while (bufferedBytes >= options.maxBufferedBytes
        && refusalCount == refusalCountBefore
        && refusal == null
        && !callbackExecutor.isCurrentThread()) {
      if (remainingNanos <= 0) {
        return refuseNext(
            new Refusal(
                "buffer_full",
                "messages with no outcome filled maxBufferedBytes " + options.maxBufferedBytes));
      }
      try {
        remainingNanos = spaceReleased.awaitNanos(remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return refuseNext(new Refusal("interrupted", "interrupted while waiting for buffer space"));
      }
    }
    return refusal != null || refusalCount == refusalCountBefore
        ? refusal
        : refuseNext(new Refusal("buffer_full", "an earlier message was refused during the wait"));
  }

  /** Returns whether the message starts a run. */
  boolean addMessage(
      byte[] subject, byte[] headers, OutgoingMessage message, Consumer<PublishOutcome> callback) {
    ByteBuffer payload = message.payload();
    int contentBytes = headers.length + payload.remaining();
    // The run must stay within its limit if the relay adds entry ids.
    if (openRun != null
        && !openRun.hasFreeSpace(
            subject.length + (openRun.getCount() + 1) * OutboxEntryIds.HEADER_BYTES,
            contentBytes)) {
      sealOpenRun();
    }
    PendingRun run = openRun;
    boolean startsRun = run == null;
    if (run == null) {
      run = new PendingRun(Math.max(contentBytes, nextRunCapacity));
      openRun = run;
    }

    run.add(subject, headers, payload, callback);
    if (message.isRetained()) {
      run.markRetained();
    }
    return startsRun;
  }

  void sealOpenRun() {
    PendingRun messages = openRun;
    if (messages == null) {
      return;
    }
    openRun = null;
    int blockBytes = messages.getBlockBytes();
    Run run = new Run(messages, blockBytes + computeCallbackBytes(messages.getCount()));
    bufferedBytes += run.chargedBytes;
    unwrittenRuns.add(run);
    timedRuns.add(run);
    nextRunCapacity =
        Math.min(MessageLimits.MAX_RUN_BYTES, Math.max(2 * blockBytes, nextRunCapacity / 2));
    run.block = messages.takeBlock();
    entrySink.accept(
        new OutboxEntry(
            run.count,
            messages.hasRetained(),
            context.getFrontier(),
            SharedBuffer.wrap(run.block)));
  }

  Refusal refuseNext(Refusal cause) {
    refusal = refusal == null ? cause : refusal;
    refusalCount++;
    spaceReleased.signalAll();
    return cause;
  }

  /** The app must not continue behind refused messages that it cannot know of yet. */
  void resume() {
    if (!closed && unreportedRefusalCount == 0) {
      refusal = null;
    }
  }

  void close() {
    closed = true;
    sealOpenRun();
    refuseNext(RunSender.CLOSED);
  }

  boolean isEmpty() {
    return openRun == null && bufferedBytes == 0;
  }

  boolean hasOpenRun() {
    return openRun != null;
  }

  /** Returns the age of the oldest sealed message that the outbox lacks, or 0. */
  long getUnwrittenNanos(long nowNanos) {
    return unwrittenRuns.isEmpty()
        ? 0
        : nowNanos - unwrittenRuns.element().messages.getStartNanos();
  }

  void onAppended(long firstPosition, int runCount) {
    long position = firstPosition;
    // After a close that timed out, the runs are gone.
    for (int index = 0; index < runCount && !unwrittenRuns.isEmpty(); index++) {
      Run run = unwrittenRuns.remove();
      run.position = position;
      position += run.count;
      appendedRuns.add(run);
    }
  }

  /** Ends all unwritten runs. The outbox may have the first {@code uncertainCount}. */
  void onAppendFailed(int uncertainCount, Refusal cause) {
    PendingRun unsealed = openRun;
    if (unsealed != null) {
      openRun = null;
      unwrittenRuns.add(new Run(unsealed, 0));
    }
    refuseNext(cause);
    unreportedRefusalCount++;
    callbackExecutor.execute(() -> runLocked(() -> unreportedRefusalCount--));
    PublishOutcome outcome = new PublishOutcome.Refused(cause.reason(), cause.detail());
    MeridelException error = new MeridelException(ErrorCode.UNAVAILABLE, cause.detail());
    for (int runIndex = 0; !unwrittenRuns.isEmpty(); runIndex++) {
      Run run = unwrittenRuns.remove();
      finishRun(
          run,
          runIndex < uncertainCount
              ? () -> run.messages.abandon(cause.reason(), error)
              : () -> run.messages.complete(index -> outcome));
    }
  }

  /** Reports the outcomes of {@code row} to its callbacks, or to the listener if it has none. */
  void reportOutcomes(Row row, IntFunction<PublishOutcome> outcomes) {
    Run run = appendedRuns.peek();
    if (run == null || run.position > row.position()) {
      if (!options.outboxListener.equals(ClientOptions.DEFAULT_OUTBOX_LISTENER)) {
        callbackExecutor.execute(() -> reportToListener(row, outcomes));
      }
      return;
    }
    int count = row.entry().count();
    Runnable report = () -> run.messages.completeNext(count, outcomes);
    if (row.getLastPosition() < run.position + run.count - 1) {
      callbackExecutor.execute(report);
    } else {
      if (run.block != null
          && count == run.count
          && outcomes.apply(0) instanceof PublishOutcome.Stored) {
        BufferPool.recycle(run.block);
      }
      finishRun(appendedRuns.remove(), report);
    }
  }

  private void reportToListener(Row row, IntFunction<PublishOutcome> outcomes) {
    List<OutgoingMessage> messages = readMessages(row.entry());
    for (int index = 0; index < messages.size(); index++) {
      OutgoingMessage message = messages.get(index);
      PendingRun.invokeCallback(
          outcome -> options.outboxListener.onOutcome(message, outcome), outcomes.apply(index));
    }
  }

  void reportTimeouts(long nowNanos, String reason) {
    long timeoutNanos = options.publishTimeout.toNanos();
    while (!timedRuns.isEmpty()
        && (timedRuns.element().finished
            || nowNanos - timedRuns.element().messages.getStartNanos() >= timeoutNanos)) {
      Run run = timedRuns.remove();
      if (!run.finished) {
        String runReason = run.position == 0 ? "outbox_blocked" : reason;
        callbackExecutor.execute(() -> run.messages.reportUnknown(runReason));
        if (run.position > 0) {
          bufferedBytes -= run.chargedBytes - computeCallbackBytes(run.count);
          run.chargedBytes = computeCallbackBytes(run.count);
          run.block = null;
          spaceReleased.signalAll();
        }
      }
    }
  }

  /** Leaves the messages that the outbox has without a final outcome. */
  void abandonAppended(String reason, MeridelException cause) {
    while (!appendedRuns.isEmpty()) {
      Run run = appendedRuns.remove();
      finishRun(run, () -> run.messages.abandon(reason, cause));
    }
  }

  /** Does the same for all messages. */
  void abandonAll(String reason, MeridelException cause) {
    abandonAppended(reason, cause);
    appendedRuns.addAll(unwrittenRuns);
    unwrittenRuns.clear();
    abandonAppended("outbox_blocked", cause);
  }

  private static long computeCallbackBytes(int messageCount) {
    return (messageCount + 4L) * PendingRun.MESSAGE_OVERHEAD_BYTES;
  }

  /** Releases the run's space after its callbacks, so that slow callbacks cannot fill the heap. */
  private void finishRun(Run run, Runnable callbacks) {
    run.finished = true;
    run.block = null;
    callbackExecutor.execute(
        () -> {
          callbacks.run();
          runLocked(
              () -> {
                bufferedBytes -= run.chargedBytes;
                spaceReleased.signalAll();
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
}
