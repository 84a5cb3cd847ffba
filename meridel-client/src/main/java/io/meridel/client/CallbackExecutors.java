package io.meridel.client;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Creates the executor of a client's callbacks. It is never shut down, because outcomes are still
 * reported after a close.
 */
final class CallbackExecutors {
  private static final System.Logger LOGGER = System.getLogger(CallbackExecutors.class.getName());
  private static final long IDLE_THREAD_SECONDS = 2;

  private CallbackExecutors() {}

  /**
   * The executor takes every task. One for which no thread can be started waits for a later tick.
   */
  static Executor createExecutor(ThreadFactory factory) {
    Executor threads = createThreads(factory);
    return task -> {
      if (!tryExecute(threads, task)) {
        Ticker.register(
            new LongConsumer() {
              @Override
              public void accept(long elapsedMillis) {
                if (tryExecute(threads, task)) {
                  Ticker.unregister(this);
                }
              }
            });
      }
    };
  }

  private static boolean tryExecute(Executor threads, Runnable task) {
    try {
      threads.execute(task);
      return true;
    } catch (OutOfMemoryError | RuntimeException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "cannot start a thread for a callback", e);
      return false;
    }
  }

  private static Executor createThreads(ThreadFactory factory) {
    // Starting a virtual thread costs less than resuming a pooled one
    // (journal/subscriber-fan-out.md).
    if (isVirtual(factory.newThread(() -> {}))) {
      return task -> factory.newThread(task).start();
    }
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        IDLE_THREAD_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        factory);
  }

  private static boolean isVirtual(Thread thread) {
    try {
      return Boolean.TRUE.equals(Thread.class.getMethod("isVirtual").invoke(thread));
    } catch (ReflectiveOperationException beforeJava21) {
      return false;
    }
  }
}
