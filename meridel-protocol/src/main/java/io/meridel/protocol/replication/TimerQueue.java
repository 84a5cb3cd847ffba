package io.meridel.protocol.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** One deadline for each item. A poll costs time only for the items that are due. */
final class TimerQueue<T> {
  private final NavigableMap<Long, Set<T>> itemsByDeadline = new TreeMap<>();
  private final Map<T, Long> deadlines = new HashMap<>();

  /** Has no effect if {@code item} has an earlier deadline. */
  void schedule(T item, long deadline) {
    Long previous = deadlines.get(item);
    if (previous == null || deadline < previous) {
      deadlines.put(item, deadline);
      itemsByDeadline.computeIfAbsent(deadline, _ -> new LinkedHashSet<>()).add(item);
    }
  }

  /** Removes and returns the items whose deadline is at or before {@code now}. */
  List<T> pollDue(long now) {
    List<T> due = new ArrayList<>();
    while (!itemsByDeadline.isEmpty() && itemsByDeadline.firstKey() <= now) {
      Map.Entry<Long, Set<T>> entry = itemsByDeadline.pollFirstEntry();
      for (T item : entry.getValue()) {
        if (deadlines.remove(item, entry.getKey())) {
          due.add(item);
        }
      }
    }
    return due;
  }
}
