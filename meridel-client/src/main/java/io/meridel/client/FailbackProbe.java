package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a client's first server, on a connection of its own, whether the client can move back there.
 */
final class FailbackProbe {
  private static final System.Logger LOGGER = System.getLogger(FailbackProbe.class.getName());

  private final ClientOptions options;
  private final ServerAddress firstServer;
  private volatile @Nullable Connection connection;

  FailbackProbe(ClientOptions options, ServerAddress firstServer) {
    this.firstServer = firstServer;
    this.options = options;
  }

  /** Ends any earlier probe, and starts one on a new thread, which runs {@code onAccepted}. */
  void startProbe(
      ClientFrame.Hello hello,
      String currentServer,
      Supplier<List<Frontier>> cursors,
      Runnable onAccepted) {
    cancelProbe();
    options
        .threadFactory
        .newThread(
            () -> {
              try {
                if (runProbe(hello, currentServer, cursors)) {
                  onAccepted.run();
                }
              } catch (IOException | RuntimeException e) {
                firstServer.recordFailure();
                LOGGER.log(System.Logger.Level.DEBUG, "the probe of the first server failed", e);
              }
            })
        .start();
  }

  void cancelProbe() {
    Connection current = connection;
    if (current != null) {
      current.close("the probe was cancelled");
    }
  }

  private boolean runProbe(
      ClientFrame.Hello hello, String currentServer, Supplier<List<Frontier>> cursors)
      throws IOException {
    Connection probe = new Connection();
    connection = probe;
    try {
      probe.open(firstServer.resolve(), options.sslEngineFactory, hello);
      List<Frontier> remaining = cursors.get();
      do {
        int count = Math.min(remaining.size(), ClientFrame.CheckMove.MAX_CURSOR_COUNT);
        probe.writeFrame(new ClientFrame.CheckMove(1, currentServer, remaining.subList(0, count)));
        if (!(probe.receiveFrame(ClientProtocol.MAX_HELLO_BYTES).frame()
            instanceof ServerFrame.Done)) {
          return false;
        }
        remaining = remaining.subList(count, remaining.size());
      } while (!remaining.isEmpty());
      return true;
    } finally {
      probe.close("the probe has ended");
      probe.recycleReadBuffer();
    }
  }
}
