package io.meridel.command;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes, which send no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(250);

  private Polling() {}

  /** Returns whether {@code condition} became true before {@code timeout} elapsed. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitUntil(timeout, INTERVAL, condition);
  }

  public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos >= timeout.toNanos()) {
        return false;
      }
      // A poll takes CPU time from the processes that it waits for, so a long wait polls less.
      long backoffNanos = Math.min(elapsedNanos / 8, MAX_BACKOFF.toNanos());
      sleep(Duration.ofNanos(Math.max(interval.toNanos(), backoffNanos)));
    }
    return true;
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting", e);
    }
  }
}
