package io.meridel.core.stream;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts delivered and stable application messages, without duplicates and control records. */
public final class MessageCounts {
  private final Map<Long, ArrayDeque<StreamRange>> uncountedByStream = new TreeMap<>();
  private long loggedCount;
  private long deliveredCount;
  private long stableCount;

  public long getLoggedCount() {
    return loggedCount;
  }

  public long getDeliveredCount() {
    return deliveredCount;
  }

  public long getStableCount() {
    return stableCount;
  }

  /** Notes a logged run that starts with {@code uncounted} duplicates or control records. */
  public void addRun(long stream, long firstSequence, int count, int uncounted) {
    loggedCount += count - uncounted;
    if (uncounted > 0) {
      addUncounted(new StreamRange(stream, firstSequence, firstSequence + uncounted - 1));
    }
  }

  /** Notes that the delivery records up to an earlier {@link #getLoggedCount} are durable. */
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

  /** Counts stable messages of an adopted baseline. */
  public void addAdopted(long count) {
    loggedCount += count;
    deliveredCount += count;
    stableCount += count;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        loggedCount,
        stableCount,
        uncountedByStream.values().stream().flatMap(ArrayDeque::stream).toList());
  }

  public void restore(Snapshot snapshot) {
    loggedCount = snapshot.loggedCount();
    stableCount = snapshot.stableCount();
    snapshot.uncounted().forEach(this::addUncounted);
  }

  private void addUncounted(StreamRange range) {
    ArrayDeque<StreamRange> ranges =
        uncountedByStream.computeIfAbsent(range.stream(), stream -> new ArrayDeque<>());
    boolean adjacent =
        !ranges.isEmpty() && ranges.getLast().lastSequence() + 1 == range.firstSequence();
    long firstSequence = adjacent ? ranges.removeLast().firstSequence() : range.firstSequence();
    ranges.add(new StreamRange(range.stream(), firstSequence, range.lastSequence()));
  }

  /** The counts in a checkpoint, with the unstable ranges that are not counted. */
  public record Snapshot(long loggedCount, long stableCount, List<StreamRange> uncounted) {}
}
