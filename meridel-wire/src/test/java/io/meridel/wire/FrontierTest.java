package io.meridel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FrontierTest {
  @Property(seed = "1")
  void joinAndMeetTakeTheMaximumAndMinimumOfEachStream(@ForAll long seed) {
    Random random = new Random(seed);
    Frontier first = generateFrontier(random);
    Frontier second = generateFrontier(random);
    for (long stream = -4; stream <= 8; stream++) {
      assertThat(first.join(second).get(stream))
          .isEqualTo(Math.max(first.get(stream), second.get(stream)));
      assertThat(first.meet(second).get(stream))
          .isEqualTo(Math.min(first.get(stream), second.get(stream)));
    }
    assertThat(first.join(second))
        .isEqualTo(second.join(first))
        .hasSameHashCodeAs(second.join(first));
  }

  @Property(seed = "2")
  void subtractLeavesExactlyWhatIsNotCovered(@ForAll long seed) {
    Random random = new Random(seed);
    Frontier first = generateFrontier(random);
    Frontier second = generateFrontier(random);
    assertThat(first.subtract(second).isEmpty()).isEqualTo(second.covers(first));
    assertThat(first.subtract(second).join(second)).isEqualTo(first.join(second));
  }

  @Property(seed = "3")
  void advanceIsAJoinWithOneEntryAndDoesNotMutate(@ForAll long seed) {
    Random random = new Random(seed);
    Frontier frontier = generateFrontier(random);
    String textBefore = frontier.toString();
    long stream = random.nextLong(-4, 8);
    long sequence = random.nextLong(6);
    assertThat(frontier.advance(stream, sequence))
        .isEqualTo(frontier.join(Frontier.copyOf(Map.of(stream, sequence))));
    assertThat(frontier).hasToString(textBefore);
  }

  @Property(seed = "4")
  void survivesEncoding(@ForAll long seed) {
    Frontier frontier = generateFrontier(new Random(seed));
    Codec<Frontier> codec = Codec.derive(Frontier.class);
    assertThat(codec.decode(codec.encode(frontier))).isEqualTo(frontier);
  }

  private static Frontier generateFrontier(Random random) {
    Map<Long, Long> entries = new HashMap<>();
    for (int count = random.nextInt(8); count > 0; count--) {
      entries.put(random.nextLong(-4, 8), random.nextLong(5));
    }
    return Frontier.copyOf(entries);
  }
}
