package io.meridel.core.durable;

import io.meridel.core.journal.Journal;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.Timing;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides the <em>due index</em>, up to which the {@link SpillScanner} advances. It trails the head
 * so that most messages are acknowledged before the scan reaches them.
 *
 * <p>The trailing part is pinned. A full log has no space for it, and does not grow past it, so
 * there the due index is the head.
 */
final class ScanSchedule {
  /** The distance is an eighth of the budget, but stays within the page cache's reach. */
  private static final long MAX_DISTANCE_BYTES = 1L << 30;

  private static final int SAMPLES_PER_DISTANCE = 8;

  /** The journal's durable end when the log had the position {@code logPosition}. */
  private record Sample(long logPosition, long journalIndex, long takenAtMicros) {}

  private final Context context;
  private final Journal journal;
  private final LogSpace space;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long dueIndex;

  /** Taken when too many bytes were found pinned after {@code dueIndex}. */
  private @Nullable Sample excessSample;

  ScanSchedule(Context context, Journal journal, LogSpace space) {
    this.context = context;
    this.journal = journal;
    this.space = space;
  }

  long getDueIndex() {
    return dueIndex;
  }

  void advanceToHead() {
    dueIndex = journal.getDurableEnd();
  }

  /** Returns whether the log has grown enough for a new sample. */
  boolean takeSample() {
    long position = context.getLog().getAppendedPosition();
    long distanceBytes = getDistanceBytes();
    if (!samples.isEmpty()
        && position - samples.getLast().logPosition() < distanceBytes / SAMPLES_PER_DISTANCE) {
      return false;
    }
    samples.add(createSample());
    while (position - samples.getFirst().logPosition() > distanceBytes) {
      dueIndex = Math.max(dueIndex, samples.removeFirst().journalIndex());
    }
    return true;
  }

  /**
   * Moves the due index to the head if the log is full, or if twice the distance is pinned. The
   * samples measure appends, so they miss held batches, which are delivered long after that, and
   * the unused part of a segment from a larger budget.
   *
   * @param limitsTrimming whether the scan has reached the due index, and is the lowest pin
   * @param hasSessionPins whether the delay of {@link #findSessionDueIndex} applies in a full log
   */
  void limitPinnedBytes(boolean limitsTrimming, boolean hasSessionPins) {
    if (!limitsTrimming || !(space.isFull() || space.getBytesAfterPin() > 2 * getDistanceBytes())) {
      excessSample = null;
    } else if (space.isFull() && !hasSessionPins) {
      advanceToHead();
    } else if (excessSample == null) {
      excessSample = createSample();
    } else if (hasAged(excessSample)) {
      dueIndex = Math.max(dueIndex, excessSample.journalIndex());
      excessSample = null;
    }
  }

  /**
   * A pinned session is far behind, so its scan does not wait for acknowledgements. It waits only
   * for the record of an added filter, which follows that filter's start.
   */
  long findSessionDueIndex() {
    return samples.stream()
        .filter(this::hasAged)
        .mapToLong(Sample::journalIndex)
        .reduce(dueIndex, Math::max);
  }

  private boolean hasAged(Sample sample) {
    return context.getAge(sample.takenAtMicros()) >= Timing.REFRESH_INTERVAL_MICROS;
  }

  private Sample createSample() {
    return new Sample(
        context.getLog().getAppendedPosition(), journal.getDurableEnd(), context.getNow());
  }

  private long getDistanceBytes() {
    return Math.min(MAX_DISTANCE_BYTES, context.getLog().getBudgetBytes() / 8);
  }
}
