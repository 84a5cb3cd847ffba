package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.PromiseChecks;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violations;
import io.meridel.client.ClientOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.loadgen.ClientPublisher;
import io.meridel.loadgen.load.LoadClient;
import io.meridel.loadgen.workload.PayloadFormat;
import io.meridel.loadgen.workload.PayloadReader;
import io.meridel.loadgen.workload.PayloadWriter;
import io.meridel.wire.client.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Closed-loop publishers of incompressible, stamped messages, and subscribers that check them. */
final class BulkLoad {
  private static final long MAX_BUFFERED_BYTES = 2 << 20;

  private final ProcessCluster harness;
  private final int payloadBytes;
  private final PayloadFormat format;
  private final Violations violations = new Violations();
  private final List<Sender> senders = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final AtomicLong storedCount = new AtomicLong();

  /** Connects one publisher to each of {@code servers}. */
  BulkLoad(ProcessCluster harness, List<String> servers, int payloadBytes) {
    this.harness = harness;
    this.payloadBytes = payloadBytes;
    format = PayloadFormat.createIncompressible(Math.max(payloadBytes, Stamp.computeMaxLength(0)));
    for (String server : servers) {
      senders.add(new Sender(senders.size(), server));
    }
  }

  /**
   * Adds a subscriber that must get every message. A durable one also pins its server's history.
   */
  void addReader(String server, boolean durable) {
    readers.add(new Reader(server, durable));
  }

  /** Lets the publisher at {@code index} continue as a new producer with the same causal token. */
  void replaceClient(int index, ClientOptions options) {
    senders.get(index).publisher.replaceClient(harness.connectClient(options));
  }

  /** Waits until all that the publisher at {@code index} has sent is stable. */
  void waitUntilStable(int index) {
    MeridelClient client = senders.get(index).publisher.getClient();
    assertThat(client.awaitStable(client.getToken())).succeedsWithin(ProcessCluster.TIMEOUT);
  }

  /** Returns a token that covers all that the publisher at {@code index} has stored. */
  Token getToken(int index) {
    return senders.get(index).publisher.getClient().getToken();
  }

  long getStoredCount() {
    return storedCount.get();
  }

  /** Publishes {@code byteCount} in all, none of which may be refused. */
  void publishBytes(long byteCount) {
    assertThat(publishUntilRefused(byteCount)).as("refusal reasons").isEmpty();
  }

  /**
   * Returns the reasons of the publishers that were refused before their share of {@code
   * byteCount}.
   */
  List<String> publishUntilRefused(long byteCount) {
    long messageCount = Math.ceilDiv(byteCount, (long) payloadBytes * senders.size());
    List<CompletableFuture<Optional<String>>> results =
        senders.stream()
            .map(
                sender ->
                    CompletableFuture.supplyAsync(
                        () -> sender.publishMessages(messageCount), Thread.ofPlatform()::start))
            .toList();
    return results.stream().flatMap(result -> result.join().stream()).toList();
  }

  /** Waits until every reader has every stored message, and checks the whole history. */
  void checkHistory() {
    for (Reader reader : readers) {
      ProcessCluster.waitUntil(
          reader.history.getName() + " has all " + storedCount + " messages",
          () -> reader.error != null || reader.messageCount >= storedCount.get());
      assertThat(reader.error).as(reader.history.getName()).isNull();
    }
    new PromiseChecks(violations)
        .checkFinalRecord(
            HistoryRecord.merge(
                Stream.concat(
                        senders.stream().map(sender -> sender.client.getHistory().toRecord()),
                        readers.stream().map(reader -> reader.history.toRecord()))
                    .toList()));
    assertThat(violations.getExamples()).isEmpty();
  }

  private final class Sender {
    final LoadClient<ClientPublisher> client;
    final ClientPublisher publisher;
    volatile String refusalReason = "";

    Sender(int index, String server) {
      ClientOptions options =
          harness.createClientOptions(server).setMaxBufferedBytes(MAX_BUFFERED_BYTES);
      client =
          new LoadClient<>(
              index,
              1,
              violations,
              listener -> new ClientPublisher(harness.connectClient(options), listener));
      publisher = client.getPublisher();
      publisher.setObserver(this::recordOutcome);
    }

    Optional<String> publishMessages(long messageCount) {
      Stamp stamp = new Stamp();
      PayloadWriter writer = format.createWriter();
      refusalReason = "";
      try {
        for (long count = 0; count < messageCount && refusalReason.isEmpty(); count++) {
          client.publishMessage("bulk", 0, stamp, writer);
        }
        assertThat(publisher.getClient().awaitOutcomes(ProcessCluster.TIMEOUT))
            .as("all sends have an outcome")
            .isTrue();
        client.handleRefusal();
      } catch (InterruptedException e) {
        throw new IllegalStateException("interrupted while publishing", e);
      }
      return Optional.of(refusalReason).filter(reason -> !reason.isEmpty());
    }

    private void recordOutcome(PublishOutcome outcome) {
      switch (outcome) {
        case PublishOutcome.Stored _ -> storedCount.incrementAndGet();
        case PublishOutcome.Refused refused ->
            refusalReason = refusalReason.isEmpty() ? refused.reason() : refusalReason;
        case PublishOutcome.Unknown unknown -> refusalReason = "unknown: " + unknown.reason();
      }
    }
  }

  /** One checked subscriber. */
  private final class Reader implements SubscriptionListener {
    private final SubscriberHistory history;
    private final PayloadReader payloadReader = format.createReader();
    private final Stamp stamp = new Stamp();
    private final boolean durable;
    private final CompletableFuture<ClientSubscription> subscription = new CompletableFuture<>();
    private volatile long messageCount;
    private volatile Token cursor;
    private volatile MeridelException error;

    Reader(String server, boolean durable) {
      this.history = SubscriberHistory.createComplete(server, senders.size(), violations);
      this.durable = durable;
      SubscriptionOptions options = new SubscriptionOptions().setBorrowMessages(true);
      subscription.complete(
          harness
              .connectClient(harness.createClientOptions(server))
              .subscribe(
                  durable ? options.setDurableName("bulk-" + readers.size()) : options, this));
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread makes all callbacks.
    public void onMessage(Message message) {
      assertThat(payloadReader.readPayload(message.getPayloadView(), stamp))
          .isEqualTo(PayloadReader.Result.VALID);
      history.recordDelivery(stamp, payloadReader.getChecksum());
      cursor = message.getCursor();
      messageCount++;
      if (messageCount % 256 == 0) {
        onDrained();
      }
    }

    @Override
    public void onDrained() {
      if (durable && cursor != null) {
        var _ = subscription.join().acknowledge(cursor);
      }
    }

    @Override
    public void onError(MeridelException failure) {
      error = failure;
    }
  }
}
