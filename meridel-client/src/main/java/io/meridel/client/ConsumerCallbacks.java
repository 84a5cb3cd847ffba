package io.meridel.client;

import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Runs the callbacks of one member one at a time, on the threads of its readers. They take turns,
 * so neither a revocation nor a new partition waits behind the messages that are queued.
 */
final class ConsumerCallbacks {
  /** A change of threads for each message would take longer than a fast listener. */
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final ConsumerListener listener;
  private final Consumer<MeridelException> failureHandler;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final Set<LostRange> reportedLosses = new HashSet<>();

  /** The assignments for which the listener has had {@code onAssigned} and no {@code onRevoked}. */
  private final Set<Assignment> openAssignments = new LinkedHashSet<>();

  private volatile long turnStartNanos = System.nanoTime();
  private volatile long callbackStartNanos;
  private volatile boolean running;
  private volatile boolean needsDrain;
  private volatile boolean stopped;

  /** {@code failureHandler} gets what a callback throws, before any other callback starts. */
  ConsumerCallbacks(ConsumerListener listener, Consumer<MeridelException> failureHandler) {
    this.listener = listener;
    this.failureHandler = failureHandler;
  }

  void run(Runnable callback) {
    long nowNanos = System.nanoTime();
    if (nowNanos - turnStartNanos > TURN_NANOS || !lock.tryLock()) {
      lock.lock();
      nowNanos = System.nanoTime();
      turnStartNanos = nowNanos;
    }
    callbackStartNanos = nowNanos;
    running = true;
    runAndUnlock(callback);
  }

  /** Waits up to {@code timeout} for the present callback, and revokes the open assignments. */
  void finish(Duration timeout) {
    try {
      if (lock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        runAndUnlock(
            () -> {
              stopped = true;
              revokeAssignments(List.copyOf(openAssignments));
            });
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    stopped = true;
  }

  void stop() {
    stopped = true;
  }

  /** The caller is inside {@link #run}. */
  void deliverMessage(Message message, Assignment assignment) {
    needsDrain = true;
    listener.onMessage(message, assignment);
  }

  void reportAssigned(Assignment assignment) {
    run(
        () -> {
          if (assignment.awaitStart()) {
            openAssignments.add(assignment);
            listener.onAssigned(assignment);
          }
        });
  }

  void reportRevoked(List<Assignment> revoked) {
    run(() -> revokeAssignments(revoked));
  }

  void reportDrained() {
    if (needsDrain) {
      run(
          () -> {
            needsDrain = false;
            listener.onDrained();
          });
    }
  }

  /** Each reader reports each loss. */
  void reportLoss(LostRange range, Token cursor) {
    run(
        () -> {
          if (reportedLosses.add(range)) {
            listener.onLost(range, cursor);
          }
        });
  }

  /** Returns the start of the present callback, or {@code nowNanos} if none runs. */
  long getBusySinceNanos(long nowNanos) {
    return running ? callbackStartNanos : nowNanos;
  }

  private void revokeAssignments(List<Assignment> revoked) {
    for (Assignment assignment : revoked) {
      if (openAssignments.remove(assignment)) {
        listener.onRevoked(assignment);
      }
    }
  }

  private void runAndUnlock(Runnable callback) {
    try {
      if (!stopped) {
        callback.run();
      }
    } catch (Throwable e) {
      failureHandler.accept(
          new MeridelException(ErrorCode.INTERNAL_ERROR, "a listener failed: " + e, e));
    } finally {
      running = false;
      lock.unlock();
    }
  }
}
