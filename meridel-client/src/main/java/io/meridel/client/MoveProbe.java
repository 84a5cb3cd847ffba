package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.client.ServerFrame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks another server, on a connection of its own, whether the client can move there. */
final class MoveProbe {
  private static final System.Logger LOGGER = System.getLogger(MoveProbe.class.getName());

  private final ClientOptions options;
  private final AtomicInteger runningCount = new AtomicInteger();
  private volatile @Nullable Connection connection;

  MoveProbe(ClientOptions options) {
    this.options = options;
  }

  /** Returns the requests for {@code cursors}, and one if there are none. */
  static List<ClientFrame.CheckMove> createRequests(
      String currentServer, List<Frontier> cursors, boolean waiting) {
    return cursors.isEmpty()
        ? List.of(new ClientFrame.CheckMove(1, currentServer, cursors, waiting))
        : cursors.stream()
            .map(cursor -> new ClientFrame.CheckMove(1, currentServer, List.of(cursor), waiting))
            .toList();
  }

  /**
   * Ends any earlier probe, and starts one on a new thread. That runs {@code onAccepted} if {@code
   * target} accepts the connection and all {@code requests}.
   */
  void startProbe(
      ServerAddress target,
      ClientFrame.Hello hello,
      Supplier<List<ClientFrame.CheckMove>> requests,
      Runnable onAccepted) {
    cancelProbe();
    runningCount.incrementAndGet();
    options
        .threadFactory
        .newThread(
            () -> {
              try {
                if (runProbe(target, hello, requests)) {
                  onAccepted.run();
                }
              } catch (IOException | RuntimeException e) {
                target.recordFailure();
                LOGGER.log(System.Logger.Level.DEBUG, "the probe of " + target + " failed", e);
              } finally {
                runningCount.decrementAndGet();
              }
            })
        .start();
  }

  boolean isProbing() {
    return runningCount.get() > 0;
  }

  void cancelProbe() {
    Connection current = connection;
    if (current != null) {
      current.close("the probe was cancelled");
    }
  }

  private boolean runProbe(
      ServerAddress target, ClientFrame.Hello hello, Supplier<List<ClientFrame.CheckMove>> requests)
      throws IOException {
    Connection probe = new Connection();
    connection = probe;
    try {
      probe.open(target.resolve(), options.sslEngineFactory, hello);
      for (ClientFrame.CheckMove request : requests.get()) {
        probe.writeFrame(request);
        if (!(probe.receiveFrame(ClientProtocol.MAX_HELLO_BYTES).frame()
            instanceof ServerFrame.Done)) {
          return false;
        }
      }
      return true;
    } finally {
      probe.close("the probe has ended");
      probe.recycleReadBuffer();
    }
  }
}
