package io.meridel.wire;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * How a consumer group divides its messages. A message's key is one level of its subject, or empty
 * if the subject has fewer levels. Its partition is the CRC-32 of the key's UTF-8 bytes, modulo
 * {@code partitionCount}. Stored cursors depend on that function, so it never changes.
 *
 * @param keyLevel counted from 1: it is 2 for the key {@code 17} of {@code track/17/hold}
 */
public record Partitioning(int partitionCount, int keyLevel) {
  public static final int MAX_PARTITION_COUNT = 1024;
  public static final int MAX_KEY_LEVEL = 128;

  /** No subject filter starts with it. */
  private static final String TERM_PREFIX = "$partitions/";

  public Partitioning {
    if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "partition count " + partitionCount + " is outside 1.." + MAX_PARTITION_COUNT);
    }
    if (keyLevel < 1 || keyLevel > MAX_KEY_LEVEL) {
      throw new IllegalArgumentException(
          "key level " + keyLevel + " is outside 1.." + MAX_KEY_LEVEL);
    }
  }

  /** Returns the partitioning among a durable subscription's sorted filter terms, if it has one. */
  public static Optional<Partitioning> findInTerms(List<String> terms) {
    for (String term : terms) {
      if (isTerm(term)) {
        String[] parts = term.split("/", -1);
        return Optional.of(
            new Partitioning(Integer.parseInt(parts[1]), Integer.parseInt(parts[2])));
      }
    }
    return Optional.empty();
  }

  public static boolean isTerm(String term) {
    return term.startsWith(TERM_PREFIX);
  }

  /**
   * Returns the form in which a durable subscription stores this among its filters. So it is fixed
   * at the creation, and two subscriptions with different partitions never share a cursor.
   */
  public String formatTerm() {
    return TERM_PREFIX + partitionCount + "/" + keyLevel;
  }

  /** Returns {@code partitions} as a set, or throws if one of them does not exist. */
  public BitSet createSet(List<Integer> partitions) {
    BitSet set = new BitSet(partitionCount);
    for (int partition : partitions) {
      if (partition < 0 || partition >= partitionCount) {
        throw new IllegalArgumentException(
            "partition " + partition + " is outside 0.." + (partitionCount - 1));
      }
      set.set(partition);
    }
    return set;
  }

  @Override
  public String toString() {
    return partitionCount + " partitions by key level " + keyLevel;
  }
}
