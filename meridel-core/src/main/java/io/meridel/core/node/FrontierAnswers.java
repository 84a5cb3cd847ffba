package io.meridel.core.node;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame.GetFrontier;
import io.meridel.wire.client.ServerFrame.SessionFrontier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a publishing client's frontier query. */
public final class FrontierAnswers {
  private FrontierAnswers() {}

  /** Returns the answer, or null if it needs {@link #answerQuery}. Thread-safe. */
  public static @Nullable SessionFrontier findImmediateAnswer(Node node, GetFrontier query) {
    Frontier frontier = query.previousServers().isEmpty() ? node.findServingFrontier() : null;
    return frontier == null ? null : new SessionFrontier(query.session(), frontier, true);
  }

  /**
   * Answers on the thread of {@code node}. {@code onWaiting} runs several times a second until
   * {@code callback} does.
   */
  public static void answerQuery(
      Node node, GetFrontier query, Runnable onWaiting, Consumer<SessionFrontier> callback) {
    SessionFrontier immediate = findImmediateAnswer(node, query);
    if (immediate != null) {
      callback.accept(immediate);
      return;
    }
    Runnable answerAtOnce =
        () ->
            callback.accept(
                new SessionFrontier(
                    query.session(),
                    node.captureFrontier(),
                    query.previousServers().isEmpty() && node.isServing()));
    if (query.previousServers().isEmpty()) {
      answerAtOnce.run();
      return;
    }
    node.captureFrontierAfter(
        query.previousServers(),
        onWaiting,
        frontier -> {
          if (frontier == null) {
            answerAtOnce.run();
          } else {
            callback.accept(new SessionFrontier(query.session(), frontier, true));
          }
        });
  }
}
