package io.meridel.core.retention;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Accepts custody of batches whose headers do not name this server. */
public final class Custody {
  private static final int MAX_WAITING_REQUESTS = 1024;

  private record Request(StreamRange range, Runnable onGranted) {}

  private final StreamTable streams;
  private final Journal journal;
  private final Map<Long, NavigableMap<Long, Long>> rangesByStream = new TreeMap<>();
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  public Custody(StreamTable streams, Journal journal) {
    this.streams = streams;
    this.journal = journal;
  }

  /**
   * Logs a custody record once {@code range} is received. Runs {@code onGranted} when both are
   * durable.
   */
  public void accept(StreamRange range, Runnable onGranted) {
    if (waiting.size() == MAX_WAITING_REQUESTS) {
      waiting.remove();
    }
    waiting.add(new Request(range, onGranted));
  }

  /** Serves the requests whose batches have arrived. */
  public void runCycle() {
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Request request = waiting.remove();
      StreamRange range = request.range();
      if (streams.get(range.stream()).getReceived() < range.lastSequence()) {
        waiting.add(request);
      } else {
        addRange(range);
        journal.append(new JournalRecord.CustodyAccepted(range), request.onGranted());
      }
    }
  }

  /** Returns whether a custody record covers any message of the batch at {@code location}. */
  public boolean hasRecord(BatchLocation location) {
    NavigableMap<Long, Long> ranges = rangesByStream.get(location.stream());
    Map.Entry<Long, Long> range =
        ranges == null ? null : ranges.floorEntry(location.lastSequence());
    return range != null && range.getValue() >= location.firstSequence();
  }

  /** Adds a logged range, merging it with those that it touches. */
  public void addRange(StreamRange range) {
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
  }

  /** Forgets the stable ranges and returns the others. */
  public List<StreamRange> createSnapshot() {
    rangesByStream.forEach(
        (stream, ranges) ->
            ranges.values().removeIf(last -> last <= streams.get(stream).getStable()));
    rangesByStream.values().removeIf(Map::isEmpty);
    List<StreamRange> snapshot = new ArrayList<>();
    rangesByStream.forEach(
        (stream, ranges) ->
            ranges.forEach((first, last) -> snapshot.add(new StreamRange(stream, first, last))));
    return snapshot;
  }
}
