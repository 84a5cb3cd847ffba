package io.meridel.server.session;

import io.meridel.server.loop.NodeLoop;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats to the client connections that a site peer would serve them better, while that holds. */
public final class MoveAdvisor {
  private static final long CHECK_INTERVAL_MICROS = 100_000;
  private static final long ADVICE_INTERVAL_MICROS = 500_000;

  private final NodeLoop loop;
  private final Set<Consumer<String>> listeners = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String reason;
  private long nextCheckMicros;

  MoveAdvisor(NodeLoop loop) {
    this.loop = loop;
  }

  /** Thread-safe. Returns why clients should move, or null. */
  public @Nullable String getReason() {
    return reason;
  }

  /** Thread-safe. {@code listener} gets the reason on the node's thread until the result is run. */
  Runnable addListener(Consumer<String> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Runs after each cycle of the node. */
  void adviseClients() {
    long nowMicros = loop.getMonotonicMicros();
    if (nowMicros < nextCheckMicros) {
      return;
    }
    String current = loop.getNode().findMoveReason();
    reason = current;
    nextCheckMicros =
        nowMicros + (current == null ? CHECK_INTERVAL_MICROS : ADVICE_INTERVAL_MICROS);
    if (current != null) {
      listeners.forEach(listener -> listener.accept(current));
    }
  }
}
