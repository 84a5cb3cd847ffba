package io.meridel.server.session;

import io.meridel.core.Subscription;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Copies the events of one core subscription to a queue, with their batches. Several reads overlap
 * so that history streams at the disk's rate, and their results are queued in event order. It runs
 * on the node's thread.
 */
final class EventReader {
  private static final int MAX_PENDING_READS = 16;
  private static final int MAX_EVENTS_PER_POLL = 256;

  private final Subscription subscription;
  private final DeliveryQueue queue;
  private final Quota totalReads;
  private final ArrayDeque<Slot> slots = new ArrayDeque<>();
  private String waitReason = "";
  private boolean ended;
  private boolean readFromCache;

  /** Why {@link #poll} returned. */
  enum State {
    /** The subscription has no event until the node next delivers. */
    IDLE,
    /** A read must complete first, which starts a cycle. */
    READING,
    QUEUE_FULL,
    /** More events are ready, and other work gets the thread first. */
    YIELDED
  }

  private static final class Slot {
    @Nullable Delivery delivery;
  }

  EventReader(Subscription subscription, DeliveryQueue queue, Quota totalReads) {
    this.subscription = subscription;
    this.queue = queue;
    this.totalReads = totalReads;
  }

  State poll() {
    for (int count = 0; count < MAX_EVENTS_PER_POLL; count++) {
      if (ended) {
        return State.IDLE;
      } else if (!queue.hasRoom()) {
        return State.QUEUE_FULL;
      } else if (slots.size() >= MAX_PENDING_READS || (totalReads.isExhausted() && mayNeedDisk())) {
        return State.READING;
      }
      Subscription.Event event = subscription.poll();
      reportWait();
      if (event == null) {
        return slots.isEmpty() ? State.IDLE : State.READING;
      }
      load(event);
    }
    return State.YIELDED;
  }

  /** Returns whether everything that the node has delivered is in the queue. */
  boolean isAtHead() {
    return !ended && slots.isEmpty() && subscription.isAtHead();
  }

  Frontier getCursor() {
    return subscription.getCursor();
  }

  void reportLag(long lagMicros) {
    subscription.reportLag(lagMicros);
  }

  DeliveryQueue getQueue() {
    return queue;
  }

  void close() {
    ended = true;
    flushSlots();
    subscription.close();
  }

  /** Queues a change in why the subscription waits for its cursor. */
  void reportWait() {
    Subscription.Wait wait = subscription.getWait();
    String reason = wait == null ? "" : wait.reason();
    if (wait != null && wait.permanent()) {
      ended = true;
      queue.add(createFailure(ErrorCode.MESSAGE_LOST, reason));
    } else if (!reason.equals(waitReason)) {
      waitReason = reason;
      queue.add(new Delivery.Waiting(reason));
    }
  }

  /** Readers of history share the limit on reads; one that was last served at once skips it. */
  private boolean mayNeedDisk() {
    return !slots.isEmpty() || !readFromCache;
  }

  private void load(Subscription.Event event) {
    Slot slot = new Slot();
    slots.add(slot);
    switch (event) {
      case Subscription.Messages range -> {
        totalReads.charge(1);
        subscription.readBatch(
            range,
            batch -> {
              totalReads.release(1);
              complete(slot, retainBatch(range, batch));
            });
        readFromCache = slot.delivery != null;
      }
      case Subscription.ViewChange change -> complete(slot, new Delivery.View(change));
      case Subscription.Lost loss -> complete(slot, new Delivery.Lost(loss));
      case Subscription.Trimmed _ ->
          complete(
              slot,
              createFailure(
                  ErrorCode.CURSOR_TRIMMED,
                  "messages after the cursor are no longer on this server"));
    }
  }

  private void complete(Slot slot, Delivery delivery) {
    slot.delivery = delivery;
    flushSlots();
  }

  private void flushSlots() {
    while (!slots.isEmpty()) {
      Delivery delivery = slots.getFirst().delivery;
      if (delivery == null) {
        return;
      }
      slots.removeFirst();
      if (ended) {
        delivery.release();
      } else {
        ended = delivery instanceof Delivery.Failure;
        queue.add(delivery);
      }
    }
  }

  private static Delivery retainBatch(Subscription.Messages range, @Nullable Batch batch) {
    if (batch == null) {
      return createFailure(
          ErrorCode.UNAVAILABLE,
          "batch "
              + Ids.format(range.stream())
              + ":"
              + range.firstSequence()
              + " was freed or is being repaired on this server");
    }
    batch.bytes().retain();
    return new Delivery.WholeBatch(range, batch);
  }

  private static Delivery createFailure(ErrorCode code, String message) {
    return new Delivery.Failure(new SessionException(code, message));
  }
}
