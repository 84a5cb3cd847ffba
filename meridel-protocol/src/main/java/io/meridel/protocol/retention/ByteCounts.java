package io.meridel.protocol.retention;

import io.meridel.protocol.retention.KeepRule.Need;

/** The record bytes of a set of batches, by {@link Need}. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box each counter.
final class ByteCounts {
  private static final int NEED_COUNT = Need.values().length;

  private final long[] bytesByNeed = new long[NEED_COUNT];
  private long totalBytes;
  private long readableBytes;
  private long batchCount;

  long get(Need need) {
    return bytesByNeed[need.ordinal()];
  }

  long getBatchCount() {
    return batchCount;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the bytes that are delivered and above the history floor, whatever their need. */
  long getReadableBytes() {
    return readableBytes;
  }

  /** Returns the bytes that raising the history floor cannot free. */
  long getPinnedBytes() {
    return get(Need.HELD) + get(Need.SUBSCRIPTION) + get(Need.CUSTODY);
  }

  /** Returns the bytes that a compaction must copy at the current history floor. */
  long getRequiredBytes() {
    return getPinnedBytes() + get(Need.HISTORY);
  }

  /** Adds one batch, or removes one if {@code byteCount} is negative. */
  void add(Need need, boolean readable, long byteCount) {
    bytesByNeed[need.ordinal()] += byteCount;
    totalBytes += byteCount;
    batchCount += Long.signum(byteCount);
    readableBytes += readable ? byteCount : 0;
  }

  /** Adds {@code other}, or subtracts it if {@code sign} is -1. */
  void addAll(ByteCounts other, int sign) {
    for (int index = 0; index < NEED_COUNT; index++) {
      bytesByNeed[index] += sign * other.bytesByNeed[index];
    }
    totalBytes += sign * other.totalBytes;
    batchCount += sign * other.batchCount;
    readableBytes += sign * other.readableBytes;
  }
}
