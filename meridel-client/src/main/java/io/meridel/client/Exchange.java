package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A request, subscription or group membership. The {@link ExchangeTable}'s monitor is held in each
 * call.
 */
interface Exchange {
  /** Returns the frame that opens the exchange in a connection, from its present state. */
  ClientFrame createOpeningFrame(long id);

  /** Returns whether it is safe to open the exchange again after a connection is lost. */
  default boolean isRepeatable() {
    return true;
  }

  /** Returns the cursor after which a new connection continues, if the exchange reads the log. */
  default Optional<Frontier> getResumeCursor() {
    return Optional.empty();
  }

  /** Returns whether any server that has the history after its cursor can continue it. */
  default boolean canMoveToCursor() {
    return false;
  }

  /** Returns whether its server may trim unread messages as soon as the connection ends. */
  default boolean dependsOnConnection() {
    return false;
  }

  /**
   * Handles a reply, and returns whether the exchange is complete.
   *
   * @param frameBuffer the pooled bytes of a reply that has an attachment, now owned by the
   *     exchange
   */
  boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer);

  /** The server cannot serve the exchange now, so the next connection opens it again. */
  default void onUnavailable(String reason) {}

  /** The connection has ended. Returns whether the exchange ends with it, with no error. */
  default boolean onDisconnected() {
    return false;
  }

  /** The exchange has ended with an error. */
  void onFailure(MeridelException error);

  /** The app closed the client. */
  default void onClientClosed() {
    onFailure(MeridelException.createClosed());
  }

  /** Casts a reply, or throws {@link MalformedDataException}. */
  static <T> T requireType(ServerFrame.Reply reply, Class<T> type) {
    if (!type.isInstance(reply)) {
      throw new MalformedDataException(
          "expected "
              + type.getSimpleName()
              + " for id "
              + reply.id()
              + ", received "
              + reply.getClass().getSimpleName());
    }
    return type.cast(reply);
  }
}
