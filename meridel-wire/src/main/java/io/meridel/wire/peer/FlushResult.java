package io.meridel.wire.peer;

import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The merged flush reports of one round.
 *
 * @param cut the maximum of the members' delivered frontiers at their flush records
 */
public record FlushResult(long viewId, Frontier cut, List<TransitionalSet> sets) {
  public static FlushResult createEmpty(long viewId) {
    return new FlushResult(viewId, Frontier.EMPTY, List.of());
  }

  /**
   * Returns the union with other reports of the same round. A server that reported twice, through
   * two leaders and from two views, stays only in its set of {@code other}.
   */
  public FlushResult merge(FlushResult other) {
    Map<Long, Set<Long>> members = new TreeMap<>();
    for (List<TransitionalSet> source : List.of(sets, other.sets)) {
      for (TransitionalSet set : source) {
        members.values().forEach(ids -> set.members().forEach(ids::remove));
        members.computeIfAbsent(set.previousViewId(), key -> new TreeSet<>()).addAll(set.members());
      }
    }
    members.values().removeIf(Set::isEmpty);
    List<TransitionalSet> merged = new ArrayList<>();
    members.forEach(
        (previousViewId, ids) -> merged.add(new TransitionalSet(previousViewId, List.copyOf(ids))));
    return new FlushResult(viewId, cut.join(other.cut), merged);
  }

  /** Returns the members of all sets in ascending order. */
  public List<Long> listMembers() {
    return sets.stream().flatMap(set -> set.members().stream()).distinct().sorted().toList();
  }

  /** The members that come from one view. */
  public record TransitionalSet(long previousViewId, List<Long> members) {}
}
