package io.meridel.server.session;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Deliveries on their way to one consumer. It has one producer at a time, which checks {@link
 * #hasFreeSpace} first. An empty queue always has space, so stalled consumers cannot starve others.
 */
final class DeliveryQueue {
  private static final long WINDOW_BYTES = 16 << 20;

  /** The window while the total is exhausted. */
  private static final long MIN_WINDOW_BYTES = 16 << 10;

  /** A reader fills the window once in a cycle, in which a merge delivers up to 10 MiB. */
  private static final long MAX_WINDOW_BYTES = 32 << 20;

  private static final int WINDOWS_PER_TOTAL = 8;

  private record Entry(Delivery delivery, boolean fromDisk) {}

  private final Queue<Entry> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Quota total;
  private final Quota history;
  private final Executor consumerExecutor;
  private final Runnable drainTask;
  private volatile @Nullable Runnable freeSpaceListener;
  private volatile boolean awaitsEmpty;
  private volatile boolean paused;
  private volatile boolean closed;

  /**
   * {@code drain} runs on {@code consumerExecutor} after deliveries are added. Those that were read
   * from disk are charged to {@code history} too.
   */
  DeliveryQueue(Quota total, Quota history, Executor consumerExecutor, Runnable drain) {
    this.history = history;
    this.total = total;
    this.consumerExecutor = consumerExecutor;
    this.drainTask =
        () -> {
          drainScheduled.set(false);
          drain.run();
        };
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean hasFreeSpace() {
    return !paused && queuedBytes.get() < getWindowBytes();
  }

  /** A paused queue has no free space, even if it is empty. */
  void setPaused(boolean value) {
    paused = value;
    notifyIfDrained();
  }

  boolean isPaused() {
    return paused;
  }

  /**
   * Runs {@code listener} when the queue is half empty, on either side's thread. A race can run it
   * twice.
   */
  void awaitFreeSpace(Runnable listener) {
    awaitsEmpty = false;
    freeSpaceListener = listener;
    notifyIfDrained();
  }

  /** Like {@link #awaitFreeSpace}, when the queue is empty. */
  void awaitEmpty(Runnable listener) {
    awaitsEmpty = true;
    freeSpaceListener = listener;
    notifyIfDrained();
  }

  /** Takes ownership of {@code delivery}. */
  void add(Delivery delivery) {
    enqueue(delivery, false);
    scheduleDrain();
  }

  /**
   * Like {@link #add}, but while the queue is short it does not wake the consumer, which then takes
   * several deliveries in one write. The caller must call {@link #scheduleDrain} soon.
   */
  void addDeferred(Delivery delivery) {
    enqueue(delivery, false);
    if (queuedBytes.get() >= MIN_WINDOW_BYTES) {
      scheduleDrain();
    }
  }

  /** Like {@link #add}, but the caller must call {@link #scheduleDrain} afterwards. */
  void enqueue(Delivery delivery, boolean fromDisk) {
    int bytes = delivery.computeBytes();
    queuedBytes.addAndGet(bytes);
    total.charge(bytes);
    if (fromDisk) {
      history.charge(bytes);
    }
    deliveries.add(new Entry(delivery, fromDisk));
    // Checked after the add, so that either this thread or close() releases the delivery.
    if (closed) {
      discardAll();
    }
  }

  void scheduleDrain() {
    if (!closed && !drainScheduled.getAndSet(true)) {
      Tasks.post(consumerExecutor, drainTask);
    }
  }

  @Nullable Delivery peek() {
    Entry entry = deliveries.peek();
    return entry == null ? null : entry.delivery();
  }

  /** Returns whether readers should take small turns, so that the history memory serves many. */
  boolean isHistoryScarce() {
    return history.isHalfUsed();
  }

  boolean hasHistory() {
    return deliveries.stream().anyMatch(Entry::fromDisk);
  }

  /** Passes ownership of the next delivery to the caller. */
  @Nullable Delivery poll() {
    Entry entry = deliveries.poll();
    if (entry == null) {
      return null;
    }
    int bytes = entry.delivery().computeBytes();
    queuedBytes.addAndGet(-bytes);
    total.release(bytes);
    if (entry.fromDisk()) {
      history.release(bytes);
    }
    notifyIfDrained();
    return entry.delivery();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    discardAll();
  }

  private void discardAll() {
    for (Delivery delivery = poll(); delivery != null; delivery = poll()) {
      delivery.release();
    }
  }

  private void notifyIfDrained() {
    Runnable listener = freeSpaceListener;
    if (listener != null
        && !paused
        && queuedBytes.get() < (awaitsEmpty ? 1 : getWindowBytes() / 2)) {
      freeSpaceListener = null;
      listener.run();
    }
  }

  private long getWindowBytes() {
    return total.isExhausted() ? MIN_WINDOW_BYTES : getFullWindowBytes();
  }

  long getFullWindowBytes() {
    return Math.clamp(total.getLimit() / WINDOWS_PER_TOTAL, WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}
