package io.meridel.server.session;

import io.meridel.core.node.Node;
import io.meridel.protocol.NodeListener;
import io.meridel.server.loop.NodeLoop;
import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queries that wait for the node's state to change. Cancelling a result drops its query. */
public final class PendingQueries implements NodeListener {
  /** The node has no notification for a newly received stream, so comparisons are polled. */
  private static final long COMPARISON_INTERVAL_MICROS = 50_000;

  private final NodeLoop loop;
  private final Set<BooleanSupplier> stabilityQueries = new LinkedHashSet<>();
  private final Set<BooleanSupplier> comparisons = new LinkedHashSet<>();
  private boolean stableAdvanced;
  private long nextComparisonMicros;

  PendingQueries(NodeLoop loop) {
    this.loop = loop;
  }

  public CompletableFuture<Frontier> awaitStable(Frontier token) {
    return submit(
        stabilityQueries,
        node -> {
          if (!node.isStable(token)) {
            return null;
          }
          if (node.coversLostMessage(token)) {
            throw new SessionException(
                ErrorCode.MESSAGE_LOST, "the token covers messages that are declared lost");
          }
          return token;
        });
  }

  public CompletableFuture<CausalOrder> compareTokens(Frontier first, Frontier second) {
    return submit(comparisons, node -> node.compareTokens(first, second));
  }

  /** Completes once {@code barrier} has passed, and fails if this server is too far behind. */
  public CompletableFuture<Boolean> awaitBarrier(BiConsumer<Node, Consumer<Boolean>> barrier) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.execute(
        () ->
            barrier.accept(
                loop.getNode(),
                passed ->
                    completeOrFail(
                        result, passed ? true : null, "this server is behind its component")));
    return result;
  }

  /** Fails while this server is catching up, so that the client asks another one. */
  public CompletableFuture<Frontier> findCurrentFrontier(PreviousServers previousServers) {
    CompletableFuture<Frontier> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          Frontier frontier = loop.getNode().findCurrentFrontier();
          if (frontier == null || previousServers.isEmpty()) {
            completeOrFail(result, frontier, "this server is catching up");
          } else {
            loop.getNode()
                .captureFrontierAfter(
                    previousServers,
                    () -> {},
                    checked -> completeOrFail(result, checked, "this server refuses sends"));
          }
        });
    return result;
  }

  /** Fails while this server is catching up, since it may then lack most of the history. */
  public CompletableFuture<Frontier> findCursorAt(long timeMillis) {
    CompletableFuture<Frontier> cursor = new CompletableFuture<>();
    return findCurrentFrontier(PreviousServers.NONE)
        .thenComposeAsync(
            _ -> {
              loop.getNode().getInvestigation().findCursorAt(timeMillis, cursor::complete);
              return cursor;
            },
            loop);
  }

  CompletableFuture<Frontier> awaitDelivered(Frontier cursor) {
    return submit(comparisons, node -> node.hasDelivered(cursor) ? cursor : null);
  }

  /** Repeats {@code attempt} on the node's thread until it returns true. */
  CompletableFuture<Boolean> retryUntilDone(BooleanSupplier attempt) {
    return submit(comparisons, _ -> attempt.getAsBoolean() ? true : null);
  }

  CompletableFuture<RetainedSnapshot> readRetainedSnapshot() {
    CompletableFuture<RetainedSnapshot> result = new CompletableFuture<>();
    loop.execute(
        () ->
            loop.getNode()
                .getRetained()
                .requestSnapshot(
                    snapshot ->
                        completeOrFail(
                            result,
                            snapshot,
                            "this server is catching up, or lacks part of the retained state")));
    return result;
  }

  private static <T> void completeOrFail(
      CompletableFuture<T> result, @Nullable T value, String unavailableReason) {
    if (value != null) {
      result.complete(value);
    } else {
      result.completeExceptionally(new SessionException(ErrorCode.UNAVAILABLE, unavailableReason));
    }
  }

  /** See {@link ClientFrame.CheckMove}. */
  CompletableFuture<Boolean> checkMove(
      String currentServer, List<Frontier> cursors, boolean waiting) {
    SessionException.checkLimit(
        "cursors in a request", cursors.size(), ClientFrame.CheckMove.MAX_CURSOR_COUNT);
    return loop.call(
        node -> {
          if (!node.acceptMove(currentServer, cursors, waiting)) {
            throw new SessionException(
                ErrorCode.UNAVAILABLE,
                "this server refuses sends, lags, is cut off from "
                    + currentServer
                    + ", or cannot resume after a cursor");
          }
          return true;
        });
  }

  @Override
  public void onStable() {
    stableAdvanced = true;
  }

  void retryQueries() {
    if (stableAdvanced) {
      stableAdvanced = false;
      stabilityQueries.removeIf(BooleanSupplier::getAsBoolean);
    }
    if (!comparisons.isEmpty() && loop.getMonotonicMicros() >= nextComparisonMicros) {
      nextComparisonMicros = loop.getMonotonicMicros() + COMPARISON_INTERVAL_MICROS;
      comparisons.removeIf(BooleanSupplier::getAsBoolean);
    }
  }

  /** {@code query} returns null while it has no answer. */
  private <T> CompletableFuture<T> submit(
      Set<BooleanSupplier> pending, Function<Node, @Nullable T> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BooleanSupplier attempt =
        () -> {
          try {
            T answer = query.apply(loop.getNode());
            if (answer != null) {
              result.complete(answer);
            }
          } catch (SessionException failure) {
            result.completeExceptionally(failure);
          }
          return result.isDone();
        };
    loop.execute(
        () -> {
          if (!attempt.getAsBoolean()) {
            pending.add(attempt);
          }
        });
    var _ =
        result.whenComplete(
            (answer, cancellation) -> {
              if (cancellation != null) {
                loop.execute(() -> pending.remove(attempt));
              }
            });
    return result;
  }
}
