package io.meridel.server.session;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.security.Permissions;
import io.meridel.services.admin.AdminException;
import io.meridel.services.admin.DurableSubscriptions;
import io.meridel.services.admin.DurableSubscriptions.Attachment;
import io.meridel.services.admin.DurableSubscriptions.Target;
import io.meridel.wire.DurableIdentity;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes one connection's requests about durable subscriptions to the node's thread. */
final class DurableRequests {
  /** See {@link Attachment#onAttached}. */
  interface Listener {
    void onAttached(DurableSubscriptions.Resumption resumption, Frontier cursor, boolean afterGap);
  }

  private record Attached(
      Attachment attachment, DurableSubscriptions.Resumption resumption, List<String> filters) {
    Target getTarget() {
      return new Target(
          resumption.identity(), DurableSubscriptions.hashFilters(filters), resumption.skipped());
    }
  }

  private final NodeLoop loop;
  private final DurableSubscriptions.Caller caller;

  /**
   * Identifies the acknowledgements of clients that send no identity. Only the node's thread uses
   * it.
   */
  private final Map<String, Attached> attachedByName = new HashMap<>();

  /**
   * The conflicts that have ended this connection's attachments. Only the node's thread uses it.
   */
  private final Map<String, AdminException> conflictsByName = new HashMap<>();

  private DurableRequests(NodeLoop loop, DurableSubscriptions.Caller caller) {
    this.loop = loop;
    this.caller = caller;
  }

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
      Listener listener,
      Consumer<AdminException> onEnded) {
    Attachment attachment =
        new Attachment() {
          @Override
          public void onAttached(Frontier cursor, boolean afterGap) {
            var resumption = getSubscriptions().getResumption(name);
            attachedByName.put(name, new Attached(this, resumption, request.filters()));
            listener.onAttached(resumption, cursor, afterGap);
          }

          @Override
          public void onEnded(AdminException cause) {
            if (cause.getCode() == ErrorCode.CONFLICT) {
              conflictsByName.put(name, cause);
            }
            onEnded.accept(cause);
          }
        };

    loop.execute(
        () -> {
          try {
            attachedByName.put(
                name,
                new Attached(
                    attachment,
                    getSubscriptions().attach(name, caller, request, attachment),
                    request.filters()));
            if (getSubscriptions().isAttached(name, attachment)) {
              conflictsByName.remove(name);
            }
          } catch (AdminException refusal) {
            onEnded.accept(refusal);
          }
        });
    return () ->
        loop.execute(
            () -> {
              Attached attached = attachedByName.get(name);
              if (attached != null && attached.attachment().equals(attachment)) {
                attachedByName.remove(name);
                getSubscriptions().detach(name, attachment);
              }
            });
  }

  /** Waits until the server has heard of the cursor's messages. Cancelling the result ends that. */
  CompletableFuture<Boolean> acknowledge(
      PendingQueries queries, String name, @Nullable Target target, Frontier cursor) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicReference<@Nullable Target> resolved = new AtomicReference<>(target);
    if (target == null) {
      loop.execute(
          () -> {
            Attached attached = attachedByName.get(name);
            resolved.set(attached == null ? null : attached.getTarget());
          });
    }
    CompletableFuture<Boolean> attempts =
        queries.retryUntilDone(
            () -> {
              AdminException conflict = conflictsByName.get(name);
              if (conflict != null) {
                result.completeExceptionally(conflict);
                return true;
              }
              if (!getSubscriptions().canAcknowledge(cursor)) {
                return false;
              }
              try {
                getSubscriptions()
                    .acknowledge(name, caller, resolved.get(), cursor, () -> result.complete(true));
              } catch (AdminException refusal) {
                result.completeExceptionally(refusal);
              }
              return true;
            });
    var _ = result.whenComplete((_, _) -> attempts.cancel(false));
    return result;
  }

  DurableSubscriptions.Caller getCaller() {
    return caller;
  }

  CompletableFuture<DurableIdentity> findIdentity(String name) {
    return loop.call(_ -> getSubscriptions().findIdentity(name, caller));
  }

  CompletableFuture<Boolean> deleteGeneration(String name, DurableIdentity identity) {
    return loop.callAndAwait(
        (_, onDurable) -> getSubscriptions().deleteGeneration(name, caller, identity, onDurable));
  }

  CompletableFuture<Boolean> delete(String name) {
    return loop.callAndAwait((_, onDurable) -> getSubscriptions().delete(name, caller, onDurable));
  }

  private DurableSubscriptions getSubscriptions() {
    return loop.getNode().getAdministration().durableSubscriptions;
  }
}
