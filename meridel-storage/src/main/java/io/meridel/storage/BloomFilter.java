package io.meridel.storage;

import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import java.util.BitSet;

/**
 * A set of producers with false positives. Past a size limit, their rate rises instead of memory.
 */
final class BloomFilter {
  private static final int BITS_PER_ENTRY = 10;
  private static final int HASH_COUNT = 4;
  private static final int MAX_BITS = 1 << 25;

  private final int bitCount;
  private final BitSet bits;

  BloomFilter(long expectedCount) {
    bitCount = Math.clamp(expectedCount * BITS_PER_ENTRY, Long.SIZE, MAX_BITS);
    bits = new BitSet(bitCount);
  }

  void add(ProducerId producer) {
    long hash = Ids.mix(producer.high(), producer.low());
    for (int round = 0; round < HASH_COUNT; round++) {
      bits.set(computeBitIndex(hash, round));
    }
  }

  boolean mightContain(ProducerId producer) {
    long hash = Ids.mix(producer.high(), producer.low());
    for (int round = 0; round < HASH_COUNT; round++) {
      if (!bits.get(computeBitIndex(hash, round))) {
        return false;
      }
    }
    return true;
  }

  private int computeBitIndex(long hash, int round) {
    return Math.floorMod((int) hash + round * (int) (hash >>> 32), bitCount);
  }
}
