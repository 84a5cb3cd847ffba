package io.meridel.benchmarks.clients;

import io.meridel.command.Polling;
import io.meridel.loadgen.load.OpenLoop;
import io.meridel.loadgen.load.RunClock;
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
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Open-loop load from apps in a ring: each publishes to the subject that only the next one
 * receives, and neighbours use different servers. A payload starts with its due time and its
 * sequence number, since a stamp does not fit into the smallest payloads.
 */
final class RingLoad implements AutoCloseable {
  static final int MIN_PAYLOAD_BYTES = 2 * Long.BYTES;

  private static final int CONNECTING_THREAD_COUNT = 500;
  private static final int PUBLISHING_THREAD_COUNT = 4;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final RunClock clock = RunClock.createStarted();
  private final boolean atLeastOnce;
  private final List<App> apps;
  private final List<String> subjects;
  private final long[] sentCounts;
  private final Recorder latencyMicros = new Recorder(3);
  private final LongAdder receivedCount = new LongAdder();
  private final LongAdder misorderedCount = new LongAdder();

  /**
   * {@code missingCount} counts messages that were neither refused nor received. {@code
   * misorderedCount} counts messages that are repeated or follow a later one.
   */
  record Result(
      Histogram latencyMicros, long refusedCount, long missingCount, long misorderedCount) {}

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
    long previousRefusedCount = countRefused();
    long startMicros = clock.getMicros();
    long messageCount = rate * duration.toMillis() / 1000;
    IntStream.range(0, Math.min(PUBLISHING_THREAD_COUNT, apps.size()))
        .mapToObj(index -> startPublisher(index, startMicros, rate, messageCount, payloadBytes))
        .toList()
        .forEach(CompletableFuture::join);
    long sentCount = Arrays.stream(sentCounts).sum();
    Polling.waitUntil(DRAIN_TIMEOUT, () -> receivedCount.sum() + countRefused() >= sentCount);
    long totalRefusedCount = countRefused();
    return new Result(
        latencyMicros.getIntervalHistogram(),
        totalRefusedCount - previousRefusedCount,
        sentCount - totalRefusedCount - receivedCount.sum(),
        misorderedCount.sumThenReset());
  }

  @Override
  public void close() {
    apps.forEach(App::close);
  }

  private long countRefused() {
    return apps.stream().mapToLong(App::getRefusedCount).sum();
  }

  /**
   * Message {@code n} of the run belongs to app {@code n mod appCount}, and each app to one thread.
   */
  private CompletableFuture<Void> startPublisher(
      int threadIndex, long startMicros, long rate, long messageCount, int payloadBytes) {
    SplittableRandom random = new SplittableRandom();
    int ownAppCount = Math.ceilDiv(apps.size() - threadIndex, PUBLISHING_THREAD_COUNT);
    LongUnaryOperator toRunIndex =
        index ->
            index / ownAppCount * apps.size()
                + index % ownAppCount * PUBLISHING_THREAD_COUNT
                + threadIndex;
    return new OpenLoop(
            clock,
            index -> startMicros + toRunIndex.applyAsLong(index) * 1_000_000 / rate,
            OpenLoop.COARSE_SLEEP_MICROS)
        .startThread(
            "publisher-" + threadIndex,
            index -> toRunIndex.applyAsLong(index) < messageCount,
            (index, scheduledMicros, _) -> {
              int appIndex = (int) (toRunIndex.applyAsLong(index) % apps.size());
              byte[] payload = new byte[payloadBytes];
              random.nextBytes(payload);
              ByteBuffer.wrap(payload).putLong(scheduledMicros).putLong(++sentCounts[appIndex]);
              apps.get(appIndex).publish(subjects.get((appIndex + 1) % apps.size()), payload);
            });
  }

  private final class Receiver implements Consumer<ByteBuffer> {
    private long lastSequence;

    @Override
    public void accept(ByteBuffer payload) {
      long scheduledMicros = payload.getLong();
      long sequence = payload.getLong();
      if (atLeastOnce && sequence <= lastSequence) {
        return;
      }
      latencyMicros.recordValue(clock.getMicros() - scheduledMicros);
      if (sequence <= lastSequence) {
        misorderedCount.increment();
      }
      lastSequence = sequence;
      receivedCount.increment();
    }
  }
}
