package io.meridel.core.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.meridel.wire.ProducerId;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MarkMapTest {
  @Test
  void matchesHashMapThroughGrowthAndUpdates() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MarkMap marks = new MarkMap(seed, random.nextLong());
      Map<ProducerId, Long> expected = new HashMap<>();
      for (int step = 0; step < 3000; step++) {
        ProducerId id = new ProducerId(random.nextLong(-20, 20), random.nextLong(-20, 20));
        long mark = random.nextLong(1, Long.MAX_VALUE);
        assertEquals(expected.get(id), marks.get(id));
        assertEquals(expected.put(id, mark), marks.put(id, mark));
        assertEquals(expected.size(), marks.size());
      }
      assertEquals(expected, new HashMap<>(marks));
    }
  }

  @Test
  void rejectsMarkOfEmptySlot() {
    MarkMap marks = new MarkMap(0, 1);
    ProducerId id = new ProducerId(1, 1);
    assertThrows(IllegalArgumentException.class, () -> marks.put(id, 0L));
  }
}
