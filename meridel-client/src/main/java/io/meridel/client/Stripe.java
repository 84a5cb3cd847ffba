package io.meridel.client;

import io.meridel.client.FrameReader.ReceivedFrame;
import io.meridel.wire.BatchReceipts;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * An additional connection on which the server sends some of the main connection's deliveries. Its
 * own thread receives and verifies them. The subscriptions' credit bounds its queue.
 */
final class Stripe {
  private static final int FRAMES_PER_WRITE = 4096;

  private final Connection connection;

  private final Runnable changeListener;
  private final Queue<ReceivedFrame> frames = new ConcurrentLinkedQueue<>();

  /** {@code changeListener} runs when {@link #pollFrame} has another result. */
  Stripe(Connection connection, Runnable changeListener) {
    this.connection = connection;
    this.changeListener = changeListener;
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
      BatchReceipts receipts = new BatchReceipts();
      for (int frameCount = 1; ; frameCount++) {
        if (frameCount % FRAMES_PER_WRITE == 0) {
          // The frame has no effect. BoringSSL closes after 32 key updates with no data between
          // them.
          connection.writeFrame(new ClientFrame.Cancel(Long.MAX_VALUE));
        }
        ReceivedFrame received = connection.receiveFrame(ClientProtocol.MAX_SERVER_FRAME_BYTES);
        int receiptBytes =
            sslEngineFactory == null
                    && received.frame() instanceof ServerFrame.BatchDelivery delivery
                ? receipts.recordBatch(delivery.batch())
                : 0;
        frames.add(received);
        changeListener.run();
        if (receiptBytes > 0) {
          connection.writeFrame(new ClientFrame.Credit(ClientProtocol.CONNECTION_ID, receiptBytes));
        }
      }
    } catch (Throwable e) {
      close(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } finally {
      connection.recycleReadBuffer();
    }
  }

  /** Returns the next frame, or null if it has not arrived. Throws if it never will. */
  @Nullable ReceivedFrame pollFrame() throws IOException {
    // Read first, so that no frame from before the close is missed.
    String closeReason = connection.getCloseReason();
    ReceivedFrame frame = frames.poll();
    if (frame == null && closeReason != null) {
      throw new IOException(closeReason);
    }
    return frame;
  }

  void close(String reason) {
    connection.close(reason);
    changeListener.run();
  }
}
