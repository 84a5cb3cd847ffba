package io.meridel.client;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An exchange with one reply. It never completes its future on an I/O thread.
 *
 * @param <R> the type of the reply
 */
record Request<R, T extends @Nullable Object>(
    LongFunction<ClientFrame> frameFactory,
    Class<R> replyType,
    Function<R, T> extractor,
    CompletableFuture<T> result,
    Executor executor)
    implements Exchange {
  /** Sends a request. Cancelling the future, or completing it by a timeout, cancels the request. */
  @SuppressWarnings("FutureReturnValueIgnored") // The cancellation cannot fail.
  static <R, T extends @Nullable Object> CompletableFuture<T> send(
      ExchangeTable table,
      Executor executor,
      LongFunction<ClientFrame> frameFactory,
      Class<R> replyType,
      Function<R, T> extractor) {
    CompletableFuture<T> result = new CompletableFuture<>();
    long id = table.open(new Request<>(frameFactory, replyType, extractor, result, executor));
    result.whenComplete((value, error) -> table.cancel(id));
    return result;
  }

  /** Sends a request whose reply is {@link ServerFrame.Done}. */
  static CompletableFuture<@Nullable Void> sendWithoutResult(
      ExchangeTable table, Executor executor, LongFunction<ClientFrame> frameFactory) {
    return Request.<ServerFrame.Done, @Nullable Void>send(
        table, executor, frameFactory, ServerFrame.Done.class, done -> null);
  }

  @Override
  public ClientFrame createOpeningFrame(long id) {
    return frameFactory.apply(id);
  }

  @Override
  public boolean isRepeatable() {
    ClientFrame frame = frameFactory.apply(1);
    return !(frame instanceof ClientFrame.Admin
        || frame instanceof ClientFrame.FindDurable
        || frame instanceof ClientFrame.DeleteGeneration);
  }

  @Override
  public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
    T value = extractor.apply(Exchange.requireType(reply, replyType));
    executor.execute(() -> result.complete(value));
    return true;
  }

  @Override
  public void onFailure(MeridelException error) {
    executor.execute(() -> result.completeExceptionally(error));
  }
}
