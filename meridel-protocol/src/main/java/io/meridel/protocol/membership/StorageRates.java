package io.meridel.protocol.membership;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.progress.ProgressTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the stragglers of a membership group: members that store backlog far slower than the median
 * one. The fastest is no measure, since ranges arrive in bursts. Members share their site's links,
 * so the cause is the member itself. Delivery lag cannot show a straggler, because it paces its
 * whole view, and its waits miss a slow network.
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

  /**
   * Takes the tables of the members that are in sync. They get a range up to several round trips
   * apart, so the interval between two samples grows by {@code pathAllowanceMicros}.
   */
  void update(List<ProgressTable> members, long now, long pathAllowanceMicros) {
    if (now - sampledAt < SAMPLE_INTERVAL_MICROS + pathAllowanceMicros) {
      return;
    }
    List<ProgressTable> sampled = members.stream().filter(sampledCounts::containsKey).toList();
    ProgressTable median =
        sampled.stream()
            .sorted(Comparator.comparingLong(this::countStored))
            .skip(sampled.size() / 2)
            .findFirst()
            .orElse(null);
    stragglers =
        median == null
            ? Set.of()
            : sampled.stream()
                .filter(member -> isFarBehind(member, median))
                .collect(Collectors.toSet());
    sampledCounts =
        members.stream().collect(Collectors.toMap(member -> member, ProgressTable::getStoredCount));
    sampledAt = now;
  }

  private boolean isFarBehind(ProgressTable member, ProgressTable median) {
    boolean slow = SLOWDOWN_FACTOR * countStored(member) < countStored(median);
    if (!slow && !isStraggler(member)) {
      return false;
    }
    long missingCount =
        sampledCounts.keySet().stream()
            .mapToLong(other -> countMissing(member, other))
            .sorted()
            .skip(sampledCounts.size() / 2)
            .findFirst()
            .orElse(0);
    return missingCount > countStored(member)
        && (isStraggler(member) || 2 * missingCount > countStored(median));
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
