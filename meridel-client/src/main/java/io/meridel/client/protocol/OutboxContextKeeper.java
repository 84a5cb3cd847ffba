package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.message.MessageLimits;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's causal context and the stored one equal. Several clients may share the store.
 */
final class OutboxContextKeeper {
  private final CausalContext context;
  private OutboxContext stored = OutboxContext.EMPTY;
  private long clusterId = Ids.NONE;
  private @Nullable MessageLimits serverLimits;

  /** The value that the client's context has while it holds nothing unsaved. */
  private Frontier savedFrontier = Frontier.EMPTY;

  /** A write of the client's context {@code frontier}. */
  record Update(Frontier frontier, UnaryOperator<OutboxContext> operator) {}

  OutboxContextKeeper(CausalContext context) {
    this.context = context;
  }

  OutboxContext getContext() {
    return new OutboxContext(
        clusterId, serverLimits == null ? stored.limits() : serverLimits, context.getFrontier());
  }

  void setCluster(long newClusterId, MessageLimits limits) {
    clusterId = newClusterId;
    serverLimits = limits;
  }

  /** Returns whether the store lacks the cluster or its limits, without which no entry is valid. */
  boolean hasUnsavedCluster() {
    return clusterId != stored.clusterId()
        || (serverLimits != null && !serverLimits.equals(stored.limits()));
  }

  boolean hasUnsavedFrontier() {
    return !context.getFrontier().equals(savedFrontier);
  }

  /** The client's context implies what it has read, so only other clients' later entries stay. */
  Update createUpdate() {
    OutboxContext own = getContext();
    Frontier implied = stored.frontier();
    return new Update(
        own.frontier(),
        current ->
            current.clusterId() != Ids.NONE && current.clusterId() != own.clusterId()
                ? current
                : new OutboxContext(
                    own.clusterId(),
                    own.limits(),
                    current.frontier().subtract(implied).join(own.frontier())));
  }

  /** Applies the result of {@code update}, which must not be of another cluster. */
  void onSaved(Update update, OutboxContext result) {
    savedFrontier = update.frontier;
    includeFrontier(result.frontier().subtract(update.frontier));
    stored = result;
  }

  /** Applies a stored context, which must not be of another cluster. */
  void onRead(OutboxContext result) {
    includeFrontier(result.frontier().subtract(stored.frontier()));
    // Servers can differ in their limits, and their clients must not overwrite them in turns.
    if (!result.limits().equals(stored.limits())) {
      serverLimits = null;
    }
    stored = result;
    clusterId = clusterId == Ids.NONE ? result.clusterId() : clusterId;
  }

  private void includeFrontier(Frontier added) {
    context.include(added);
    savedFrontier = savedFrontier.join(added);
  }
}
