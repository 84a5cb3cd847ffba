package io.meridel.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ProducerRunsTest {
  private static final Codec<Packed> PACKED_CODEC = Codec.derive(Packed.class);
  private static final Codec<Derived> DERIVED_CODEC = Codec.derive(Derived.class);

  record Packed(String before, List<ProducerRun> runs, String after) {}

  /** Has the encoding with which release 0.1.0 stored runs. */
  record Derived(String before, List<DerivedRun> runs, String after) {}

  record DerivedRun(ProducerId producer, long firstSequence, int count) {}

  @Test
  void keepsEncodingOfDerivedList() {
    SplittableRandom random = new SplittableRandom(1);
    List<ProducerRun> runs = new ArrayList<>();
    List<DerivedRun> derivedRuns = new ArrayList<>();
    int messageCount = 0;
    while (runs.size() < 200) {
      byte[] expected = DERIVED_CODEC.encode(new Derived("a", derivedRuns, "b"));
      Packed decoded = PACKED_CODEC.decode(expected);
      assertEquals(new Packed("a", runs, "b"), decoded);
      assertEquals(messageCount, ProducerRuns.copyOf(decoded.runs()).getMessageCount());
      assertArrayEquals(expected, PACKED_CODEC.encode(decoded));
      assertArrayEquals(expected, PACKED_CODEC.encode(new Packed("a", runs, "b")));

      ProducerId producer = ProducerId.generate(random);
      long firstSequence = 1 + random.nextLong(1L << random.nextInt(61));
      int count = 1 + random.nextInt(1 << random.nextInt(20));
      runs.add(new ProducerRun(producer, firstSequence, count));
      derivedRuns.add(new DerivedRun(producer, firstSequence, count));
      messageCount += count;
    }
  }

  @Test
  void rejectsInvalidRunsAndCountOverflow() {
    ProducerId producer = new ProducerId(1, 2);
    for (DerivedRun invalid :
        List.of(
            new DerivedRun(producer, 0, 1),
            new DerivedRun(producer, Frontier.MAX_SEQUENCE + 1, 1),
            new DerivedRun(producer, 1, 0),
            new DerivedRun(producer, 1, Integer.MAX_VALUE))) {
      byte[] bytes =
          DERIVED_CODEC.encode(
              new Derived("", List.of(new DerivedRun(producer, 1, 1), invalid), ""));
      assertThrows(MalformedDataException.class, () -> PACKED_CODEC.decode(bytes));
    }
  }
}
