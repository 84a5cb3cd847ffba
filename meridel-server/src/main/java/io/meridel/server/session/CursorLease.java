package io.meridel.server.session;

import io.meridel.core.node.Node;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.wire.Frontier;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the history after a client's cursor while the client is behind and makes progress. All
 * calls but {@link #renewAtNode} are on one executor.
 */
public final class CursorLease {
  private static final long RENEWAL_DELAY_MILLIS = 100;
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final String key = Long.toString(LAST_ID.incrementAndGet());
  private final SessionServices services;
  private final EventExecutor executor;
  private final Subscriber.Sink client;
  private final Supplier<@Nullable Frontier> laggingCursor;
  private volatile boolean acquired;
  private boolean renewalScheduled;

  /** {@code laggingCursor} returns null if the client is not behind, or has left. */
  public CursorLease(
      SessionServices services,
      EventExecutor executor,
      Subscriber.Sink client,
      Supplier<@Nullable Frontier> laggingCursor) {
    this.services = services;
    this.executor = executor;
    this.client = client;
    this.laggingCursor = laggingCursor;
  }

  /** Notes that a message waits for the client. That does not extend a lease. */
  public void recordBlocked() {
    if (!acquired) {
      scheduleRenewal();
    }
  }

  /** Notes that the client has taken or processed something. */
  public void recordProgress() {
    if (acquired) {
      scheduleRenewal();
    }
  }

  /** Renews the lease at once, which must precede the close of the client's reader. */
  public void renewLease() {
    Frontier cursor = laggingCursor.get();
    if (cursor == null) {
      releaseLease();
    } else {
      acquired = true;
      services.getLoop().execute(() -> renewAtNode(services.getLoop().getNode(), cursor));
    }
  }

  public void releaseLease() {
    acquired = false;
    services.getLoop().execute(() -> services.getLoop().getNode().releaseCursorLease(key));
  }

  /** Runs on the node's thread. */
  void renewAtNode(Node node, Frontier cursor) {
    acquired = true;
    node.renewCursorLease(
        key,
        new CursorLeases.Client(
            client.describeClient(), client.getPinName(), client.requiresRecords()),
        cursor);
  }

  private void scheduleRenewal() {
    if (renewalScheduled) {
      return;
    }
    renewalScheduled = true;
    var _ =
        executor.schedule(
            () -> {
              renewalScheduled = false;
              if (acquired || laggingCursor.get() != null) {
                renewLease();
              }
            },
            RENEWAL_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
  }
}
