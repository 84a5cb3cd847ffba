package io.meridel.core.log;

import io.meridel.core.stream.StreamRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps ranges of sequence numbers in streams to values. Ranges overlap only after repairs, so a
 * lookup is a binary search and adding in ascending order takes constant time.
 *
 * @param <T> the type of the values
 */
final class RangeIndex<T> {
  private final Map<Long, List<Entry<T>>> entriesByStream = new LinkedHashMap<>();

  private static final class Entry<T> {
    final long first;
    final long last;
    final long priority;
    final T value;

    /** The highest {@code last} of this entry and those before it, which ends a lookup early. */
    long highestLast;

    Entry(long first, long last, long priority, T value) {
      this.first = first;
      this.last = last;
      this.priority = priority;
      this.value = value;
    }
  }

  /** Indexes {@code location} so that a later copy of a batch has the higher priority. */
  static void addBatch(RangeIndex<BatchLocation> index, BatchLocation location) {
    long priority = location.segment() << 30 | location.offset();
    index.add(
        location.stream(), location.firstSequence(), location.lastSequence(), priority, location);
  }

  void add(long stream, long first, long last, long priority, T value) {
    List<Entry<T>> entries = entriesByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
    int index = countUpTo(entries, first);
    Entry<T> entry = new Entry<>(first, last, priority, value);
    entry.highestLast = index == 0 ? last : Math.max(last, entries.get(index - 1).highestLast);
    entries.add(index, entry);
    while (++index < entries.size() && entries.get(index).highestLast < last) {
      entries.get(index).highestLast = last;
    }
  }

  /**
   * Returns the first non-null result for the ranges that contain {@code sequence}, by priority.
   */
  <R> @Nullable R find(long stream, long sequence, Resolver<T, R> resolver) {
    List<Entry<T>> entries = entriesByStream.getOrDefault(stream, List.of());
    List<Entry<T>> matches = new ArrayList<>(1);
    for (int index = countUpTo(entries, sequence) - 1;
        index >= 0 && entries.get(index).highestLast >= sequence;
        index--) {
      if (entries.get(index).last >= sequence) {
        matches.add(entries.get(index));
      }
    }
    matches.sort((left, right) -> Long.compare(right.priority, left.priority));
    for (Entry<T> match : matches) {
      R result = resolver.resolve(match.value);
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  /** Visits the values of the ranges that intersect {@code range}, in no particular order. */
  void forEachIntersecting(StreamRange range, Consumer<T> visitor) {
    List<Entry<T>> entries = entriesByStream.getOrDefault(range.stream(), List.of());
    for (int index = countUpTo(entries, range.lastSequence()) - 1;
        index >= 0 && entries.get(index).highestLast >= range.firstSequence();
        index--) {
      if (entries.get(index).last >= range.firstSequence()) {
        visitor.accept(entries.get(index).value);
      }
    }
  }

  /** Removes the entry with {@code priority} that starts at {@code first}, without a scan. */
  void remove(long stream, long first, long priority) {
    List<Entry<T>> entries = Objects.requireNonNull(entriesByStream.get(stream));
    int index = countUpTo(entries, first) - 1;
    while (entries.get(index).priority != priority) {
      index--;
    }
    entries.remove(index);
    for (; index < entries.size(); index++) {
      Entry<T> entry = entries.get(index);
      long highestLast =
          index == 0 ? entry.last : Math.max(entry.last, entries.get(index - 1).highestLast);
      if (highestLast == entry.highestLast) {
        break;
      }
      entry.highestLast = highestLast;
    }
    if (entries.isEmpty()) {
      entriesByStream.remove(stream);
    }
  }

  private void removeIf(long stream, Predicate<T> condition) {
    List<Entry<T>> entries = entriesByStream.get(stream);
    if (entries == null) {
      return;
    }
    entries.removeIf(entry -> condition.test(entry.value));
    long highestLast = Long.MIN_VALUE;
    for (Entry<T> entry : entries) {
      highestLast = Math.max(highestLast, entry.last);
      entry.highestLast = highestLast;
    }
    if (entries.isEmpty()) {
      entriesByStream.remove(stream);
    }
  }

  void removeIf(Predicate<T> condition) {
    List.copyOf(entriesByStream.keySet()).forEach(stream -> removeIf(stream, condition));
  }

  Stream<T> streamValues() {
    return entriesByStream.values().stream().flatMap(List::stream).map(entry -> entry.value);
  }

  /** Counts the entries that start at or before {@code sequence}. */
  private static <T> int countUpTo(List<Entry<T>> entries, long sequence) {
    int high = entries.size();
    int low = high > 0 && entries.getLast().first <= sequence ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).first <= sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Turns a candidate into a result, or rejects it with null. */
  interface Resolver<T, R> {
    @Nullable R resolve(T candidate);
  }
}
