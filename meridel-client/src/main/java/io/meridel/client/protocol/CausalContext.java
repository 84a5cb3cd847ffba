package io.meridel.client.protocol;

import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a client has received, has had acknowledged, or was passed. Thread-safe and lock-free. */
public final class CausalContext {
  private final AtomicReference<Frontier> frontier = new AtomicReference<>(Frontier.EMPTY);

  public Frontier getFrontier() {
    return Objects.requireNonNull(frontier.get());
  }

  public void include(Frontier token) {
    frontier.updateAndGet(current -> current.join(token));
  }

  /**
   * Replaces the entries that {@code implied} covers by {@code replacement}, which must imply them.
   * This is how the entries of ended streams leave the context.
   */
  public void replace(Frontier implied, Frontier replacement) {
    frontier.updateAndGet(current -> replacement.join(current.subtract(implied)));
  }

  /** Returns the order of two tokens if their entries prove it, or null if a server must decide. */
  public static @Nullable CausalOrder compareLiterally(Frontier first, Frontier second) {
    if (first.equals(second)) {
      return CausalOrder.EQUAL;
    }
    if (isBelowInEveryEntry(first, second)) {
      return CausalOrder.BEFORE;
    }
    return isBelowInEveryEntry(second, first) ? CausalOrder.AFTER : null;
  }

  // One higher entry is no proof: another entry of the lower token may imply it. Nothing implies a
  // successor of that token's causally last entry, and only a server knows which entry that is.
  private static boolean isBelowInEveryEntry(Frontier lower, Frontier upper) {
    return lower.allMatch((stream, sequence) -> sequence < upper.get(stream));
  }
}
