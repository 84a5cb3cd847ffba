package io.meridel.services.consumer;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.PartitionCursor;
import io.meridel.wire.PartitionCursor.Overlap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The epoch and the cursor of each partition. Joins commute, and a lost one only repeats messages.
 * Partitions that are acknowledged together share one position, so the work on cursors grows with
 * the members and not with the partitions.
 */
final class PartitionTable {
  /** {@code knownCursor} is a part of {@code cursor} whose streams this server can expand. */
  private record Position(long epoch, Overlap overlap, Frontier cursor, Frontier knownCursor) {}

  private static final Position INITIAL =
      new Position(0, Overlap.NONE, Frontier.EMPTY, Frontier.EMPTY);

  private final StreamTable streams;
  private final Position[] positions;

  PartitionTable(StreamTable streams, int partitionCount) {
    this.streams = streams;
    positions = new Position[partitionCount];
    Arrays.fill(positions, INITIAL);
  }

  /** Returns those of {@code partitions} that have changed. */
  BitSet joinPosition(BitSet partitions, long epoch, Overlap overlap, Frontier cursor) {
    return updatePositions(
        partitions,
        old -> {
          boolean takesOverlap =
              epoch > old.epoch || (epoch == old.epoch && overlap.compareTo(old.overlap) > 0);
          Frontier joined = joinCursors(old.cursor, cursor);
          Frontier known = old.knownCursor;
          if (!joined.equals(old.cursor) && streams.canExpand(cursor)) {
            known = known.equals(old.cursor) ? joined : joinCursors(known, cursor);
          }
          return new Position(
              Math.max(old.epoch, epoch), takesOverlap ? overlap : old.overlap, joined, known);
        });
  }

  /** Sets a position that {@link #listEntries} has returned, during recovery. */
  void restoreEntry(BitSet partitions, PartitionCursor entry) {
    Position restored =
        new Position(entry.epoch(), entry.overlap(), entry.cursor(), Frontier.EMPTY);
    updatePositions(partitions, _ -> restored);
  }

  BitSet markContested(BitSet partitions) {
    return updatePositions(
        partitions, old -> new Position(old.epoch, Overlap.CURRENT, old.cursor, old.knownCursor));
  }

  void clearCursors() {
    updatePositions(
        getAllPartitions(),
        old -> new Position(old.epoch, old.overlap, Frontier.EMPTY, Frontier.EMPTY));
  }

  BitSet getAllPartitions() {
    BitSet all = new BitSet();
    all.set(0, positions.length);
    return all;
  }

  boolean isContested(int partition) {
    return positions[partition].overlap == Overlap.CURRENT;
  }

  Frontier getCursor(int partition) {
    return positions[partition].cursor;
  }

  long findHighestEpoch() {
    return Arrays.stream(positions).mapToLong(Position::epoch).max().orElseThrow();
  }

  /** Returns one entry for each distinct position among {@code partitions}. */
  List<PartitionCursor> listEntries(BitSet partitions) {
    Map<PartitionCursor, List<Integer>> partitionsByValue = new LinkedHashMap<>();
    IdentityHashMap<Position, List<Integer>> partitionsByPosition = new IdentityHashMap<>();
    partitions.stream()
        .forEach(
            partition ->
                partitionsByPosition
                    .computeIfAbsent(
                        positions[partition],
                        position ->
                            partitionsByValue.computeIfAbsent(
                                new PartitionCursor(
                                    List.of(), position.epoch, position.overlap, position.cursor),
                                _ -> new ArrayList<>()))
                    .add(partition));
    List<PartitionCursor> entries = new ArrayList<>();
    partitionsByValue.forEach(
        (value, list) ->
            entries.add(
                new PartitionCursor(
                    List.copyOf(list), value.epoch(), value.overlap(), value.cursor())));
    return entries;
  }

  /** Returns a cursor that the cursor of every partition covers. */
  Frontier computeCommonCursor() {
    Set<Frontier> cursors = new LinkedHashSet<>();
    IdentityHashMap<Position, Boolean> visited = new IdentityHashMap<>();
    for (Position position : positions) {
      if (visited.put(position, true) == null) {
        cursors.add(streams.canExpand(position.cursor) ? position.cursor : position.knownCursor);
      }
    }
    return cursors.contains(Frontier.EMPTY)
        ? Frontier.EMPTY
        : cursors.stream().reduce(this::intersectCursors).orElseThrow();
  }

  /** Returns {@code first} itself if it implies {@code second}. */
  Frontier joinCursors(Frontier first, Frontier second) {
    if (streams.implies(first, second)) {
      return first;
    }
    return streams.implies(second, first) ? second : streams.compact(first.join(second));
  }

  private Frontier intersectCursors(Frontier first, Frontier second) {
    if (second.covers(first)) {
      return first;
    }
    return first.covers(second) ? second : streams.intersect(first, second);
  }

  @SuppressWarnings("ReferenceEquality")
  private BitSet updatePositions(BitSet partitions, UnaryOperator<Position> update) {
    IdentityHashMap<Position, Position> updatedByOld = new IdentityHashMap<>();
    Map<Position, Position> interned = new HashMap<>();
    UnaryOperator<Position> updateOnce =
        old -> {
          Position updated = update.apply(old);
          return updated.equals(old) ? old : interned.computeIfAbsent(updated, _ -> updated);
        };
    BitSet changed = new BitSet();
    partitions.stream()
        .forEach(
            partition -> {
              Position old = positions[partition];
              positions[partition] = updatedByOld.computeIfAbsent(old, updateOnce);
              changed.set(partition, positions[partition] != old);
            });
    return changed;
  }
}
