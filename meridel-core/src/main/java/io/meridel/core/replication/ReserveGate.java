package io.meridel.core.replication;

import io.meridel.core.Rule;
import io.meridel.core.link.Peer;
import io.meridel.core.retention.Budget;
import io.meridel.core.retention.Custody;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamRange;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.SharedBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Admits transferred batches to a log that has no room outside the replication reserve, or none for
 * more held batches.
 *
 * <p>The reserve takes only batches whose whole causal past is in the log, since a held batch could
 * crowd out the very batches that it waits for. Its last part takes only batches that two other
 * servers keep, and this server declines their custody, so it can free them once they are
 * delivered. The others wait here, in memory, so that streams that depend on each other still pass
 * at the speed of the link.
 */
final class ReserveGate {
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** A batch with its parent. */
  record Arrival(Peer parent, Batch batch, boolean backlog) {}

  private final Context context;
  private final StreamTable streams;
  private final Budget budget;
  private final Custody custody;
  private final Map<StreamState, ArrayDeque<Arrival>> waitingByStream = new LinkedHashMap<>();

  /**
   * For each stream, the prefix whose causal past is received, where that is above the delivered.
   */
  private final Map<StreamState, Long> deliverableByStream = new HashMap<>();

  private long waitingBytes;

  ReserveGate(Context context, StreamTable streams, Budget budget, Custody custody) {
    this.custody = custody;
    this.context = context;
    this.streams = streams;
    this.budget = budget;
  }

  boolean hasWaiting(StreamState stream) {
    return waitingByStream.containsKey(stream);
  }

  /** Returns the sequence number after the batches that are received or wait here. */
  long getNextSequence(StreamState stream) {
    ArrayDeque<Arrival> waiting = waitingByStream.get(stream);
    long last = waiting == null ? 0 : waiting.getLast().batch().header().computeLastSequence();
    return Math.max(last, stream.getReceived()) + 1;
  }

  /** Returns whether the next batch of {@code stream} may be appended now. */
  boolean isAdmissible(StreamState stream, BatchHeader header, int length) {
    return budget.hasReserve(length)
        && (budget.canHoldBatch()
            || !context.isEnabled(Rule.RESERVE_ADMITS_ONLY_DELIVERABLE)
            || isDeliverable(stream, header))
        && (budget.canPin(length, header.controlRecords())
            || !context.isEnabled(Rule.RESERVE_TAKES_NO_CUSTODY)
            || canDecline(stream, header));
  }

  /** Notes a batch that is about to be appended. */
  void recordAdmission(StreamState stream, BatchHeader header) {
    if (!budget.hasRoom()
        && canDecline(stream, header)
        && (isNamed(header) || header.computeLastSequence() > stream.getAcknowledged())) {
      custody.decline(
          new StreamRange(stream.getId(), header.firstSequence(), header.computeLastSequence()));
    }
    if (!budget.canHoldBatch() && isDeliverable(stream, header)) {
      deliverableByStream.put(stream, header.computeLastSequence());
    }
  }

  /** Keeps a batch for {@link #drain}. Returns false if the memory for that is used up. */
  boolean offer(StreamState stream, Arrival arrival) {
    stream.advanceAcknowledged(arrival.batch().header().acknowledgedSequence());
    SharedBuffer bytes = arrival.batch().bytes();
    if (waitingBytes + bytes.size() > MAX_WAITING_BYTES) {
      return false;
    }
    bytes.retain();
    waitingBytes += bytes.size();
    waitingByStream.computeIfAbsent(stream, _ -> new ArrayDeque<>()).add(arrival);
    return true;
  }

  /** Visits the first waiting batch of each stream. */
  void forEachWaiting(Consumer<BatchHeader> visitor) {
    waitingByStream.values().forEach(waiting -> visitor.accept(waiting.element().batch().header()));
  }

  /** Passes every waiting batch that is admissible now to {@code appender}, the streams in turn. */
  void drain(BiConsumer<StreamState, Arrival> appender) {
    deliverableByStream
        .entrySet()
        .removeIf(entry -> entry.getValue() <= entry.getKey().getLogged());
    for (boolean progressed = !waitingByStream.isEmpty(); progressed; ) {
      progressed = false;
      for (Map.Entry<StreamState, ArrayDeque<Arrival>> entry : waitingByStream.entrySet()) {
        StreamState stream = entry.getKey();
        Batch batch = entry.getValue().element().batch();
        // An adopted baseline moves the received prefix past waiting batches.
        boolean obsolete = batch.header().firstSequence() <= stream.getReceived();
        if (obsolete || isAdmissible(stream, batch.header(), batch.bytes().size())) {
          Arrival arrival = entry.getValue().remove();
          if (!obsolete) {
            appender.accept(stream, arrival);
          }
          waitingBytes -= batch.bytes().size();
          batch.bytes().release();
          progressed = true;
        }
      }
      waitingByStream.values().removeIf(ArrayDeque::isEmpty);
    }
  }

  /**
   * A named custodian waits while space is being freed, since it may replace a copy that it lost.
   */
  private boolean canDecline(StreamState stream, BatchHeader header) {
    return header.firstSequence() <= stream.getSecured()
        && (budget.isFull() || !isNamed(header))
        && context.isEnabled(Rule.RESERVE_TAKES_NO_CUSTODY);
  }

  private boolean isNamed(BatchHeader header) {
    return header.custodians().contains(context.getSelfId());
  }

  /** A side stream's batch can also wait for its producer, so such batches pass one at a time. */
  private boolean isDeliverable(StreamState stream, BatchHeader header) {
    long predecessor = header.sideStream() ? stream.getLogged() : getDeliverable(stream);
    return header.firstSequence() == predecessor + 1
        && streams.covers(
            dependency ->
                dependency.isSideStream() ? dependency.getLogged() : getDeliverable(dependency),
            header.dependencies());
  }

  private long getDeliverable(StreamState stream) {
    return Math.max(stream.getLogged(), deliverableByStream.getOrDefault(stream, 0L));
  }
}
