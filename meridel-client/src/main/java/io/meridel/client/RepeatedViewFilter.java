package io.meridel.client;

import io.meridel.wire.Ids;
import io.meridel.wire.client.ServerFrame.ViewChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the views that a resumed subscription repeats. A cursor names no view, so a server starts
 * with the view at the cursor's position, which directly after a view change is the previous one.
 */
final class RepeatedViewFilter {
  private final Consumer<ViewChange> consumer;
  private long currentViewId = Ids.NONE;
  private long previousViewId = Ids.NONE;
  private long transitionalViewId = Ids.NONE;

  /** The previous view, until the next event shows whether this server is really still in it. */
  private @Nullable ViewChange deferredView;

  RepeatedViewFilter(Consumer<ViewChange> consumer) {
    this.consumer = consumer;
  }

  void acceptView(ViewChange change) {
    if (change.viewId() == currentViewId) {
      deferredView = null;
    } else if (change.viewId() == previousViewId && change.partial()) {
      deferredView = change;
    } else if (!change.transitional() || change.viewId() != transitionalViewId) {
      flushDeferredView();
      emitView(change);
    }
  }

  /** Must be called before each delivery. */
  void flushDeferredView() {
    ViewChange change = deferredView;
    if (change != null) {
      deferredView = null;
      emitView(change);
    }
  }

  private void emitView(ViewChange change) {
    transitionalViewId = change.transitional() ? change.viewId() : Ids.NONE;
    if (!change.transitional()) {
      previousViewId = currentViewId;
      currentViewId = change.viewId();
    }
    consumer.accept(change);
  }
}
