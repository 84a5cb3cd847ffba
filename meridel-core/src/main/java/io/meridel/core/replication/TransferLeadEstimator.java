package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

import java.util.ArrayDeque;

/**
 * Measures how far the transfer of a stream runs ahead of the horizon, which is the timestamp that
 * the slowest backlog stream has reached. The streams of one backlog depend on each other, so the
 * link goes first to the stream with the shortest lead.
 */
final class TransferLeadEstimator {
  /** A stream with this lead gets only the capacity that no other stream takes. */
  static final int LONG_LEAD_MILLIS = 2000;

  private static final long DURATION = 2 * SECOND;

  /** Gives a stream that begins after the horizon a finite lead. */
  private static final long MIN_RECENT_BYTES = 64 << 10;

  /** The marks' spacing grows with the lead, so their count is logarithmic in it. */
  private static final int SPACING_DIVISOR = 64;

  /** A batch's timestamp, and the bytes appended before it. */
  private record Mark(long timestampMillis, long offset) {}

  /** Batches after the horizon. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();

  private long timestampMillis;
  private long appendedBytes;
  private long passedBytes;

  /** The bytes that the horizon passed in about the last {@link #DURATION}. */
  private double recentBytes;

  private double recentAppendedBytes;
  private int leadMillis;

  void recordAppend(int length, long batchTimestampMillis) {
    timestampMillis = batchTimestampMillis;
    if (marks.isEmpty()
        || appendedBytes - marks.getLast().offset()
            > (appendedBytes - passedBytes) / SPACING_DIVISOR) {
      marks.add(new Mark(timestampMillis, appendedBytes));
    }
    appendedBytes += length;
    recentAppendedBytes += length;
  }

  /**
   * Takes the horizon, {@code elapsed} after the previous call. Only {@code heldBytes} can be ahead
   * of it, so a sequencer's wrong clock cannot delay a stream that delivery waits for.
   */
  void update(long horizonMillis, long heldBytes, long elapsed) {
    while (!marks.isEmpty()
        && (marks.element().timestampMillis() <= horizonMillis
            || marks.element().offset() < appendedBytes - heldBytes)) {
      marks.remove();
    }
    long offset = marks.isEmpty() ? appendedBytes : marks.element().offset();
    recentBytes = recentBytes * Math.exp(-(double) elapsed / DURATION) + (offset - passedBytes);
    recentAppendedBytes *= Math.exp(-(double) elapsed / SECOND);
    passedBytes = offset;
    leadMillis =
        (int)
            ((appendedBytes - offset) / (MIN_RECENT_BYTES + recentBytes) * DURATION / MILLISECOND);
  }

  /** Returns the timestamp of the last appended batch. */
  long getTimestampMillis() {
    return timestampMillis;
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  /** Returns the bytes that were appended in about the last second. */
  double getRecentAppendedBytes() {
    return recentAppendedBytes;
  }

  boolean hasShortLead() {
    return leadMillis < LONG_LEAD_MILLIS / 2;
  }

  int getLeadMillis() {
    return leadMillis;
  }
}
