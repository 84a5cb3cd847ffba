package io.meridel.protocol.runtime;

import java.util.ArrayDeque;

/** Runs actions when appended data becomes durable, and measures how long that takes. */
public final class SyncQueue {

  private record Waiter(long position, long since, Runnable action) {}

  private final Context context;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final SyncDelay syncDelay = new SyncDelay();
  private long tickMaxDelay;

  public SyncQueue(Context context) {
    this.context = context;
  }

  /** Runs {@code action} in a later {@link #runDue}, once all that is appended now is durable. */
  public void runWhenDurable(Runnable action) {
    waiters.add(new Waiter(context.getLog().getAppendedPosition(), context.getNow(), action));
  }

  public void runDue() {

    while (!waiters.isEmpty()
        && waiters.element().position() <= context.getLog().getDurablePosition()) {

      tickMaxDelay = Math.max(tickMaxDelay, getCurrentDelay());
      waiters.remove().action().run();
    }
  }

  public void tick() {
    syncDelay.recordSample(Math.max(tickMaxDelay, getCurrentDelay()));
    tickMaxDelay = 0;
  }

  public SyncDelay getSyncDelay() {
    return syncDelay;
  }

  /** Returns the age of the oldest append that is not durable. */
  public long getCurrentDelay() {
    return waiters.isEmpty() ? 0 : context.getAge(waiters.element().since());
  }
}
