package io.meridel.loadgen.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends each message at its scheduled time, on one thread. A late message keeps that time, so no
 * delay is hidden.
 */
public final class OpenLoop {
  /**
   * The minimum sleep of a fast loop, whose wake-ups would otherwise take cores from the servers.
   * Oversleeping counts as latency.
   */
  public static final long COARSE_SLEEP_MICROS = 500;

  /** Publishes the messages of a loop. */
  public interface Sender {
    /** {@code slipMicros} is the time that has passed since {@code scheduledMicros}. */
    void sendMessage(long index, long scheduledMicros, long slipMicros) throws InterruptedException;

    /** Called before the loop sleeps. */
    default void flush() throws InterruptedException {}
  }

  private final RunClock clock;
  private final LongUnaryOperator schedule;
  private final long minSleepMicros;
  private volatile boolean isStopped;
  private volatile @Nullable Thread thread;

  /** {@code schedule} maps the index of a message to its time on {@code clock}. */
  public OpenLoop(RunClock clock, LongUnaryOperator schedule, long minSleepMicros) {
    this.clock = clock;
    this.schedule = schedule;
    this.minSleepMicros = minSleepMicros;
  }

  /**
   * Sends from {@code firstIndex} on, until {@code hasMessage} rejects an index or {@link #stop}.
   */
  public void sendMessages(long firstIndex, LongPredicate hasMessage, Sender sender)
      throws InterruptedException {
    thread = Thread.currentThread();
    long index = firstIndex;
    while (!isStopped && hasMessage.test(index)) {
      long scheduledMicros = schedule.applyAsLong(index);
      long nowMicros = clock.getMicros();
      if (nowMicros >= scheduledMicros) {
        sender.sendMessage(index++, scheduledMicros, nowMicros - scheduledMicros);
        continue;
      }
      sender.flush();
      long wakeMicros = Math.max(scheduledMicros, nowMicros + minSleepMicros);
      LockSupport.parkNanos((wakeMicros - clock.getMicros()) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Runs {@link #sendMessages} from index 0 on a new daemon thread, and returns its completion. */
  public CompletableFuture<Void> startThread(
      String threadName, LongPredicate hasMessage, Sender sender) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            sendMessages(0, hasMessage, sender);
          } catch (InterruptedException e) {
            throw new IllegalStateException("thread " + threadName + " was interrupted", e);
          }
        },
        Thread.ofPlatform().daemon().name(threadName)::start);
  }

  /** Ends the loop after the current message. Any thread may call this. */
  public void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }
}
