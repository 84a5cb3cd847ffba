package io.meridel.server.session;

import io.meridel.core.retained.RetainedSnapshot;
import io.meridel.core.retained.RetainedSource;
import io.meridel.core.retained.RetainedState;
import io.meridel.core.stream.CausalPast;
import io.meridel.wire.Frontier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The retained state of a {@link FakeNode}. */
final class EmptyRetainedSource implements RetainedSource {
  @Override
  public RetainedState getLatestState() {
    return RetainedState.EMPTY;
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public void requestSnapshot(Consumer<@Nullable RetainedSnapshot> callback) {
    callback.accept(new RetainedSnapshot(RetainedState.EMPTY, Frontier.EMPTY));
  }

  @Override
  public CausalPast computePast(Frontier position, Frontier cursor) {
    throw new UnsupportedOperationException("an empty state has no message to compare");
  }
}
