package io.meridel.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLimitsTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"1, 512, 128", "8, 512, 128", "8, 1024, 512", "64, 2048, 512", "8, 4096, 3072"})
  void buffersFitBesideTheHeapAndTheJvm(int cores, long memoryMib, long heapMib) {
    MemoryLimits limits = new MemoryLimits(cores, memoryMib * MIB, heapMib * MIB);

    long bufferBytes =
        2 * limits.computeMaxCacheBytes()
            + limits.computeBacklogBytes()
            + 7 * limits.computeClientBufferBytes(MIB)
            + limits.computeIdleFrameBytes();

    assertThat(bufferBytes).isLessThan((memoryMib - heapMib - 192) * MIB);
  }

  @Test
  void buffersOfALargeHostFollowTheCores() {
    MemoryLimits limits = new MemoryLimits(8, 32 * 1024 * MIB, 8 * 1024 * MIB);

    assertThat(limits.computeMaxCacheBytes()).isGreaterThan(2048 * MIB);
    assertThat(limits.computeBacklogBytes()).isEqualTo(640 * MIB);
    assertThat(limits.computeClientBufferBytes(MIB)).isEqualTo(128 * MIB);
    assertThat(limits.computePoolCores()).isEqualTo(8);
  }

  @Test
  void largestMessagesFitWhenTheHeapTakesAllMemory() {
    MemoryLimits limits = new MemoryLimits(8, 512 * MIB, 512 * MIB);

    assertThat(limits.computeClientBufferBytes(8 * MIB)).isEqualTo(24 * MIB);
    assertThat(limits.computeBacklogBytes()).isGreaterThan(16 * MIB);
    assertThat(limits.computePoolCores()).isOne();
  }
}
