package io.meridel.client;

import io.meridel.wire.client.ErrorCode;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Times a subscription's wait for a server to deliver its cursor. The wait continues across
 * connections.
 */
final class CursorWaitTimer {
  /** After an ordinary failover the new server is behind for less than this. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  private final Executor executor;
  private final @Nullable Duration timeout;
  private final Consumer<String> waitListener;
  private final Consumer<MeridelException> timeoutListener;
  private String reason = "";

  /** Counts the waits, so that the timer of an earlier one has no effect. */
  private long waitCount;

  /** The listeners run on {@code executor}. */
  CursorWaitTimer(
      Executor executor,
      @Nullable Duration timeout,
      Consumer<String> waitListener,
      Consumer<MeridelException> timeoutListener) {
    this.executor = executor;
    this.timeout = timeout;
    this.waitListener = waitListener;
    this.timeoutListener = timeoutListener;
  }

  synchronized Optional<String> getReason() {
    return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
  }

  /** An empty {@code newReason} ends the wait. */
  synchronized void setReason(String newReason) {
    boolean starts = reason.isEmpty();
    boolean changes = !newReason.equals(reason);
    reason = newReason;
    if (newReason.isEmpty() || !changes) {
      return;
    }
    waitCount += starts ? 1 : 0;
    scheduleCheck(
        REPORT_DELAY,
        current -> {
          if (current.equals(newReason)) {
            waitListener.accept(current);
          }
        });
    if (starts && timeout != null) {
      String prefix = "timeout of " + timeout.toMillis() + " ms: ";
      scheduleCheck(
          timeout,
          current ->
              timeoutListener.accept(
                  new MeridelException(ErrorCode.UNAVAILABLE, prefix + current)));
    }
  }

  private void scheduleCheck(Duration delay, Consumer<String> action) {
    long expectedCount = waitCount;
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, executor)
        .execute(() -> findReason(expectedCount).ifPresent(action));
  }

  private synchronized Optional<String> findReason(long expectedCount) {
    return waitCount == expectedCount ? getReason() : Optional.empty();
  }
}
