package io.meridel.server.session;

import io.meridel.core.admin.AdminException;
import io.meridel.core.admin.DurableSubscriptions;
import io.meridel.core.admin.DurableSubscriptions.Attachment;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Permissions;
import io.meridel.wire.Frontier;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Passes one connection's requests about durable subscriptions to the node's thread. */
record DurableRequests(NodeLoop loop, DurableSubscriptions.Caller caller) {
  static DurableRequests create(NodeLoop loop, String user, Permissions permissions) {
    return new DurableRequests(
        loop,
        new DurableSubscriptions.Caller(
            user, permissions.admin(), permissions.durable(), permissions.durableLimitBytes()));
  }

  /**
   * Attaches to {@code name}, and returns the action that detaches. {@code onEnded} gets a refusal
   * or the later end of the attachment. The callbacks run on the node's thread.
   */
  Runnable attach(
      String name,
      DurableSubscriptions.Request request,
      BiConsumer<Frontier, Boolean> onAttached,
      Consumer<AdminException> onEnded) {
    Attachment attachment =
        new Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {
            onAttached.accept(cursor, afterGap);
          }

          @Override
          public void onEnded(AdminException cause) {
            onEnded.accept(cause);
          }
        };
    AtomicBoolean accepted = new AtomicBoolean();
    loop.execute(
        () -> {
          try {
            getSubscriptions().attach(name, caller, request, attachment);
            accepted.set(true);
          } catch (AdminException refusal) {
            onEnded.accept(refusal);
          }
        });
    return () ->
        loop.execute(
            () -> {
              if (accepted.get()) {
                getSubscriptions().detach(name, attachment);
              }
            });
  }

  CompletableFuture<Boolean> acknowledge(String name, Frontier cursor) {
    return loop.callAndAwait(
        (_, onDurable) -> getSubscriptions().acknowledge(name, caller, cursor, onDurable));
  }

  CompletableFuture<Boolean> delete(String name) {
    return loop.callAndAwait((_, onDurable) -> getSubscriptions().delete(name, caller, onDurable));
  }

  private DurableSubscriptions getSubscriptions() {
    return loop.getNode().getAdministration().durableSubscriptions;
  }
}
