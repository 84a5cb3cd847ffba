package io.meridel.core.admission;

import static io.meridel.core.runtime.Context.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;

/** Measures the bytes that a server admits: in all, and for its typical producer. */
final class ProducerRates {
  private final Map<FairQueue.Flow, long[]> bytesByProducer = new LinkedHashMap<>();
  private long intervalMicros;
  private long stepBytes;
  private double totalRate;
  private double producerRate;

  void addBytes(FairQueue.Flow producer, int byteCount) {
    bytesByProducer.computeIfAbsent(producer, _ -> new long[1])[0] += byteCount;
    stepBytes += byteCount;
  }

  /** Returns the bytes a second of all producers, averaged over about the target delay. */
  double getTotalRate() {
    return totalRate;
  }

  /** Returns the mean rate of the producers in the last seconds, weighted by their bytes. */
  double getProducerRate() {
    return producerRate;
  }

  void advanceTime(long elapsedMicros) {
    totalRate =
        (totalRate * RateController.TARGET_DELAY_MICROS + (double) stepBytes * SECOND)
            / (double) (RateController.TARGET_DELAY_MICROS + elapsedMicros);
    stepBytes = 0;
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
      intervalMicros = 0;
    }
  }
}
