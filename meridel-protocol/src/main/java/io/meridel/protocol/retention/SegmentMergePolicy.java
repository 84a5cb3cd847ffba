package io.meridel.protocol.retention;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects small compacted segments for a merge, so that their number follows their bytes and not
 * the traffic that has passed through the log.
 *
 * <p>The inputs are neighbours in the journal, so the ranges of the result overlap no further
 * segment. The result is at least {@link #MIN_GROWTH_FACTOR} times as large as each input, so a
 * batch is copied a logarithmic number of times.
 */
final class SegmentMergePolicy {
  private static final int MIN_GROWTH_FACTOR = 3;
  private static final int MAX_INPUT_COUNT = 64;

  /** The protocol's thread visits each batch of a merge, in two cycles. */
  private static final int MAX_BATCH_COUNT = 16_384;

  private static final int MAX_SEARCHES_PER_CALL = 16;

  private final NavigableSet<SegmentUsage> segmentsInOrder;

  /** The segments that have become eligible since a search around them. */
  private final SequencedSet<SegmentUsage> unexamined = new LinkedHashSet<>();

  SegmentMergePolicy(NavigableSet<SegmentUsage> segmentsInOrder) {
    this.segmentsInOrder = segmentsInOrder;
  }

  void markChanged(SegmentUsage segment) {
    if (segment.compacted) {
      unexamined.add(segment);
    }
  }

  void remove(SegmentUsage segment) {
    unexamined.remove(segment);
  }

  /** Returns the inputs of a merge of at most {@code maxBytes} in journal order, or none. */
  List<SegmentUsage> findInputs(long maxBytes) {
    for (int count = 0; count < MAX_SEARCHES_PER_CALL && !unexamined.isEmpty(); count++) {
      List<SegmentUsage> inputs = findInputsAround(unexamined.getFirst(), maxBytes);
      if (!inputs.isEmpty()) {
        return inputs;
      }
      unexamined.removeFirst();
    }
    return List.of();
  }

  /** Extends a window by its smaller neighbour, and returns the largest one that is balanced. */
  private List<SegmentUsage> findInputsAround(SegmentUsage start, long maxBytes) {
    Deque<SegmentUsage> window = new ArrayDeque<>();
    List<SegmentUsage> inputs = List.of();
    long totalBytes = 0;
    long largestBytes = 0;
    long batchCount = 0;
    SegmentUsage next = filterEligible(start);
    boolean extendsStart = false;
    while (next != null && window.size() < MAX_INPUT_COUNT) {
      totalBytes += next.sizeBytes;
      largestBytes = Math.max(largestBytes, next.sizeBytes);
      batchCount += next.batches.getBatchCount();
      if (totalBytes > maxBytes || batchCount > MAX_BATCH_COUNT) {
        break;
      }
      if (extendsStart) {
        window.addFirst(next);
      } else {
        window.addLast(next);
      }
      if (totalBytes >= MIN_GROWTH_FACTOR * largestBytes) {
        inputs = List.copyOf(window);
      }
      SegmentUsage before = filterEligible(segmentsInOrder.lower(window.getFirst()));
      SegmentUsage after = filterEligible(segmentsInOrder.higher(window.getLast()));
      extendsStart = before != null && (after == null || before.sizeBytes <= after.sizeBytes);
      next = extendsStart ? before : after;
    }
    return inputs;
  }

  private static @Nullable SegmentUsage filterEligible(@Nullable SegmentUsage segment) {
    return segment != null && segment.compacted && !segment.compacting && !segment.blocked
        ? segment
        : null;
  }
}
