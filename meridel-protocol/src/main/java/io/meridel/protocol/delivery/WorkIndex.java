package io.meridel.protocol.delivery;

import java.util.ArrayDeque;
import java.util.function.ToDoubleFunction;

/**
 * Converts between the sequence numbers of a stream's undelivered messages and the cumulative work
 * of delivering them: their bytes, and a cost for each message and each batch. A message count
 * alone misjudges it by orders of magnitude when sizes or batching change.
 */
final class WorkIndex {
  private static final double WORK_PER_MESSAGE = 100;
  private static final double WORK_PER_BATCH = 8 << 10;

  /** The estimate for messages that arrived before a restart, or have not arrived. */
  private static final int DEFAULT_MESSAGE_WORK = 2048;

  private static final int MIN_POINT_SPACING = 256 << 10;

  /** The spacing grows with the indexed work, so the point count is logarithmic in it. */
  private static final int SPACING_DIVISOR = 1024;

  private record Point(double sequence, double work) {}

  /** The points between {@code first} and {@code last}. */
  private final ArrayDeque<Point> points = new ArrayDeque<>();

  private Point first;
  private Point last;

  /** Starts with a work of 0 at {@code sequence}. */
  WorkIndex(long sequence) {
    first = new Point(sequence, 0);
    last = first;
  }

  void addBatch(long firstSequence, long lastSequence, int length) {
    extendTo(firstSequence - 1, (firstSequence - 1 - last.sequence()) * DEFAULT_MESSAGE_WORK);
    extendTo(
        lastSequence,
        WORK_PER_BATCH + length + (lastSequence - firstSequence + 1) * WORK_PER_MESSAGE);
  }

  /** Drops the points that no lookup at or above {@code sequence} needs. */
  void trimTo(long sequence) {
    while (!points.isEmpty() && points.element().sequence() <= sequence) {
      first = points.remove();
    }
  }

  double computeWork(double sequence) {
    return sequence >= last.sequence()
        ? last.work() + (sequence - last.sequence()) * DEFAULT_MESSAGE_WORK
        : interpolate(sequence, Point::sequence, Point::work);
  }

  double computeSequence(double work) {
    return work >= last.work()
        ? last.sequence() + (work - last.work()) / DEFAULT_MESSAGE_WORK
        : interpolate(work, Point::work, Point::sequence);
  }

  private void extendTo(long sequence, double work) {
    if (sequence > last.sequence()) {
      Point previous = points.isEmpty() ? first : points.getLast();
      if (last.work() + work - previous.work()
          >= Math.max(MIN_POINT_SPACING, (last.work() - first.work()) / SPACING_DIVISOR)) {
        points.add(last);
      }
      last = new Point(sequence, last.work() + work);
    }
  }

  private double interpolate(
      double value, ToDoubleFunction<Point> input, ToDoubleFunction<Point> output) {
    Point low = first;
    Point high = last;
    for (Point point : points) {
      if (input.applyAsDouble(point) > value) {
        high = point;
        break;
      }
      low = point;
    }
    double offset = value - input.applyAsDouble(low);
    double fraction =
        offset <= 0 ? 0 : offset / (input.applyAsDouble(high) - input.applyAsDouble(low));
    return output.applyAsDouble(low)
        + fraction * (output.applyAsDouble(high) - output.applyAsDouble(low));
  }
}
