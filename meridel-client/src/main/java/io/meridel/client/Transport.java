package io.meridel.client;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A TCP or TLS byte stream, which blocks until {@link #register}. One thread at a time uses it, and
 * any may close it.
 */
final class Transport {
  static final String CLOSED_BY_SERVER = "the server closed the connection";

  private final SocketChannel channel = SocketChannel.open();
  private final ByteChannel socket = new ReadinessChannel();
  private @Nullable TlsStream tls;
  private boolean blocking = true;
  private boolean readable = true;

  Transport() throws IOException {}

  void connect(InetSocketAddress address, @Nullable SslEngineFactory sslEngineFactory)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.connect(address);
    if (sslEngineFactory != null) {
      tls =
          new TlsStream(
              socket,
              sslEngineFactory.createEngine(address.getHostString(), address.getPort()),
              TlsStream.KEY_UPDATE_BYTES);
    }
  }

  /** From now on no call blocks, and an empty socket is read only after {@link #markReadable}. */
  SelectionKey register(Selector selector, Object attachment) throws IOException {
    blocking = false;
    return channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, attachment);
  }

  void markReadable() {
    readable = true;
  }

  /** Returns whether the socket may have bytes that are not read. */
  boolean isReadable() {
    return readable;
  }

  /** Returns whether it has read any bytes, which a blocking transport always has. */
  boolean read(ByteBuffer target) throws IOException {
    return tls != null ? tls.read(target) : socket.read(target) > 0;
  }

  /** Writes and removes {@code buffers}. Returns false if the socket is full before the end. */
  boolean write(Queue<ByteBuffer> buffers) throws IOException {
    if (tls != null) {
      return tls.write(buffers);
    }
    while (!buffers.isEmpty()) {
      long byteCount =
          buffers.size() == 1
              ? channel.write(buffers.element())
              : channel.write(buffers.toArray(ByteBuffer[]::new));
      removeWritten(buffers);
      if (byteCount == 0) {
        break;
      }
    }
    return buffers.isEmpty();
  }

  static void removeWritten(Queue<ByteBuffer> buffers) {
    while (!buffers.isEmpty() && !buffers.element().hasRemaining()) {
      buffers.remove();
    }
  }

  /** Ends a blocked call. It sends no TLS close alert, which could block on a dead server. */
  void close() throws IOException {
    channel.close();
  }

  /** Saves the system call that would find the socket empty after a short read. */
  private final class ReadinessChannel implements ByteChannel {
    @Override
    public int read(ByteBuffer target) throws IOException {
      int byteCount = readable ? channel.read(target) : 0;
      if (byteCount < 0) {
        throw new EOFException(CLOSED_BY_SERVER);
      }
      readable = blocking || (readable && !target.hasRemaining());
      return byteCount;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
      return channel.write(source);
    }

    @Override
    public boolean isOpen() {
      return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
