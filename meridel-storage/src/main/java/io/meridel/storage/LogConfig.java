package io.meridel.storage;

/**
 * The settings of a {@link SegmentedLog}.
 *
 * @param clusterId the cluster that owns the data directory
 * @param serverName the server that owns the data directory
 * @param budgetBytes the initial limit on the size of all files
 * @param maxSegmentBytes the upper limit on the segment size, which is otherwise 1/128 of the
 *     budget and at least 1 MiB
 * @param cacheBytes the size of the cache of recently appended batches. Batches read from disk,
 *     their locations and journal records each have a cache of a quarter of this size, at most 32
 *     MiB.
 * @param checkpointRecordCount the number of records, or of changed producer marks, at which a
 *     checkpoint is due. It is also the number of cached producer marks.
 */
public record LogConfig(
    long clusterId,
    String serverName,
    long budgetBytes,
    int maxSegmentBytes,
    long cacheBytes,
    int checkpointRecordCount) {
  private static final int MIB = 1 << 20;
  private static final int BLOCK_BYTES = 4096;
  private static final int SEGMENTS_PER_BUDGET = 128;
  private static final int SEGMENT_BYTES_LIMIT = 256 * MIB;

  public LogConfig {
    if (budgetBytes < 1 || cacheBytes < 0 || checkpointRecordCount < 1) {
      throw new IllegalArgumentException(
          "budgetBytes %d and checkpointRecordCount %d must be positive, and cacheBytes %d at least 0"
              .formatted(budgetBytes, checkpointRecordCount, cacheBytes));
    }
    if (maxSegmentBytes < BLOCK_BYTES || maxSegmentBytes > SEGMENT_BYTES_LIMIT) {
      throw new IllegalArgumentException(
          "maxSegmentBytes " + maxSegmentBytes + " must be in 4 KiB..256 MiB");
    }
  }

  public static LogConfig createDefault(long clusterId, String serverName, long budgetBytes) {
    return new LogConfig(clusterId, serverName, budgetBytes, SEGMENT_BYTES_LIMIT, 64 * MIB, 65_536);
  }

  public LogConfig withCacheBytes(long bytes) {
    return new LogConfig(
        clusterId, serverName, budgetBytes, maxSegmentBytes, bytes, checkpointRecordCount);
  }

  /** Returns the size of the cache of batches read from disk, and of that of index blocks. */
  long computeReadCacheBytes() {
    return Math.min(cacheBytes / 4, 32 * MIB);
  }

  /** Returns the size of new segments under {@code budget}, in whole file system blocks. */
  int computeSegmentBytes(long budget) {
    return (int) Math.min(maxSegmentBytes, Math.max(MIB, budget / SEGMENTS_PER_BUDGET))
        & -BLOCK_BYTES;
  }

  /**
   * Returns that size, or the usual fraction of {@code budget} if {@code maxSegmentBytes} is less.
   */
  long computeNominalSegmentBytes(long budget) {
    return Math.max(
        computeSegmentBytes(budget), Math.min(budget / SEGMENTS_PER_BUDGET, SEGMENT_BYTES_LIMIT));
  }
}
