package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.wire.ServerInfo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A loopback proxy to one server. It never forwards a close upstream, like a link that is cut. */
final class RecordingProxy implements AutoCloseable {
  final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  RecordingProxy(ServerInfo destination) throws IOException {
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                while (true) {
                  forward(listener.accept(), Address.parse(destination.address()));
                }
              } catch (IOException closed) {
                events.add("stopped");
              }
            });
  }

  Map<String, Address> getProxies() {
    return Map.of("site", new Address("127.0.0.1", listener.getLocalPort()));
  }

  String takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(30, TimeUnit.SECONDS), "no event within 30 s");
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void forward(Socket downstream, Address destination) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = downstream.getInputStream().read();
        next > '\n';
        next = downstream.getInputStream().read()) {
      line.append((char) next);
    }
    events.add(line.toString());
    Socket upstream = new Socket(InetAddress.getLoopbackAddress(), destination.port());
    sockets.addAll(List.of(downstream, upstream));
    Thread.ofVirtual().start(() -> copy(downstream, upstream));
    Thread.ofVirtual().start(() -> copy(upstream, downstream));
  }

  private void copy(Socket source, Socket target) {
    try {
      source.getInputStream().transferTo(target.getOutputStream());
      events.add("closed");
    } catch (IOException reset) {
      events.add("closed");
    }
  }
}
