package io.meridel.protocol.backlog;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.runtime.DelayController;
import io.meridel.protocol.runtime.SyncDelay;

/**
 * The limits that all streams of a receiver share. Each is the rate at which backlog arrives times
 * a duration, so it grows exponentially while it limits that rate.
 */
final class BacklogCredit {
  private static final long MIN_WINDOW_BYTES = 2 << 20;
  private static final long MIN_LEAD_BYTES = 32 << 20;

  private static final long MIN_REQUEST_BYTES = 64 << 10;
  static final int MAX_REQUEST_BYTES = 4 << 20;
  private static final long REQUEST_MICROS = 10 * MILLISECOND;

  /** Covers the holder's read, the relay through the owner, the write, and their jitter. */
  private static final long WINDOW_SLACK_MICROS = 500 * MILLISECOND;

  /** The time in which a request is answered and a grant passes the view. */
  private static final long MIN_LEAD_MICROS = 800 * MILLISECOND;

  /** A view waits for each stall of each of its sites that is longer than the lead. */
  private static final long MAX_LEAD_MICROS = 5 * SECOND;

  /** The transfer runs at this multiple of the merge's rate until it has the maximum lead. */
  private static final double TRANSFER_TO_MERGE_RATE = 1.25;

  private static final long WRITE_QUEUE_MICROS = 100 * MILLISECOND;
  private static final long STALLED_SYNC_MICROS = 500 * MILLISECOND;
  private static final long MAX_GROWTH_QUEUE_BYTES = 64 << 20;

  private static final long RATE_TIME_CONSTANT_MICROS = 250 * MILLISECOND;
  private static final long DELIVERY_TIME_CONSTANT_MICROS = 500 * MILLISECOND;
  private static final long PEAK_TIME_CONSTANT_MICROS = 2 * SECOND;

  private final SyncDelay syncDelay;
  private final long memoryBytes;
  private long arrivedBytes;
  private double bytesPerSecond;

  /** Decays only while requests are open, so that a link that flaps resumes at its full rate. */
  private double peakBytesPerSecond;

  private double leadBytes;
  private long deliveredBytes;
  private double deliveredBytesPerSecond;
  private double peakDeliveredBytesPerSecond;
  private long appendedBytes;
  private double appendedBytesPerSecond;
  private long roundTripMicros;
  private double growthBytesPerSecond;

  BacklogCredit(SyncDelay syncDelay, long memoryBytes) {
    this.syncDelay = syncDelay;
    this.memoryBytes = memoryBytes;
  }

  void recordArrival(long byteCount) {
    arrivedBytes += byteCount;
    syncDelay.markBacklog();
  }

  void recordDelivery(long byteCount) {
    deliveredBytes += byteCount;
  }

  void recordAppend(long byteCount) {
    appendedBytes += byteCount;
  }

  /**
   * Takes the sample of one tick.
   *
   * @param requesting whether any request is open
   * @param growthBytesPerSecond the rate at which the streams of the backlog grow
   * @param mergeBytesPerSecond the rate at which backlog may be delivered
   */
  void tick(
      long elapsedMicros,
      boolean requesting,
      long roundTripMicros,
      double growthBytesPerSecond,
      double mergeBytesPerSecond) {
    this.roundTripMicros = roundTripMicros;
    this.growthBytesPerSecond = growthBytesPerSecond;
    // A window arrives in a burst once in each round trip.
    double timeConstantMicros = (double) Math.max(RATE_TIME_CONSTANT_MICROS, roundTripMicros);
    bytesPerSecond =
        bytesPerSecond * Math.exp(-elapsedMicros / timeConstantMicros)
            + arrivedBytes * (SECOND / timeConstantMicros);
    arrivedBytes = 0;
    appendedBytesPerSecond =
        appendedBytesPerSecond * Math.exp(-(double) elapsedMicros / RATE_TIME_CONSTANT_MICROS)
            + (double) appendedBytes * SECOND / RATE_TIME_CONSTANT_MICROS;
    appendedBytes = 0;
    double decay =
        Math.exp(-(double) elapsedMicros / (PEAK_TIME_CONSTANT_MICROS + 4 * roundTripMicros));
    peakBytesPerSecond = Math.max(bytesPerSecond, peakBytesPerSecond * (requesting ? decay : 1));
    deliveredBytesPerSecond =
        deliveredBytesPerSecond * Math.exp(-(double) elapsedMicros / DELIVERY_TIME_CONSTANT_MICROS)
            + (double) deliveredBytes * SECOND / DELIVERY_TIME_CONSTANT_MICROS;
    peakDeliveredBytesPerSecond =
        Math.max(deliveredBytesPerSecond, peakDeliveredBytesPerSecond * decay);
    double rate = Math.max(mergeBytesPerSecond, deliveredBytesPerSecond);
    leadBytes =
        Math.max(
            MIN_LEAD_BYTES,
            Math.min(
                leadBytes
                    + computeBytes(TRANSFER_TO_MERGE_RATE * rate, elapsedMicros)
                    - deliveredBytes,
                Math.max(rate, peakDeliveredBytesPerSecond) * MAX_LEAD_MICROS / SECOND));
    deliveredBytes = 0;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Returns the bytes that may be requested and not yet received. They stay ahead of {@code
   * linkWindowBytes} while those grow faster than the rate shows.
   */
  long computeWindowBytes(long linkWindowBytes) {
    long windowBytes =
        Math.max(
            2 * linkWindowBytes,
            computeBytes(peakBytesPerSecond, 2 * roundTripMicros + WINDOW_SLACK_MICROS));
    return Math.min(Math.max(MIN_WINDOW_BYTES, windowBytes), memoryBytes * 2 / 3);
  }

  /** Returns the size of a request, whose answers live work then waits for at most briefly. */
  long computeRequestBytes() {
    return Math.clamp(
        computeBytes(peakBytesPerSecond, REQUEST_MICROS), MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
  }

  /**
   * Returns the bytes that may be requested and not yet delivered. They should fit the cache. They
   * grow by the tokens of a bucket, since a burst of the transfer would delay live traffic.
   */
  long computeLeadBytes(long cacheBytes) {
    return Math.max(
        Math.max(MIN_LEAD_BYTES, Math.min((long) leadBytes, cacheBytes * 3 / 4)),
        computeBytes(peakDeliveredBytesPerSecond, MIN_LEAD_MICROS + 2 * roundTripMicros));
  }

  /**
   * Returns the bytes that may wait for the disk. They shrink while the syncs of live traffic are
   * late, but not below what lets the backlog gain on its streams. On a disk that live traffic
   * keeps busy, a server that once fell behind would otherwise never catch up.
   */
  long computeUnsyncedBytes() {
    if (syncDelay.getLatestDelay() > STALLED_SYNC_MICROS) {
      return 0;
    }
    long marginMicros = syncDelay.computeMargin();
    long queueMicros =
        syncDelay.computeTarget()
            + WRITE_QUEUE_MICROS * marginMicros / (marginMicros + syncDelay.computeExcess());
    long growthBytes =
        computeBytes(
            DelayController.MIN_RATE_TO_GROWTH * growthBytesPerSecond,
            2 * syncDelay.getLatestDelay());
    return Math.max(
        Math.clamp(growthBytes, SyncDelay.MIN_WINDOW_BYTES, MAX_GROWTH_QUEUE_BYTES),
        computeBytes(Math.max(bytesPerSecond, appendedBytesPerSecond), queueMicros));
  }

  private static long computeBytes(double bytesPerSecond, long durationMicros) {
    return (long) (bytesPerSecond * durationMicros / SECOND);
  }
}
