package io.meridel.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.storage.StreamArchive;
import io.meridel.wire.CausalOrder;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  private final Map<Long, byte[]> archivedStates = new HashMap<>();
  private int archiveReadCount;

  @Test
  void comparisonReadsNoStreamOlderThanItsTokens() {
    StreamTable streams = createTable();
    for (long id = 1; id <= 1000; id++) {
      settleStream(streams, id);
    }
    streams.archiveIdle();
    streams.archiveIdle();
    assertThat(streams.createSnapshot()).isEmpty();

    archiveReadCount = 0;
    assertThat(streams.compare(Frontier.of(995, 1), Frontier.of(1000, 1)))
        .isEqualTo(CausalOrder.BEFORE);
    assertThat(archiveReadCount).isLessThan(20);
    assertThat(streams.compare(Frontier.of(1000, 1), Frontier.of(1, 5)))
        .isEqualTo(CausalOrder.AFTER);
    assertThat(streams.createSnapshot()).isEmpty();
  }

  @Test
  void stateThatIsStillReferencedReturnsFromTheArchive() {
    StreamTable streams = createTable();
    StreamState stream = settleStream(streams, 1);
    StreamState unknown = streams.get(2);
    streams.archiveIdle();
    streams.archiveIdle();
    assertThat(archivedStates).containsOnlyKeys(1L);

    assertThat(streams.get(1)).isSameAs(stream);
    streams.advanceReceived(unknown, 1);
    assertThat(streams.createSnapshot()).hasSize(2);
  }

  @Property(tries = 200, seed = "1")
  void expandRestoresWhatCompactOmits(@ForAll long seed) {
    StreamTable streams = createTable();
    for (Frontier prefix : generateHistory(streams, seed)) {
      assertThat(streams.expand(streams.compact(prefix))).isEqualTo(prefix);
    }
  }

  @Property(tries = 200, seed = "2")
  void compactPrefixesOfOneOrderCompareInThatOrder(@ForAll long seed) {
    StreamTable streams = createTable();
    List<Frontier> prefixes =
        generateHistory(streams, seed).stream().map(streams::compact).toList();
    for (int index = 1; index < prefixes.size(); index++) {
      assertThat(streams.compare(prefixes.getFirst(), prefixes.get(index)))
          .isEqualTo(CausalOrder.BEFORE);
      assertThat(streams.compare(prefixes.get(index), prefixes.get(index - 1)))
          .isEqualTo(CausalOrder.AFTER);
    }
  }

  @Property(tries = 200, seed = "3")
  void incrementalCompactionEqualsFullCompaction(@ForAll long seed) {
    StreamTable streams = createTable();
    Frontier previous = Frontier.EMPTY;
    for (Frontier prefix : generateHistory(streams, seed)) {
      previous = streams.compact(prefix, previous);
      assertThat(previous).isEqualTo(streams.compact(prefix));
    }
  }

  @Test
  void eachFeedReportsAChangedStreamOnce() {
    StreamTable streams = createTable();
    StreamState stream = streams.get(1);
    streams.advanceKnown(stream, 5);
    StreamChanges first = streams.openChangeFeed();
    StreamChanges second = streams.openChangeFeed();
    assertThat(drainFeed(first)).containsExactly(stream);
    assertThat(streams.getUndelivered()).containsExactly(stream);

    streams.advanceKnown(stream, 5);
    assertThat(drainFeed(first)).isEmpty();

    streams.advanceDeliveryAppended(stream, 5);
    stream.advanceDelivered(5);
    assertThat(drainFeed(first)).containsExactly(stream);
    assertThat(drainFeed(second)).containsExactly(stream);
    assertThat(streams.getUndelivered()).isEmpty();
    assertThat(streams.getUnstable()).containsExactly(stream);
  }

  @Test
  void frontierStaysSmallThroughManyRestarts() {
    StreamTable streams = createTable();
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
    StreamTable streams = createTable();
    streams.markFirstDelivery(streams.get(1), Frontier.EMPTY, 0);
    streams.markFirstDelivery(streams.get(2), Frontier.of(1, 5), 1);
    streams.markFirstDelivery(streams.get(3), Frontier.of(2, 5), 2);
    assertThat(streams.compactFully(Frontier.of(1, 5).advance(3, 1))).isEqualTo(Frontier.of(3, 1));
    Frontier concurrent = Frontier.of(1, 6).advance(3, 1);
    assertThat(streams.compactFully(concurrent)).isEqualTo(concurrent);
  }

  @Test
  void comparisonWaitsForUnknownOpeningFrontiers() {
    StreamTable streams = createTable();
    streams.markFirstDelivery(streams.get(1), Frontier.EMPTY, 0);
    assertThat(streams.compare(Frontier.of(1, 1), Frontier.of(2, 1))).isNull();
    streams.markFirstDelivery(streams.get(2), Frontier.EMPTY, 1);
    assertThat(streams.compare(Frontier.of(1, 1), Frontier.of(2, 1)))
        .isEqualTo(CausalOrder.CONCURRENT);
  }

  private StreamTable createTable() {
    return new StreamTable(
        new StreamArchive() {
          @Override
          public byte[] readArchivedStream(long stream) {
            archiveReadCount++;
            return archivedStates.getOrDefault(stream, new byte[0]);
          }

          @Override
          public void archiveStream(long stream, byte[] state) {
            archivedStates.put(stream, state);
          }
        });
  }

  /**
   * Delivers and trims five messages of stream {@code id}, which follow those of the previous id.
   */
  private static StreamState settleStream(StreamTable streams, long id) {
    StreamState stream = streams.get(id);
    streams.markFirstDelivery(stream, id == 1 ? Frontier.EMPTY : Frontier.of(id - 1, 5), id);
    streams.advanceDeliveryAppended(stream, 5);
    streams.advanceStable(stream, 5);
    stream.advanceBaseline(5);
    stream.advanceTrimmed(5);
    return stream;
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

  private static List<StreamState> drainFeed(StreamChanges feed) {
    List<StreamState> changed = new ArrayList<>();
    feed.drain(changed::add);
    return changed;
  }
}
