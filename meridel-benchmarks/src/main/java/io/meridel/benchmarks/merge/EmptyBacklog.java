package io.meridel.benchmarks.merge;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.SubscriptionOptions;
import io.meridel.command.CommandException;
import io.meridel.command.Polling;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.wire.ProducerId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A backlog of messages with no payload, which take 9 bytes each, so that billions fit on one
 * machine. They have no room for the checker's stamp. Instead a second subscriber at each server
 * checks that each producer's sequence numbers arrive once, in order and completely.
 */
final class EmptyBacklog implements AutoCloseable {
  private static final String SUBJECT = "e";
  private static final Duration PUBLISH_TIMEOUT = Duration.ofMinutes(10);

  private final List<MeridelClient> clients = new ArrayList<>();
  private final List<SequenceCheck> checks = new ArrayList<>();
  private final List<Long> counts;

  /** {@code counts} has the messages to publish at each of {@code servers}, and may be all 0. */
  EmptyBacklog(List<LoadPlan.Server> servers, List<Long> counts) {
    this.counts = counts;
    if (counts.stream().allMatch(count -> count == 0)) {
      return;
    }
    for (LoadPlan.Server server : servers) {
      MeridelClient client =
          MeridelClient.connect(
              new ClientOptions(List.of(server.address())).setPublishTimeout(PUBLISH_TIMEOUT));
      clients.add(client);
      checks.add(new SequenceCheck());
      client.subscribe(
          new SubscriptionOptions().startAtLatest().setBorrowMessages(true), checks.getLast());
    }
  }

  /** Publishes the messages at all servers at once, and waits until they are stored. */
  void publishMessages() throws InterruptedException, ExecutionException {
    List<Callable<Long>> tasks = new ArrayList<>();
    for (int index = 0; index < clients.size(); index++) {
      MeridelClient client = clients.get(index);
      long count = counts.get(index);
      tasks.add(() -> count - publishAt(client, count));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Long> unstored : threads.invokeAll(tasks)) {
        if (unstored.get() > 0) {
          throw new CommandException(
              unstored.get() + " empty messages were not stored; check --set logBudget");
        }
      }
    }
  }

  /** Returns whether every subscriber has received every message once and in order. */
  boolean isComplete() {
    long expectedCount = counts.stream().mapToLong(Long::longValue).sum();
    return checks.stream()
        .allMatch(check -> !check.hasViolation && check.messageCount.get() == expectedCount);
  }

  @Override
  public void close() {
    clients.forEach(client -> client.close(Duration.ZERO));
  }

  private static long publishAt(MeridelClient client, long count) throws InterruptedException {
    AtomicLong storedCount = new AtomicLong();
    Consumer<PublishOutcome> callback =
        new Consumer<>() {
          @Override
          public void accept(PublishOutcome outcome) {
            if (outcome instanceof PublishOutcome.Stored) {
              storedCount.incrementAndGet();
            } else if (outcome instanceof PublishOutcome.Unknown unknown) {
              var _ = unknown.finalOutcome().thenAccept(this);
            }
          }
        };
    OutgoingMessage message = OutgoingMessage.of(SUBJECT, ByteBuffer.allocate(0));
    for (long index = 0; index < count; index++) {
      client.publish(message, callback);
    }
    if (client.awaitOutcomes(PUBLISH_TIMEOUT)) {
      // Callbacks may still be running when the last outcome is known.
      Polling.waitUntil(Duration.ofSeconds(10), () -> storedCount.get() == count);
    }
    return storedCount.get();
  }

  private static final class SequenceCheck implements SubscriptionListener {
    final AtomicLong messageCount = new AtomicLong();
    volatile boolean hasViolation;
    private final Map<ProducerId, long[]> lastSequences = new HashMap<>();

    @Override
    public void onMessage(Message message) {
      if (!message.getPayloadView().hasRemaining()) {
        long[] last = lastSequences.computeIfAbsent(message.getId().producer(), _ -> new long[1]);
        if (message.getId().sequence() != ++last[0]) {
          hasViolation = true;
        }
        messageCount.setRelease(messageCount.getPlain() + 1);
      }
    }
  }
}
