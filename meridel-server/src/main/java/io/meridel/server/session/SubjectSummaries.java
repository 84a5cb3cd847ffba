package io.meridel.server.session;

import io.meridel.protocol.Subscription;
import io.meridel.wire.message.SubjectLevels;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the subjects of each recently matched range, by which later readers skip
 * batches. Its keys are the levels of the subjects with their depths, so it also serves filters
 * with wildcards. Thread-safe.
 */
final class SubjectSummaries {
  private static final int BITS_PER_MESSAGE = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private record Key(long stream, long firstSequence, int count) {
    Key(Subscription.Messages range) {
      this(range.stream(), range.firstSequence(), range.count());
    }
  }

  /** The filter of one range. It must not change once it is added. */
  static final class Summary {
    private final long[] words;

    Summary(int messageCount) {
      words = new long[BITS_PER_MESSAGE * messageCount / Long.SIZE + 2];
    }

    void addSubject(SubjectLevels subject) {
      for (int depth = 0; depth < subject.getCount(); depth++) {
        long hash = subject.getHash(depth);
        words[selectWord(hash)] |= selectBits(hash);
      }
    }

    boolean mayMatch(SubjectLevels filter) {
      for (int depth = 0; depth < filter.getCount(); depth++) {
        long hash = filter.getHash(depth);
        if ((~words[selectWord(hash)] & selectBits(hash)) != 0
            && !filter.isWildcard(depth, '+')
            && !filter.isWildcard(depth, '#')) {
          return false;
        }
      }
      return true;
    }

    private int selectWord(long hash) {
      return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }

    /** All bits of a key are in one word. A shift takes the lowest 6 bits of its distance. */
    private static long selectBits(long hash) {
      return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }

    private int computeBytes() {
      return ENTRY_OVERHEAD_BYTES + words.length * Long.BYTES;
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
