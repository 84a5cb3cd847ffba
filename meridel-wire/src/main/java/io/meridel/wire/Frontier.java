package io.meridel.wire;

import java.util.Arrays;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from stream ids to sequence numbers. An entry names the prefix of its stream up
 * to and including that number; an absent stream has sequence 0.
 *
 * <p>The methods here compare entries literally. A causally closed frontier may omit entries that
 * the opening frontier of another of its streams implies, and only a server can expand those.
 */
public final class Frontier {
  public static final Frontier EMPTY = new Frontier(new long[0], new long[0]);

  /** The highest valid sequence number, low enough that sums of two cannot overflow. */
  public static final long MAX_SEQUENCE = 1L << 61;

  private final long[] streams;
  private final long[] sequences;

  private Frontier(long[] streams, long[] sequences) {
    this.streams = streams;
    this.sequences = sequences;
  }

  public static Frontier of(long stream, long sequence) {
    return EMPTY.advance(stream, sequence);
  }

  /** Copies the positive entries of {@code entries}. */
  public static Frontier copyOf(Map<Long, Long> entries) {
    WorkCounter.addVisits(entries.size());
    long[] streams = new long[entries.size()];
    int count = 0;
    for (Map.Entry<Long, Long> entry : entries.entrySet()) {
      if (entry.getValue() > 0) {
        streams[count++] = entry.getKey();
      }
    }
    Arrays.sort(streams, 0, count);
    long[] sequences = new long[count];
    Arrays.setAll(sequences, index -> entries.getOrDefault(streams[index], 0L));
    return truncate(streams, sequences, count);
  }

  public int size() {
    return streams.length;
  }

  public boolean isEmpty() {
    return streams.length == 0;
  }

  /** Returns the stream of the entry at {@code index}. Entries ascend by stream id. */
  public long getStreamAt(int index) {
    WorkCounter.addVisits(1);
    return streams[index];
  }

  public long getSequenceAt(int index) {
    return sequences[index];
  }

  /** Returns the sequence number of {@code stream}, or 0. */
  public long get(long stream) {
    WorkCounter.addVisits(1);
    int index = Arrays.binarySearch(streams, stream);
    return index < 0 ? 0 : sequences[index];
  }

  /** Returns this frontier with {@code stream} at {@code sequence} or higher. */
  public Frontier advance(long stream, long sequence) {
    if (sequence <= get(stream)) {
      return this;
    }
    int index = Arrays.binarySearch(streams, stream);
    if (index < 0) {
      // A block copy costs a fraction of a visit for each entry.
      WorkCounter.addVisits(size() / 4);
      return new Frontier(
          insertAt(streams, -index - 1, stream), insertAt(sequences, -index - 1, sequence));
    }
    long[] advanced = sequences.clone();
    advanced[index] = sequence;
    return new Frontier(streams, advanced);
  }

  /** Returns whether both have entries for the same streams. */
  public boolean hasSameStreams(Frontier other) {
    return Arrays.equals(streams, other.streams);
  }

  /** Returns an equal frontier that shares the array of streams with {@code other}, if it can. */
  Frontier shareStreams(Frontier other) {
    return hasSameStreams(other) ? new Frontier(other.streams, sequences) : this;
  }

  /** Returns whether no entry of {@code other} is above this frontier. */
  public boolean covers(Frontier other) {
    WorkCounter.addVisits(other.size());
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.size(); otherIndex++) {
      while (index < size() && streams[index] < other.streams[otherIndex]) {
        index++;
      }
      if (index == size()
          || streams[index] != other.streams[otherIndex]
          || sequences[index] < other.sequences[otherIndex]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the maximum for each stream. */
  public Frontier join(Frontier other) {
    if (covers(other)) {
      return this;
    }
    long[] joinedStreams = new long[size() + other.size()];
    long[] joinedSequences = new long[joinedStreams.length];
    WorkCounter.addVisits(joinedStreams.length);
    int count = 0;
    int left = 0;
    int right = 0;
    while (left < size() || right < other.size()) {
      boolean takeLeft =
          right == other.size() || (left < size() && streams[left] <= other.streams[right]);
      long stream = takeLeft ? streams[left] : other.streams[right];
      long sequence = takeLeft ? sequences[left++] : 0;
      if (right < other.size() && other.streams[right] == stream) {
        sequence = Math.max(sequence, other.sequences[right++]);
      }
      joinedStreams[count] = stream;
      joinedSequences[count++] = sequence;
    }
    return truncate(joinedStreams, joinedSequences, count);
  }

  /** Returns the minimum for each stream. */
  public Frontier meet(Frontier other) {
    return map((stream, sequence) -> Math.min(sequence, other.get(stream)));
  }

  /** Returns the entries that are above {@code other}. */
  public Frontier subtract(Frontier other) {
    if (other.size() < size()
        && other.allMatch((stream, sequence) -> get(stream) == 0 || get(stream) > sequence)) {
      return this;
    }
    return map((stream, sequence) -> sequence > other.get(stream) ? sequence : 0);
  }

  /** Replaces each sequence number by {@code mapper(stream, sequence)}; 0 removes the entry. */
  public Frontier map(LongBinaryOperator mapper) {
    WorkCounter.addVisits(size());
    long[] mappedStreams = new long[size()];
    long[] mappedSequences = new long[size()];
    int count = 0;
    for (int index = 0; index < size(); index++) {
      long sequence = mapper.applyAsLong(streams[index], sequences[index]);
      if (sequence > 0) {
        mappedStreams[count] = streams[index];
        mappedSequences[count++] = sequence;
      }
    }
    return truncate(mappedStreams, mappedSequences, count);
  }

  public boolean allMatch(EntryPredicate predicate) {
    WorkCounter.addVisits(size());
    for (int index = 0; index < size(); index++) {
      if (!predicate.test(streams[index], sequences[index])) {
        return false;
      }
    }
    return true;
  }

  public void forEach(EntryConsumer consumer) {
    WorkCounter.addVisits(size());
    for (int index = 0; index < size(); index++) {
      consumer.accept(streams[index], sequences[index]);
    }
  }

  void write(WireWriter writer) {
    WorkCounter.addVisits(size());
    writer.writeVarint(size());
    for (int index = 0; index < size(); index++) {
      writer.writeFixedLong(streams[index]);
      writer.writeVarint(sequences[index]);
    }
  }

  static Frontier read(WireReader reader) {
    long[] streams = new long[reader.readCount(Long.BYTES + 1)];
    long[] sequences = new long[streams.length];
    WorkCounter.addVisits(streams.length);
    for (int index = 0; index < streams.length; index++) {
      streams[index] = reader.readFixedLong();
      sequences[index] = reader.readVarint();
      if (index > 0 && streams[index] <= streams[index - 1]) {
        throw new MalformedDataException("frontier streams do not ascend at index " + index);
      }
      if (sequences[index] < 1 || sequences[index] > MAX_SEQUENCE) {
        throw new MalformedDataException(
            "frontier sequence " + sequences[index] + " is out of range");
      }
    }
    return new Frontier(streams, sequences);
  }

  private static long[] insertAt(long[] values, int index, long value) {
    long[] extended = Arrays.copyOf(values, values.length + 1);
    System.arraycopy(values, index, extended, index + 1, values.length - index);
    extended[index] = value;
    return extended;
  }

  private static Frontier truncate(long[] streams, long[] sequences, int count) {
    return count == streams.length
        ? new Frontier(streams, sequences)
        : new Frontier(Arrays.copyOf(streams, count), Arrays.copyOf(sequences, count));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Frontier frontier
        && Arrays.equals(streams, frontier.streams)
        && Arrays.equals(sequences, frontier.sequences);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(streams) + Arrays.hashCode(sequences);
  }

  @Override
  public String toString() {
    return IntStream.range(0, size())
        .mapToObj(index -> Ids.format(streams[index]) + ":" + sequences[index])
        .collect(Collectors.joining(", ", "{", "}"));
  }

  /** Tests one entry. */
  public interface EntryPredicate {
    boolean test(long stream, long sequence);
  }

  /** Receives one entry. */
  public interface EntryConsumer {
    void accept(long stream, long sequence);
  }
}
