package io.meridel.loadgen.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Incompressible bodies at the speed of a copy: a fixed random block, XORed with a fresh 64-bit
 * mask for each use. Equal runs of bytes, which LZ compressors need, then occur only by chance.
 */
final class RandomBodies implements PayloadBodies {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** Small enough for the L1 cache. */
  private static final int BLOCK_LONG_COUNT = 1024;

  private final long[] block;

  RandomBodies(long seed) {
    block = new SplittableRandom(seed).longs(BLOCK_LONG_COUNT).toArray();
  }

  @Override
  public int writeBody(byte[] target, int offset, int end, RandomGenerator random) {
    for (int start = offset; start < end; start += BLOCK_LONG_COUNT * Long.BYTES) {
      long mask = random.nextLong();
      int longCount = Math.min(BLOCK_LONG_COUNT, Math.ceilDiv(end - start, Long.BYTES));
      for (int index = 0; index < longCount; index++) {
        LONGS.set(target, start + index * Long.BYTES, block[index] ^ mask);
      }
    }
    return Math.max(offset, end);
  }
}
