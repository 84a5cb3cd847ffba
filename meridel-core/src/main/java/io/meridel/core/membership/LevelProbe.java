package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long this server takes to deliver what another has delivered. It becomes level
 * within 500 ms, and stops being level beyond 3 s.
 */
final class LevelProbe {
  private static final long JOIN_LAG = 500 * MILLISECOND;
  private static final long LEAVE_LAG = 3 * SECOND;

  private final Context context;
  private final StreamTable streams;
  private @Nullable Frontier target;
  private long startedAt;
  private long lag;
  private boolean level;

  LevelProbe(Context context, StreamTable streams) {
    this.context = context;
    this.streams = streams;
  }

  boolean isLevel() {
    return level;
  }

  /** Returns the last measured lag, or the age of the running measurement if that is longer. */
  long getLag() {
    return lag;
  }

  /** Takes the other server's latest delivered frontier. */
  void update(Frontier remote) {
    if (target == null) {
      target = remote;
      startedAt = context.getNow();
    }
    if (streams.covers(StreamState::getDelivered, target)) {
      lag = context.getAge(startedAt);
      level |= lag <= JOIN_LAG;
      target = null;
    } else {
      lag = Math.max(lag, context.getAge(startedAt));
      level &= context.getAge(startedAt) <= LEAVE_LAG;
    }
  }
}
