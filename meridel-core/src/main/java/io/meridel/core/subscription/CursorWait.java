package io.meridel.core.subscription;

import io.meridel.core.Subscription;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Frontier;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Explains why a subscription waits for its start cursor, and detects that it would wait for ever.
 */
final class CursorWait {

  private enum Cause {
    UNDELIVERED("the server is catching up, or they are held or beyond a partition"),
    UNREACHABLE(
        "no server in its view has them, so they are beyond a partition, or the servers were restored from an older backup"),
    NONEXISTENT("no server of the cluster has them, as after a restore from an older backup");

    final String description;

    Cause(String description) {
      this.description = description;
    }
  }

  private final Context context;
  private final StreamTable streams;
  private final BooleanSupplier isViewComplete;
  private final Frontier cursor;
  private @Nullable Cause cause;
  private String reason = "";
  private long changedAtMicros;

  CursorWait(
      Context context, StreamTable streams, BooleanSupplier isViewComplete, Frontier cursor) {
    this.context = context;
    this.streams = streams;
    this.isViewComplete = isViewComplete;
    this.cursor = cursor;
  }

  Subscription.Wait describeWait() {
    Cause current =
        streams.covers(StreamState::getKnown, cursor)
            ? Cause.UNDELIVERED
            : isViewComplete.getAsBoolean() ? Cause.NONEXISTENT : Cause.UNREACHABLE;
    if (current != cause) {
      cause = current;
      changedAtMicros = context.getNow();
      reason =
          "the cursor is ahead of server "
              + context.getSelf().name()
              + ", which has not delivered some of its messages: "
              + current.description;
    }
    return new Subscription.Wait(
        reason,
        current == Cause.NONEXISTENT
            && context.getAge(changedAtMicros) > Timing.SEARCH_TIMEOUT_MICROS);
  }
}
