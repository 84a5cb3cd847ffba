package io.meridel.client;

import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Creates the executor of a client's callbacks. It is never shut down, because outcomes are still
 * reported after a close.
 */
final class CallbackExecutors {
  private static final long IDLE_THREAD_SECONDS = 2;

  private CallbackExecutors() {}

  static Executor createExecutor(ThreadFactory factory) {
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
