package io.meridel.testing.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.meridel.server.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback proxy for the HTTP API, which closes a connection in place of passing outcomes. */
final class OutcomeDroppingProxy implements AutoCloseable {
  final AtomicBoolean dropping = new AtomicBoolean(true);
  final AtomicInteger droppedCount = new AtomicInteger();
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

  OutcomeDroppingProxy(String serverAddress) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(Address.parse(serverAddress)));
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(Address serverAddress) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(serverAddress.host(), serverAddress.port());
        Thread.ofVirtual().start(() -> forwardBytes(client, server));
        Thread.ofVirtual().start(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    try (source;
        target) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        if (dropping.get() && new String(buffer, 0, count, ISO_8859_1).contains("\"storedOn\"")) {
          droppedCount.incrementAndGet();
          return;
        }
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // Either end has closed the connection.
    }
  }
}
