package io.meridel.protocol.stream;

import io.meridel.storage.StreamRange;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.ProducerId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts delivered and stable application messages, without duplicates and control records. */
public final class MessageCounts {
  /**
   * Further uncounted messages extend the last range, as if they had come earlier. The stable count
   * is then too low until the stable prefix has passed them.
   */
  private static final int MAX_RANGES_PER_STREAM = 16;

  private final Map<Long, ArrayDeque<StreamRange>> uncountedByStream = new TreeMap<>();

  /** The numbers below each producer's mark that were lost, and so never delivered. */
  private final Map<ProducerId, List<ControlRecord.LostProducerRange>> gapsByProducer =
      new TreeMap<>();

  private long appendedCount;
  private long deliveredCount;
  private long stableCount;

  public long getAppendedCount() {
    return appendedCount;
  }

  public long getDeliveredCount() {
    return deliveredCount;
  }

  public long getStableCount() {
    return stableCount;
  }

  /** Notes a logged run that starts with {@code uncounted} duplicates or control records. */
  public void addRun(long stream, long firstSequence, int count, int uncounted) {
    appendedCount += count - uncounted;
    if (uncounted > 0) {
      addUncounted(new StreamRange(stream, firstSequence, firstSequence + uncounted - 1));
    }
  }

  /** Notes that the delivery records up to an earlier {@link #getAppendedCount} are durable. */
  public void setDeliveredCount(long count) {
    deliveredCount = count;
  }

  /**
   * Notes that the stable prefix of {@code stream} grew from {@code previous} to {@code stable}.
   */
  public void addStable(long stream, long previous, long stable) {
    stableCount += stable - previous;
    ArrayDeque<StreamRange> ranges = uncountedByStream.get(stream);
    if (ranges == null) {
      return;
    }
    while (!ranges.isEmpty() && ranges.element().firstSequence() <= stable) {
      StreamRange range = ranges.remove();
      stableCount -= Math.min(stable, range.lastSequence()) - range.firstSequence() + 1;
      if (range.lastSequence() > stable) {
        ranges.addFirst(new StreamRange(stream, stable + 1, range.lastSequence()));
      }
    }
    if (ranges.isEmpty()) {
      uncountedByStream.remove(stream);
    }
  }

  /** Notes a range that an adopted baseline delivers. {@link #addAdopted} counts its messages. */
  public void skipRange(StreamRange range) {
    addUncounted(range);
  }

  /**
   * Notes that the mark of {@code producer} passes over the numbers {@code first..last}, if any.
   */
  public void addGap(ProducerId producer, long first, long last) {
    if (first <= last && !producer.isControl()) {
      gapsByProducer
          .computeIfAbsent(producer, _ -> new ArrayList<>())
          .add(new ControlRecord.LostProducerRange(producer, first, last));
    }
  }

  /**
   * Counts the stable messages by which an adopted baseline raises a mark from {@code previous} to
   * {@code mark}.
   */
  public void addAdopted(ProducerId producer, long previous, long mark) {
    long count = mark - previous;
    for (ControlRecord.LostProducerRange gap : gapsByProducer.getOrDefault(producer, List.of())) {
      count -= gap.firstSequence() > previous ? gap.lastSequence() - gap.firstSequence() + 1 : 0;
    }
    appendedCount += count;
    deliveredCount += count;
    stableCount += count;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        appendedCount,
        stableCount,
        uncountedByStream.values().stream().flatMap(ArrayDeque::stream).toList(),
        gapsByProducer.values().stream().flatMap(List::stream).toList());
  }

  public void restore(Snapshot snapshot) {
    appendedCount = snapshot.appendedCount();
    stableCount = snapshot.stableCount();
    snapshot.uncounted().forEach(this::addUncounted);
    snapshot.gaps().forEach(gap -> addGap(gap.producer(), gap.firstSequence(), gap.lastSequence()));
  }

  private void addUncounted(StreamRange range) {
    ArrayDeque<StreamRange> ranges =
        uncountedByStream.computeIfAbsent(range.stream(), stream -> new ArrayDeque<>());
    StreamRange last = ranges.peekLast();
    if (last == null
        || (last.lastSequence() + 1 < range.firstSequence()
            && ranges.size() < MAX_RANGES_PER_STREAM)) {
      ranges.add(range);
      return;
    }
    long addedCount = range.lastSequence() - range.firstSequence() + 1;
    ranges.removeLast();
    ranges.add(
        new StreamRange(range.stream(), last.firstSequence(), last.lastSequence() + addedCount));
  }

  /**
   * The counts in a checkpoint, with the unstable ranges that are not counted and the producers'
   * gaps.
   */
  public record Snapshot(
      long appendedCount,
      long stableCount,
      List<StreamRange> uncounted,
      List<ControlRecord.LostProducerRange> gaps) {}
}
