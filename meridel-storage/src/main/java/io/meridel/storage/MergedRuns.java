package io.meridel.storage;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over several runs in key order, with the value of the last run that has each key.
 *
 * @param <K> the type of the keys
 * @param <V> the type of the values
 */
final class MergedRuns<K extends Comparable<K>, V> implements Iterator<Map.Entry<K, V>> {
  private final PriorityQueue<Head<K, V>> heads =
      new PriorityQueue<>(
          Comparator.comparing((Head<K, V> head) -> head.entry().getKey())
              .thenComparingInt(head -> -head.runIndex()));
  private final List<Iterator<Map.Entry<K, V>>> iterators;

  private record Head<K, V>(Map.Entry<K, V> entry, int runIndex) {}

  MergedRuns(List<SortedRun<K, V>> runs, @Nullable K after) {
    iterators = runs.stream().map(run -> run.iterateAfter(after)).toList();
    for (int index = 0; index < runs.size(); index++) {
      advance(index);
    }
  }

  @Override
  public boolean hasNext() {
    return !heads.isEmpty();
  }

  @Override
  public Map.Entry<K, V> next() {
    Map.Entry<K, V> newest = heads.element().entry();
    while (!heads.isEmpty() && heads.element().entry().getKey().equals(newest.getKey())) {
      advance(heads.remove().runIndex());
    }
    return newest;
  }

  private void advance(int runIndex) {
    if (iterators.get(runIndex).hasNext()) {
      heads.add(new Head<>(iterators.get(runIndex).next(), runIndex));
    }
  }
}
