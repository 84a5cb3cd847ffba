package io.meridel.benchmarks.clients;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.SubscriptionOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/** An app on the Java client. Virtual threads let one process hold thousands of them. */
record NativeApp(MeridelClient client) implements App {
  static App connect(String address, String subject, Consumer<ByteBuffer> receiver) {
    MeridelClient client =
        MeridelClient.connect(
            new ClientOptions(address).setThreadFactory(Thread.ofVirtual().factory()));
    client.subscribe(
        new SubscriptionOptions().addFilter(subject).setBorrowMessages(true),
        message -> receiver.accept(message.getPayloadView()));
    return new NativeApp(client);
  }

  /** A message that is not stored shows as missing at its subscriber. */
  @Override
  public void publish(String subject, byte[] payload) {
    client.publish(OutgoingMessage.of(subject, payload), _ -> {});
  }

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }
}
