package io.meridel.client;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A blocking TCP or TLS byte stream, for one reading and one writing thread. */
final class Transport {
  static final String CLOSED_BY_SERVER = "the server closed the connection";

  private final SocketChannel channel = SocketChannel.open();
  private @Nullable TlsStream tls;

  Transport() throws IOException {}

  void connect(InetSocketAddress address, @Nullable SslEngineFactory sslEngineFactory)
      throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.connect(address);
    if (sslEngineFactory != null) {
      tls =
          new TlsStream(
              channel,
              sslEngineFactory.createEngine(address.getHostString(), address.getPort()),
              TlsStream.KEY_UPDATE_BYTES);
    }
  }

  /** Reads at least one byte. */
  void read(ByteBuffer target) throws IOException {
    if (tls != null) {
      tls.read(target);
    } else if (channel.read(target) < 0) {
      throw new EOFException(CLOSED_BY_SERVER);
    }
  }

  /** Writes all of {@code buffers}. */
  void write(List<ByteBuffer> buffers) throws IOException {
    ByteBuffer[] array = buffers.toArray(ByteBuffer[]::new);
    if (tls != null) {
      tls.write(array);
      return;
    }
    for (int index = 0; index < array.length; index++) {
      while (array[index].hasRemaining()) {
        channel.write(array, index, array.length - index);
      }
    }
  }

  /** Unblocks both threads. It sends no TLS close alert, which could block on a dead server. */
  void close() throws IOException {
    channel.close();
  }
}
