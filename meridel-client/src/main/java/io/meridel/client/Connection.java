package io.meridel.client;

import io.meridel.client.FrameReader.ReceivedFrame;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a server. The thread that opens it reads and writes with blocking calls, until
 * it passes the connection to a {@link ConnectionDriver}. Any thread may send or close.
 */
final class Connection {
  final Transport transport = new Transport();
  final FrameWriter writer = new FrameWriter(transport);
  final FrameReader reader;

  private final Queue<ClientFrame> controlFrames = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean receivedInput;
  private final Map<Integer, Stripe> stripes = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
  private volatile Runnable signalListener = () -> {};

  Connection() throws IOException {
    this(new AtomicBoolean());
  }

  private Connection(AtomicBoolean receivedInput) throws IOException {
    this.receivedInput = receivedInput;
    this.reader = new FrameReader(transport, receivedInput);
  }

  /** Connects and runs the handshake. Throws {@link MeridelException} if the server declines. */
  ServerFrame.Welcome open(
      InetSocketAddress address,
      @Nullable SslEngineFactory sslEngineFactory,
      ClientFrame.Hello hello)
      throws IOException {
    transport.connect(address, sslEngineFactory);
    writeFrame(hello);
    ServerFrame frame = receiveFrame(ClientProtocol.MAX_HELLO_BYTES).frame();
    if (frame instanceof ServerFrame.Welcome welcome) {
      writer.setServerVersion(welcome.version());
      return welcome;
    }
    throw new MalformedDataException(
        "expected Welcome, received " + frame.getClass().getSimpleName());
  }

  /** Writes on the calling thread, which requires that the connection has no driver. */
  void writeFrame(ClientFrame frame) throws IOException {
    writer.addFrame(frame);
    writer.flush();
  }

  /** Reads on the calling thread, which requires that the connection has no driver. */
  ReceivedFrame receiveFrame(int maxLength) throws IOException {
    return Objects.requireNonNull(reader.pollFrame(maxLength));
  }

  /** Creates a stripe whose input counts as this connection's, and which closes with it. */
  Stripe createStripe(int index) throws IOException {
    if (index >= ClientProtocol.STRIPE_COUNT || stripes.containsKey(index)) {
      throw new MalformedDataException("stripe index " + index + " is too high or in use");
    }
    Stripe stripe = new Stripe(new Connection(receivedInput), this::signalWriter);
    stripes.put(index, stripe);
    // Checked after the put, so that either this thread or close() closes the stripe.
    String reason = closeReason.get();
    if (reason != null) {
      stripe.close(reason);
    }
    return stripe;
  }

  Stripe getStripe(int index) {
    Stripe stripe = stripes.get(index);
    if (stripe == null) {
      throw new MalformedDataException("stripe " + index + " was not offered");
    }
    return stripe;
  }

  /** Returns whether any bytes arrived since the last call. */
  boolean pollReceivedInput() {
    return receivedInput.get() && receivedInput.getAndSet(false);
  }

  void send(ClientFrame frame) {
    controlFrames.add(frame);
    signalWriter();
  }

  @Nullable ClientFrame pollControlFrame() {
    return controlFrames.poll();
  }

  /** Makes the driver look for work. */
  void signalWriter() {
    signalListener.run();
  }

  void setSignalListener(Runnable listener) {
    signalListener = listener;
  }

  @Nullable String getCloseReason() {
    return closeReason.get();
  }

  /** Closes the connection, and returns the reason of the first call. */
  String close(String reason) {
    String earlierReason = closeReason.compareAndExchange(null, reason);
    try {
      transport.close();
    } catch (IOException e) {
      System.getLogger(Connection.class.getName())
          .log(System.Logger.Level.DEBUG, "close failed", e);
    }
    stripes.values().forEach(stripe -> stripe.close(reason));
    signalWriter();
    return earlierReason != null ? earlierReason : reason;
  }

  /** Called last, when no thread reads. */
  void recycleReadBuffer() {
    reader.recycleBuffer();
  }
}
