package io.meridel.client;

import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Collects the callbacks of one round of a {@link SelectorThread}, so that one thread of each
 * executor runs them in turn, where each would otherwise wake its own. While some have not started,
 * the number of threads doubles every millisecond, so a callback that blocks delays the others
 * little. Only the selector thread uses it.
 */
final class CallbackBatches {
  private static final long HELPER_DELAY_NANOS = 1_000_000;

  /** Runs a task on the selector thread after a delay. */
  interface Scheduler {
    void schedule(long delayNanos, Runnable task);
  }

  private final Scheduler scheduler;
  private final IdentityHashMap<Executor, Queue<Runnable>> tasksByExecutor =
      new IdentityHashMap<>(2);

  CallbackBatches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addTask(Executor executor, Runnable task) {
    tasksByExecutor.computeIfAbsent(executor, key -> new ConcurrentLinkedQueue<>()).add(task);
  }

  void startTasks() {
    if (!tasksByExecutor.isEmpty()) {
      tasksByExecutor.forEach((executor, tasks) -> startThreads(executor, tasks, 1));
      tasksByExecutor.clear();
    }
  }

  private void startThreads(Executor executor, Queue<Runnable> tasks, int maxThreadCount) {
    int taskCount = tasks.size();
    for (int count = Math.min(taskCount, maxThreadCount); count > 0; count--) {
      executor.execute(() -> runTasks(tasks));
    }
    if (taskCount > maxThreadCount) {
      scheduler.schedule(
          HELPER_DELAY_NANOS, () -> startThreads(executor, tasks, 2 * maxThreadCount));
    }
  }

  private static void runTasks(Queue<Runnable> tasks) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      try {
        task.run();
      } catch (Throwable e) {
        SerialExecutor.logFailure(e);
      }
      // The next task may be that of another client.
      Thread.interrupted();
    }
  }
}
