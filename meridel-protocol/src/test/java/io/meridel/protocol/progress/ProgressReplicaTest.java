package io.meridel.protocol.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Ids;
import io.meridel.wire.peer.ProgressDelta;
import io.meridel.wire.peer.ProgressRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgressReplicaTest {
  private final ProgressTable original = new ProgressTable();
  private final ProgressReplica replica = new ProgressReplica(TestStreams.createTable(), _ -> {});

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replicaEqualsAVersionOfTheOriginalDespiteLossRepetitionAndReordering(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Long, Set<ProgressRow>> rowsByVersion = new HashMap<>();
    List<ProgressDelta> inFlight = new ArrayList<>();
    Set<ProgressRow> expected = Set.of();
    long sentVersion = ProgressDelta.FULL_STATE;
    int partialCount = 0;
    for (int step = 0; step < 2000; step++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        long stream = 1L + step / 5 + random.nextInt(20);
        original.put(
            random.nextInt(4) == 0
                ? ProgressRow.of(stream, random.nextInt(9), random.nextInt(9), 0, true)
                : ProgressRow.createEmpty(stream));
      }
      ProgressDelta sent = original.createDelta(sentVersion);
      sentVersion = sent.version();
      rowsByVersion.put(sentVersion, Set.copyOf(original.listRows()));
      inFlight.addAll(
          Collections.nCopies(random.nextInt(10) == 0 ? 2 * random.nextInt(2) : 1, sent));
      while (!inFlight.isEmpty() && random.nextInt(10) != 0) {
        ProgressDelta delta = inFlight.remove(random.nextInt(inFlight.size()));
        if (replica.apply(delta)) {
          expected = rowsByVersion.get(delta.version());
          partialCount += delta.baseVersion() == ProgressDelta.FULL_STATE ? 0 : 1;
        } else {
          sentVersion = ProgressDelta.FULL_STATE;
        }
        assertThat(Set.copyOf(replica.getTable().listRows())).isEqualTo(expected);
      }
    }
    ProgressReplica relayed = new ProgressReplica(TestStreams.createTable(), _ -> {});
    assertThat(relayed.apply(replica.createFullState())).isTrue();
    assertThat(Set.copyOf(relayed.getTable().listRows())).isEqualTo(expected);
    assertThat(partialCount).isGreaterThan(1000);
  }

  @Test
  void deltaOmitsIdleStreams() {
    for (long stream = 1; stream <= 10_000; stream++) {
      original.put(ProgressRow.of(stream, 0, 1, 1, true));
    }
    long version = original.getVersion();
    ProgressRow changed = ProgressRow.of(7, 1, 1, 1, true);
    original.put(changed);

    assertThat(original.createDelta(version).changes())
        .containsExactly(new ProgressDelta.Change(6, changed.withStream(Ids.NONE)));
  }
}
