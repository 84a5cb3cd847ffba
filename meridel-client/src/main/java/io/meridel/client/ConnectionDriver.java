package io.meridel.client;

import io.meridel.client.FrameReader.ReceivedFrame;
import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.message.BlockCompressor;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes an established connection on a {@link SelectorThread}. It works in bounded
 * turns, so a busy connection delays the others of its thread little.
 */
final class ConnectionDriver implements SelectorThread.Handler {
  private static final int MAX_READ_BYTES_PER_TURN = 512 << 10;
  private static final int MAX_WRITES_PER_TURN = 4;

  /** Gets the frames of the connection and its stripes in order. It must not block. */
  interface Listener {
    /** An exception ends the connection. */
    void onFrame(ReceivedFrame received) throws IOException;
  }

  private final Connection connection;
  private final RunSender<?> sender;
  private final int windowBytes;
  private final boolean compressRuns;
  private final Listener listener;
  private final SelectorThread thread = SelectorThread.acquire();
  private final Runnable queuedTurn = this::runQueuedTurn;
  private final AtomicBoolean turnQueued = new AtomicBoolean();
  private final CompletableFuture<Throwable> endCause = new CompletableFuture<>();

  /** The runs from {@link #encodedRunCount} on have not reached the writer. */
  private final List<ProducerState.Transmission<? extends RunBlock>> transmissions =
      new ArrayList<>();

  private int encodedRunCount;
  private @Nullable BlockCompressor compressor;
  private @Nullable SelectionKey key;

  /** The stripe whose next frame precedes the further frames of the connection. */
  private @Nullable Stripe awaitedStripe;

  private boolean timerScheduled;

  /** Whether the sender may have frames. Most received frames give it none. */
  private boolean pollDue;

  /** The selector thread while it reads this connection. Another thread never finds itself here. */
  private @Nullable Thread readingThread;

  /** {@link #start} must follow. */
  ConnectionDriver(
      Connection connection,
      RunSender<?> sender,
      int windowBytes,
      boolean compressRuns,
      Listener listener)
      throws IOException {
    this.connection = connection;
    this.sender = sender;
    this.windowBytes = windowBytes;
    this.compressRuns = compressRuns;
    this.listener = listener;
  }

  void start() {
    connection.setSignalListener(this::handleSignal);
    queueTurn();
  }

  /** Waits until the driver uses the connection and its runs no more, and returns why it ended. */
  Throwable awaitEnd() {
    return endCause.join();
  }

  @Override
  public void onReady(boolean readable) {
    if (readable) {
      connection.transport.markReadable();
    }
    runTurn();
  }

  private void handleSignal() {
    if (Thread.currentThread().equals(readingThread)) {
      pollDue = true;
    } else {
      queueTurn();
    }
  }

  private void queueTurn() {
    if (!turnQueued.get() && !turnQueued.getAndSet(true)) {
      thread.execute(queuedTurn);
    }
  }

  private void runQueuedTurn() {
    turnQueued.set(false);
    pollDue = true;
    runTurn();
  }

  private void runTurn() {
    if (endCause.isDone()) {
      return;
    }
    try {
      String closeReason = connection.getCloseReason();
      if (closeReason != null) {
        throw new IOException(closeReason);
      }
      if (key == null) {
        key = connection.transport.register(thread.getSelector(), this);
      }
      readingThread = Thread.currentThread();
      readFrames();
      readingThread = null;
      boolean socketFull = !writeFrames();
      // While a stripe is awaited, unread input would end each wait of the selector.
      boolean suspended = awaitedStripe != null && connection.transport.isReadable();
      key.interestOps(
          (suspended ? 0 : SelectionKey.OP_READ) | (socketFull ? SelectionKey.OP_WRITE : 0));
    } catch (Throwable e) {
      end(e instanceof CancelledKeyException ? new ClosedChannelException() : e);
    }
  }

  private void readFrames() throws IOException {
    for (int byteCount = 0; byteCount < MAX_READ_BYTES_PER_TURN; ) {
      ReceivedFrame received =
          awaitedStripe != null
              ? awaitedStripe.pollFrame()
              : connection.reader.pollFrame(ClientProtocol.MAX_SERVER_FRAME_BYTES);
      if (received == null) {
        return;
      }
      byteCount += received.buffer().limit();
      if (awaitedStripe == null && received.frame() instanceof ServerFrame.Striped striped) {
        awaitedStripe = connection.getStripe(striped.index());
      } else {
        awaitedStripe = null;
        listener.onFrame(received);
      }
    }
    queueTurn();
  }

  /** Returns false if the socket is full. Nothing is taken from the sender until it has space. */
  private boolean writeFrames() throws IOException {
    for (int writeCount = 0; connection.writer.flush(); writeCount++) {
      if (writeCount == MAX_WRITES_PER_TURN) {
        queueTurn();
        return true;
      }
      pollDue = pollDue && encodeFrames();
      if (!pollDue) {
        return true;
      }
    }
    return false;
  }

  /** Passes the frames of the next write to the writer. Returns whether there are any. */
  private boolean encodeFrames() {
    List<ClientFrame> frames = new ArrayList<>();
    for (ClientFrame frame = connection.pollControlFrame();
        frame != null;
        frame = connection.pollControlFrame()) {
      frames.add(frame);
    }
    if (encodedRunCount == transmissions.size()) {
      transmissions.clear();
      encodedRunCount = 0;
      scheduleTurn(sender.pollTransmissions(windowBytes, frames::add, transmissions));
    }
    frames.forEach(connection.writer::addFrame);
    if (compressRuns && compressor == null && !transmissions.isEmpty()) {
      compressor = new BlockCompressor();
    }
    while (encodedRunCount < transmissions.size()) {
      connection.writer.addRun(transmissions.get(encodedRunCount++), compressor);
      if (compressor != null) {
        // The next run reuses the buffer of the compressor.
        break;
      }
    }
    return !frames.isEmpty() || !transmissions.isEmpty();
  }

  /** The deadlines of the sender never decrease, so a scheduled timer is early enough. */
  private void scheduleTurn(long delayNanos) {
    if (delayNanos != Long.MAX_VALUE && !timerScheduled) {
      timerScheduled = true;
      thread.schedule(
          delayNanos,
          () -> {
            timerScheduled = false;
            pollDue = true;
            runTurn();
          });
    }
  }

  private void end(Throwable cause) {
    readingThread = null;
    if (key != null) {
      key.cancel();
    }
    if (compressor != null) {
      compressor.close();
    }
    thread.release();
    endCause.complete(cause);
  }
}
