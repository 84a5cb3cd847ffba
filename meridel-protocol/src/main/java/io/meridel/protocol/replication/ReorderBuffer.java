package io.meridel.protocol.replication;

import io.meridel.wire.Batch;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The batches of one stream that arrived before their predecessors. */
final class ReorderBuffer {
  private final NavigableMap<Long, ReserveGate.Arrival> arrivals = new TreeMap<>();
  private long byteCount;

  /**
   * Retains the batch. Beyond {@code windowBytes} and one batch, which is all that a parent may
   * send, it drops the batches that are needed last.
   */
  void add(ReserveGate.Arrival arrival, long windowBytes) {
    Batch batch = arrival.batch();
    if (arrivals.putIfAbsent(batch.header().firstSequence(), arrival) == null) {
      batch.bytes().retain();
      byteCount += batch.bytes().size();
      while (byteCount - arrivals.lastEntry().getValue().batch().bytes().size() > windowBytes) {
        release(arrivals.pollLastEntry().getValue());
      }
    }
  }

  /**
   * Drops the batches before {@code nextSequence}, and passes the one that starts there to {@code
   * consumer}. Returns false if that has not arrived.
   */
  boolean pollNext(long nextSequence, Consumer<ReserveGate.Arrival> consumer) {
    dropBefore(nextSequence);
    ReserveGate.Arrival next = arrivals.remove(nextSequence);
    if (next != null) {
      consumer.accept(next);
      release(next);
    }
    return next != null;
  }

  void dropBefore(long sequence) {
    while (!arrivals.isEmpty() && arrivals.firstKey() < sequence) {
      release(arrivals.pollFirstEntry().getValue());
    }
  }

  /** Requires that the buffer is not empty. */
  long getFirstSequence() {
    return arrivals.firstKey();
  }

  boolean isEmpty() {
    return arrivals.isEmpty();
  }

  void clear() {
    arrivals.values().forEach(this::release);
    arrivals.clear();
  }

  private void release(ReserveGate.Arrival arrival) {
    byteCount -= arrival.batch().bytes().size();
    arrival.batch().bytes().release();
  }
}
