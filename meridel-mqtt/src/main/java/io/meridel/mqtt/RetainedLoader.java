package io.meridel.mqtt;

import io.meridel.server.session.SessionServices;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the retained messages for one connection's requests, one after another. Requests that
 * overlap in time use one position, since the session sends nothing meanwhile.
 */
final class RetainedLoader {
  private record Request(List<SubjectFilter> filters, Consumer<RetainedValues> callback) {}

  private final SessionServices services;
  private final Executor executor;
  private final Consumer<RuntimeException> failureHandler;
  private final ArrayDeque<Request> requests = new ArrayDeque<>(1);
  private final ArrayDeque<Runnable> idleWaiters = new ArrayDeque<>(1);
  private @Nullable CompletableFuture<Frontier> delivery;

  RetainedLoader(
      SessionServices services, Executor executor, Consumer<RuntimeException> failureHandler) {
    this.services = services;
    this.executor = executor;
    this.failureHandler = failureHandler;
  }

  boolean isLoading() {
    return !requests.isEmpty();
  }

  /** {@code position} is as in {@link RetainedValues#load}. */
  void load(
      List<SubjectFilter> filters, @Nullable Frontier position, Consumer<RetainedValues> callback) {
    requests.add(new Request(filters, callback));
    if (requests.size() == 1) {
      startRequest(requests.element(), position);
    }
  }

  void runWhenIdle(Runnable action) {
    idleWaiters.add(action);
    notifyIdleWaiters();
  }

  /** Drops the requests, whose callbacks never run. */
  void cancel() {
    requests.clear();
    if (delivery != null) {
      delivery.cancel(false);
    }
    notifyIdleWaiters();
  }

  @SuppressWarnings("ReferenceEquality") // Equal requests can follow a cancellation.
  private void startRequest(Request request, @Nullable Frontier position) {
    delivery = services.awaitDelivered(position == null ? Frontier.EMPTY : position);
    var _ =
        delivery
            .thenCompose(_ -> RetainedValues.load(services, request.filters, position))
            .whenCompleteAsync(
                (values, error) -> {
                  if (requests.peek() != request) {
                    return;
                  }
                  if (error == null) {
                    completeRequest(request, values);
                  } else {
                    failureHandler.accept(
                        (RuntimeException) Objects.requireNonNullElse(error.getCause(), error));
                  }
                },
                executor);
  }

  private void completeRequest(Request request, RetainedValues values) {
    requests.remove();
    if (!requests.isEmpty()) {
      startRequest(requests.element(), values.position());
    }
    request.callback.accept(values);
    notifyIdleWaiters();
  }

  private void notifyIdleWaiters() {
    while (requests.isEmpty() && !idleWaiters.isEmpty()) {
      idleWaiters.remove().run();
    }
  }
}
