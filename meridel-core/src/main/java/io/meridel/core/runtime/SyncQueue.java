package io.meridel.core.runtime;

import static io.meridel.core.runtime.Context.SECOND;

import java.util.ArrayDeque;

/** Runs actions when appended data becomes durable, and measures how long that takes. */
public final class SyncQueue {
  /** Cycles are at most a tick apart, so a longer gap is a pause of the process. */
  private static final long MIN_PAUSE = SECOND / 20;

  private record Waiter(long position, long since, Runnable action) {}

  private final Context context;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final SyncDelay syncDelay = new SyncDelay();
  private long tickMaxDelay;
  private long windowStart;
  private long windowMaxDelay;
  private long previousWindowMaxDelay;
  private long ranAt;
  private long windowPauseDuration;

  public SyncQueue(Context context) {
    this.context = context;
    this.ranAt = context.getNow();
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
      windowPauseDuration = 0;
    }
    // Many short pauses make a server as unfit for roles as one long sync does.
    if (context.getAge(ranAt) > MIN_PAUSE) {
      windowPauseDuration += Math.min(context.getAge(ranAt), 2 * MIN_PAUSE);
      windowMaxDelay = Math.max(windowMaxDelay, windowPauseDuration);
    }
    ranAt = context.getNow();
    while (!waiters.isEmpty()
        && waiters.element().position() <= context.getLog().getDurablePosition()) {
      windowMaxDelay = Math.max(windowMaxDelay, getCurrentDelay());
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

  /** Returns the longest wait, or the paused time of a second, in the last one to two seconds. */
  public long getRecentDelay() {
    return Math.max(getCurrentDelay(), Math.max(windowMaxDelay, previousWindowMaxDelay));
  }
}
