package io.meridel.loadgen.hosts;

import io.meridel.loadgen.load.LoadPlan;
import io.meridel.server.config.Address;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds the hosts of a run that were below the offered rate or starved of CPU time. */
final class HostHealth {
  private static final int MAX_STOLEN_PERCENT = 33;

  private final LoadPlan plan;
  private final List<HostRecord> records;
  private final List<HostLimit> limits;
  private final double storedBytesPerMessage;

  HostHealth(
      LoadPlan plan,
      List<HostRecord> records,
      List<HostLimit> limits,
      double storedBytesPerMessage) {
    this.plan = plan;
    this.records = records;
    this.limits =
        limits.stream().sorted(Comparator.comparingLong(HostLimit::computeBytesPerSecond)).toList();
    this.storedBytesPerMessage = storedBytesPerMessage;
  }

  /** Returns a new set of the ids of those hosts' servers. */
  Set<String> findUnfitServerIds() {
    Set<String> ids = new TreeSet<>(findStarvedServerIds());
    ids.addAll(findSlowServerIds());
    return ids;
  }

  void printSummary(PrintWriter output) {
    if (!limits.isEmpty()) {
      output.printf(
          Locale.ROOT,
          "host limits in msg/s: slowest %,.0f, tenth percentile %,.0f, median %,.0f; below the offered rate: %s%n",
          computeRate(limits.getFirst()),
          computeRate(limits.get(limits.size() / 10)),
          computeRate(limits.get(limits.size() / 2)),
          findSlowServerIds());
    }
    output.printf(
        "over %d%% of the CPU time stolen in 10 s: %s%n",
        MAX_STOLEN_PERCENT, findStarvedServerIds());
  }

  private List<String> findStarvedServerIds() {
    return records.stream()
        .filter(record -> 100 * record.peakStolenShare() > MAX_STOLEN_PERCENT)
        .flatMap(record -> record.agents().stream())
        .map(agent -> plan.servers().get(agent.serverIndex()).id())
        .toList();
  }

  /** Returns the messages a second that the host of each server can carry, by server id. */
  Map<String, Double> computeCapacities() {
    Map<String, Double> capacities = new LinkedHashMap<>();
    for (HostLimit limit : limits) {
      plan.servers().stream()
          .filter(server -> Address.parse(server.address()).host().equals(limit.host()))
          .forEach(server -> capacities.put(server.id(), computeRate(limit)));
    }
    return capacities;
  }

  private List<String> findSlowServerIds() {
    return computeCapacities().entrySet().stream()
        .filter(capacity -> capacity.getValue() < plan.ratePerSecond())
        .map(Map.Entry::getKey)
        .toList();
  }

  private double computeRate(HostLimit limit) {
    return limit.computeBytesPerSecond() / storedBytesPerMessage;
  }
}
