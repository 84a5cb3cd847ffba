package io.meridel.services.consumer;

import java.util.BitSet;
import java.util.List;

/** Operations on sets of partitions that leave their arguments unchanged. */
final class PartitionSets {
  private PartitionSets() {}

  static BitSet intersect(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.and(second);
    return result;
  }

  static BitSet subtract(BitSet first, BitSet second) {
    BitSet result = (BitSet) first.clone();
    result.andNot(second);
    return result;
  }

  static List<Integer> toList(BitSet partitions) {
    return partitions.stream().boxed().toList();
  }
}
