package io.meridel.protocol.subscription;

import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps subject filters to values. The cost of a match depends on the subject's levels and on the
 * matching filters, not on the number of filters. It allocates nothing. Not thread-safe.
 */
public final class FilterTrie<T> {
  /** A parsed level, and its node in a trie. */
  private static final int LEVEL_BYTES = 256;

  private static final int CHARACTER_BYTES = 4;

  private static final int COUNTER_COUNT = 2048;

  private final Level<T> root = new Level<>(new byte[0], 0);

  /**
   * Counts the filters by the hash of their last literal level. A subject none of whose levels has
   * a count needs no search, unless a filter has no literal.
   */
  private final int[] countsByLastLiteral = new int[COUNTER_COUNT];

  private int literalFreeCount;

  /** A node. Its literal children are in a hash table whose chains run through {@code next}. */
  private static final class Level<T> {
    final byte[] name;
    final long hash;
    @Nullable Level<T> next;
    @Nullable Level<T>[] buckets = createBuckets(1);
    int childCount;
    @Nullable Level<T> plusChild;

    /** The values of the filters that end here, and of those that continue with '#'. */
    @Nullable Set<T> values;

    @Nullable Set<T> remainderValues;

    Level(byte[] name, long hash) {
      this.name = name;
      this.hash = hash;
    }

    @Nullable Level<T> findChild(SubjectLevels levels, int depth) {
      long childHash = levels.getHash(depth);
      Level<T> child = buckets[(int) childHash & (buckets.length - 1)];
      while (child != null && !(child.hash == childHash && levels.isLevel(depth, child.name))) {
        child = child.next;
      }
      return child;
    }

    void addChild(Level<T> child) {
      // Most subjects miss, and a sparse table answers that from an empty bucket.
      if (4 * ++childCount > buckets.length) {
        resizeBuckets(4 * Integer.highestOneBit(2 * childCount - 1));
      }
      linkChild(child);
    }

    void removeChild(Level<T> child) {
      int index = (int) child.hash & (buckets.length - 1);
      Level<T> chain = buckets[index];
      buckets[index] = null;
      relinkChain(chain, child);
      if (16 * --childCount < buckets.length) {
        resizeBuckets(Math.max(1, buckets.length / 2));
      }
    }

    boolean isEmpty() {
      return childCount == 0 && plusChild == null && values == null && remainderValues == null;
    }

    private void resizeBuckets(int bucketCount) {
      @Nullable Level<T>[] chains = buckets;
      buckets = createBuckets(bucketCount);
      for (Level<T> chain : chains) {
        relinkChain(chain, null);
      }
    }

    private void relinkChain(@Nullable Level<T> chain, @Nullable Level<T> omitted) {
      for (Level<T> child = chain, following; child != null; child = following) {
        following = child.next;
        if (!child.equals(omitted)) {
          linkChild(child);
        }
      }
    }

    private void linkChild(Level<T> child) {
      int index = (int) child.hash & (buckets.length - 1);
      child.next = buckets[index];
      buckets[index] = child;
    }

    @SuppressWarnings("unchecked")
    private static <T> @Nullable Level<T>[] createBuckets(int count) {
      return (Level<T>[]) new Level<?>[count];
    }
  }

  /** Estimates the heap that a subscription keeps for {@code filter}. */
  public static long estimateBytes(String filter) {
    return LEVEL_BYTES * countLevels(filter) + (long) CHARACTER_BYTES * filter.length();
  }

  public static long countLevels(String filter) {
    return 1 + filter.chars().filter(next -> next == '/').count();
  }

  public void add(SubjectFilter filter, T value) {
    SubjectLevels levels = new SubjectLevels().parse(filter);
    update(root, levels, 0, values -> countFilter(levels, values.add(value) ? 1 : 0));
  }

  public void remove(SubjectFilter filter, T value) {
    SubjectLevels levels = new SubjectLevels().parse(filter);
    update(root, levels, 0, values -> countFilter(levels, values.remove(value) ? -1 : 0));
  }

  public boolean isEmpty() {
    return root.isEmpty();
  }

  /** Passes each value to {@code consumer} once for each of its filters that match the subject. */
  public void forEachMatch(SubjectLevels subject, Consumer<T> consumer) {
    int candidateCount = literalFreeCount;
    for (int depth = 0; depth < subject.getCount(); depth++) {
      candidateCount |= countsByLastLiteral[selectCounter(subject, depth)];
    }
    if (candidateCount != 0) {
      match(root, subject, 0, consumer);
    }
  }

  private void countFilter(SubjectLevels filter, int change) {
    for (int depth = filter.getCount() - 1; depth >= 0; depth--) {
      if (!filter.isWildcard(depth, '+') && !filter.isWildcard(depth, '#')) {
        countsByLastLiteral[selectCounter(filter, depth)] += change;
        return;
      }
    }
    literalFreeCount += change;
  }

  private static int selectCounter(SubjectLevels levels, int depth) {
    return (int) levels.getHash(depth) & (COUNTER_COUNT - 1);
  }

  private void match(Level<T> start, SubjectLevels subject, int startDepth, Consumer<T> consumer) {
    Level<T> level = start;
    for (int depth = startDepth; level != null; depth++) {
      if (level.remainderValues != null) {
        level.remainderValues.forEach(consumer);
      }
      if (depth == subject.getCount()) {
        if (level.values != null) {
          level.values.forEach(consumer);
        }
        return;
      }
      if (level.plusChild != null) {
        match(level.plusChild, subject, depth + 1, consumer);
      }
      level = level.findChild(subject, depth);
    }
  }

  /** Applies {@code change} to the values of {@code filter}. No node or set remains empty. */
  private void update(Level<T> level, SubjectLevels filter, int depth, Consumer<Set<T>> change) {
    if (depth == filter.getCount()) {
      level.values = updateValues(level.values, change);
    } else if (filter.isWildcard(depth, '#')) {
      level.remainderValues = updateValues(level.remainderValues, change);
    } else if (filter.isWildcard(depth, '+')) {
      Level<T> child = level.plusChild == null ? new Level<>(root.name, 0) : level.plusChild;
      update(child, filter, depth + 1, change);
      level.plusChild = child.isEmpty() ? null : child;
    } else {
      Level<T> child = level.findChild(filter, depth);
      if (child == null) {
        child = new Level<>(filter.copyLevel(depth), filter.getHash(depth));
        level.addChild(child);
      }
      update(child, filter, depth + 1, change);
      if (child.isEmpty()) {
        level.removeChild(child);
      }
    }
  }

  private @Nullable Set<T> updateValues(@Nullable Set<T> values, Consumer<Set<T>> change) {
    Set<T> updated = values == null ? LinkedHashSet.newLinkedHashSet(1) : values;
    change.accept(updated);
    return updated.isEmpty() ? null : updated;
  }
}
