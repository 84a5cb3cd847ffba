package io.meridel.wire.peer;

import io.meridel.wire.Frontier;

/**
 * The literal positions that a server, a membership group or a view has in one stream.
 *
 * @param delivered the prefix that the sender has durably delivered
 * @param pendingCount the messages after {@code delivered} that are durable
 * @param grantedCount the messages after {@code delivered} that may be delivered
 * @param tracked whether every connected server must report its positions in the stream
 */
public record ProgressRow(
    long stream, long delivered, long pendingCount, long grantedCount, boolean tracked) {
  public ProgressRow {
    if ((delivered | pendingCount | grantedCount) < 0
        || Math.max(pendingCount, grantedCount) > Frontier.MAX_SEQUENCE - delivered) {
      throw new IllegalArgumentException(
          "delivered %d with pendingCount %d and grantedCount %d is outside 0..2^61"
              .formatted(delivered, pendingCount, grantedCount));
    }
  }

  /** Creates a row from three prefixes. One that is below {@code delivered} counts as equal. */
  public static ProgressRow of(
      long stream, long delivered, long available, long granted, boolean tracked) {
    return new ProgressRow(
        stream,
        delivered,
        Math.max(0, available - delivered),
        Math.max(0, granted - delivered),
        tracked);
  }

  /** Creates the row of a stream that a table does not list. */
  public static ProgressRow createEmpty(long stream) {
    return new ProgressRow(stream, 0, 0, 0, false);
  }

  public ProgressRow withStream(long id) {
    return new ProgressRow(id, delivered, pendingCount, grantedCount, tracked);
  }

  public boolean isEmpty() {
    return (delivered | pendingCount | grantedCount) == 0 && !tracked;
  }

  public long getAvailable() {
    return delivered + pendingCount;
  }

  public long getGranted() {
    return delivered + grantedCount;
  }
}
