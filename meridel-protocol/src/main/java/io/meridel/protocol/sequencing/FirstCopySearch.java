package io.meridel.protocol.sequencing;

import io.meridel.protocol.Publisher;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.FirstCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads the journal backwards to find where the messages of stored runs were delivered. The newest
 * scan advances first, and joins an older one when it reaches that, so requests share their reads.
 */
final class FirstCopySearch {
  /** Bounds the time until the node handles events again to a few milliseconds. */
  private static final int MAX_COST_PER_CYCLE = 16_384;

  /** The cost of a journal record or a matching batch, in addition to 1 for each run. */
  private static final int RECORD_COST = 64;

  /** Bounds the disk tasks behind which the server's other reads wait. */
  private static final int MAX_READ_TASK_COUNT = 16;

  private static final int MAX_HEADERS_PER_TASK = 64;

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;

  /** In descending order of {@link Scan#endIndex}. */
  private final ArrayDeque<Scan> scans = new ArrayDeque<>();

  private final ArrayDeque<HeaderRead> queuedReads = new ArrayDeque<>();
  private int readTaskCount;

  FirstCopySearch(Context context, StreamTable streams, Journal journal) {
    this.context = context;
    this.streams = streams;
    this.journal = journal;
  }

  /** Returns whether a run that was accepted at {@code journalIndex} may have an earlier copy. */
  boolean mayHaveEarlierCopy(ProducerId producer, long journalIndex) {
    return journal.mayHaveDuplicate(producer, journalIndex);
  }

  /**
   * {@code deliveredCount} of the messages of {@code stored} must have a delivery record, which is
   * durable unless the run is held.
   */
  Request startRequest(Publisher.Stored stored, int deliveredCount) {
    long endIndex = stored.held() ? context.getLog().getJournalEnd() : journal.getDurableEnd();
    if (scans.isEmpty() || scans.getFirst().endIndex < endIndex) {
      scans.addFirst(new Scan(endIndex));
    }
    Request request = new Request(stored, deliveredCount, scans.getFirst());
    scans.getFirst().addRequest(request);
    return request;
  }

  /**
   * Returns {@code stored} with those of {@code copies} that follow the outcome of the message
   * before them. That outcome has {@code previousToken} for the run's first message.
   */
  Publisher.Stored attachOrderedCopies(
      Publisher.Stored stored, List<FirstCopy> copies, Frontier previousToken) {
    if (copies.isEmpty()) {
      return stored;
    }
    List<FirstCopy> ordered = new ArrayList<>();
    for (FirstCopy copy :
        copies.stream().sorted(Comparator.comparingLong(FirstCopy::firstSequence)).toList()) {
      long previousSequence = copy.firstSequence() - 1;
      Frontier predecessor =
          previousSequence < stored.firstSequence()
              ? previousToken
              : FirstCopy.selectToken(
                  ordered.reversed(), previousSequence, stored.getToken(previousSequence));
      if (streams.implies(
          copy.dependencies().advance(copy.stream(), copy.streamSequence()), predecessor)) {
        ordered.add(copy);
      }
    }
    return stored.withFirstCopies(List.copyOf(ordered));
  }

  /** Advances the scans, and returns whether there were any. */
  boolean runCycle() {
    boolean active = !scans.isEmpty();
    for (int cost = 0; !scans.isEmpty(); ) {
      Scan scan = scans.removeFirst();
      if (scan.pending.isEmpty()) {
        continue;
      }
      Scan older = scans.peekFirst();
      if (older != null && older.endIndex == scan.endIndex) {
        scan.pending.forEach(older::addRequest);
        continue;
      }
      scans.addFirst(scan);
      if (cost >= MAX_COST_PER_CYCLE) {
        context.wakeAt(context.getNow());
        break;
      }
      if (scan.prefetchRecord()) {
        break;
      }
      cost += scan.visitPreviousRecord();
    }
    return active;
  }

  private void startReads() {
    Log log = context.getLog();
    while (readTaskCount < MAX_READ_TASK_COUNT && !queuedReads.isEmpty()) {
      List<HeaderRead> reads = new ArrayList<>();
      List<BatchLocation> locations = new ArrayList<>();
      while (reads.size() < MAX_HEADERS_PER_TASK && !queuedReads.isEmpty()) {
        HeaderRead read = queuedReads.removeFirst();
        BatchLocation location =
            log.findBatch(read.stream(), read.ranges().getFirst().streamSequence());
        if (location == null) {
          read.request().pendingReadCount--;
        } else {
          reads.add(read);
          locations.add(location);
        }
      }
      if (!reads.isEmpty()) {
        readTaskCount++;
        log.readHeaders(locations, headers -> finishReads(reads, headers));
      }
    }
  }

  /** A read fails only as the first of its task. Later reads without a header are repeated. */
  private void finishReads(List<HeaderRead> reads, List<BatchHeader> headers) {
    readTaskCount--;
    for (int index = 0; index < headers.size(); index++) {
      HeaderRead read = reads.get(index);
      for (Range range : read.ranges()) {
        read.request().copies.add(range.createCopy(headers.get(index)));
      }
    }
    int finishedCount = Math.max(1, headers.size());
    reads.subList(0, finishedCount).forEach(read -> read.request().pendingReadCount--);
    reads.subList(finishedCount, reads.size()).reversed().forEach(queuedReads::addFirst);
    startReads();
    context.wakeAt(context.getNow());
  }

  /** The search for the messages of one run. */
  final class Request {
    private final Publisher.Stored stored;
    private final List<FirstCopy> copies = new ArrayList<>();
    private final List<Range> batchRanges = new ArrayList<>(1);
    private Scan scan;
    private int remainingCount;
    private int pendingReadCount;

    private Request(Publisher.Stored stored, int deliveredCount, Scan scan) {
      this.stored = stored;
      this.remainingCount = deliveredCount;
      this.scan = scan;
    }

    boolean isDone() {
      return !scan.pending.contains(this) && pendingReadCount == 0;
    }

    /** Returns whether every delivered message of the run has been found. */
    boolean hasFoundAll() {
      return remainingCount == 0 && pendingReadCount == 0;
    }

    /** Ends the search, and returns the first copies that it has found in the run's causal past. */
    List<FirstCopy> takeCopies() {
      scan.pending.remove(this);
      return List.copyOf(copies);
    }

    /** Notes a delivery in the batch that is being visited. */
    private void addRange(Range range) {
      Range last = batchRanges.isEmpty() ? null : batchRanges.getLast();
      if (last != null
          && range.firstSequence() == last.firstSequence() + last.count()
          && range.streamSequence() == last.streamSequence() + last.count()) {
        batchRanges.set(
            batchRanges.size() - 1,
            new Range(last.firstSequence(), last.count() + range.count(), last.streamSequence()));
      } else {
        batchRanges.add(range);
      }
      remainingCount -= range.count();
    }

    private void finishBatch(long stream) {
      List<Range> earlier =
          batchRanges.stream().filter(range -> precedesRun(stream, range)).toList();
      batchRanges.clear();
      if (!earlier.isEmpty()) {
        readCopies(stream, earlier);
      }
      if (remainingCount <= 0) {
        scan.pending.remove(this);
      }
    }

    /** The producer's later messages need not follow a copy that is concurrent with the run. */
    private boolean precedesRun(long stream, Range range) {
      return stream == stored.stream()
          ? range.streamSequence() < stored.streamSequence()
          : streams.implies(
              stored.dependencies().advance(stored.stream(), stored.streamSequence()),
              Frontier.EMPTY.advance(stream, range.streamSequence()));
    }

    private void readCopies(long stream, List<Range> ranges) {
      pendingReadCount++;
      queuedReads.add(new HeaderRead(this, stream, ranges));
      startReads();
    }
  }

  /** The read of the header of the batch that contains {@code ranges}. */
  private record HeaderRead(Request request, long stream, List<Range> ranges) {}

  /** Messages that are consecutive in their producer's numbers and in one batch. */
  private record Range(long firstSequence, int count, long streamSequence) {
    FirstCopy createCopy(BatchHeader header) {
      return new FirstCopy(
          firstSequence, count, header.stream(), streamSequence, header.dependencies());
    }
  }

  private record RequestedRun(Request request, ProducerRun run) {}

  /** Requests that have visited the journal records from {@code endIndex} on. */
  private final class Scan {
    final Set<Request> pending = new LinkedHashSet<>();

    /** By id and last number. It keeps the entries of requests that have ended. */
    private final Map<ProducerId, NavigableMap<Long, List<RequestedRun>>> runs = new HashMap<>();

    /** The requests with a message in the batch that is being visited. */
    private final Set<Request> matching = new LinkedHashSet<>();

    long endIndex;
    private boolean prefetching;

    /** The highest message count in {@link #runs}, which bounds the keys that can overlap a run. */
    private int maxRunCount;

    Scan(long endIndex) {
      this.endIndex = endIndex;
    }

    void addRequest(Request request) {
      request.scan = this;
      pending.add(request);
      ProducerRun run = request.stored.run();
      maxRunCount = Math.max(maxRunCount, run.count());
      runs.computeIfAbsent(run.producer(), _ -> new TreeMap<>())
          .computeIfAbsent(run.getLastSequence(), _ -> new ArrayList<>(1))
          .add(new RequestedRun(request, run));
    }

    /** Returns whether the previous record is being loaded from disk. */
    boolean prefetchRecord() {
      Runnable onLoaded =
          () -> {
            prefetching = false;
            context.wakeAt(context.getNow());
          };
      prefetching =
          prefetching
              || (hasPrevious() && context.getLog().prefetchJournal(endIndex - 1, onLoaded));
      return prefetching;
    }

    /** Returns the cost. A trimmed or damaged record ends the requests. */
    int visitPreviousRecord() {
      JournalRecord record = hasPrevious() ? journal.read(--endIndex) : null;
      int cost = RECORD_COST;
      if (record == null) {
        pending.clear();
      } else if (record.event() instanceof JournalRecord.Delivered delivery) {
        for (DeliveredBatch batch : delivery.batches()) {
          batch.forEachRun(this::visitRun);
          cost += batch.runs().size() + matching.size() * RECORD_COST;
          matching.forEach(request -> request.finishBatch(batch.stream()));
          matching.clear();
        }
      }
      return cost;
    }

    private boolean hasPrevious() {
      return endIndex > context.getLog().getJournalStart();
    }

    private void visitRun(ProducerRun run, long streamSequence, int duplicateCount) {
      NavigableMap<Long, List<RequestedRun>> byLastSequence = runs.get(run.producer());
      if (byLastSequence == null) {
        return;
      }
      long firstNew = run.firstSequence() + duplicateCount;
      long endKey = run.getLastSequence() + maxRunCount;
      for (List<RequestedRun> entries : byLastSequence.subMap(firstNew, endKey).values()) {
        for (RequestedRun entry : entries) {
          long first = Math.max(firstNew, entry.run().firstSequence());
          long last = Math.min(run.getLastSequence(), entry.run().getLastSequence());
          int count = (int) Math.max(0, last - first + 1);
          if (count > 0 && pending.contains(entry.request())) {
            matching.add(entry.request());
            entry
                .request()
                .addRange(new Range(first, count, streamSequence + first - run.firstSequence()));
          }
        }
      }
    }
  }
}
