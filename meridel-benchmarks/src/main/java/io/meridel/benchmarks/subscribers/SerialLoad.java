package io.meridel.benchmarks.subscribers;

import io.meridel.checker.Stamp;
import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import io.meridel.loadgen.ClientPublisher;
import io.meridel.loadgen.load.LoadClient;
import io.meridel.loadgen.load.OpenLoop;
import io.meridel.loadgen.load.RunClock;
import io.meridel.loadgen.workload.PayloadBodies;
import io.meridel.loadgen.workload.PayloadFormat;
import io.meridel.loadgen.workload.PayloadWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes numbered messages in an open loop. Message {@code n}, counted from 0, has the subject
 * {@code app/(n mod subjectCount)} and a body of hexadecimal text, which compresses to about half.
 */
final class SerialLoad implements AutoCloseable {
  private static final int TEXT_OFFSET_COUNT = 16 << 20;

  final int subjectCount;
  final PayloadFormat format;
  private final int rate;
  private final RunClock clock;
  private final AtomicLong failureCount = new AtomicLong();
  private final OpenLoop loop;
  private final CompletableFuture<Void> completion;
  private volatile long sentCount;

  SerialLoad(MeridelClient client, int rate, int payloadBytes, int subjectCount) {
    this.rate = rate;
    this.subjectCount = subjectCount;
    format = new PayloadFormat(payloadBytes, createTextBodies(payloadBytes));
    PayloadWriter writer = format.createWriter();
    Stamp stamp = new Stamp();
    LoadClient<ClientPublisher> sender =
        new LoadClient<>(
            0,
            1,
            _ -> failureCount.incrementAndGet(),
            listener -> new ClientPublisher(client, listener));
    sender
        .getPublisher()
        .setObserver(
            outcome -> failureCount.addAndGet(outcome instanceof PublishOutcome.Stored ? 0 : 1));
    clock = RunClock.createStarted();
    loop = new OpenLoop(clock, this::computeScheduledMicros, 0);
    completion =
        loop.startThread(
            "publisher",
            _ -> true,
            (serial, scheduledMicros, _) -> {
              sender.publishMessage(
                  formatSubject(serial % subjectCount), scheduledMicros, stamp, writer);
              sentCount = serial + 1;
            });
  }

  static String formatSubject(long subjectIndex) {
    return "app/" + subjectIndex;
  }

  long getSentCount() {
    return sentCount;
  }

  /** Counts the messages that were not stored. */
  long getFailureCount() {
    return failureCount.get();
  }

  /** Returns the time since message {@code serial} was scheduled. */
  long computeAgeNanos(long serial) {
    return (clock.getMicros() - computeScheduledMicros(serial)) * 1000;
  }

  @Override
  public void close() {
    loop.stop();
    completion.orTimeout(1, TimeUnit.MINUTES).join();
  }

  private long computeScheduledMicros(long serial) {
    return serial * 1_000_000 / rate;
  }

  private static PayloadBodies createTextBodies(int payloadBytes) {
    byte[] random = new byte[(TEXT_OFFSET_COUNT + payloadBytes) / 2 + 1];
    new SplittableRandom().nextBytes(random);
    byte[] text = HexFormat.of().formatHex(random).getBytes(StandardCharsets.US_ASCII);
    AtomicLong textOffset = new AtomicLong();
    return (target, offset, end, _) -> {
      int length = Math.max(0, end - offset);
      System.arraycopy(
          text,
          Math.floorMod(textOffset.getAndAdd(payloadBytes + 1), TEXT_OFFSET_COUNT),
          target,
          offset,
          length);
      return offset + length;
    };
  }
}
