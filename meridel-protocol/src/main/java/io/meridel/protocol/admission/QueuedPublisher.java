package io.meridel.protocol.admission;

import io.meridel.protocol.Publisher;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.Frontier;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import java.util.ArrayDeque;
import java.util.function.Function;

/** Queues one producer's runs until their admission, and tells the producer while it waits. */
final class QueuedPublisher implements Publisher, Publisher.Listener, FairQueue.Flow {
  /** What a run and a message cost every server, as the bytes that would cost as much. */
  private static final int RUN_COST_BYTES = 256;

  private static final int MESSAGE_COST_BYTES = 32;

  private static final Publisher.Listener CLOSED_LISTENER =
      new Publisher.Listener() {
        @Override
        public void onStored(Stored stored) {}

        @Override
        public void onRefused(long firstSequence, RefusalReason reason) {}
      };

  private record Run(
      long firstSequence, int costBytes, long queuedAt, SharedBuffer block, Runnable submission) {}

  private final AdmissionControl control;
  private final Context context;

  private final Publisher target;
  private final ArrayDeque<Run> queued = new ArrayDeque<>();

  /** The admitted runs that have no outcome. Their blocks are released. */
  private final ArrayDeque<Run> admitted = new ArrayDeque<>();

  private Publisher.Listener listener;
  private long admittedBytes;
  private long progressAt;
  private boolean ended;

  QueuedPublisher(
      AdmissionControl control,
      Context context,
      Publisher.Listener listener,
      Function<Publisher.Listener, Publisher> targetFactory) {
    this.control = control;
    this.context = context;
    this.listener = listener;
    this.target = targetFactory.apply(this);
  }

  @Override
  public void publish(long firstSequence, int count, Frontier token, SharedBuffer block) {
    enqueueRun(
        firstSequence, count, block, () -> target.publish(firstSequence, count, token, block));
  }

  @Override
  public void close() {
    dropRuns(0);
    target.close();
    // ProducerRates keeps this object for its window, and the listener refers to a connection.
    listener = CLOSED_LISTENER;
  }

  @Override
  public void onStored(Stored stored) {
    Run run = admitted.remove();
    completeRun(run);
    if (!stored.held()) {
      context
          .getStoreLatency()
          .record(context.getAge(run.queuedAt()), stored.count(), context.getNow());
    }
    progressAt = context.getNow();
    listener.onStored(stored);
  }

  @Override
  public void onRefused(long firstSequence, RefusalReason reason) {
    admitted.stream()
        .filter(run -> run.firstSequence() >= firstSequence)
        .forEach(run -> control.onRefused(run.costBytes()));
    dropRuns(firstSequence);
    listener.onRefused(firstSequence, reason);
  }

  @Override
  public boolean isExemptFromDrain() {
    return listener.isExemptFromDrain();
  }

  @Override
  public Frontier getPreviousOutcomeToken() {
    return listener.getPreviousOutcomeToken();
  }

  @Override
  public boolean needsFirstCopies() {
    return listener.needsFirstCopies();
  }

  @Override
  public int peekCostBytes() {
    return queued.isEmpty() ? 0 : queued.element().costBytes();
  }

  @Override
  public void admitOldest() {
    Run run = queued.remove();
    if (admitted.isEmpty()) {
      progressAt = context.getNow();
    }
    admitted.add(run);
    admittedBytes += run.costBytes();
    control.onAdmitted(this, run.costBytes());
    run.submission().run();
    run.block().release();
    if (!queued.isEmpty()) {
      control.queueNextRun(this);
    }
  }

  boolean isIdle() {
    return queued.isEmpty() && admitted.isEmpty();
  }

  /** Refuses the queued runs if the oldest has timed out, and returns whether it has. */
  boolean refuseIfTimedOut() {
    if (getQueueAgeMicros() <= listener.getAdmissionTimeoutMicros()) {
      return false;
    }
    onRefused(queued.element().firstSequence(), RefusalReason.OVERLOADED);
    return true;
  }

  /**
   * Tells the listener of a wait of over {@code minMicros}, unless the admitted runs have had no
   * outcome for {@code maxMicros}.
   *
   * @param queueBytes how much the producer may have queued
   */
  void reportWait(long minMicros, long maxMicros, long queueBytes) {
    long stallMicros = admitted.isEmpty() ? 0 : context.getAge(progressAt);
    if (stallMicros > maxMicros) {
      return;
    }
    if (getQueueAgeMicros() > minMicros) {
      listener.onWaiting(Math.clamp(admittedBytes + queueBytes, 1, Integer.MAX_VALUE));
    } else if (stallMicros > minMicros) {
      listener.onWaiting(0);
    }
  }

  private long getQueueAgeMicros() {
    return queued.isEmpty() ? 0 : context.getAge(queued.element().queuedAt());
  }

  private void enqueueRun(long firstSequence, int count, SharedBuffer block, Runnable submission) {
    if (!ended) {
      block.retain();
      int costBytes = block.size() + RUN_COST_BYTES + count * MESSAGE_COST_BYTES;
      queued.add(new Run(firstSequence, costBytes, context.getNow(), block, submission));
      if (queued.size() == 1) {
        control.onQueued(this);
      }
    }
  }

  private void completeRun(Run run) {
    admittedBytes -= run.costBytes();
    control.onCompleted(run.costBytes());
  }

  private void dropRuns(long firstSequence) {
    ended = true;
    queued.forEach(run -> run.block().release());
    queued.clear();
    while (!admitted.isEmpty() && admitted.getLast().firstSequence() >= firstSequence) {
      completeRun(admitted.removeLast());
    }
  }
}
