package io.meridel.client;

import io.meridel.wire.client.ServerFrame;

/**
 * Decides which lag a subscription reports. A wait shows only after it has passed, when a merge may
 * have released minutes of work. So the queued messages count too, at the listener's recent pace.
 */
final class LagEstimator {
  static final int NO_REPORT = -1;

  private static final long MIN_REPORTED_LAG_NANOS = 10_000_000;
  private static final long REPORT_INTERVAL_NANOS = 20_000_000;

  /** A merge cannot be the cause of a lag with less queued, so light subscribers never report. */
  private static final int MIN_REPORTED_QUEUE_BYTES = 16 << 10;

  /** A prediction must slow the merge, and never make the server give the subscriber up. */
  private static final double MAX_PREDICTED_NANOS = 900_000_000;

  /** The weight that the earlier events keep at each new one. */
  private static final double DECAY = 0.9;

  private long queuedBytes;
  private long queuedMessageCount;
  private double recentNanos;
  private double recentMessageCount;
  private long lastWaitNanos;
  private long reportedNanos;
  private long reportedLagNanos;
  private boolean predicted;

  LagEstimator(long nowNanos) {
    reportedNanos = nowNanos - REPORT_INTERVAL_NANOS;
  }

  static int countMessages(ServerFrame.SubscriptionEvent event) {
    if (event instanceof ServerFrame.BatchDelivery delivery) {
      return delivery.count();
    }
    return event instanceof ServerFrame.FilteredDelivery delivery ? delivery.messages().size() : 0;
  }

  /** Returns whether the last report was a prediction, and not a wait that has passed. */
  boolean isPredicted() {
    return predicted;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns the lag to report in milliseconds, or {@link #NO_REPORT}. */
  int recordReceived(int byteCount, int messageCount, long nowNanos) {
    lastWaitNanos = queuedBytes == 0 ? 0 : lastWaitNanos;
    queuedBytes += byteCount;
    queuedMessageCount += messageCount;
    return pollReport(nowNanos);
  }

  /**
   * Like {@link #recordReceived}, when the listener has returned from that event. The time before
   * {@code startedNanos} is no cost of its messages.
   */
  int recordProcessed(
      int byteCount, int messageCount, long receivedNanos, long startedNanos, long nowNanos) {
    recentNanos = DECAY * recentNanos + (double) (nowNanos - startedNanos);
    recentMessageCount = DECAY * recentMessageCount + messageCount;
    lastWaitNanos = nowNanos - receivedNanos;
    queuedMessageCount -= messageCount;
    int lagMillis = pollReport(nowNanos);
    queuedBytes -= byteCount;
    return lagMillis;
  }

  private int pollReport(long nowNanos) {
    double predictedNanos = queuedMessageCount * recentNanos / Math.max(1, recentMessageCount);
    long lagNanos = Math.max(lastWaitNanos, (long) Math.min(predictedNanos, MAX_PREDICTED_NANOS));
    boolean due =
        queuedBytes >= MIN_REPORTED_QUEUE_BYTES
            && lagNanos >= MIN_REPORTED_LAG_NANOS
            && nowNanos - reportedNanos >= REPORT_INTERVAL_NANOS;
    // The server keeps a report for as long as its lag, so a wrong prediction must be replaced.
    boolean refuted = predicted && queuedMessageCount == 0 && lagNanos < reportedLagNanos;
    if (!due && !refuted) {
      return NO_REPORT;
    }
    reportedNanos = nowNanos;
    reportedLagNanos = lagNanos;
    predicted = lagNanos > lastWaitNanos;
    return (int) Math.min(lagNanos / 1_000_000, Integer.MAX_VALUE);
  }
}
