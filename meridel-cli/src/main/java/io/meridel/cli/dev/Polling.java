package io.meridel.cli.dev;

import io.meridel.cli.CommandException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes, which send no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns whether {@code condition} became true before {@code timeout} elapsed. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitUntil(timeout, INTERVAL, condition);
  }

  static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleep(interval);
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
