package io.meridel.benchmarks.clients;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An app on the Java client. Virtual threads let one process hold thousands of them. */
record NativeApp(MeridelClient client, AtomicLong refusedCount, AtomicBoolean hasRefusal)
    implements App {
  private static final ThreadFactory THREADS = Thread.ofVirtual().factory();

  static App connect(List<String> addresses, String subject, Consumer<ByteBuffer> receiver) {
    MeridelClient client =
        MeridelClient.connect(new ClientOptions(addresses).setThreadFactory(THREADS));
    client.subscribe(
        new SubscriptionOptions().addFilter(subject).setBorrowMessages(true),
        message -> receiver.accept(message.getPayloadView()));
    return new NativeApp(client, new AtomicLong(), new AtomicBoolean());
  }

  /** Returns the messages a second at which a new subscriber reads up to a marker message. */
  static double measureReplayRate(String address) {
    try (MeridelClient client = MeridelClient.connect(address)) {
      if (!(client.publish("marker", new byte[0]).join() instanceof PublishOutcome.Stored)) {
        throw new CommandException("the marker message was not stored");
      }
      CompletableFuture<Long> endNanos = new CompletableFuture<>();
      long[] count = new long[1];
      long startNanos = System.nanoTime();
      client.subscribe(
          new SubscriptionOptions().startAtEarliest().setBorrowMessages(true),
          message -> {
            count[0]++;
            if (!message.getPayloadView().hasRemaining()) {
              endNanos.complete(System.nanoTime());
            }
          });
      long elapsedNanos = endNanos.orTimeout(5, TimeUnit.MINUTES).join() - startNanos;
      return count[0] * 1e9 / elapsedNanos;
    }
  }

  /** Drops refused messages and resumes, since the client would refuse all later ones too. */
  @Override
  public void publish(String subject, byte[] payload) {
    if (hasRefusal.getAndSet(false)) {
      client.resumePublishing();
    }
    client.publish(
        OutgoingMessage.of(subject, payload),
        outcome -> {
          if (outcome instanceof PublishOutcome.Refused) {
            refusedCount.incrementAndGet();
            hasRefusal.set(true);
          }
        });
  }

  @Override
  public long getRefusedCount() {
    return refusedCount.get();
  }

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }
}
