package io.meridel.core.membership;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.progress.ProgressTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the stragglers of a membership group: members that store backlog far slower than the
 * fastest one. Members share their site's links, so the cause is the member itself. Delivery lag
 * cannot show a straggler, because it paces its whole view, and its waits miss a slow network.
 */
final class StorageRates {
  private static final long SAMPLE_INTERVAL_MICROS = 2 * SECOND;
  private static final int SLOWDOWN_FACTOR = 2;

  private Set<ProgressTable> stragglers = Set.of();
  private Map<ProgressTable, Long> sampledCounts = Map.of();
  private long sampledAt;

  boolean isStraggler(ProgressTable member) {
    return stragglers.contains(member);
  }

  /** Takes the tables of the members that are in sync. */
  void update(List<ProgressTable> members, long now) {
    if (now - sampledAt < SAMPLE_INTERVAL_MICROS) {
      return;
    }
    List<ProgressTable> sampled = members.stream().filter(sampledCounts::containsKey).toList();
    ProgressTable fastest =
        sampled.stream().max(Comparator.comparingLong(this::countStored)).orElse(null);
    stragglers =
        fastest == null
            ? Set.of()
            : sampled.stream()
                .filter(member -> isFarBehind(member, fastest))
                .collect(Collectors.toSet());
    sampledCounts =
        members.stream().collect(Collectors.toMap(member -> member, ProgressTable::getStoredCount));
    sampledAt = now;
  }

  private boolean isFarBehind(ProgressTable member, ProgressTable fastest) {
    boolean slow = SLOWDOWN_FACTOR * countStored(member) < countStored(fastest);
    if (!slow && !isStraggler(member)) {
      return false;
    }
    long missingCount =
        sampledCounts.keySet().stream()
            .mapToLong(other -> countMissing(member, other))
            .max()
            .orElse(0);
    return missingCount > countStored(member)
        && (isStraggler(member) || 2 * missingCount > countStored(fastest));
  }

  private long countStored(ProgressTable member) {
    return member.getStoredCount() - sampledCounts.getOrDefault(member, 0L);
  }

  private static long countMissing(ProgressTable member, ProgressTable other) {
    return other.listRows().stream()
        .mapToLong(row -> Math.max(0, row.getAvailable() - member.get(row.stream()).getAvailable()))
        .sum();
  }
}
