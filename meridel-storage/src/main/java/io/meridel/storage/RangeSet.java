package io.meridel.storage;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** A set of messages, stored as disjoint ranges that do not touch. */
public final class RangeSet {
  private final Map<Long, NavigableMap<Long, Long>> rangesByStream = new TreeMap<>();

  private Observer observer = new Observer() {};

  /** Is called around each change to the set, with a range that contains the changed messages. */
  public interface Observer {
    default void beforeChange(StreamRange range) {}

    default void afterChange(StreamRange range) {}
  }

  public void setObserver(Observer observer) {
    this.observer = observer;
  }

  public boolean isEmpty() {
    return rangesByStream.isEmpty();
  }

  public void add(StreamRange range) {
    if (contains(range)) {
      return;
    }
    observer.beforeChange(range);
    NavigableMap<Long, Long> ranges =
        rangesByStream.computeIfAbsent(range.stream(), stream -> new TreeMap<>());
    long first = range.firstSequence();
    long last = range.lastSequence();
    for (Map.Entry<Long, Long> other = ranges.floorEntry(last + 1);
        other != null && other.getValue() + 1 >= first;
        other = ranges.floorEntry(last + 1)) {
      first = Math.min(first, other.getKey());
      last = Math.max(last, other.getValue());
      ranges.remove(other.getKey());
    }
    ranges.put(first, last);
    observer.afterChange(range);
  }

  public void remove(StreamRange range) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(range.stream());
    if (ranges == null || range.lastSequence() < range.firstSequence() || !intersects(range)) {
      return;
    }
    observer.beforeChange(range);
    for (Map.Entry<Long, Long> other = ranges.floorEntry(range.lastSequence());
        other != null && other.getValue() >= range.firstSequence();
        other = ranges.floorEntry(range.lastSequence())) {
      long first = other.getKey();
      long last = other.getValue();
      ranges.remove(first);
      if (first < range.firstSequence()) {
        ranges.put(first, range.firstSequence() - 1);
      }
      if (last > range.lastSequence()) {
        ranges.put(range.lastSequence() + 1, last);
      }
    }
    if (ranges.isEmpty()) {
      rangesByStream.remove(range.stream());
    }
    observer.afterChange(range);
  }

  /** Returns whether the set has any message of {@code stream} in {@code first..last}. */
  public boolean intersects(long stream, long first, long last) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(stream);
    Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(last);
    return range != null && range.getValue() >= first;
  }

  /** Returns whether the set has any message of {@code range}. */
  public boolean intersects(StreamRange range) {
    return intersects(range.stream(), range.firstSequence(), range.lastSequence());
  }

  /** Returns whether the set has every message of {@code range}. */
  public boolean contains(StreamRange range) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(range.stream());
    Map.Entry<Long, Long> floor = ranges == null ? null : ranges.floorEntry(range.firstSequence());
    return floor != null && floor.getValue() >= range.lastSequence();
  }

  /** Returns the first sequence number from {@code sequence} on that the set lacks. */
  public long findFirstAbsent(long stream, long sequence) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(stream);
    Map.Entry<Long, Long> floor = ranges == null ? null : ranges.floorEntry(sequence);
    return floor == null ? sequence : Math.max(sequence, floor.getValue() + 1);
  }

  /** Returns the ranges, ascending by stream and sequence number. */
  public List<StreamRange> listRanges() {
    return streamRanges().toList();
  }

  /** Returns the ranges lazily, in the order of {@link #listRanges}. */
  public Stream<StreamRange> streamRanges() {
    return rangesByStream.entrySet().stream()
        .flatMap(
            stream ->
                stream.getValue().entrySet().stream()
                    .map(
                        range ->
                            new StreamRange(stream.getKey(), range.getKey(), range.getValue())));
  }

  /** Returns the lowest range of a set that is not empty. */
  public StreamRange getFirst() {
    return streamRanges().findFirst().orElseThrow();
  }

  /** Returns the parts of {@code range} that are in the set, ascending. */
  public List<StreamRange> listOverlaps(StreamRange range) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(range.stream());
    if (ranges == null || range.lastSequence() < range.firstSequence()) {
      return List.of();
    }
    return ranges.headMap(range.lastSequence(), true).descendingMap().entrySet().stream()
        .takeWhile(other -> other.getValue() >= range.firstSequence())
        .map(
            other ->
                new StreamRange(
                    range.stream(),
                    Math.max(other.getKey(), range.firstSequence()),
                    Math.min(other.getValue(), range.lastSequence())))
        .toList()
        .reversed();
  }

  /** Removes each stream's messages up to the result of {@code prefixByStream}. */
  public void removePrefixes(LongUnaryOperator prefixByStream) {
    for (long stream : List.copyOf(rangesByStream.keySet())) {
      remove(new StreamRange(stream, 1, prefixByStream.applyAsLong(stream)));
    }
  }
}
