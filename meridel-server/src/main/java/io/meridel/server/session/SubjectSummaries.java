package io.meridel.server.session;

import io.meridel.core.Subscription;
import io.meridel.wire.Ids;
import io.meridel.wire.message.SubjectFilter;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the subjects of each recently matched range, by which later readers skip
 * batches. Its keys are the levels of the subjects with their depths, so it also serves filters
 * with wildcards. Thread-safe.
 */
final class SubjectSummaries {
  private static final int BITS_PER_MESSAGE = 32;
  private static final int HASH_COUNT = 3;
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private record Key(long stream, long firstSequence, int count) {
    Key(Subscription.Messages range) {
      this(range.stream(), range.firstSequence(), range.count());
    }
  }

  /** The filter of one range. It must not change once it is added. */
  static final class Summary {
    private final BitSet bits;

    Summary(int messageCount) {
      bits = new BitSet(BITS_PER_MESSAGE * messageCount + 128);
    }

    void addSubject(String subject) {
      visitBits(
          subject,
          bit -> {
            bits.set(bit);
            return true;
          });
    }

    boolean mayMatch(SubjectFilter filter) {
      return visitBits(filter.toString(), bits::get);
    }

    /** Visits the bits of each level that is no wildcard, until {@code visitor} returns false. */
    private boolean visitBits(String levels, IntPredicate visitor) {
      for (int start = 0, depth = 0; start <= levels.length(); depth++) {
        int end = start;
        long hash = 0;
        for (; end < levels.length() && levels.charAt(end) != '/'; end++) {
          hash = 1_000_003 * hash + levels.charAt(end);
        }
        boolean wildcard = end == start + 1 && (hash == '+' || hash == '#');
        for (int count = 0; count < HASH_COUNT && !wildcard; count++) {
          hash = Ids.mix(hash, depth);
          if (!visitor.test((int) Math.unsignedMultiplyHigh(hash, bits.size()))) {
            return false;
          }
        }
        start = end + 1;
      }
      return true;
    }

    private int computeBytes() {
      return ENTRY_OVERHEAD_BYTES + bits.size() / Byte.SIZE;
    }
  }

  private final long maxBytes;
  private final LinkedHashMap<Key, Summary> summaries = new LinkedHashMap<>();
  private long usedBytes;

  SubjectSummaries(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable Summary findSummary(Subscription.Messages range) {
    return summaries.get(new Key(range));
  }

  synchronized void addSummary(Subscription.Messages range, Summary summary) {
    if (summaries.putIfAbsent(new Key(range), summary) == null) {
      usedBytes += summary.computeBytes();
    }
    while (usedBytes > maxBytes) {
      usedBytes -= summaries.pollFirstEntry().getValue().computeBytes();
    }
  }
}
