package io.meridel.services.retained;

import io.meridel.protocol.stream.CausalPast;
import io.meridel.wire.Frontier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's retained state, as its client sessions use it. */
public interface RetainedSource {
  /** Returns the newest state, which may trail the deliveries. Any thread may call this. */
  RetainedState getLatestState();

  /**
   * Returns whether the state has every delivered message or will get it. Any thread may call this.
   */
  boolean isComplete();

  /**
   * Passes to {@code callback}, at once or later, a snapshot that covers what the server has
   * delivered by now. It gets null while the server is not ready, or if the state is incomplete and
   * no peer could supply it.
   */
  void requestSnapshot(Consumer<@Nullable RetainedSnapshot> callback);

  /** Returns which messages of a snapshot at {@code cursor} the earlier {@code position} covers. */
  CausalPast computePast(Frontier position, Frontier cursor);
}
