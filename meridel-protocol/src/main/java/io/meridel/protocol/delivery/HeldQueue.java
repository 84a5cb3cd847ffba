package io.meridel.protocol.delivery;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.BatchLocation;
import io.meridel.storage.Log;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerTotals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The received batches of one stream that have no delivery record. Only a bounded number of headers
 * stay in memory; the others are read back from the log ahead of their delivery, since the streams
 * of a backlog depend on each other and would all wait for each read.
 */
final class HeldQueue {
  private static final int MIN_CACHED_HEADERS = 1024;
  private static final int HEADERS_PER_READ = 128;

  /** A log with a larger cache keeps more headers in memory anyway. */
  private static final int CACHE_BYTES_PER_HEADER = 128 << 10;

  /** A received batch. {@code backlog} is whether it came as backlog rather than live traffic. */
  record Entry(
      BatchHeader header,
      @Nullable ProducerTotals totals,
      long firstSequence,
      long lastSequence,
      int length,
      int controlRecordCount,
      long receivedAt,
      boolean backlog) {}

  private final StreamState stream;
  private final Log log;
  private final Runnable onHeadersRead;
  private final long maxHeaderCount;

  /** The next batches to deliver, without a gap. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** The newest batches while a gap precedes them, so that reads catch up with a growing stream. */
  private final ArrayDeque<Entry> tailEntries = new ArrayDeque<>(0);

  private long byteCount;
  private long urgentSequence;
  private long awaitedSequence;
  private long grantWaitStart;
  private boolean reading;
  private DeliveryRule.@Nullable BlockReason blockReason;

  /** The number of leading dependencies of the batch at {@code checkedSequence} that are logged. */
  private int metDependencyCount;

  private long checkedSequence;

  /**
   * The states of the streams of {@code resolvedDependencies}. Successive batches name the same.
   */
  private @Nullable StreamState[] dependencyStates = new StreamState[0];

  private Frontier resolvedDependencies = Frontier.EMPTY;

  HeldQueue(StreamState stream, Log log, Runnable onHeadersRead) {
    this.onHeadersRead = onHeadersRead;
    this.stream = stream;
    this.log = log;
    this.maxHeaderCount =
        Math.max(MIN_CACHED_HEADERS, log.getBacklogCacheBytes() / CACHE_BYTES_PER_HEADER);
  }

  StreamState getStream() {
    return stream;
  }

  /** Returns why the next batch waits, or null if the queue is due or has no readable batch. */
  DeliveryRule.@Nullable BlockReason getBlockReason() {
    return blockReason;
  }

  void setBlockReason(DeliveryRule.@Nullable BlockReason blockReason) {
    this.blockReason = blockReason;
  }

  /** Returns a dependency of the next batch that is not logged. No logged one is examined twice. */
  DeliveryRule.@Nullable MissingDependency findMissingDependency(
      BatchHeader header, StreamTable streams) {
    if (header.firstSequence() != checkedSequence) {
      checkedSequence = header.firstSequence();
      metDependencyCount = 0;
    }
    Frontier dependencies = header.dependencies();
    if (!dependencies.hasSameStreams(resolvedDependencies)) {
      dependencyStates = new StreamState[dependencies.size()];
    }
    resolvedDependencies = dependencies;
    for (int index = metDependencyCount; index < dependencyStates.length; index++) {
      StreamState dependency = dependencyStates[index];
      if (dependency == null) {
        dependency = streams.get(dependencies.getStreamAt(index));
        dependencyStates[index] = dependency;
      }
      if (dependency.getDeliveryAppended() < dependencies.getSequenceAt(index)) {
        metDependencyCount = index;
        return new DeliveryRule.MissingDependency(
            dependency.getId(), dependencies.getSequenceAt(index));
      }
    }
    metDependencyCount = dependencyStates.length;

    return null;
  }

  /** Counts the application messages. A batch whose header is not in memory counts in full. */
  long countMessages() {
    return stream.getReceived()
        - stream.getDeliveryAppended()
        - Stream.concat(entries.stream(), tailEntries.stream())
            .filter(entry -> entry.lastSequence() > stream.getDeliveryAppended())
            .mapToLong(Entry::controlRecordCount)
            .sum();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the prefix that a live batch of this view or a cut waits for. */
  long getUrgentSequence() {
    return urgentSequence;
  }

  /** Returns when the batch that begins at {@code sequence} first had to wait for a grant. */
  long getGrantWaitStart(long sequence, long now) {
    if (sequence != awaitedSequence) {
      awaitedSequence = sequence;
      grantWaitStart = now;
    }
    return grantWaitStart;
  }

  /** Returns whether the urgent prefix grew. */
  boolean markUrgent(long sequence) {
    long previous = urgentSequence;
    urgentSequence = Math.max(previous, sequence);
    return sequence > previous;
  }

  void add(Entry entry) {
    byteCount += entry.length();
    tailEntries.add(entry);
    moveAdjacentTailEntries();
    if (tailEntries.size() > HEADERS_PER_READ) {
      // Dropping only the oldest entry would extend the gap during each read.
      tailEntries.clear();
    }
  }

  /**
   * Returns the next batch to deliver, or null if there is none, it is being read, or it is
   * damaged.
   */
  @Nullable Entry peek() {
    do {
      moveAdjacentTailEntries();
    } while (removeDeliveredEntry());
    if (!reading && entries.size() <= maxHeaderCount - HEADERS_PER_READ) {
      readHeaders();
    }
    return entries.peek();
  }

  private boolean removeDeliveredEntry() {
    if (entries.isEmpty() || entries.element().lastSequence() > stream.getDeliveryAppended()) {
      return false;
    }
    byteCount = Math.max(0, byteCount - entries.remove().length());
    return true;
  }

  private void moveAdjacentTailEntries() {
    while (!tailEntries.isEmpty()
        && entries.size() < maxHeaderCount
        && getGapEnd() <= getGapStart()) {
      entries.add(tailEntries.remove());
    }
  }

  /** Returns the first undelivered sequence number after {@link #entries}. */
  private long getGapStart() {
    return 1
        + Math.max(
            stream.getDeliveryAppended(), entries.isEmpty() ? 0 : entries.getLast().lastSequence());
  }

  /** Returns the sequence number after the batches whose headers are not in memory. */
  private long getGapEnd() {
    return tailEntries.isEmpty() ? stream.getReceived() + 1 : tailEntries.element().firstSequence();
  }

  private void readHeaders() {
    List<BatchLocation> locations = new ArrayList<>();
    long sequence = getGapStart();
    while (sequence < getGapEnd() && locations.size() < HEADERS_PER_READ) {
      BatchLocation location = log.findBatch(stream.getId(), sequence);
      if (location == null) {
        break;
      }
      locations.add(location);
      sequence = location.lastSequence() + 1;
    }
    if (locations.isEmpty()) {
      return;
    }
    reading = true;
    log.readHeaders(
        locations,
        headers -> {
          reading = false;
          for (int index = 0; index < headers.size(); index++) {
            BatchLocation location = locations.get(index);
            // A baseline or a declared loss may have advanced the stream during the read.
            if (location.lastSequence() >= getGapStart()) {
              entries.add(
                  new Entry(
                      headers.get(index),
                      null,
                      location.firstSequence(),
                      location.lastSequence(),
                      location.length(),
                      headers.get(index).controlRecords().size(),
                      0,
                      true));
            }
          }
          onHeadersRead.run();
        });
  }
}
