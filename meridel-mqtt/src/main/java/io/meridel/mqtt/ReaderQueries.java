package io.meridel.mqtt;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.Subscription.Start;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.session.SessionException;
import io.meridel.server.session.Tasks;
import io.meridel.services.session.HolderQueries;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** What a {@link SessionReader} asks the node. Each callback runs on the connection's thread. */
record ReaderQueries(NodeLoop loop, EventLoop executor, SessionRecorder recorder) {
  /**
   * Passes the position behind the control records that follow {@code position}, if no message
   * does.
   */
  void skipControlRecords(Start.After position, Consumer<Start.After> callback) {
    var _ =
        loop.call(
                node -> {
                  Subscription probe = node.openSubscription(position, false);
                  Frontier cursor = probe.poll() == null ? probe.getCursor() : position.cursor();
                  probe.close();
                  return new Start.After(cursor);
                })
            .thenAcceptAsync(callback, executor);
  }

  void findLatestCursor(Consumer<Frontier> callback) {
    var _ =
        loop.call(
                node -> {
                  Subscription latest = node.openSubscription(new Start.Latest(), false);
                  Frontier cursor = latest.getCursor();
                  latest.close();
                  return cursor;
                })
            .thenAcceptAsync(callback, executor);
  }

  /** Passes the cursor at which the session's added {@code filters} start. */
  void addFilters(List<String> filters, Consumer<Frontier> callback) {
    var _ =
        loop.call(node -> node.getSessions().getHistory().addFilters(recorder.getKey(), filters))
            .thenAcceptAsync(callback, executor);
  }

  /** Passes the other servers that have the session's history after {@code cursor}. */
  void findHolders(long generation, Frontier cursor, Consumer<HolderQueries.Result> callback) {
    loop.execute(
        () ->
            loop.getNode()
                .getSessions()
                .getHolderQueries()
                .findHolders(
                    recorder.getKey(),
                    generation,
                    cursor,
                    others -> Tasks.post(executor, () -> callback.accept(others))));
  }

  /**
   * An {@link MqttException} ends only the connection. A client that has given its own cursor gets
   * the usual code, and waits for no absent server.
   */
  static RuntimeException selectError(
      SessionException trimmed, HolderQueries.Result others, boolean positionRequested) {
    if (positionRequested ? others.holders().isEmpty() : others.isEmpty()) {
      return trimmed;
    }
    ErrorCode code = positionRequested ? ErrorCode.CURSOR_TRIMMED : ErrorCode.UNAVAILABLE;
    return MqttException.fromFailure(new SessionException(code, others.describeRemedy()));
  }
}
