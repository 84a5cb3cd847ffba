package io.meridel.services.durable;

import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.DurableRange;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Combines the acknowledged ranges of a durable subscription. Their starts differ if its name was
 * created twice. A cursor then passes a message only if it is acknowledged, or if every creation
 * has skipped it.
 */
public record DurableRanges(StreamTable streams) {
  /** Returns one range for each start, in the order of the starts' first occurrences. */
  public static List<DurableRange> groupByStart(Stream<DurableRange> ranges) {
    Map<Frontier, Frontier> cursorsBySkipped = new LinkedHashMap<>();
    ranges.forEach(
        range -> cursorsBySkipped.merge(range.skipped(), range.cursor(), Frontier::join));
    return cursorsBySkipped.entrySet().stream()
        .map(entry -> new DurableRange(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns whether {@code range} needs no message of {@code skipped}. */
  public boolean covers(DurableRange range, Frontier skipped) {
    return range.skipped().covers(skipped) || streams.implies(range.cursor(), skipped);
  }

  /** Adds {@code other} to {@code range}, which must cover what {@code other} has skipped. */
  public DurableRange extend(DurableRange range, DurableRange other) {
    Frontier skipped =
        covers(other, range.skipped())
            ? intersect(range.skipped(), other.skipped()).orElse(range.skipped())
            : range.skipped();
    return new DurableRange(
        skipped,
        streams.implies(range.cursor(), other.cursor())
            ? range.cursor()
            : streams.compact(range.cursor().join(other.cursor())));
  }

  /**
   * Returns the range whose cursor passes no message that one of {@code ranges} needs, or nothing
   * while this server cannot compare their cursors.
   */
  public Optional<DurableRange> merge(List<DurableRange> ranges) {
    if (ranges.size() == 1) {
      return Optional.of(ranges.getFirst());
    }
    if (!ranges.stream()
        .allMatch(range -> streams.canExpand(range.cursor().join(range.skipped())))) {
      return Optional.empty();
    }
    return ranges.stream()
        .map(range -> extendByAll(range, ranges))
        .reduce(
            (first, second) ->
                new DurableRange(
                    intersect(first.skipped(), second.skipped()).orElseThrow(),
                    intersect(first.cursor(), second.cursor()).orElseThrow()));
  }

  private DurableRange extendByAll(DurableRange range, List<DurableRange> others) {
    List<DurableRange> remaining = new ArrayList<>(others);
    DurableRange extended = range;
    int index = 0;
    while (index < remaining.size()) {
      if (covers(extended, remaining.get(index).skipped())) {
        extended = extend(extended, remaining.remove(index));
        index = 0;
      } else {
        index++;
      }
    }
    return extended;
  }

  private Optional<Frontier> intersect(Frontier first, Frontier second) {
    if (streams.implies(second, first)) {
      return Optional.of(first);
    }
    if (streams.implies(first, second)) {
      return Optional.of(second);
    }
    return streams.canExpand(first.join(second))
        ? Optional.of(streams.intersect(first, second))
        : Optional.empty();
  }
}
