package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.wire.Batch;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.ErrorCode;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the events of one core subscription to a queue, with their batches. Several reads overlap
 * so that history streams at the disk's rate, and their results are queued in event order. It runs
 * on the node's thread.
 */
final class EventReader {
  /** The least that an event counts for, which bounds the number of pending ones. */
  private static final int MIN_EVENT_BYTES = 16 << 10;

  /** The size of a full batch, unless that has one larger message. */
  static final int MAX_READ_BYTES = 512 << 10;

  /**
   * Several times the batches that a cycle delivers, so that a reader recovers from a late sync.
   */
  private static final int MAX_EVENTS_PER_POLL = 1024;

  private final Subscription subscription;
  private final DeliveryQueue queue;
  private final Limits limits;
  private final Selector selector;
  private final ArrayDeque<Slot> slots = new ArrayDeque<>();

  /** The steps that queue again what {@link #unload} took back, in event order. */
  private ArrayDeque<Runnable> reloads = new ArrayDeque<>();

  private String waitReason = "";
  private boolean ended;
  private boolean readFromCache;
  private boolean stopping;
  private boolean polling;
  private long announcedCount;
  private long queuedCount;
  private long pendingBytes;

  /** Why {@link #poll} returned. */
  enum State {
    /** The subscription has no event until the node next delivers. */
    IDLE,
    /** A read must complete first, which starts a cycle. */
    READING,
    QUEUE_FULL,
    /** More events are ready, and other work gets the thread first. */
    YIELDED,
    /**
     * After {@link #stopAtRecordEnd}: all events so far are in the queue, and the subscription has
     * a position.
     */
    STOPPED
  }

  /** Lets the owner act between the subscription and the reads. */
  interface Selector {
    /** Every event of the records before {@code journalIndex} has been polled. */
    default void reachIndex(long journalIndex) {}

    /** Returns false to queue only the cursor after {@code range}, and read nothing. */
    default boolean mayMatch(Subscription.Messages range) {
      return true;
    }
  }

  /**
   * What readers of history share.
   *
   * @param readBytes the reads in progress
   * @param maxReadBytes the most that one read counts for
   * @param hasMemory whether the batches that were read before leave space for another
   */
  record Limits(Quota readBytes, int maxReadBytes, BooleanSupplier hasMemory) {
    boolean canRead() {
      return !readBytes.isExhausted() && hasMemory.getAsBoolean();
    }
  }

  private static final class Slot {
    final int byteCount;
    boolean fromDisk;
    boolean unloaded;
    Subscription.@Nullable Messages range;
    @Nullable Delivery delivery;

    Slot(int byteCount) {
      this.byteCount = byteCount;
    }
  }

  EventReader(Subscription subscription, DeliveryQueue queue, Limits limits, Selector selector) {
    this.selector = selector;
    this.subscription = subscription;
    this.queue = queue;
    this.limits = limits;
  }

  /** Wakes the queue's consumer once, for all that it adds. */
  State poll() {
    polling = true;
    State state = pollEvents();
    polling = false;
    wakeConsumer();
    return state;
  }

  private State pollEvents() {
    for (int count = 0; count < MAX_EVENTS_PER_POLL; count++) {
      if (ended) {
        return State.IDLE;
      } else if (stopping && subscription.findPosition() != null) {
        return slots.isEmpty() ? State.STOPPED : State.READING;
      } else if (!queue.hasFreeSpace()) {
        return State.QUEUE_FULL;
      } else if (pendingBytes >= computeMaxPendingBytes() || (mayNeedDisk() && !limits.canRead())) {
        return State.READING;
      }
      if (!reloads.isEmpty()) {
        reloads.remove().run();
        continue;
      }
      Subscription.Event event = subscription.poll();
      reportWait();
      selector.reachIndex(subscription.getJournalIndex() - (event == null ? 0 : 1));
      if (event == null && stopping && subscription.findPosition() != null) {
        continue;
      }
      if (event == null) {
        return slots.isEmpty() ? State.IDLE : State.READING;
      }
      load(event);
    }
    return State.YIELDED;
  }

  /**
   * Frees the queued batches, which later polls read again. The queue's consumer must not run
   * meanwhile.
   */
  void unload() {
    ArrayDeque<Runnable> steps = new ArrayDeque<>();
    for (Delivery delivery = queue.poll(); delivery != null; delivery = queue.poll()) {
      steps.add(createReload(delivery));
    }
    for (Slot slot : slots) {
      Subscription.Messages range = slot.range;
      slot.unloaded = true;
      steps.add(
          slot.delivery != null
              ? createReload(slot.delivery)
              : () -> readBatch(Objects.requireNonNull(range)));
    }
    slots.clear();
    pendingBytes = 0;
    steps.addAll(reloads);
    reloads = steps;
    // A queued failure ends the reader again.
    ended &= reloads.isEmpty();
  }

  private Runnable createReload(Delivery delivery) {
    if (delivery instanceof Delivery.WholeBatch batch) {
      Subscription.Messages range = batch.range();
      batch.release();
      return () -> readBatch(range);
    }
    return () -> addMarker(delivery);
  }

  void stopAtRecordEnd() {
    stopping = true;
  }

  Subscription.@Nullable Position findPosition() {
    return ended || !slots.isEmpty() ? null : subscription.findPosition();
  }

  long getJournalIndex() {
    return subscription.getJournalIndex();
  }

  boolean hasEnded() {
    return ended;
  }

  /** See {@link Subscription#awaitSpillRead}. */
  boolean awaitSpillRead(Runnable callback) {
    return reloads.isEmpty() && subscription.awaitSpillRead(callback);
  }

  boolean isWaiting() {
    return !waitReason.isEmpty();
  }

  /** Counts the events and markers that were added to the queue. */
  long getQueuedCount() {
    return queuedCount;
  }

  /** Queues {@code marker} after the events that were polled so far. */
  void addMarker(Delivery marker) {
    complete(addSlot(MIN_EVENT_BYTES), marker);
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

  /** Reads complete once in a cycle, so this bounds what a subscriber gets in one. */
  private long computeMaxPendingBytes() {
    return queue.isHistoryScarce() ? MAX_READ_BYTES : queue.getFullWindowBytes();
  }

  /** Readers of history share the limit on reads; one that was last served at once skips it. */
  private boolean mayNeedDisk() {
    return !slots.isEmpty() || !readFromCache;
  }

  private void load(Subscription.Event event) {
    switch (event) {
      case Subscription.Messages range when !selector.mayMatch(range) ->
          addMarker(new Delivery.Progress(Delivery.computeCursorAfter(range)));
      case Subscription.Messages range -> readBatch(range);
      case Subscription.ViewChange change -> addMarker(new Delivery.View(change));
      case Subscription.Lost loss -> addMarker(new Delivery.Lost(loss));
      case Subscription.Trimmed _ ->
          addMarker(
              createFailure(
                  ErrorCode.CURSOR_TRIMMED,
                  "messages after the cursor are no longer on this server"));
    }
  }

  private void readBatch(Subscription.Messages range) {
    Batch cached = slots.isEmpty() ? subscription.findCachedBatch(range) : null;
    if (cached != null) {
      readFromCache = true;
      queuedCount++;
      queue.enqueue(retainBatch(range, cached), false);
      return;
    }
    int estimatedBytes = mayNeedDisk() ? subscription.estimateBatchBytes(range) : MAX_READ_BYTES;
    Slot slot = addSlot(Math.clamp(estimatedBytes, MIN_EVENT_BYTES, limits.maxReadBytes()));
    slot.range = range;
    limits.readBytes().charge(slot.byteCount);
    slot.fromDisk = subscription.isReadingSpillFiles();
    subscription.readBatch(
        range,
        batch -> {
          limits.readBytes().release(slot.byteCount);
          if (!slot.unloaded) {
            complete(slot, retainBatch(range, batch));
          }
        });
    readFromCache = slot.delivery != null && !slot.fromDisk;
    slot.fromDisk = !readFromCache;
  }

  private Slot addSlot(int byteCount) {
    slots.add(new Slot(byteCount));
    pendingBytes += byteCount;
    return slots.getLast();
  }

  private void complete(Slot slot, Delivery delivery) {
    slot.delivery = delivery;
    flushSlots();
    if (!polling) {
      wakeConsumer();
    }
  }

  private void wakeConsumer() {
    if (announcedCount != queuedCount) {
      announcedCount = queuedCount;
      queue.scheduleDrain();
    }
  }

  private void flushSlots() {
    while (!slots.isEmpty()) {
      Delivery delivery = slots.getFirst().delivery;
      if (delivery == null) {
        return;
      }
      Slot slot = slots.removeFirst();
      pendingBytes -= slot.byteCount;
      if (ended) {
        delivery.release();
      } else {
        ended = delivery instanceof Delivery.Failure;
        queuedCount++;
        queue.enqueue(delivery, slot.fromDisk);
      }
    }
  }

  private Delivery retainBatch(Subscription.Messages range, @Nullable Batch batch) {
    if (batch == null && subscription.isUnobtainable(range)) {
      return createFailure(
          ErrorCode.INTERNAL_ERROR,
          "batch %s:%d is damaged on this server, and no other server has it; see log.damaged in its status"
              .formatted(Ids.format(range.stream()), range.firstSequence()));
    }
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
