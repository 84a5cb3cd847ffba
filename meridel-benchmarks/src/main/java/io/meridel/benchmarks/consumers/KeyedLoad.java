package io.meridel.benchmarks.consumers;

import io.meridel.client.MeridelClient;
import io.meridel.client.Message;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** One producer of JSON messages on {@code track/KEY/hold}. */
final class KeyedLoad {
  private static final int KEY_COUNT = 10_000;
  private static final int PAYLOAD_BYTES = 500;

  private final MeridelClient client;
  private final boolean skewed;
  private final SplittableRandom random = new SplittableRandom();
  private final PayloadBodies bodies =
      PayloadBodies.create(Workload.PayloadKind.JSON, random.nextLong());
  private final LongAdder failureCount = new LongAdder();

  /** Counts the messages of any number of members, and checks the order of each key. */
  static final class Counter {
    private final AtomicLongArray lastSequences = new AtomicLongArray(KEY_COUNT);
    private final LongAdder messageCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();

    void recordMessage(Message message) {
      String subject = message.getSubject();
      int key = Integer.parseInt(subject, subject.indexOf('/') + 1, subject.lastIndexOf('/'), 10);
      long sequence = message.getId().sequence();
      if (lastSequences.getAndSet(key, sequence) >= sequence
          || !message.getPayloadView().hasRemaining()) {
        errorCount.increment();
      }
      messageCount.increment();
    }

    /** Throws unless exactly {@code expectedCount} messages arrive, each key's in order. */
    void awaitCount(long expectedCount, Duration timeout) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      while (messageCount.sum() < expectedCount && System.nanoTime() < deadlineNanos) {
        LockSupport.parkNanos(1_000_000);
      }
      if (messageCount.sum() != expectedCount || errorCount.sum() > 0) {
        throw new CommandException(
            "%d of %d messages arrived, and %d were repeated or out of order"
                .formatted(messageCount.sum(), expectedCount, errorCount.sum()));
      }
    }
  }

  /** If {@code skewed}, a key's share falls with its rank, and the first has 7.5%. */
  KeyedLoad(MeridelClient client, boolean skewed) {
    this.client = client;
    this.skewed = skewed;
  }

  /** Returns once all messages are stored. */
  void publishMessages(long messageCount, long messagesPerSecond) throws InterruptedException {
    byte[] payload = new byte[2 * PAYLOAD_BYTES + PayloadBodies.SLACK_BYTES];
    long startNanos = System.nanoTime();
    for (long index = 0; index < messageCount; index++) {
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000 / messagesPerSecond - System.nanoTime());
      int key = skewed ? (int) Math.pow(KEY_COUNT, random.nextDouble()) : random.nextInt(KEY_COUNT);
      int length = bodies.writeBody(payload, 0, PAYLOAD_BYTES, random);
      client.publish(
          OutgoingMessage.of("track/" + key + "/hold", Arrays.copyOf(payload, length)),
          outcome -> failureCount.add(outcome instanceof PublishOutcome.Stored ? 0 : 1));
    }
    if (!client.awaitOutcomes(Duration.ofMinutes(1)) || failureCount.sum() > 0) {
      throw new CommandException("not all of " + messageCount + " messages were stored");
    }
  }
}
