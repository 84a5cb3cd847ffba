package io.meridel.protocol.admission;

import static io.meridel.protocol.runtime.Context.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;

/** Measures the bytes that a server admits: in all, and for its typical producer. */
final class ProducerRates {
  private static final int MIN_EXCESS_BYTES_PER_SECOND = 512 << 10;

  private final Map<FairQueue.Flow, long[]> bytesByProducer = new LinkedHashMap<>();
  private long intervalMicros;
  private long maxRecentBytes;
  private long stepBytes;
  private long refusedStepBytes;
  private double totalRate;
  private double refusedRate;
  private double producerRate;
  private double waitingShare;
  private double unthrottledRate;
  private boolean viewOverloaded;

  void addBytes(FairQueue.Flow producer, int byteCount) {
    long[] recentBytes = bytesByProducer.computeIfAbsent(producer, _ -> new long[1]);
    recentBytes[0] += byteCount;
    maxRecentBytes = Math.max(maxRecentBytes, recentBytes[0]);
    stepBytes += byteCount;
  }

  /** Counts admitted bytes that were then refused, for the status only. */
  void addRefusedBytes(int byteCount) {
    refusedStepBytes += byteCount;
  }

  /** Returns the part of {@link #getTotalRate} that was not refused. */
  double getAcceptedRate() {
    return Math.max(0, totalRate - refusedRate);
  }

  /** Returns the bytes a second of all producers, averaged over most of a feedback delay. */
  double getTotalRate() {
    return totalRate;
  }

  /** Returns the mean rate of the producers in the last seconds, weighted by their bytes. */
  double getProducerRate() {
    return producerRate;
  }

  /** Returns what {@code producer} was admitted in the current interval, of up to a second. */
  long getRecentBytes(FairQueue.Flow producer) {
    long[] byteCount = bytesByProducer.get(producer);
    return byteCount == null ? 0 : byteCount[0];
  }

  /** Returns the highest {@link #getRecentBytes} of any producer. */
  long getMaxRecentBytes() {
    return maxRecentBytes;
  }

  /**
   * Returns whether producers keep waiting or the view is overloaded, at a rate well above the last
   * one that flowed without either.
   */
  boolean hasExcessLoad() {
    return (waitingShare > 0.5 || viewOverloaded)
        && totalRate > 1.25 * unthrottledRate + MIN_EXCESS_BYTES_PER_SECOND;
  }

  /** A rate that flows only because other servers yield must not count as the earlier load. */
  void setViewOverloaded(boolean overloaded) {
    viewOverloaded = overloaded;
  }

  private static double computeAverage(
      double average, double sample, long elapsedMicros, long timeConstantMicros) {
    return average
        + (sample - average)
            * (double) elapsedMicros
            / (double) (timeConstantMicros + elapsedMicros);
  }

  private static double computeRate(
      double rate, long byteCount, long elapsedMicros, long feedbackMicros) {
    return computeAverage(
        rate,
        (double) byteCount * SECOND / (double) Math.max(1, elapsedMicros),
        elapsedMicros,
        2 * feedbackMicros / 3);
  }

  void advanceTime(long elapsedMicros, long feedbackMicros, boolean hasWaitingProducer) {
    totalRate = computeRate(totalRate, stepBytes, elapsedMicros, feedbackMicros);
    refusedRate = computeRate(refusedRate, refusedStepBytes, elapsedMicros, feedbackMicros);
    waitingShare = computeAverage(waitingShare, hasWaitingProducer ? 1 : 0, elapsedMicros, SECOND);
    if (!hasWaitingProducer && waitingShare < 0.5 && !viewOverloaded) {
      unthrottledRate = computeAverage(unthrottledRate, totalRate, elapsedMicros, 3 * SECOND);
    }
    stepBytes = 0;
    refusedStepBytes = 0;
    intervalMicros += elapsedMicros;
    if (intervalMicros >= SECOND) {
      double sum = 0;
      double squareSum = 0;
      for (long[] byteCount : bytesByProducer.values()) {
        sum += (double) byteCount[0];
        squareSum += Math.pow((double) byteCount[0], 2);
      }
      double rate = squareSum / Math.max(1, sum) * SECOND / (double) intervalMicros;
      // It falls slowly, or a server that has just yielded would count as light and take it back.
      producerRate = Math.max(rate, (2 * producerRate + rate) / 3);
      bytesByProducer.clear();
      maxRecentBytes = 0;
      intervalMicros = 0;
    }
  }
}
