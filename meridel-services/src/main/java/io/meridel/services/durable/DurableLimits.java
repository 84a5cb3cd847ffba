package io.meridel.services.durable;

import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.ControlRecord.DurableLimit;
import io.meridel.wire.DurableIdentity;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * The limits that operators have set. One applies to all copies of its subscription, known or not.
 */
public final class DurableLimits {
  private static final BinaryOperator<DurableLimit> NEWER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(DurableLimit::version)
              .thenComparingLong(DurableLimit::limitBytes));

  private final Map<String, Map<DurableIdentity, DurableLimit>> limitsByName =
      new LinkedHashMap<>();

  /** The limits that this server has stored, until it delivers their records. */
  private final Set<DurableLimit> undelivered = new LinkedHashSet<>();

  public Optional<DurableLimit> findLimit(DurableCopy copy) {
    return Optional.ofNullable(
        limitsByName.getOrDefault(copy.name(), Map.of()).get(copy.getIdentity()));
  }

  public DurableCopy applyLimit(DurableCopy copy) {
    return findLimit(copy)
        .map(limit -> copy.withLimit(limit.limitBytes(), copy.limitExceeded()))
        .orElse(copy);
  }

  public void addUndelivered(DurableLimit limit) {
    undelivered.add(limit);
    addLimit(limit);
  }

  public void addDelivered(DurableLimit limit) {
    undelivered.remove(limit);
    addLimit(limit);
  }

  public void removeLimits(String name, Predicate<DurableIdentity> isDeleted) {
    limitsByName.computeIfPresent(
        name,
        (_, limits) -> {
          limits.keySet().removeIf(isDeleted);
          return limits.isEmpty() ? null : limits;
        });
  }

  public List<DurableLimit> listUndelivered() {
    return List.copyOf(undelivered);
  }

  public List<DurableLimit> listDelivered() {
    return limitsByName.values().stream()
        .flatMap(limits -> limits.values().stream())
        .filter(limit -> !undelivered.contains(limit))
        .toList();
  }

  private void addLimit(DurableLimit limit) {
    limitsByName
        .computeIfAbsent(limit.name(), _ -> new LinkedHashMap<>())
        .merge(limit.identity(), limit, NEWER);
  }
}
