package io.meridel.protocol.retention;

import static io.meridel.protocol.runtime.Context.SECOND;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.SyncQueue;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.RangeSet;
import io.meridel.storage.StreamRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** This server's custody where it differs from what the batch headers assign. */
public final class Custody {
  private static final int MAX_WAITING_REQUESTS = 1024;
  private static final long REQUEST_TIMEOUT = 30 * SECOND;

  /** Makes sure that the log has the batches of a range, fetching those that were released. */
  public interface Collector {
    /**
     * Returns the first sequence number from the start of {@code range} that is not in the log yet.
     */
    long collect(StreamRange range);
  }

  /** Learns of granted and withdrawn requests. */
  public interface Listener {
    /** The batches of {@code range} and their custody record are durable. */
    default void onGranted(StreamRange range) {}

    default void onEnded(StreamRange range) {}
  }

  /** The state in a checkpoint. Where the lists overlap, {@code accepted} has precedence. */
  public record Snapshot(List<StreamRange> accepted, List<StreamRange> declined) {}

  private record Request(
      StreamRange range, long nextSequence, long requestedAt, Runnable onGranted) {}

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final SyncQueue syncQueue;
  private final Budget budget;
  private final RangeSet ranges = new RangeSet();
  private final RangeSet declinedRanges = new RangeSet();

  /** The ranges for which a server other than the sequencer may rely on this one. */
  private final RangeSet permanentRanges = new RangeSet();

  /**
   * The part of {@code ranges} that needs no further record. Requests repeat until a grant arrives.
   */
  private final RangeSet loggedRanges = new RangeSet();

  /**
   * The batches that name this server and were acknowledged before they reached its log, so no
   * acknowledgement counts this copy. A restart forgets them.
   */
  private final RangeSet lateRanges = new RangeSet();

  private final ArrayDeque<Request> waiting = new ArrayDeque<>();
  private final Map<Long, Long> awaitedByStream = new HashMap<>();
  private Listener listener = new Listener() {};

  public Custody(
      Context context, StreamTable streams, Journal journal, SyncQueue syncQueue, Budget budget) {
    this.budget = budget;
    this.syncQueue = syncQueue;
    this.context = context;
    this.streams = streams;
    this.journal = journal;
  }

  /** Reports each change that can affect {@link #isCustodian} or {@link #isDeclined}. */
  public void setObserver(RangeSet.Observer observer) {
    ranges.setObserver(observer);
    declinedRanges.setObserver(observer);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /**
   * Logs a custody record once the log has {@code range}. Runs {@code onGranted} when both are
   * durable.
   */
  public void accept(StreamRange range, boolean withdrawable, Runnable onGranted) {
    if (!withdrawable) {
      permanentRanges.add(range);
    }
    if (waiting.size() == MAX_WAITING_REQUESTS) {
      waiting.remove();
    }
    waiting.add(new Request(range, range.firstSequence(), context.getNow(), onGranted));
  }

  /** Serves the requests whose batches have arrived. */
  public void runCycle(Collector collector) {
    awaitedByStream.clear();
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Request request = waiting.remove();
      StreamRange range = request.range();
      long nextSequence = request.nextSequence();
      if (canPin(range) && (isPinned(range) || !isCompacting(range))) {
        if (!isPinned(range) && !budget.canPin(sumUnpinnedBytes(range), List.of())) {
          // The requester asks again, or asks another server.
          continue;
        }
        // The range is pinned first, so that no batch is released after it was found.
        ranges.add(range);
        nextSequence =
            collector.collect(new StreamRange(range.stream(), nextSequence, range.lastSequence()));
      }
      if (nextSequence > range.lastSequence()) {
        grant(request);
      } else if (context.getAge(request.requestedAt()) < REQUEST_TIMEOUT) {
        waiting.add(new Request(range, nextSequence, request.requestedAt(), request.onGranted()));
        awaitedByStream.merge(range.stream(), range.lastSequence(), Math::max);
      }
    }
  }

  /**
   * Lets this server release a range that two others keep. The record must precede the batches in
   * the log, or a restarted server could report them to their sequencer as kept.
   */
  public void decline(StreamRange range) {
    if (!ranges.intersects(range)) {
      applyDeclined(range);
      journal.append(new JournalRecord.CustodyDeclined(range));
    }
  }

  /**
   * Ends a sequencer's request, and all custody of a range that two other servers have {@code
   * acknowledged}.
   */
  public void withdraw(StreamRange withdrawn, boolean acknowledged) {
    if (permanentRanges.intersects(withdrawn)) {
      return;
    }
    ranges.remove(withdrawn);
    loggedRanges.remove(withdrawn);
    listener.onEnded(withdrawn);
    if (acknowledged) {
      streams.get(withdrawn.stream()).advanceAcknowledged(withdrawn.lastSequence());
      decline(withdrawn);
    }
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

  /** Ends {@code range} for the listener, also if its grant is waiting for a sync. */
  public void onDamage(StreamRange range) {
    loggedRanges.remove(range);
    listener.onEnded(range);
  }

  /** Resumes the custody of a batch that was reported as damaged and has been read intact. */
  public void onReadable(BatchLocation location) {
    syncQueue.runWhenDurable(
        () -> {
          if (isCustodian(location)
              && location.lastSequence() <= streams.get(location.stream()).getReceived()
              && context.getLog().findBatch(location.stream(), location.firstSequence()) != null) {
            listener.onGranted(location.getRange());
          }
        });
  }

  /** Notes a batch that names this server and is about to be appended. */
  public void recordArrival(StreamRange range) {
    if (range.lastSequence() <= streams.get(range.stream()).getAcknowledged()) {
      lateRanges.add(range);
    }
  }

  /** Returns the parts of {@code range} whose acknowledgement preceded their arrival here. */
  public List<StreamRange> listLateArrivals(StreamRange range) {
    return lateRanges.listOverlaps(range);
  }

  /** Returns whether a request for custody waits for the message at {@code sequence}. */
  public boolean isAwaited(long stream, long sequence) {
    return awaitedByStream.getOrDefault(stream, 0L) >= sequence;
  }

  /** Returns whether a custody record covers any message of the batch at {@code location}. */
  public boolean hasRecord(BatchLocation location) {
    return ranges.intersects(location.getRange());
  }

  boolean isDeclined(BatchLocation location) {
    return declinedRanges.contains(location.getRange()) && !hasRecord(location);
  }

  /** Returns the parts of {@code range} that a custody record covers. */
  public List<StreamRange> listRecorded(StreamRange range) {
    return ranges.listOverlaps(range);
  }

  public boolean isCustodian(BatchLocation location) {
    return hasRecord(location) || (location.custodian() && !isDeclined(location));
  }

  public void restoreAccepted(StreamRange range) {
    ranges.add(range);
    permanentRanges.add(range);
  }

  public void applyDeclined(StreamRange range) {
    ranges.remove(range);
    declinedRanges.add(range);
    streams.get(range.stream()).advanceDeclined(range.lastSequence());
  }

  /** Forgets what the baseline covers and returns the other ranges. */
  public Snapshot createSnapshot() {
    for (RangeSet set :
        List.of(ranges, loggedRanges, permanentRanges, declinedRanges, lateRanges)) {
      for (StreamRange range : set.listRanges()) {
        set.remove(new StreamRange(range.stream(), 1, streams.get(range.stream()).getBaseline()));
      }
    }
    return new Snapshot(ranges.listRanges(), declinedRanges.listRanges());
  }

  public void restore(Snapshot snapshot) {
    snapshot.declined().forEach(this::applyDeclined);
    snapshot.accepted().forEach(this::restoreAccepted);
  }

  private boolean canPin(StreamRange range) {
    return streams.get(range.stream()).getReceived() >= range.lastSequence()
        && (budget.canPin(0, List.of()) || isPinned(range));
  }

  /** An unacknowledged batch is pinned already, unless it was declined. */
  private boolean isPinned(StreamRange range) {
    StreamState stream = streams.get(range.stream());
    return ranges.contains(range)
        || range.firstSequence() > Math.max(stream.getAcknowledged(), stream.getDeclined());
  }

  /** A compaction has space only for the batches that were pinned when it started. */
  private boolean isCompacting(StreamRange range) {
    boolean[] compacting = {false};
    context
        .getLog()
        .forEachBatch(range, location -> compacting[0] |= budget.isCompacting(location.segment()));
    return compacting[0];
  }

  /** Returns the stored bytes that custody of {@code range} would add. */
  private long sumUnpinnedBytes(StreamRange range) {
    long[] byteCount = {0};
    context
        .getLog()
        .forEachBatch(
            range,
            location -> byteCount[0] += isCustodian(location) ? 0 : location.getRecordBytes());
    return byteCount[0];
  }

  private void grant(Request request) {
    if (!loggedRanges.contains(request.range())) {
      loggedRanges.add(request.range());
      journal.append(new JournalRecord.CustodyAccepted(request.range()));
    }
    syncQueue.runWhenDurable(
        () -> {
          loggedRanges.listOverlaps(request.range()).forEach(listener::onGranted);
          request.onGranted().run();
        });
  }
}
