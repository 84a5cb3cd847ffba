package io.meridel.client;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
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

  /** The values are weak too, since an executor refers to its factory. */
  private static final Map<ThreadFactory, WeakReference<Executor>> EXECUTORS_BY_FACTORY =
      new WeakHashMap<>();

  private CallbackExecutors() {}

  /**
   * Returns an executor that takes every task. One for which no thread can be started waits for a
   * later tick. The clients with one {@code factory} share their threads.
   */
  static Executor createExecutor(ThreadFactory factory) {
    Executor shared = getSharedExecutor(factory);
    return task -> {
      if (!SelectorThread.tryBatchCallback(shared, task)) {
        shared.execute(task);
      }
    };
  }

  private static synchronized Executor getSharedExecutor(ThreadFactory factory) {
    WeakReference<Executor> reference = EXECUTORS_BY_FACTORY.get(factory);
    Executor executor = reference == null ? null : reference.get();
    if (executor == null) {
      executor = createRetryingExecutor(createThreads(factory));
      EXECUTORS_BY_FACTORY.put(factory, new WeakReference<>(executor));
    }
    return executor;
  }

  private static Executor createRetryingExecutor(Executor threads) {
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
