package io.meridel.server.disk;

import io.meridel.server.config.MemoryLimits;

/**
 * Sizes the cache of recent batches to one second of traffic, within bounds. A subscriber that a
 * burst puts behind the cache needs reads, whose CPU time keeps it behind (journal/bulk-live.md).
 */
public final class CacheSizer {
  private static final long SMALL_SERVER_BYTES_PER_CORE = 32L << 20;
  private static final long BYTES_PER_CORE = 96L << 20;
  private static final long MAX_INITIAL_BYTES = 512L << 20;
  private static final int MAX_GROWTH_FACTOR = 4;
  private static final long SAMPLE_INTERVAL_MICROS = 250_000;

  /** Halves the size in about 45 s. Growing again costs a page fault for each 4 KiB. */
  private static final double DECAY_PER_SAMPLE = 0.996;

  /**
   * Backlog counts half in the cache, so this keeps 1.2 s of it. It is fetched about 1 s before its
   * delivery, and subscribers read it after that (journal/subscribers-in-a-merge.md).
   */
  private static final double BULK_WEIGHT = 0.6;

  private final long minBytes;
  private final long maxBytes;
  private long cacheBytes;
  private long sampledMicros;
  private long sampledBytes;

  public CacheSizer(MemoryLimits limits) {
    boolean small = limits.cores() <= 2;
    long bytes =
        small
            ? limits.cores() * SMALL_SERVER_BYTES_PER_CORE
            : Math.min(
                limits.cores() * BYTES_PER_CORE,
                Math.min(MAX_INITIAL_BYTES, limits.maxHeapBytes() / 4));
    minBytes = Math.min(bytes, limits.computeMaxCacheBytes());
    maxBytes =
        small ? minBytes : Math.min(MAX_GROWTH_FACTOR * bytes, limits.computeMaxCacheBytes());
    cacheBytes = minBytes;
  }

  public long getMinBytes() {
    return minBytes;
  }

  /** Returns the weight of appended bytes for {@link #computeCacheBytes}. */
  public static long weighBytes(long mainBytes, long bulkBytes) {
    return mainBytes + (long) (BULK_WEIGHT * bulkBytes);
  }

  /** Takes the total weight of the appended bytes, and returns the size of the cache. */
  public long computeCacheBytes(long appendedBytes, long nowMicros) {
    long elapsedMicros = nowMicros - sampledMicros;
    if (elapsedMicros >= SAMPLE_INTERVAL_MICROS) {
      long bytesPerSecond = (appendedBytes - sampledBytes) * 1_000_000 / elapsedMicros;
      cacheBytes =
          Math.clamp(
              Math.max(bytesPerSecond, (long) (cacheBytes * DECAY_PER_SAMPLE)), minBytes, maxBytes);
      sampledMicros = nowMicros;
      sampledBytes = appendedBytes;
    }
    return cacheBytes;
  }
}
