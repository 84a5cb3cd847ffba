package io.meridel.benchmarks.clients;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** One connection that subscribes to one subject and publishes to another. */
interface App extends AutoCloseable {
  /** Queues a message without blocking for its acknowledgement. The app keeps {@code payload}. */
  void publish(String subject, byte[] payload);

  /**
   * Returns how many of this app's messages were refused. MQTT has no such outcome for overload.
   */
  default long getRefusedCount() {
    return 0;
  }

  @Override
  void close();

  /** Connects apps in one protocol. */
  interface Connector {
    /**
     * Connects to the first of {@code addresses}; the others are for a failover. {@code receiver}
     * borrows each payload on {@code subject}, on one thread at a time.
     */
    App connect(List<String> addresses, String subject, Consumer<ByteBuffer> receiver);
  }
}
