package io.meridel.loadgen.breakdown;

import java.util.Arrays;
import java.util.function.DoublePredicate;

/** Values by second, linear between them and constant outside them. Without any it is 0. */
final class TimeSeries {
  private double[] seconds = new double[16];
  private double[] values = new double[seconds.length];
  private int size;
  private long lastCount;

  /** Adds a value whose {@code second} is after all earlier ones. */
  void addValue(double second, double value) {
    if (size == seconds.length) {
      seconds = Arrays.copyOf(seconds, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    seconds[size] = second;
    values[size++] = value;
  }

  /** Adds the next reading of a counter. One that has fallen has not grown since the last. */
  void addCounter(double second, long count) {
    addValue(second, size == 0 ? 0 : values[size - 1] + Math.max(0, count - lastCount));
    lastCount = count;
  }

  double getValue(double second) {
    int index = countUpTo(second);
    if (index == 0 || index == size) {
      return values[Math.max(0, index - 1)];
    }
    double fraction = (second - seconds[index - 1]) / (seconds[index] - seconds[index - 1]);
    return values[index - 1] + fraction * (values[index] - values[index - 1]);
  }

  /** Returns the last value up to {@code second}, for one that stands still in an outage. */
  double getValueBefore(double second) {
    return values[Math.max(0, countUpTo(second) - 1)];
  }

  /** Returns the growth in each second of {@code phase}. */
  double computeRate(Phase phase) {
    return (getValue(phase.endSecond()) - getValue(phase.startSecond())) / phase.computeSeconds();
  }

  double findMaximum(Phase phase) {
    return Arrays.stream(values, countUpTo(phase.startSecond()), countUpTo(phase.endSecond()))
        .max()
        .orElse(0);
  }

  /** Returns the first second with a value after {@code start} that passes, or infinity. */
  double findSecond(double start, DoublePredicate test) {
    return Arrays.stream(seconds, countUpTo(start), size)
        .filter(test)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private int countUpTo(double second) {
    int index = Arrays.binarySearch(seconds, 0, size, second);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
