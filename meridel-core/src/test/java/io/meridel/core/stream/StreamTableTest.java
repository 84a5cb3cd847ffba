package io.meridel.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  @Property(tries = 200, seed = "1")
  void expandRestoresWhatCompactOmits(@ForAll long seed) {
    StreamTable streams = new StreamTable();
    for (Frontier prefix : generateHistory(streams, seed)) {
      assertThat(streams.expand(streams.compact(prefix))).isEqualTo(prefix);
    }
  }

  @Property(tries = 200, seed = "2")
  void compactPrefixesOfOneOrderCompareInThatOrder(@ForAll long seed) {
    StreamTable streams = new StreamTable();
    List<Frontier> prefixes =
        generateHistory(streams, seed).stream().map(streams::compact).toList();
    for (int index = 1; index < prefixes.size(); index++) {
      assertThat(streams.compare(prefixes.getFirst(), prefixes.get(index)))
          .isEqualTo(CausalOrder.BEFORE);
      assertThat(streams.compare(prefixes.get(index), prefixes.get(index - 1)))
          .isEqualTo(CausalOrder.AFTER);
    }
  }

  @Test
  void frontierStaysSmallThroughManyRestarts() {
    StreamTable streams = new StreamTable();
    Frontier delivered = Frontier.EMPTY;
    for (long stream = 1; stream <= 1000; stream++) {
      streams.markFirstDelivery(streams.get(stream), delivered, stream);
      delivered = streams.extend(delivered, stream, 1, 5);
    }
    assertThat(delivered).isEqualTo(Frontier.of(1000, 5));
    assertThat(streams.expand(delivered).size()).isEqualTo(1000);
  }

  /** A subscriber with a narrow filter gets tokens of only some streams in a chain. */
  @Test
  void fullCompactionFollowsStreamsThatTheFrontierOmits() {
    StreamTable streams = new StreamTable();
    streams.markFirstDelivery(streams.get(1), Frontier.EMPTY, 0);
    streams.markFirstDelivery(streams.get(2), Frontier.of(1, 5), 1);
    streams.markFirstDelivery(streams.get(3), Frontier.of(2, 5), 2);
    assertThat(streams.compactFully(Frontier.of(1, 5).advance(3, 1))).isEqualTo(Frontier.of(3, 1));
    Frontier concurrent = Frontier.of(1, 6).advance(3, 1);
    assertThat(streams.compactFully(concurrent)).isEqualTo(concurrent);
  }

  @Test
  void comparisonWaitsForUnknownOpeningFrontiers() {
    StreamTable streams = new StreamTable();
    streams.markFirstDelivery(streams.get(1), Frontier.EMPTY, 0);
    assertThat(streams.compare(Frontier.of(1, 1), Frontier.of(2, 1))).isNull();
    streams.markFirstDelivery(streams.get(2), Frontier.EMPTY, 1);
    assertThat(streams.compare(Frontier.of(1, 1), Frontier.of(2, 1)))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  /** Returns the literal frontier after each of 40 deliveries. A stream opens at an earlier one. */
  private static List<Frontier> generateHistory(StreamTable streams, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Frontier> prefixes = new ArrayList<>();
    Frontier delivered = Frontier.EMPTY;
    for (int step = 0; step < 40; step++) {
      long stream = random.nextLong(1, 11);
      if (delivered.get(stream) == 0) {
        Frontier opening =
            prefixes.isEmpty() ? Frontier.EMPTY : prefixes.get(random.nextInt(prefixes.size()));
        streams.markFirstDelivery(streams.get(stream), streams.compact(opening), step);
      }
      delivered = delivered.advance(stream, delivered.get(stream) + 1);
      prefixes.add(delivered);
    }
    return prefixes;
  }
}
