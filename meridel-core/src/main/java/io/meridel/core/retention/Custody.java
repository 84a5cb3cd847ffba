package io.meridel.core.retention;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.checkpoint.Baselines;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.log.BatchLocation;
import io.meridel.core.runtime.Context;
import io.meridel.core.runtime.SyncQueue;
import io.meridel.core.stream.RangeSet;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamTable;
import java.util.ArrayDeque;
import java.util.List;

/** Accepts custody of batches whose headers do not name this server. */
public final class Custody {
  private static final int MAX_WAITING_REQUESTS = 1024;
  private static final long REQUEST_TIMEOUT = 30 * SECOND;

  /** Makes sure that the log has the batches of a range, fetching those that were released. */
  public interface Collector {
    /**
     * Returns the first sequence number from the start of {@code range} that is not secured yet.
     */
    long collect(StreamRange range);
  }

  private record Request(
      StreamRange range, long nextSequence, long requestedAt, Runnable onGranted) {}

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final SyncQueue syncQueue;
  private final RangeSet ranges = new RangeSet();

  /**
   * The part of {@code ranges} that needs no further record. Requests repeat until a grant arrives.
   */
  private final RangeSet loggedRanges = new RangeSet();

  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  public Custody(Context context, StreamTable streams, Journal journal, SyncQueue syncQueue) {
    this.syncQueue = syncQueue;
    this.context = context;
    this.streams = streams;
    this.journal = journal;
  }

  /**
   * Logs a custody record once the log has {@code range}. Runs {@code onGranted} when both are
   * durable.
   */
  public void accept(StreamRange range, Runnable onGranted) {
    if (waiting.size() == MAX_WAITING_REQUESTS) {
      waiting.remove();
    }
    waiting.add(new Request(range, range.firstSequence(), context.getNow(), onGranted));
  }

  /** Serves the requests whose batches have arrived. */
  public void runCycle(Collector collector) {
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Request request = waiting.remove();
      StreamRange range = request.range();
      long nextSequence = request.nextSequence();
      if (streams.get(range.stream()).getReceived() >= range.lastSequence()) {
        // The range is pinned first, so that no batch is released after it was found.
        ranges.add(range);
        nextSequence =
            collector.collect(new StreamRange(range.stream(), nextSequence, range.lastSequence()));
      }
      if (nextSequence > range.lastSequence()) {
        grant(request);
      } else if (context.getAge(request.requestedAt()) < REQUEST_TIMEOUT) {
        waiting.add(new Request(range, nextSequence, request.requestedAt(), request.onGranted()));
      }
    }
  }

  /**
   * Ends the custody of an acknowledged range. A restart may bring it back, which only costs space.
   */
  public void withdraw(StreamRange withdrawn) {
    ranges.remove(withdrawn);
    loggedRanges.remove(withdrawn);
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Request request = waiting.remove();
      StreamRange range = request.range();
      long next = withdrawn.lastSequence() + 1;
      if (range.stream() != withdrawn.stream()
          || range.firstSequence() < withdrawn.firstSequence()
          || range.firstSequence() >= next) {
        waiting.add(request);
      } else if (next <= range.lastSequence()) {
        waiting.add(
            new Request(
                new StreamRange(range.stream(), next, range.lastSequence()),
                Math.max(next, request.nextSequence()),
                request.requestedAt(),
                request.onGranted()));
      }
    }
  }

  /** Returns whether a custody record covers any message of the batch at {@code location}. */
  public boolean hasRecord(BatchLocation location) {
    return ranges.intersects(location.stream(), location.firstSequence(), location.lastSequence());
  }

  /** Adds a logged range. */
  public void addRange(StreamRange range) {
    ranges.add(range);
  }

  /** Forgets what the baseline covers and returns the other ranges. */
  public List<StreamRange> createSnapshot(Baselines baselines) {
    for (StreamRange range : ranges.listRanges()) {
      StreamRange covered =
          new StreamRange(range.stream(), 1, baselines.getSequence(range.stream()));
      ranges.remove(covered);
      loggedRanges.remove(covered);
    }
    return ranges.listRanges();
  }

  private void grant(Request request) {
    if (!loggedRanges.contains(request.range())) {
      loggedRanges.add(request.range());
      journal.append(new JournalRecord.CustodyAccepted(request.range()));
    }
    syncQueue.runWhenDurable(request.onGranted());
  }
}
