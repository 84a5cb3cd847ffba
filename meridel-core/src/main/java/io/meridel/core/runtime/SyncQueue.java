package io.meridel.core.runtime;

import static io.meridel.core.runtime.Context.SECOND;

import java.util.ArrayDeque;

/** Runs actions when appended data becomes durable, and measures how long that takes. */
public final class SyncQueue {
  private record Waiter(long position, long since, Runnable action) {}

  private final Context context;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long windowStart;
  private long windowMaxDelay;
  private long previousWindowMaxDelay;

  public SyncQueue(Context context) {
    this.context = context;
  }

  /** Runs {@code action} in a later {@link #runDue}, once all that is appended now is durable. */
  public void runWhenDurable(Runnable action) {
    waiters.add(new Waiter(context.getLog().getAppendedPosition(), context.getNow(), action));
  }

  public void runDue() {
    if (context.getAge(windowStart) > SECOND) {
      windowStart = context.getNow();
      previousWindowMaxDelay = windowMaxDelay;
      windowMaxDelay = 0;
    }
    while (!waiters.isEmpty()
        && waiters.element().position() <= context.getLog().getDurablePosition()) {
      windowMaxDelay = Math.max(windowMaxDelay, getCurrentDelay());
      waiters.remove().action().run();
    }
  }

  /** Returns the age of the oldest append that is not durable. */
  public long getCurrentDelay() {
    return waiters.isEmpty() ? 0 : context.getAge(waiters.element().since());
  }

  /** Returns the longest wait of the last one to two seconds. */
  public long getRecentDelay() {
    return Math.max(getCurrentDelay(), Math.max(windowMaxDelay, previousWindowMaxDelay));
  }
}
