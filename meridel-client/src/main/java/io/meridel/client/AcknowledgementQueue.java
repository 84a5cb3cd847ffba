package io.meridel.client;

import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Coalesces the acknowledgements of a durable subscription. One request is in flight, and the next
 * has the join of the cursors that were added meanwhile.
 */
final class AcknowledgementQueue {
  private final Function<Frontier, CompletableFuture<@Nullable Void>> sender;
  private List<CompletableFuture<@Nullable Void>> unsentResults = new ArrayList<>();
  private Frontier unsentCursor = Frontier.EMPTY;
  private int inFlightCount;

  /** {@code sender} sends one request, which the cancellation of its future withdraws. */
  AcknowledgementQueue(Function<Frontier, CompletableFuture<@Nullable Void>> sender) {
    this.sender = sender;
  }

  /** Returns a future that completes as the request that covers {@code cursor} does. */
  synchronized CompletableFuture<@Nullable Void> addCursor(Frontier cursor) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    unsentResults.add(result);
    unsentCursor = unsentCursor.join(cursor);
    if (inFlightCount == 0) {
      flush();
    }
    return result;
  }

  /** Sends the unsent cursors now, so that they precede the later requests of the client. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks cannot fail.
  synchronized void flush() {
    if (unsentResults.isEmpty()) {
      return;
    }
    List<CompletableFuture<@Nullable Void>> results = unsentResults;
    CompletableFuture<@Nullable Void> request = sender.apply(unsentCursor);
    unsentResults = new ArrayList<>();
    unsentCursor = Frontier.EMPTY;
    inFlightCount++;
    // A request that no caller awaits must not delay the next one.
    AtomicInteger awaitedCount = new AtomicInteger(results.size());
    for (CompletableFuture<@Nullable Void> result : results) {
      result.whenComplete(
          (value, failure) -> {
            if (awaitedCount.decrementAndGet() == 0) {
              request.cancel(false);
            }
          });
    }
    request.whenComplete((value, failure) -> completeRequest(results, failure));
  }

  private void completeRequest(
      List<CompletableFuture<@Nullable Void>> results, @Nullable Throwable failure) {
    synchronized (this) {
      inFlightCount--;
      flush();
    }
    for (CompletableFuture<@Nullable Void> result : results) {
      if (failure == null) {
        result.complete(null);
      } else {
        result.completeExceptionally(failure);
      }
    }
  }
}
