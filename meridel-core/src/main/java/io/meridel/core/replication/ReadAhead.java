package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.MILLISECOND;
import static io.meridel.core.runtime.Context.SECOND;

/**
 * Measures how far the transfer of a stream runs ahead of its delivery. The streams of one backlog
 * depend on each other, so the link goes first to the stream with the shortest lead.
 */
final class ReadAhead {
  /** A stream with this lead gets only the capacity that no other stream takes. */
  static final int LONG_LEAD_MILLIS = 2000;

  private static final long DURATION = 2 * SECOND;

  /** Gives a stream that has delivered nothing a finite lead. */
  private static final long MIN_RECENT_BYTES = 64 << 10;

  private long appendedBytes;
  private long deliveredBytes;

  /** The bytes that were delivered in about the last {@link #DURATION}. */
  private double recentBytes;

  private int leadMillis;

  void recordAppend(int length) {
    appendedBytes += length;
  }

  /** Takes the stream's held bytes, {@code elapsed} after the previous call. */
  void update(long heldBytes, long elapsed) {
    long total = Math.max(deliveredBytes, appendedBytes - heldBytes);
    recentBytes = recentBytes * Math.exp(-(double) elapsed / DURATION) + (total - deliveredBytes);
    deliveredBytes = total;
    leadMillis = (int) (heldBytes / (MIN_RECENT_BYTES + recentBytes) * DURATION / MILLISECOND);
  }

  int getLeadMillis() {
    return leadMillis;
  }
}
