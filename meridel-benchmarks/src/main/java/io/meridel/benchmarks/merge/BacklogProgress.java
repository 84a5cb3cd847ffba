package io.meridel.benchmarks.merge;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The backlog that the worst subscriber still lacked, at the heal and {@link #SAMPLES_PER_SECOND}
 * times a second after it, until it lacked none.
 */
record BacklogProgress(List<Long> remainingCounts) {
  static final int SAMPLES_PER_SECOND = 10;

  private static final double FULL_SPEED_FRACTION = 0.8;

  double computeSeconds() {
    return (remainingCounts.size() - 1.0) / SAMPLES_PER_SECOND;
  }

  long getRemainingCount(int sampleIndex) {
    return remainingCounts.get(Math.clamp(sampleIndex, 0, remainingCounts.size() - 1));
  }

  /** Returns the messages delivered in each second. */
  List<Long> listRates() {
    return IntStream.range(0, (int) Math.ceil(computeSeconds()))
        .mapToObj(second -> countDelivered(second * SAMPLES_PER_SECOND, SAMPLES_PER_SECOND))
        .toList();
  }

  long computeMedianRate() {
    List<Long> sorted = listRates().stream().sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2);
  }

  /** Returns the start of the first half second with 80% of the median second's rate. */
  double computeRampSeconds() {
    double threshold = FULL_SPEED_FRACTION * computeMedianRate() / 2;
    int index = 0;
    while (index < remainingCounts.size()
        && countDelivered(index, SAMPLES_PER_SECOND / 2) < threshold) {
      index++;
    }
    return (double) index / SAMPLES_PER_SECOND;
  }

  private long countDelivered(int firstIndex, int sampleCount) {
    return getRemainingCount(firstIndex) - getRemainingCount(firstIndex + sampleCount);
  }
}
