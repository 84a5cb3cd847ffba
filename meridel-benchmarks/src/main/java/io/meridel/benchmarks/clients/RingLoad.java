package io.meridel.benchmarks.clients;

import io.meridel.command.Polling;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Open-loop load from apps in a ring: each publishes to the subject that only the next one
 * receives, and neighbours use different servers. A payload starts with its due time and its
 * sequence number.
 */
final class RingLoad implements AutoCloseable {
  static final int MIN_PAYLOAD_BYTES = 2 * Long.BYTES;

  private static final int CONNECTING_THREAD_COUNT = 500;
  private static final int PUBLISHING_THREAD_COUNT = 4;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /**
   * A wake-up for each message would take cores from the servers. Oversleeping counts as latency.
   */
  private static final long MIN_SLEEP_NANOS = 500_000;

  private final boolean atLeastOnce;
  private final List<App> apps;
  private final List<String> subjects;
  private final long[] sentCounts;
  private final Recorder latencyMicros = new Recorder(3);
  private final LongAdder receivedCount = new LongAdder();
  private final LongAdder misorderedCount = new LongAdder();

  /** {@code misorderedCount} counts messages that do not directly follow their predecessor. */
  record Result(Histogram latencyMicros, long missingCount, long misorderedCount) {}

  /** With {@code atLeastOnce}, a receiver ignores the messages that it has had. */
  RingLoad(App.Connector connector, List<String> addresses, int appCount, boolean atLeastOnce) {
    this.atLeastOnce = atLeastOnce;
    subjects = IntStream.range(0, appCount).mapToObj(index -> "app/" + index).toList();
    sentCounts = new long[appCount];
    List<CompletableFuture<App>> connections = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONNECTING_THREAD_COUNT, Thread.ofVirtual().factory())) {
      for (int index = 0; index < appCount; index++) {
        List<String> rotated = new ArrayList<>(addresses);
        Collections.rotate(rotated, -index);
        Collections.rotate(rotated.subList(1, rotated.size()), index / rotated.size());
        String subject = subjects.get(index);
        connections.add(
            CompletableFuture.supplyAsync(
                () -> connector.connect(rotated, subject, new Receiver()), executor));
      }
    }
    apps = connections.stream().map(CompletableFuture::join).toList();
  }

  /** Publishes {@code rate} messages a second in total, and waits for their delivery. */
  Result run(long rate, Duration duration, int payloadBytes) {
    long startNanos = System.nanoTime();
    long messageCount = rate * duration.toMillis() / 1000;
    try (ExecutorService executor = Executors.newFixedThreadPool(PUBLISHING_THREAD_COUNT)) {
      for (int index = 0; index < PUBLISHING_THREAD_COUNT; index++) {
        int threadIndex = index;
        executor.execute(
            () -> publishShare(threadIndex, startNanos, 1e9 / rate, messageCount, payloadBytes));
      }
    }
    long sentCount = Arrays.stream(sentCounts).sum();
    Polling.waitUntil(DRAIN_TIMEOUT, () -> receivedCount.sum() >= sentCount);
    return new Result(
        latencyMicros.getIntervalHistogram(),
        sentCount - receivedCount.sum(),
        misorderedCount.sumThenReset());
  }

  @Override
  public void close() {
    apps.forEach(App::close);
  }

  private void publishShare(
      int threadIndex, long startNanos, double intervalNanos, long messageCount, int payloadBytes) {
    SplittableRandom random = new SplittableRandom();
    for (long index = 0; index < messageCount; index++) {
      int appIndex = (int) (index % apps.size());
      if (appIndex % PUBLISHING_THREAD_COUNT == threadIndex) {
        long dueNanos = startNanos + (long) (index * intervalNanos);
        while (dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, dueNanos - System.nanoTime()));
        }
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        ByteBuffer.wrap(payload).putLong(dueNanos).putLong(++sentCounts[appIndex]);
        apps.get(appIndex).publish(subjects.get((appIndex + 1) % apps.size()), payload);
      }
    }
  }

  private final class Receiver implements Consumer<ByteBuffer> {
    private long lastSequence;

    @Override
    public void accept(ByteBuffer payload) {
      long dueNanos = payload.getLong();
      long sequence = payload.getLong();
      if (atLeastOnce && sequence <= lastSequence) {
        return;
      }
      latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
      if (sequence != lastSequence + 1) {
        misorderedCount.increment();
      }
      lastSequence = sequence;
      receivedCount.increment();
    }
  }
}
