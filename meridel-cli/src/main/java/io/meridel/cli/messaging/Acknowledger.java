package io.meridel.cli.messaging;

import io.meridel.client.ClientSubscription;
import io.meridel.command.CommandException;
import io.meridel.wire.client.Token;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Acknowledges the cursors of a command's durable subscription. It is thread-safe. */
final class Acknowledger {
  private final String durableName;
  private @Nullable ClientSubscription subscription;
  private @Nullable Token cursor;
  private CompletableFuture<@Nullable Void> result = CompletableFuture.completedFuture(null);

  Acknowledger(String durableName) {
    this.durableName = durableName;
  }

  /** A callback can run before {@code subscribe} has returned its subscription. */
  synchronized void setSubscription(ClientSubscription subscription) {
    this.subscription = subscription;
    if (cursor != null) {
      result = subscription.acknowledge(cursor);
    }
  }

  synchronized void acknowledge(@Nullable Token next) {
    if (next == null || next.equals(cursor) || result.isCompletedExceptionally()) {
      return;
    }
    if (subscription != null) {
      result = subscription.acknowledge(next);
    }
    cursor = cursor == null || !cursor.frontier().covers(next.frontier()) ? next : cursor;
  }

  /** Returns whether the last acknowledged cursor covers {@code other}. */
  synchronized boolean covers(@Nullable Token other) {
    return other == null || (cursor != null && cursor.frontier().covers(other.frontier()));
  }

  /** Returns whether every acknowledgement is confirmed. Throws if one has failed. */
  boolean isConfirmed() throws InterruptedException, ExecutionException {
    CompletableFuture<@Nullable Void> last = getResult();
    if (last.isDone()) {
      last.get();
    }
    return last.isDone();
  }

  void awaitConfirmed(Duration timeout) throws InterruptedException, ExecutionException {
    try {
      getResult().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      throw new CommandException(
          "no server confirmed the cursor of '%s' within %d s, so processed messages may repeat"
              .formatted(durableName, timeout.toSeconds()),
          e);
    }
  }

  private synchronized CompletableFuture<@Nullable Void> getResult() {
    return result;
  }
}
