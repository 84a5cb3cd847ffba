package io.meridel.protocol.retention;

import static io.meridel.protocol.runtime.Context.SECOND;

import java.util.ArrayDeque;

/**
 * The rate at which a level rises, over its last steps. Custody arrives in chunks at intervals that
 * range from milliseconds to minutes, so the window is an amount of growth and not a duration.
 */
final class FillTrend {
  private static final int MIN_STEP_COUNT = 4;
  private static final int MAX_STEP_COUNT = 96;

  /** A level that falls and rises again within this time, below its peak, has no trend. */
  private static final long PEAK_MEMORY_MICROS = 60 * SECOND;

  private record Sample(long level, long timeMicros) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private Sample peak = new Sample(0, 0);
  private Sample current = new Sample(0, 0);

  void reset() {
    samples.clear();
    peak = new Sample(0, 0);
  }

  /** A fall of more than {@code tolerance} ends the trend. */
  void update(long level, long step, long tolerance, long nowMicros) {
    Sample previous = current;
    current = new Sample(level, nowMicros);
    Sample last = samples.peekLast();
    if (last != null && level < last.level() - tolerance) {
      peak =
          new Sample(Math.max(Math.max(last.level(), previous.level()), getPeakLevel()), nowMicros);
      samples.clear();
    }
    // Time in which nothing grew does not belong to the trend that follows it.
    if (samples.size() == 1) {
      samples.add(new Sample(samples.remove().level(), previous.timeMicros()));
    } else if (samples.size() >= MIN_STEP_COUNT && isIdle()) {
      samples.clear();
    }
    if (samples.isEmpty() || level >= samples.getLast().level() + step) {
      samples.add(current);
    }
    while (samples.size() > MIN_STEP_COUNT
        && level - samples.element().level() > MAX_STEP_COUNT * step) {
      samples.remove();
    }
  }

  /** Returns the seconds until the level has risen by {@code distance}, or infinity. */
  double predictSeconds(long distance) {
    if (samples.size() < MIN_STEP_COUNT
        || current.level() <= Math.max(samples.element().level(), getPeakLevel() * 5 / 4)) {
      return Double.POSITIVE_INFINITY;
    }
    Sample first = samples.element();
    double seconds = (double) (current.timeMicros() - first.timeMicros()) / SECOND;
    return Math.max(0, distance) * seconds / (current.level() - first.level());
  }

  /**
   * Returns whether the rise may be the first period of a level that rises and falls: it is shorter
   * than such a period, and below {@code maxGrowth}.
   */
  boolean mayBeFirstPeriod(long maxGrowth) {
    Sample first = samples.peek();
    return first != null
        && current.timeMicros() - first.timeMicros() < PEAK_MEMORY_MICROS
        && current.level() - first.level() < maxGrowth;
  }

  /** Returns whether the last step is much older than any step took. */
  private boolean isIdle() {
    long maxStepMicros = 0;
    long lastMicros = samples.element().timeMicros();
    for (Sample sample : samples) {
      maxStepMicros = Math.max(maxStepMicros, sample.timeMicros() - lastMicros);
      lastMicros = sample.timeMicros();
    }
    return current.timeMicros() - lastMicros > Math.max(PEAK_MEMORY_MICROS / 12, 3 * maxStepMicros);
  }

  private long getPeakLevel() {
    return current.timeMicros() - peak.timeMicros() < PEAK_MEMORY_MICROS ? peak.level() : 0;
  }
}
