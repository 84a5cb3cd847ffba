package io.meridel.client;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs tasks in order, one at a time, and holds a thread only while it has tasks. */
final class SerialExecutor implements Executor {
  private static final System.Logger LOGGER = System.getLogger(SerialExecutor.class.getName());

  private final Executor threads;
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private volatile @Nullable Thread runningThread;

  SerialExecutor(Executor threads) {
    this.threads = threads;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      threads.execute(this::runTasks);
    }
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(runningThread);
  }

  /** Logs what an app's callback threw, which must not stop the callbacks after it. */
  static void logFailure(Throwable failure) {
    LOGGER.log(System.Logger.Level.ERROR, "a callback failed", failure);
  }

  private void runTasks() {
    do {
      runningThread = Thread.currentThread();
      try {
        tasks.remove().run();
      } catch (Throwable e) {
        logFailure(e);
      }
      runningThread = null;
    } while (taskCount.decrementAndGet() > 0);
  }
}
