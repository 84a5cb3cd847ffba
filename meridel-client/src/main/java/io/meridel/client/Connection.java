package io.meridel.client;

import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.WireWriter;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.BlockCompressor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The frames of one connection. One thread reads, one writes, and any thread may send or close. */
final class Connection {
  private static final int READ_BUFFER_BYTES = 4 << 10;
  private static final SharedBuffer NO_BLOCK = SharedBuffer.wrap(ByteBuffer.allocate(0));

  private final Transport transport = new Transport();
  private final ByteBuffer readBuffer = BufferPool.acquire(READ_BUFFER_BYTES).flip();
  private final ConcurrentLinkedQueue<ClientFrame> controlFrames = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean receivedInput;
  private final Map<Integer, Stripe> stripes = new ConcurrentHashMap<>();
  private final AtomicBoolean writerSignalled = new AtomicBoolean();
  private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
  private final WireWriter encoder = new WireWriter();
  private volatile @Nullable Thread writerThread;

  Connection() throws IOException {
    this(new AtomicBoolean());
  }

  private Connection(AtomicBoolean receivedInput) throws IOException {
    this.receivedInput = receivedInput;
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
      return welcome;
    }
    throw new MalformedDataException(
        "expected Welcome, received " + frame.getClass().getSimpleName());
  }

  /** Writes on the calling thread, which requires that the writer has not started. */
  void writeFrame(ClientFrame frame) throws IOException {
    transport.write(List.of(encodeFrame(frame, 0)));
  }

  /** Creates a stripe whose input counts as this connection's, and which closes with it. */
  Stripe createStripe(int index) throws IOException {
    if (index >= ClientProtocol.STRIPE_COUNT || stripes.containsKey(index)) {
      throw new MalformedDataException("stripe index " + index + " is too high or in use");
    }
    Stripe stripe = new Stripe(new Connection(receivedInput));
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

  /** A frame, and the buffer from the {@link BufferPool} that holds its attachment. */
  record ReceivedFrame(ServerFrame frame, ByteBuffer buffer) {}

  private ByteBuffer readFrame(int maxLength) throws IOException {
    while (readBuffer.remaining() < ClientProtocol.LENGTH_PREFIX_BYTES) {
      readSome(readBuffer.compact());
      readBuffer.flip();
    }
    int length = readBuffer.getInt();
    if (length < 1 || length > maxLength) {
      throw new MalformedDataException(
          "frame length "
              + length
              + " is outside 1.."
              + maxLength
              + "; check the port and the TLS setting");
    }
    ByteBuffer frame = BufferPool.acquire(length).limit(length);
    int bufferedBytes = Math.min(length, readBuffer.remaining());
    frame.put(readBuffer.slice(readBuffer.position(), bufferedBytes));
    readBuffer.position(readBuffer.position() + bufferedBytes);
    while (frame.hasRemaining()) {
      readSome(frame);
    }
    return frame.flip();
  }

  /** Reads a frame, and throws {@link MeridelException} for one that ends the connection. */
  ReceivedFrame receiveFrame(int maxLength) throws IOException {
    ByteBuffer bytes = readFrame(maxLength);
    ServerFrame frame = ServerFrame.CODEC.decode(SharedBuffer.wrap(bytes));
    if (frame instanceof ServerFrame.Failure failure
        && failure.id() == ClientProtocol.CONNECTION_ID) {
      throw new MeridelException(failure.code(), failure.message());
    }
    return new ReceivedFrame(frame, bytes);
  }

  /** Returns whether any bytes arrived since the last call. */
  boolean pollReceivedInput() {
    return receivedInput.getAndSet(false);
  }

  void send(ClientFrame frame) {
    controlFrames.add(frame);
    signalWriter();
  }

  void signalWriter() {
    if (!writerSignalled.getAndSet(true)) {
      LockSupport.unpark(writerThread);
    }
  }

  /** Writes control frames and the pipeline's runs until the connection closes. */
  void runWriter(RunSender<?> pipeline, int windowBytes, boolean compressRuns) {
    writerThread = Thread.currentThread();
    List<ByteBuffer> buffers = new ArrayList<>();
    try (BlockCompressor compressor = compressRuns ? new BlockCompressor() : null) {
      while (true) {
        // Cleared before the checks, so that a later close or frame prevents the park.
        writerSignalled.set(false);
        if (closeReason.get() != null) {
          return;
        }
        for (ClientFrame frame = controlFrames.poll();
            frame != null;
            frame = controlFrames.poll()) {
          buffers.add(encodeFrame(frame, 0));
        }
        List<ProducerState.Transmission<? extends RunBlock>> transmissions = new ArrayList<>();
        long waitNanos =
            pipeline.pollTransmissions(
                windowBytes, query -> buffers.add(encodeFrame(query, 0)), transmissions);
        for (ProducerState.Transmission<? extends RunBlock> transmission : transmissions) {
          List<ByteBuffer> sections = transmission.run().messages().getSections();
          encodeRun(
              transmission,
              compressor == null ? sections : compressor.compressBlock(sections),
              buffers);
          if (compressor != null) {
            // The next run reuses the compressor's buffer.
            transport.write(buffers);
            buffers.clear();
          }
        }
        if (!buffers.isEmpty()) {
          transport.write(buffers);
          buffers.clear();
        } else if (transmissions.isEmpty() && !writerSignalled.get()) {
          parkWriter(waitNanos);
        }
      }
    } catch (IOException e) {
      close("write failed: " + e.getMessage());
    } finally {
      close("the writer thread failed");
    }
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

  /** Called last, by the reading thread. */
  void recycleReadBuffer() {
    BufferPool.recycle(readBuffer);
  }

  /** A timed park costs a virtual thread a timer task, however long the time. */
  private void parkWriter(long nanos) {
    if (nanos == Long.MAX_VALUE) {
      LockSupport.park(this);
    } else {
      LockSupport.parkNanos(this, nanos);
    }
  }

  private void readSome(ByteBuffer target) throws IOException {
    transport.read(target);
    receivedInput.set(true);
  }

  private void encodeRun(
      ProducerState.Transmission<? extends RunBlock> transmission,
      List<ByteBuffer> sections,
      List<ByteBuffer> buffers) {
    ProducerState.Run<? extends RunBlock> run = transmission.run();
    if (transmission.continuesProducer()) {
      buffers.add(encodeFrame(new ClientFrame.ContinueProducer(transmission.session()), 0));
    }
    if (!transmission.unknownPast().equals(UnknownPast.DEFAULT)) {
      buffers.add(
          encodeFrame(
              new ClientFrame.DeclareUnknownPast(
                  transmission.session(), transmission.unknownPast()),
              0));
    }
    if (!transmission.previousOutcomeToken().isEmpty()) {
      buffers.add(
          encodeFrame(
              new ClientFrame.DeclarePreviousOutcome(
                  transmission.session(), transmission.previousOutcomeToken()),
              0));
    }
    if (run.messages().hasRetained()) {
      buffers.add(
          encodeFrame(
              new ClientFrame.ResendRetained(transmission.session(), transmission.firstToken()),
              0));
    }
    ClientFrame fields =
        new ClientFrame.Publish(
            transmission.session(),
            run.firstSequence(),
            run.count(),
            transmission.token(),
            NO_BLOCK);
    buffers.add(encodeFrame(fields, sections.stream().mapToInt(ByteBuffer::remaining).sum()));
    buffers.addAll(sections);
  }

  private ByteBuffer encodeFrame(ClientFrame frame, int attachmentBytes) {
    encoder.clear();
    ClientFrame.CODEC.write(encoder, frame);
    return ByteBuffer.allocate(ClientProtocol.LENGTH_PREFIX_BYTES + encoder.size())
        .putInt(encoder.size() + attachmentBytes)
        .put(encoder.getView())
        .flip();
  }
}
