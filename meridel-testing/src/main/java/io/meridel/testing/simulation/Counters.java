package io.meridel.testing.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Named totals that show what a run has covered. */
public final class Counters {
  private final Map<String, Long> totals = new HashMap<>();

  public void increment(String name) {
    add(name, 1);
  }

  public void add(String name, long amount) {
    totals.merge(name, amount, Long::sum);
  }

  public void addAll(Counters other) {
    other.totals.forEach(this::add);
  }

  public long get(String name) {
    return totals.getOrDefault(name, 0L);
  }

  public Map<String, Long> toSortedMap() {
    return new TreeMap<>(totals);
  }
}
