package io.meridel.core.delivery;

import io.meridel.core.log.BatchLocation;
import io.meridel.core.log.Log;
import io.meridel.core.stream.StreamState;
import io.meridel.wire.BatchHeader;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The received batches of one stream that have no delivery record. Only a bounded number of headers
 * stay in memory; the others are read back from the log.
 */
final class HeldQueue {
  private static final int MAX_CACHED_HEADERS = 512;

  /** A received batch. {@code backlog} is whether it came as backlog rather than live traffic. */
  record Entry(
      BatchHeader header, long lastSequence, int length, long receivedAt, boolean backlog) {}

  private final StreamState stream;
  private final Log log;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long byteCount;
  private long urgentSequence;
  private long awaitedSequence;
  private long grantWaitStart;

  HeldQueue(StreamState stream, Log log) {
    this.stream = stream;
    this.log = log;
  }

  StreamState getStream() {
    return stream;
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
    if (entries.size() < MAX_CACHED_HEADERS) {
      entries.add(entry);
    }
  }

  /** Returns the next batch to deliver, or null if there is none or it is damaged. */
  @Nullable Entry peek() {
    long next = stream.getLogged() + 1;
    while (!entries.isEmpty() && entries.element().lastSequence() < next) {
      byteCount = Math.max(0, byteCount - entries.remove().length());
    }
    if (next <= stream.getReceived()
        && (entries.isEmpty() || entries.element().header().firstSequence() != next)) {
      BatchLocation location = log.findBatch(stream.getId(), next);
      BatchHeader header = location == null ? null : log.readHeader(location);
      if (location == null || header == null) {
        return null;
      }
      entries.addFirst(new Entry(header, location.lastSequence(), location.length(), 0, true));
    }
    return entries.peek();
  }
}
