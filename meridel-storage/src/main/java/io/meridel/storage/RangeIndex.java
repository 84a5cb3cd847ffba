package io.meridel.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps ranges of sequence numbers in streams to values. Few ranges overlap, so a lookup is a binary
 * search. Adding in ascending order and removing the lowest range take constant time.
 *
 * @param <T> the type of the values
 */
final class RangeIndex<T> {
  private final Map<Long, StreamEntries<T>> entriesByStream = new LinkedHashMap<>();

  /** The result of the last lookup by stream. Most indexes have one stream. */
  private @Nullable StreamEntries<T> lastEntries;

  /** The ranges of one stream, ascending by their first number, from {@code start} on. */
  private static final class StreamEntries<T> {
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int PRIORITY = 2;

    /** The highest last number of an entry and those before it, which ends a lookup early. */
    private static final int HIGHEST_LAST = 3;

    private static final int FIELD_COUNT = 4;

    final long stream;
    long[] fields = new long[FIELD_COUNT];
    @Nullable Object[] values = new Object[1];
    int start;
    int end;

    /** An earlier result of {@link #findEnd}, as a hint. */
    private int previousEnd;

    StreamEntries(long stream) {
      this.stream = stream;
    }

    long getFirst(int index) {
      return fields[index * FIELD_COUNT + FIRST];
    }

    long getLast(int index) {
      return fields[index * FIELD_COUNT + LAST];
    }

    long getPriority(int index) {
      return fields[index * FIELD_COUNT + PRIORITY];
    }

    @SuppressWarnings("unchecked")
    T getValue(int index) {
      return (T) Objects.requireNonNull(values[index]);
    }

    /** Returns whether an entry up to {@code index} may end at or after {@code sequence}. */
    boolean reaches(int index, long sequence) {
      return index >= start && fields[index * FIELD_COUNT + HIGHEST_LAST] >= sequence;
    }

    /** Returns the index after the entries that start at or before {@code sequence}. */
    int findEnd(long sequence) {
      if (end == start || getFirst(end - 1) <= sequence) {
        return end;
      }
      if (getFirst(start) > sequence) {
        return start;
      }
      // Most lookups repeat the previous one, or are for a neighbour of it.
      int low = Math.max(start, previousEnd - 2);
      int high = Math.min(end - 1, previousEnd + 1);
      if (low >= high || getFirst(low) > sequence || getFirst(high) <= sequence) {
        low = start;
        high = getFirst(start + 1) > sequence ? start + 1 : end - 1;
      }
      while (low + 1 < high) {
        int middle = (low + high) >>> 1;
        if (getFirst(middle) <= sequence) {
          low = middle;
        } else {
          high = middle;
        }
      }
      previousEnd = high == start + 1 ? previousEnd : high;
      return high;
    }

    void add(long first, long last, long priority, T value) {
      if (end == values.length) {
        int capacity = 2 * (end - start) + 1;
        fields = Arrays.copyOfRange(fields, start * FIELD_COUNT, (start + capacity) * FIELD_COUNT);
        values = Arrays.copyOfRange(values, start, start + capacity);
        end -= start;
        start = 0;
      }
      int index = findEnd(first);
      moveEntries(index, index + 1, end++ - index);
      fields[index * FIELD_COUNT + FIRST] = first;
      fields[index * FIELD_COUNT + LAST] = last;
      fields[index * FIELD_COUNT + PRIORITY] = priority;
      values[index] = value;
      updateHighestLast(index);
      updateHighestLastFrom(index + 1);
    }

    void remove(int index) {
      if (index - start < end - index) {
        moveEntries(start, start + 1, index - start);
        values[start++] = null;
        updateHighestLastFrom(index + 1);
      } else {
        moveEntries(index + 1, index, --end - index);
        values[end] = null;
        updateHighestLastFrom(index);
      }
    }

    void removeIf(Predicate<T> condition) {
      int keptEnd = start;
      for (int index = start; index < end; index++) {
        if (!condition.test(getValue(index))) {
          moveEntries(index, keptEnd, 1);
          updateHighestLast(keptEnd++);
        }
      }
      Arrays.fill(values, keptEnd, end, null);
      end = keptEnd;
    }

    private void moveEntries(int from, int to, int count) {
      if (count > 0) {
        System.arraycopy(fields, from * FIELD_COUNT, fields, to * FIELD_COUNT, count * FIELD_COUNT);
        System.arraycopy(values, from, values, to, count);
      }
    }

    private void updateHighestLastFrom(int firstIndex) {
      int index = firstIndex;
      while (index < end && updateHighestLast(index)) {
        index++;
      }
    }

    /** Returns whether the field has changed. */
    private boolean updateHighestLast(int index) {
      int offset = index * FIELD_COUNT + HIGHEST_LAST;
      long previous = fields[offset];
      fields[offset] =
          index == start ? getLast(index) : Math.max(getLast(index), fields[offset - FIELD_COUNT]);
      return fields[offset] != previous;
    }
  }

  /** Returns a priority with which a later copy in the same kind of segment comes first. */
  static long computePriority(BatchLocation location) {
    return location.segment() << 30 | location.offset();
  }

  static void addBatch(RangeIndex<BatchLocation> index, BatchLocation location) {
    index.add(
        location.stream(),
        location.firstSequence(),
        location.lastSequence(),
        computePriority(location),
        location);
  }

  void add(long stream, long first, long last, long priority, T value) {
    StreamEntries<T> entries = findEntries(stream);
    if (entries == null) {
      entries = new StreamEntries<>(stream);
      entriesByStream.put(stream, entries);
    }
    entries.add(first, last, priority, value);
  }

  /**
   * Returns the first non-null result for the ranges that contain {@code sequence}, by priority.
   */
  <R> @Nullable R find(long stream, long sequence, Resolver<T, R> resolver) {
    StreamEntries<T> entries = findEntries(stream);
    int lastIndex = entries == null ? -1 : entries.findEnd(sequence) - 1;
    if (entries == null || !entries.reaches(lastIndex, sequence)) {
      return null;
    }
    if (!entries.reaches(lastIndex - 1, sequence)) {
      return resolver.resolve(entries.getValue(lastIndex));
    }
    List<Integer> matches = new ArrayList<>(4);
    for (int index = lastIndex; entries.reaches(index, sequence); index--) {
      if (entries.getLast(index) >= sequence) {
        matches.add(index);
      }
    }
    matches.sort(
        (left, right) -> Long.compare(entries.getPriority(right), entries.getPriority(left)));
    for (int match : matches) {
      R result = resolver.resolve(entries.getValue(match));
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  /** Visits the values of the ranges that intersect {@code range}, in no particular order. */
  void forEachIntersecting(StreamRange range, Consumer<T> visitor) {
    StreamEntries<T> entries = findEntries(range.stream());
    if (entries == null) {
      return;
    }
    for (int index = entries.findEnd(range.lastSequence()) - 1;
        entries.reaches(index, range.firstSequence());
        index--) {
      if (entries.getLast(index) >= range.firstSequence()) {
        visitor.accept(entries.getValue(index));
      }
    }
  }

  /** Removes the entry with {@code priority} that starts at {@code first}, without a scan. */
  void remove(long stream, long first, long priority) {
    StreamEntries<T> entries = Objects.requireNonNull(findEntries(stream));
    int index = entries.findEnd(first) - 1;
    while (entries.getPriority(index) != priority) {
      index--;
    }
    entries.remove(index);
    if (entries.start == entries.end) {
      entriesByStream.remove(stream);
      lastEntries = null;
    }
  }

  void removeIf(Predicate<T> condition) {
    entriesByStream.values().forEach(entries -> entries.removeIf(condition));
    entriesByStream.values().removeIf(entries -> entries.start == entries.end);
    lastEntries = null;
  }

  Stream<T> streamValues() {
    return entriesByStream.values().stream()
        .flatMap(
            entries -> IntStream.range(entries.start, entries.end).mapToObj(entries::getValue));
  }

  private @Nullable StreamEntries<T> findEntries(long stream) {
    StreamEntries<T> entries = lastEntries;
    if (entries == null || entries.stream != stream) {
      entries = entriesByStream.get(stream);
      lastEntries = entries;
    }
    return entries;
  }

  /** Turns a candidate into a result, or rejects it with null. */
  interface Resolver<T, R> {
    @Nullable R resolve(T candidate);
  }
}
