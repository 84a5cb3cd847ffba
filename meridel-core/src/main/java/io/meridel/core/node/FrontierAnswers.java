package io.meridel.core.node;

import io.meridel.wire.client.ClientFrame.GetFrontier;
import io.meridel.wire.client.ServerFrame.SessionFrontier;
import java.util.function.Consumer;

/** Answers a publishing client's frontier query, on the node's thread. */
public final class FrontierAnswers {
  private FrontierAnswers() {}

  /** {@code onWaiting} runs several times a second until {@code callback} does. */
  public static void answerQuery(
      Node node, GetFrontier query, Runnable onWaiting, Consumer<SessionFrontier> callback) {
    Runnable answerAtOnce =
        () ->
            callback.accept(
                new SessionFrontier(
                    query.session(),
                    node.captureFrontier(query.subjectHashes()),
                    query.previousServers().isEmpty() && node.isServing()));
    if (query.previousServers().isEmpty()) {
      answerAtOnce.run();
      return;
    }
    node.captureFrontierAfter(
        query.previousServers(),
        query.subjectHashes(),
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
