package io.meridel.client;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A blocking TCP or TLS byte stream, for one reading and one writing thread. */
final class Transport {
  private static final int TLS_RECORD_BYTES = 16 << 10;

  private final SocketChannel channel = SocketChannel.open();
  private ReadableByteChannel input = channel;
  private @Nullable OutputStream tlsOutput;
  private WritableByteChannel output = channel;

  Transport() throws IOException {}

  void connect(InetSocketAddress address, @Nullable SSLContext sslContext) throws IOException {
    InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    if (resolved.isUnresolved()) {
      throw new UnknownHostException("cannot resolve host " + address.getHostString());
    }
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.connect(resolved);
    if (sslContext != null) {
      SSLSocket socket =
          (SSLSocket)
              sslContext
                  .getSocketFactory()
                  .createSocket(channel.socket(), address.getHostString(), address.getPort(), true);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      input = Channels.newChannel(socket.getInputStream());
      tlsOutput = new BufferedOutputStream(socket.getOutputStream(), TLS_RECORD_BYTES);
      output = Channels.newChannel(tlsOutput);
    }
  }

  /** Reads at least one byte. */
  void read(ByteBuffer target) throws IOException {
    if (input.read(target) < 0) {
      throw new EOFException("the server closed the connection");
    }
  }

  /** Writes all of {@code buffers}. */
  void write(List<ByteBuffer> buffers) throws IOException {
    if (tlsOutput != null) {
      for (ByteBuffer buffer : buffers) {
        output.write(buffer);
      }
      tlsOutput.flush();
      return;
    }
    ByteBuffer[] array = buffers.toArray(ByteBuffer[]::new);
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
