package io.meridel.benchmarks.subscribers;

import io.meridel.checker.Stamp;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionListener;
import io.meridel.loadgen.workload.PayloadReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Checks that every {@code step}-th message of a {@link SerialLoad} arrives once, in order and
 * unchanged, and records when.
 */
final class SerialChecker implements SubscriptionListener {
  private static final long MAX_LIVE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SerialLoad load;
  private final PayloadReader reader;
  private final Stamp stamp = new Stamp();
  private final long firstSerial;
  private final int step;
  private final List<Long> latencyNanos = new ArrayList<>();
  private long errorCount;
  private long inSyncNanos = Long.MAX_VALUE;

  SerialChecker(SerialLoad load, long firstSerial, int step) {
    this.load = load;
    reader = load.format.createReader();
    this.firstSerial = firstSerial;
    this.step = step;
  }

  @Override
  public synchronized void onMessage(Message message) {
    long nowNanos = System.nanoTime();
    long expectedSerial = getNextSerial();
    boolean isExpected =
        reader.readPayload(message.getPayloadView(), stamp) == PayloadReader.Result.VALID
            && stamp.getCounter() == expectedSerial + 1;
    errorCount += isExpected ? 0 : 1;
    latencyNanos.add(load.computeAgeNanos(expectedSerial));
    if (latencyNanos.getLast() < MAX_LIVE_LATENCY_NANOS) {
      inSyncNanos = Math.min(inSyncNanos, nowNanos);
    }
  }

  @Override
  public synchronized void onError(MeridelException error) {
    errorCount++;
    SubscriptionListener.super.onError(error);
  }

  synchronized long getNextSerial() {
    return firstSerial + (long) step * latencyNanos.size();
  }

  synchronized long getErrorCount() {
    return errorCount;
  }

  /** Returns when a message first arrived within 1 s of its schedule, or the maximum. */
  synchronized long getInSyncNanos() {
    return inSyncNanos;
  }

  /**
   * Returns a quantile over the messages from {@code startSerial} to before {@code endSerial}. A
   * missing one is infinitely late.
   */
  synchronized double computeLatencyMillis(long startSerial, long endSerial, double quantile) {
    double[] sorted =
        LongStream.range(
                Math.ceilDiv(startSerial - firstSerial, step),
                Math.ceilDiv(endSerial - firstSerial, step))
            .mapToDouble(
                index ->
                    index < latencyNanos.size()
                        ? latencyNanos.get((int) index) / 1e6
                        : Double.POSITIVE_INFINITY)
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(quantile * sorted.length) - 1];
  }
}
