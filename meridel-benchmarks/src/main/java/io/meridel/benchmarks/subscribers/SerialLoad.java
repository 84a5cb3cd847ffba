package io.meridel.benchmarks.subscribers;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.command.Polling;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Publishes numbered messages in an open loop. Message {@code n} has the subject {@code app/(n mod
 * subjectCount)}, and a payload of its number and hexadecimal text that follows from it, which
 * compresses to about half.
 */
final class SerialLoad implements AutoCloseable {
  private static final int TEXT_OFFSET_COUNT = 16 << 20;

  final int subjectCount;
  private final MeridelClient client;
  private final int payloadBytes;
  private final long intervalNanos;
  private final byte[] text;
  private final long startNanos;
  private final AtomicLong failureCount = new AtomicLong();
  private final Thread thread;
  private volatile boolean stopped;
  private volatile long sentCount;

  SerialLoad(MeridelClient client, int rate, int payloadBytes, int subjectCount) {
    this.client = client;
    this.payloadBytes = payloadBytes;
    this.subjectCount = subjectCount;
    intervalNanos = TimeUnit.SECONDS.toNanos(1) / rate;
    byte[] random = new byte[(TEXT_OFFSET_COUNT + payloadBytes) / 2 + 1];
    new SplittableRandom().nextBytes(random);
    text = HexFormat.of().formatHex(random).getBytes(StandardCharsets.US_ASCII);
    startNanos = System.nanoTime();
    thread = Thread.ofPlatform().daemon().start(this::publishMessages);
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

  long computeScheduledNanos(long serial) {
    return startNanos + serial * intervalNanos;
  }

  /** Returns the number in {@code payload}, or -1 if the rest is not the text of that number. */
  long parseSerial(ByteBuffer payload) {
    long serial = payload.getLong();
    return payload.equals(selectText(serial)) ? serial : -1;
  }

  @Override
  public void close() {
    stopped = true;
    Polling.waitUntil(Duration.ofMinutes(1), () -> !thread.isAlive());
  }

  private ByteBuffer selectText(long serial) {
    return ByteBuffer.wrap(
        text,
        Math.floorMod(serial * (payloadBytes + 1), TEXT_OFFSET_COUNT),
        payloadBytes - Long.BYTES);
  }

  private void publishMessages() {
    byte[] payload = new byte[payloadBytes];
    for (long serial = 0; !stopped; serial++) {
      while (System.nanoTime() < computeScheduledNanos(serial)) {
        LockSupport.parkNanos(computeScheduledNanos(serial) - System.nanoTime());
      }
      ByteBuffer.wrap(payload).putLong(serial).put(selectText(serial));
      client.publish(
          OutgoingMessage.of(formatSubject(serial % subjectCount), payload),
          outcome -> failureCount.addAndGet(outcome instanceof PublishOutcome.Stored ? 0 : 1));
      sentCount = serial + 1;
    }
  }
}
