package io.meridel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RangeIndexTest {
  private record Entry(long stream, long first, long last, long priority) {
    boolean intersects(StreamRange range) {
      return stream == range.stream()
          && first <= range.lastSequence()
          && last >= range.firstSequence();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 60})
  void matchesAListThroughAdditionsAndRemovals(int maxLength) {
    SplittableRandom random = new SplittableRandom(maxLength);
    RangeIndex<Entry> index = new RangeIndex<>();
    List<Entry> expected = new ArrayList<>();
    for (long step = 0; step < 3_000; step++) {
      long first = random.nextLong(200);
      StreamRange range =
          new StreamRange(random.nextLong(2), first, first + random.nextInt(maxLength));
      int choice = random.nextInt(100);
      if (choice < 60) {
        expected.add(new Entry(range.stream(), first, range.lastSequence(), step));
        index.add(range.stream(), first, range.lastSequence(), step, expected.getLast());
      } else if (choice < 99 && !expected.isEmpty()) {
        Entry removed = expected.remove(random.nextInt(expected.size()));
        index.remove(removed.stream(), removed.first(), removed.priority());
      } else {
        expected.removeIf(entry -> entry.priority() % 3 != first % 3);
        index.removeIf(entry -> entry.priority() % 3 != first % 3);
      }
      List<Entry> visited = new ArrayList<>();
      index.forEachIntersecting(range, visited::add);
      visited.sort(Comparator.comparingLong(Entry::priority));
      assertThat(visited)
          .isEqualTo(expected.stream().filter(entry -> entry.intersects(range)).toList());
      Entry found =
          index.find(range.stream(), first, entry -> entry.priority() % 2 == 0 ? entry : null);
      assertThat(found)
          .isEqualTo(
              expected.reversed().stream()
                  .filter(entry -> entry.intersects(new StreamRange(range.stream(), first, first)))
                  .filter(entry -> entry.priority() % 2 == 0)
                  .findFirst()
                  .orElse(null));
    }
  }
}
