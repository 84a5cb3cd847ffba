package io.meridel.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** One daemon thread that drives the timeouts of all clients of the JVM, and ends with the last. */
final class Ticker {
  private static final long PERIOD_MILLIS = 25;
  private static final Set<LongConsumer> LISTENERS = ConcurrentHashMap.newKeySet();
  private static boolean running;

  private Ticker() {}

  /** Registers a non-blocking listener, which gets the milliseconds since its last call. */
  static synchronized void register(LongConsumer listener) {
    if (!running) {
      ClientOptions.createDaemonThread(Ticker::runTicks).start();
      running = true;
    }
    LISTENERS.add(listener);
  }

  static void unregister(LongConsumer listener) {
    LISTENERS.remove(listener);
  }

  private static synchronized boolean shouldContinue() {
    running = !LISTENERS.isEmpty();
    return running;
  }

  private static void runTicks() {
    long previousNanos = System.nanoTime();
    while (shouldContinue()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS));
      long nowNanos = System.nanoTime();
      // A pause of this process must not count as silence of a server.
      long elapsedMillis =
          Math.min(2 * PERIOD_MILLIS, TimeUnit.NANOSECONDS.toMillis(nowNanos - previousNanos));
      previousNanos = nowNanos;
      for (LongConsumer listener : LISTENERS) {
        try {
          listener.accept(elapsedMillis);
        } catch (Throwable e) {
          SerialExecutor.logFailure(e);
        }
      }
    }
  }
}
