package io.meridel.client;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * An additional connection on which the server sends some of the main connection's deliveries. Its
 * own thread receives and verifies them. The subscriptions' credit bounds its queue.
 */
final class Stripe {
  private static final int FRAMES_PER_WRITE = 4096;

  private final Connection connection;

  /** An empty element follows the last frame. */
  private final BlockingQueue<Optional<Connection.ReceivedFrame>> frames =
      new LinkedBlockingQueue<>();

  Stripe(Connection connection) {
    this.connection = connection;
  }

  /**
   * Joins with {@code key} and queues frames until the connection ends. A failure matters only if
   * the server then refers to this stripe, so one that cannot connect is harmless.
   */
  void runReader(
      InetSocketAddress address,
      @Nullable SslEngineFactory sslEngineFactory,
      ClientFrame.Hello hello,
      String key) {
    try {
      connection.open(address, sslEngineFactory, hello);
      connection.writeFrame(new ClientFrame.JoinStripe(key));
      for (int frameCount = 1; ; frameCount++) {
        if (frameCount % FRAMES_PER_WRITE == 0) {
          // The frame has no effect. BoringSSL closes after 32 key updates with no data between
          // them.
          connection.writeFrame(new ClientFrame.Cancel(Long.MAX_VALUE));
        }
        frames.add(Optional.of(connection.receiveFrame(ClientProtocol.MAX_SERVER_FRAME_BYTES)));
      }
    } catch (Throwable e) {
      close(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } finally {
      connection.recycleReadBuffer();
    }
  }

  Connection.ReceivedFrame takeFrame() throws IOException, InterruptedException {
    return frames.take().orElseThrow(() -> new IOException(connection.close("a stripe ended")));
  }

  void close(String reason) {
    connection.close(reason);
    frames.add(Optional.empty());
  }
}
