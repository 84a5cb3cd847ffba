package io.meridel.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.checker.HistoryRecord;
import io.meridel.checker.PromiseChecks;
import io.meridel.checker.SenderHistory;
import io.meridel.checker.Stamp;
import io.meridel.checker.SubscriberHistory;
import io.meridel.checker.Violations;
import io.meridel.client.ClientOptions;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.wire.client.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Closed-loop publishers of incompressible, stamped messages, and subscribers that check them. */
final class BulkLoad {
  private static final long MAX_BUFFERED_BYTES = 2 << 20;

  private final ProcessCluster harness;
  private final int payloadBytes;
  private final Violations violations = new Violations();
  private final List<Sender> senders = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final AtomicLong storedCount = new AtomicLong();

  /** Connects one publisher to each of {@code servers}. */
  BulkLoad(ProcessCluster harness, List<String> servers, int payloadBytes) {
    this.harness = harness;
    this.payloadBytes = payloadBytes;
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
    Token token = senders.get(index).client.getToken();
    senders.get(index).client = harness.connectClient(options);
    senders.get(index).client.includeToken(token);
  }

  /** Waits until all that the publisher at {@code index} has sent is stable. */
  void waitUntilStable(int index) {
    MeridelClient client = senders.get(index).client;
    assertThat(client.awaitStable(client.getToken())).succeedsWithin(ProcessCluster.TIMEOUT);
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
                        senders.stream().map(sender -> sender.history.toRecord()),
                        readers.stream().map(reader -> reader.history.toRecord()))
                    .toList()));
    assertThat(violations.getExamples()).isEmpty();
  }

  private final class Sender {
    final SenderHistory history;
    MeridelClient client;
    final AtomicLong firstRefusedCounter = new AtomicLong();
    volatile String refusalReason = "";

    Sender(int index, String server) {
      history = new SenderHistory(index, 1, violations);
      client =
          harness.connectClient(
              harness.createClientOptions(server).setMaxBufferedBytes(MAX_BUFFERED_BYTES));
    }

    Optional<String> publishMessages(long messageCount) {
      Stamp stamp = new Stamp();
      byte[] payload = new byte[Math.max(payloadBytes, Stamp.computeMaxLength(0))];
      firstRefusedCounter.set(Long.MAX_VALUE);
      refusalReason = "";
      client.resumePublishing();
      for (long count = 0; count < messageCount && refusalReason.isEmpty(); count++) {
        long counter = history.recordSend(0, stamp);
        ThreadLocalRandom.current().nextBytes(payload);
        stamp.write(payload, 0);
        client.publish(OutgoingMessage.of("bulk", payload), outcome -> record(counter, outcome));
      }
      try {
        assertThat(client.awaitOutcomes(ProcessCluster.TIMEOUT))
            .as("all sends have an outcome")
            .isTrue();
      } catch (InterruptedException e) {
        throw new IllegalStateException("interrupted while waiting for outcomes", e);
      }
      if (!refusalReason.isEmpty()) {
        history.recordRefused(firstRefusedCounter.get());
      }
      return Optional.of(refusalReason).filter(reason -> !reason.isEmpty());
    }

    private void record(long counter, PublishOutcome outcome) {
      switch (outcome) {
        case PublishOutcome.Stored stored -> {
          history.recordStored(counter, stored.getStoredOn(), stored.isHeld());
          storedCount.incrementAndGet();
        }
        case PublishOutcome.Refused refused -> {
          firstRefusedCounter.accumulateAndGet(counter, Math::min);
          refusalReason = refusalReason.isEmpty() ? refused.reason() : refusalReason;
        }
        case PublishOutcome.Unknown unknown -> refusalReason = "unknown: " + unknown.reason();
      }
    }
  }

  /** One checked subscriber. */
  private final class Reader implements SubscriptionListener {
    private final SubscriberHistory history;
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
      assertThat(stamp.parse(message.getPayloadView(), 0)).isTrue();
      history.recordDelivery(stamp, 0);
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
