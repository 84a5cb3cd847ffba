package io.meridel.mqtt;

import io.meridel.server.loop.NodeLoop;
import io.meridel.server.session.Delivery;
import io.meridel.server.session.Tasks;
import io.meridel.wire.Frontier;
import java.util.concurrent.Executor;

/**
 * Releases the late values of {@link RetainedReplays} that a reader skips. Spill files lack the
 * earlier matches of an added filter, so the cursor can pass a value that the reader never gets.
 */
final class LateValueGate {
  private final NodeLoop loop;
  private final Executor executor;
  private final RetainedReplays replays;
  private final Runnable onResolved;

  /** The last cursor of which all implied entries were applied to the present values. */
  private Frontier resolvedCursor = Frontier.EMPTY;

  private long version;
  private boolean resolving;

  /** {@code onResolved} runs when {@link #tryPass} may succeed, or values were released. */
  LateValueGate(NodeLoop loop, Executor executor, RetainedReplays replays, Runnable onResolved) {
    this.loop = loop;
    this.executor = executor;
    this.replays = replays;
    this.onResolved = onResolved;
  }

  /** Must follow each addition of values. */
  void reset() {
    version++;
    resolving = false;
    resolvedCursor = Frontier.EMPTY;
  }

  /** Returns whether all values that precede {@code delivery} have been passed on. */
  boolean tryPass(Delivery delivery) {
    return !replays.hasLate()
        || switch (delivery) {
          case Delivery.WholeBatch batch -> tryPass(batch.range().cursorBefore());
          case Delivery.Selection selection -> tryPass(selection.range().cursorBefore());
          case Delivery.Lost lost -> tryPass(lost.loss().cursor());
          case Delivery.Progress progress -> tryPass(progress.cursor());
          default -> true;
        };
  }

  private boolean tryPass(Frontier cursor) {
    if (resolving) {
      return false;
    } else if (!cursor.allMatch((stream, _) -> resolvedCursor.get(stream) > 0)) {
      resolveCursor(cursor);
      return false;
    }
    replays.releaseLate(value -> cursor.get(value.origin().stream()) >= value.streamSequence());
    if (replays.hasEarly()) {
      Tasks.post(executor, onResolved);
    }
    return !replays.hasEarly();
  }

  /** Only the node knows the entries that a further stream of the cursor implies. */
  private void resolveCursor(Frontier cursor) {
    resolving = true;
    long requestVersion = version;
    var _ =
        loop.call(node -> node.getRetained().computePast(cursor, node.getDelivered()))
            .thenAcceptAsync(
                past -> {
                  if (version == requestVersion) {
                    resolving = false;
                    resolvedCursor = cursor;
                    replays.releaseLate(past::containsAnyCopy);
                    onResolved.run();
                  }
                },
                executor);
  }
}
