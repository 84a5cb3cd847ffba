package io.meridel.services.consumer;

import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Computes the partitions that each member should own. The counts differ by at most one, and no
 * other such assignment moves fewer partitions.
 *
 * <p>Every server computes it for itself. A release or an acquisition that the result asks for does
 * not change the result, so servers that know different steps of a rebalance still agree.
 */
final class PartitionBalancer {
  private PartitionBalancer() {}

  /** A partition that several members own counts as owned by none. */
  static Map<Long, BitSet> computeTargets(int partitionCount, SortedMap<Long, BitSet> ownedById) {
    SortedMap<Long, BitSet> targets = removeShared(ownedById);
    Map<Long, Integer> quotas = computeQuotas(partitionCount, targets);
    BitSet free = new BitSet();
    free.set(0, partitionCount);
    targets.forEach(
        (id, target) -> {
          for (int count = target.cardinality(); count > quotas.getOrDefault(id, 0); count--) {
            target.clear(target.length() - 1);
          }
          free.andNot(target);
        });
    targets.forEach(
        (id, target) -> {
          for (int count = target.cardinality(); count < quotas.getOrDefault(id, 0); count++) {
            int partition = free.nextSetBit(0);
            free.clear(partition);
            target.set(partition);
          }
        });
    return targets;
  }

  private static SortedMap<Long, BitSet> removeShared(SortedMap<Long, BitSet> ownedById) {
    BitSet seen = new BitSet();
    BitSet shared = new BitSet();
    for (BitSet owned : ownedById.values()) {
      shared.or(PartitionSets.intersect(seen, owned));
      seen.or(owned);
    }
    SortedMap<Long, BitSet> exclusive = new TreeMap<>();
    ownedById.forEach((id, owned) -> exclusive.put(id, PartitionSets.subtract(owned, shared)));
    return exclusive;
  }

  /** The remainder of the division goes first to the members that would have to release it. */
  private static Map<Long, Integer> computeQuotas(
      int partitionCount, SortedMap<Long, BitSet> ownedById) {
    int baseCount = partitionCount / ownedById.size();
    int remainder = partitionCount % ownedById.size();
    Map<Long, Integer> quotas = new TreeMap<>();
    for (boolean exceedsBase : new boolean[] {true, false}) {
      for (Map.Entry<Long, BitSet> entry : ownedById.entrySet()) {
        if ((entry.getValue().cardinality() > baseCount) == exceedsBase) {
          quotas.put(entry.getKey(), baseCount + (quotas.size() < remainder ? 1 : 0));
        }
      }
    }
    return quotas;
  }
}
