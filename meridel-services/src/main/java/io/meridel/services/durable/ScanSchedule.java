package io.meridel.services.durable;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides the <em>due index</em>, up to which the {@link SpillScanner} advances. It trails the head
 * so that most messages are acknowledged before the scan reaches them.
 *
 * <p>The trailing part is pinned. It must cause no refusal, and a full log does not grow past it.
 * So the due index is the head whenever that part exceeds the space below the limit for sends.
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
  private long trailingIndex;
  private long scarceIndex;

  /** Taken when too many bytes were found pinned after {@code trailingIndex}. */
  private @Nullable Sample excessSample;

  ScanSchedule(Context context, Journal journal, LogSpace space) {
    this.context = context;
    this.journal = journal;
    this.space = space;
  }

  long getDueIndex() {
    return Math.max(trailingIndex, scarceIndex);
  }

  /**
   * Returns the due index without regard to scarce space. Spilling a later match frees nothing
   * while its batch is in custody, so only a full log does that.
   */
  long getTrailingIndex() {
    return trailingIndex;
  }

  void advanceToHead() {
    trailingIndex = journal.getDurableEnd();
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
      trailingIndex = Math.max(trailingIndex, samples.removeFirst().journalIndex());
    }
    return true;
  }

  /**
   * Moves the due index to the head if space is scarce, or if twice the distance is pinned. The
   * samples measure appends, so they miss held batches, which are delivered long after that, and
   * the unused part of a segment from a larger budget.
   *
   * @param limitsTrimming whether the scan has reached the trailing index, and is the lowest pin
   * @param hasSessionPins whether the delay of {@link #findSessionDueIndex} applies then too
   */
  void limitPinnedBytes(boolean limitsTrimming, boolean hasSessionPins) {
    boolean scarce = space.isFull() || space.getBytesAfterPin() > space.getPinnableBytes();
    boolean excessive = space.getBytesAfterPin() > 2 * getDistanceBytes();
    if (limitsTrimming && scarce && !hasSessionPins) {
      scarceIndex = journal.getDurableEnd();
    }
    if (!limitsTrimming || !(excessive || (scarce && hasSessionPins))) {
      excessSample = null;
    } else if (excessSample == null) {
      excessSample = createSample();
    } else if (hasAged(excessSample)) {
      scarceIndex = Math.max(scarceIndex, excessSample.journalIndex());
      trailingIndex =
          excessive ? Math.max(trailingIndex, excessSample.journalIndex()) : trailingIndex;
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
        .reduce(getDueIndex(), Math::max);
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
