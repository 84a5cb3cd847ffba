package io.meridel.client;

import io.meridel.wire.client.PollModerator;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One of the threads that read and write the sockets of all clients of the JVM. A connection gets
 * the thread with the fewest, so a few busy clients each have their own. A thread ends with its
 * last connection. See journal/live-path.md.
 */
final class SelectorThread {
  private static final @Nullable SelectorThread[] THREADS =
      new SelectorThread[Math.max(1, Runtime.getRuntime().availableProcessors() / 2)];

  /** With fewer sockets a round has too few callbacks to pay for their wait until its end. */
  private static final int MIN_BATCHING_SOCKET_COUNT = 32;

  private static final ThreadLocal<SelectorThread> CURRENT = new ThreadLocal<>();

  private final Selector selector = Selector.open();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNanos));
  private final AtomicBoolean sleeping = new AtomicBoolean();
  private final PollModerator moderator = new PollModerator();
  private final CallbackBatches callbacks = new CallbackBatches(this::schedule);
  private final long originNanos = System.nanoTime();
  private final int index;

  /** Guarded by the monitor of the class. */
  private int userCount;

  private boolean stopped;

  /** The attachment of a key. It must not block or throw. */
  interface Handler {
    void onReady(boolean readable);
  }

  private record Timer(long deadlineNanos, Runnable task) {}

  private SelectorThread(int index) throws IOException {
    this.index = index;
  }

  /** Returns a thread, which runs at least until the matching {@link #release}. */
  static synchronized SelectorThread acquire() throws IOException {
    SelectorThread selected = null;
    for (int index = 0; index < THREADS.length; index++) {
      SelectorThread thread = THREADS[index];
      if (thread == null) {
        selected = start(index);
        break;
      }
      selected = selected == null || thread.userCount < selected.userCount ? thread : selected;
    }
    Objects.requireNonNull(selected).userCount++;
    return selected;
  }

  /**
   * Returns false unless the caller is a selector thread that starts {@code task} after its round.
   */
  static boolean tryBatchCallback(Executor executor, Runnable task) {
    SelectorThread thread = CURRENT.get();
    if (thread == null || thread.selector.keys().size() < MIN_BATCHING_SOCKET_COUNT) {
      return false;
    }
    thread.callbacks.addTask(executor, task);
    return true;
  }

  /** Called on this thread. */
  void release() {
    synchronized (SelectorThread.class) {
      if (--userCount == 0) {
        THREADS[index] = null;
        stopped = true;
      }
    }
  }

  Selector getSelector() {
    return selector;
  }

  /** Queues {@code task}, which must not block or throw. Thread-safe. */
  void execute(Runnable task) {
    tasks.add(task);
    if (sleeping.get() && sleeping.getAndSet(false)) {
      selector.wakeup();
    }
  }

  /** Runs {@code task} after {@code delayNanos}, rounded up to 1 ms. Called on this thread. */
  void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(getNanos() + delayNanos, task));
  }

  private static SelectorThread start(int index) throws IOException {
    SelectorThread created = new SelectorThread(index);
    try {
      Thread thread = ClientOptions.createDaemonThread(created::runRounds);
      thread.setName("meridel-client-io-" + index);
      thread.start();
    } catch (RuntimeException | Error e) {
      created.selector.close();
      throw e;
    }
    THREADS[index] = created;
    return created;
  }

  private void runRounds() {
    CURRENT.set(this);
    while (!stopped || !timers.isEmpty()) {
      try {
        moderator.awaitPoll(selector.keys().size());
        pollSockets();
        callbacks.startTasks();
        while (!timers.isEmpty() && timers.element().deadlineNanos() <= getNanos()) {
          timers.remove().task().run();
        }
        runTasks();
        callbacks.startTasks();
      } catch (Throwable e) {
        // The other connections of this thread must outlive a failure such as a full heap.
        logFailure(e);
      }
    }
    try {
      selector.close();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  private void pollSockets() throws IOException {
    // An interrupt would end every later wait at once.
    Thread.interrupted();
    long waitNanos = timers.isEmpty() ? 0 : timers.element().deadlineNanos() - getNanos();
    // Set before the check, so that a later task ends the wait.
    sleeping.set(true);
    if (!tasks.isEmpty() || (!timers.isEmpty() && waitNanos <= 0)) {
      sleeping.set(false);
      selector.selectNow(this::dispatchKey);
    } else {
      selector.select(this::dispatchKey, TimeUnit.NANOSECONDS.toMillis(waitNanos + 999_999));
      sleeping.set(false);
    }
  }

  private void dispatchKey(SelectionKey key) {
    sleeping.lazySet(false);
    try {
      ((Handler) key.attachment()).onReady(key.isReadable());
    } catch (CancelledKeyException e) {
      // Whoever has closed the channel also queues a task for its handler.
    }
  }

  /** A task that is queued meanwhile runs after the next poll of the sockets. */
  private void runTasks() {
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }

  private long getNanos() {
    return System.nanoTime() - originNanos;
  }

  private static void logFailure(Throwable failure) {
    System.getLogger(SelectorThread.class.getName())
        .log(System.Logger.Level.ERROR, "an I/O thread of the client failed", failure);
  }
}
