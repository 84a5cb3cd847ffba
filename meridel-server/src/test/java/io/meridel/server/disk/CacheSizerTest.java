package io.meridel.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.server.config.MemoryLimits;
import org.junit.jupiter.api.Test;

class CacheSizerTest {
  private static final long MIB = 1 << 20;

  private final CacheSizer sizer = new CacheSizer(new MemoryLimits(8, 32_768 * MIB, 8192 * MIB));
  private long appendedBytes;
  private long nowMicros;

  @Test
  void followsOneSecondOfTrafficWithinBounds() {
    assertThat(runTraffic(300 * MIB, 2)).isEqualTo(512 * MIB);
    assertThat(runTraffic(1000 * MIB, 1)).isEqualTo(1000 * MIB);
    assertThat(runTraffic(5000 * MIB, 1)).isEqualTo(2048 * MIB);
    assertThat(runTraffic(0, 5)).isGreaterThan(1800 * MIB);
    assertThat(runTraffic(0, 120)).isEqualTo(512 * MIB);
  }

  @Test
  void keepsMoreThanOneSecondOfBacklog() {
    long bulkBytesPerSecond = 2000 * MIB;

    long cacheBytes =
        sizer.computeCacheBytes(CacheSizer.weighBytes(0, bulkBytesPerSecond), 1_000_000);

    // Backlog counts half in the cache.
    assertThat(2 * cacheBytes).isGreaterThan(bulkBytesPerSecond);
  }

  @Test
  void staysWithinItsShareOfTheMemory() {
    MemoryLimits limits = new MemoryLimits(8, 8192 * MIB, 2048 * MIB);
    assertThat(new CacheSizer(limits).computeCacheBytes(5000 * MIB, 1_000_000))
        .isEqualTo(limits.computeMaxCacheBytes());
  }

  private long runTraffic(long bytesPerSecond, int seconds) {
    long cacheBytes = 0;
    for (int step = 0; step < 4 * seconds; step++) {
      appendedBytes += bytesPerSecond / 4;
      nowMicros += 250_000;
      cacheBytes = sizer.computeCacheBytes(appendedBytes, nowMicros);
    }
    return cacheBytes;
  }
}
