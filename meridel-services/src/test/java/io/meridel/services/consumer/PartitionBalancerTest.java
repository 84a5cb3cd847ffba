package io.meridel.services.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Partitioning;
import io.meridel.wire.message.SubjectLevels;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionBalancerTest {
  @Test
  void targetsAreEqualSharesWithFewestMovesAndStayDuringTheRebalance() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      int partitionCount = random.nextInt(1, 40);
      int memberCount = random.nextInt(1, 10);
      SortedMap<Long, BitSet> owned = new TreeMap<>();
      for (long id = 0; id < memberCount; id++) {
        owned.put(id, new BitSet());
      }
      for (int partition = 0; partition < partitionCount; partition++) {
        owned.getOrDefault(random.nextLong(1 + random.nextInt(12)), new BitSet()).set(partition);
      }

      Map<Long, BitSet> targets = PartitionBalancer.computeTargets(partitionCount, owned);

      assertThat(targets.values().stream().flatMapToInt(BitSet::stream).boxed().toList())
          .hasSize(partitionCount)
          .doesNotHaveDuplicates();
      int baseCount = partitionCount / memberCount;
      assertThat(targets.values())
          .allMatch(set -> List.of(0, 1).contains(set.cardinality() - baseCount));
      assertThat(
              owned.keySet().stream()
                  .mapToInt(
                      id -> PartitionSets.intersect(owned.get(id), targets.get(id)).cardinality())
                  .sum())
          .isEqualTo(countKeepable(owned, partitionCount));
      for (int step = 0; step < partitionCount; step++) {
        int partition = random.nextInt(partitionCount);
        boolean acquires = random.nextBoolean();
        owned.forEach(
            (id, set) ->
                set.set(
                    partition, targets.get(id).get(partition) && (acquires || set.get(partition))));
        assertThat(PartitionBalancer.computeTargets(partitionCount, owned)).isEqualTo(targets);
      }
    }
  }

  /** The expected values are those of zlib's crc32. Stored cursors depend on them. */
  @ParameterizedTest
  @CsvSource({"track/123456789/hold, 2, 294", "123456789, 1, 294", "a//b, 2, 0", "a/b, 3, 0"})
  void partitionIsTheChecksumOfTheKey(String subject, int keyLevel, int expected) {
    byte[] bytes = subject.getBytes(UTF_8);
    SubjectLevels levels = new SubjectLevels().parse(ByteBuffer.wrap(bytes), 0, bytes.length);

    assertThat(levels.computePartition(new Partitioning(1024, keyLevel))).isEqualTo(expected);
  }

  private static int countKeepable(Map<Long, BitSet> owned, int partitionCount) {
    List<Integer> counts =
        owned.values().stream().map(BitSet::cardinality).sorted(Comparator.reverseOrder()).toList();
    int keptCount = 0;
    for (int rank = 0; rank < counts.size(); rank++) {
      keptCount +=
          Math.min(counts.get(rank), (partitionCount + counts.size() - 1 - rank) / counts.size());
    }
    return keptCount;
  }
}
