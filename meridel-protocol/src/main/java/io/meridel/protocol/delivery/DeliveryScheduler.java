package io.meridel.protocol.delivery;

import io.meridel.protocol.stream.SequenceWaiters;
import io.meridel.protocol.stream.StreamState;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which queues the delivery rule examines. A blocked queue is registered under what blocks
 * it, and costs nothing until that advances.
 */
final class DeliveryScheduler {
  private static final int MAX_VISITS_PER_TICK = 128;

  private final FairQueueSet due = new FairQueueSet();
  private final SequenceWaiters<Long, HeldQueue> dependencyWaiters = new SequenceWaiters<>();
  private final SequenceWaiters<ProducerId, HeldQueue> producerWaiters = new SequenceWaiters<>();

  /** The queues whose block reason can also end with time, or with a change of links or view. */
  private final FairQueueSet retried = new FairQueueSet();

  /** The queues that wait for a dependency that is known to exist. */
  private final FairQueueSet requesting = new FairQueueSet();

  /** The queues whose next batch is received and has no header in memory. */
  private final Set<HeldQueue> unread = new LinkedHashSet<>();

  /** The queues whose next batch is deliverable and waits for the next cycle. */
  private final Set<HeldQueue> deferred = new LinkedHashSet<>();

  boolean hasDue() {
    return due.size() > 0;
  }

  HeldQueue removeDue() {
    HeldQueue queue = due.removeNext();
    unread.remove(queue);
    return queue;
  }

  void wake(HeldQueue queue) {
    if (queue.getBlockReason() != null) {
      cancel(queue);
      queue.setBlockReason(null);
    }
    due.add(queue);
  }

  void defer(HeldQueue queue) {
    deferred.add(queue);
  }

  /** Makes the deferred queues due in their previous order, and returns whether there were any. */
  boolean wakeDeferred() {
    boolean found = !deferred.isEmpty();
    List.copyOf(deferred).forEach(this::wake);
    deferred.clear();
    return found;
  }

  void block(HeldQueue queue, DeliveryRule.BlockReason blockReason) {
    queue.setBlockReason(blockReason);
    switch (blockReason) {
      case DeliveryRule.MissingDependency missing -> {
        dependencyWaiters.register(queue, missing.stream(), missing.sequence());
        StreamState stream = queue.getStream();
        if (!stream.isSideStream()
            || stream.hasRealDependencies(stream.getDeliveryAppended() + 1)) {
          requesting.add(queue);
        }
      }
      case DeliveryRule.ProducerGap gap ->
          producerWaiters.register(queue, gap.producer(), gap.sequence());
      case DeliveryRule.NoSecondCopy _, DeliveryRule.Paced _, DeliveryRule.UnansweredBarrier _ ->
          retried.add(queue);
    }
  }

  /** Examines a queue whose next batch is being read or is damaged again at a later tick. */
  void addUnread(HeldQueue queue) {
    retried.add(queue);
    unread.add(queue);
  }

  List<StreamState> listUnread() {
    return unread.stream().map(HeldQueue::getStream).toList();
  }

  /** Visits a bounded number of the awaited dependencies that exist, all of them in turn. */
  void visitRealDependencies(Frontier.EntryConsumer visitor) {
    for (int remaining = Math.min(requesting.size(), MAX_VISITS_PER_TICK);
        remaining > 0;
        remaining--) {
      HeldQueue queue = requesting.removeNext();
      requesting.add(queue);
      if (queue.getBlockReason() instanceof DeliveryRule.MissingDependency missing) {
        visitor.accept(missing.stream(), missing.sequence());
      }
    }
  }

  void cancel(HeldQueue queue) {
    due.remove(queue);
    deferred.remove(queue);
    retried.remove(queue);
    requesting.remove(queue);
    unread.remove(queue);
    dependencyWaiters.cancel(queue);
    producerWaiters.cancel(queue);
  }

  /** Wakes the queues that wait for the logged prefix of {@code stream}. */
  void wakeDependents(StreamState stream) {
    dependencyWaiters
        .removeReached(stream.getId(), stream.getDeliveryAppended())
        .forEach(this::wake);
  }

  /**
   * Wakes the queues that wait for a producer of {@code batch}. A control record can end any gap.
   */
  void wakeSuccessors(BatchHeader batch) {
    if (producerWaiters.isEmpty()) {
      return;
    }
    if (!batch.controlRecords().isEmpty()) {
      wakeProducerGaps();
    }
    for (ProducerRun run : batch.runs()) {
      producerWaiters
          .removeReached(run.producer().getNumberingKey(), run.getLastSequence())
          .forEach(this::wake);
      if (!NamedIds.isNamed(run.producer())) {
        // The run may be a name's last one without digests.
        producerWaiters
            .removeReached(NamedIds.getNumberingKey(run.producer()), run.getLastSequence())
            .forEach(this::wake);
      }
    }
  }

  void wakeProducerGaps() {
    producerWaiters.removeAll().forEach(this::wake);
  }

  void tick() {
    for (int remaining = Math.min(retried.size(), MAX_VISITS_PER_TICK);
        remaining > 0;
        remaining--) {
      wake(retried.removeNext());
    }
  }
}
