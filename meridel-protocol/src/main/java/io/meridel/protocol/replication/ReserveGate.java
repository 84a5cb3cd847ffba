package io.meridel.protocol.replication;

import io.meridel.protocol.Rule;
import io.meridel.protocol.delivery.DeclaredLosses;
import io.meridel.protocol.delivery.SiteBarriers;
import io.meridel.protocol.retention.BacklogAdmission;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.Custody;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.StreamRange;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.Frontier;
import io.meridel.wire.SharedBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Admits transferred batches to the log, and keeps in memory those that it cannot take yet.
 *
 * <p>A log near its limit takes only batches whose whole causal past is in the log, since a held
 * batch could crowd out the very batches that it waits for. Beyond {@link Budget#canPin} it takes
 * only batches that two other servers keep, and this server declines their custody, so it can free
 * them once they are delivered. The others wait here, in memory, so that streams that depend on
 * each other still pass at the speed of the link.
 *
 * <p>A side stream's custodian takes its held batches as long as it can pin them. Every server
 * takes a site barrier, which is answered only once it is in the log. Backlog also obeys the {@link
 * BacklogAdmission}.
 */
public final class ReserveGate {
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final long VISIT_INTERVAL = Context.SECOND / 2;

  /** A transferred batch. No live traffic of this view waits for {@code backlog}. */
  record Arrival(Batch batch, boolean backlog) {}

  /**
   * A stream's batches in memory. The first one's dependencies before {@code dependencyIndex} are
   * met.
   */
  private static final class WaitingQueue {
    final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    long lastSequence;
    int dependencyIndex;
    long visitedAt;
  }

  private final Context context;
  private final DeclaredLosses losses;
  private final SiteBarriers siteBarriers;
  private final StreamTable streams;
  private final Budget budget;
  private final Custody custody;
  private final BacklogAdmission backlogAdmission;
  private final Map<StreamState, WaitingQueue> waitingByStream = new LinkedHashMap<>();

  /**
   * For each stream, the prefix whose causal past is received, where that is above the delivered.
   */
  private final Map<StreamState, Long> deliverableByStream = new HashMap<>();

  private long waitingBytes;

  public ReserveGate(
      Context context,
      StreamTable streams,
      Budget budget,
      Custody custody,
      DeclaredLosses losses,
      SiteBarriers siteBarriers,
      BacklogAdmission backlogAdmission) {
    this.backlogAdmission = backlogAdmission;
    this.losses = losses;
    this.siteBarriers = siteBarriers;
    this.custody = custody;
    this.context = context;
    this.streams = streams;
    this.budget = budget;
  }

  public boolean hasWaiting(StreamState stream) {
    return waitingByStream.containsKey(stream);
  }

  /**
   * Returns whether the next batch of {@code stream}, whose received batches are all delivered,
   * waits here and lacks a predecessor.
   */
  public boolean lacksPredecessor(StreamState stream) {
    WaitingQueue waiting = waitingByStream.get(stream);
    if (waiting == null) {
      return false;
    }
    BatchHeader header = waiting.arrivals.element().batch().header();
    return header.firstSequence() == stream.getReceived() + 1 && !isDeliverable(stream, header);
  }

  /** Returns the credit that the log's space allows for the backlog of {@code stream}. */
  long computeBacklogCreditBytes(StreamState stream) {
    return backlogAdmission.computeCreditBytes(stream);
  }

  /** Returns the sequence number after the batches that are received or wait here. */
  long getNextSequence(StreamState stream) {
    return Math.max(getWaitingSequence(stream), stream.getReceived()) + 1;
  }

  /** Returns the last sequence number that waits here, or 0. */
  long getWaitingSequence(StreamState stream) {
    WaitingQueue waiting = waitingByStream.get(stream);
    return waiting == null ? 0 : waiting.lastSequence;
  }

  /** Returns whether the next batch of {@code stream} may be appended now. */
  boolean isAdmissible(StreamState stream, Arrival arrival) {
    return isAdmissible(stream, arrival.batch().header(), arrival.batch().bytes().size())
        && (!isBacklog(arrival)
            || (!backlogAdmission.isWaitingForSubscriber(stream)
                && (backlogAdmission.hasSpace(
                        stream,
                        arrival.batch().bytes().size(),
                        arrival.batch().header().sideStream())
                    || !context.isEnabled(Rule.BACKLOG_YIELDS_SCARCE_ROOM))));
  }

  /** Returns whether the log has space for the next batch of {@code stream}. */
  boolean isAdmissible(StreamState stream, BatchHeader header, int length) {
    return budget.hasReserve(length)
        && (budget.canHoldBatch()
            || !context.isEnabled(Rule.RESERVE_ADMITS_ONLY_DELIVERABLE)
            || (isHeldCustody(header)
                && (budget.hasFreeSpace() || header.firstSequence() > stream.getCommitted()))
            || !siteBarriers.listAwaitedSites(header).isEmpty()
            || isDeliverable(stream, header))
        && (budget.canPin(length, header.controlRecords())
            || !context.isEnabled(Rule.RESERVE_TAKES_NO_CUSTODY)
            || canDecline(stream, header));
  }

  /**
   * Returns whether the log is so far from its limit that no header of the backlog {@code batches}
   * could change their admission. Otherwise each batch needs {@link #isAdmissible}.
   */
  boolean isFarFromLimit(Batches batches) {
    return budget.canHoldAndPin(batches.sumBytes());
  }

  /** Returns whether a request for custody waits for the batch, which then counts as live. */
  boolean isAwaitedForCustody(BatchHeader header) {
    return custody.isAwaited(header.stream(), header.firstSequence());
  }

  /**
   * Admits the first of {@code batches} that the {@link BacklogAdmission} allows, and counts them.
   */
  int admitLeading(StreamState stream, Batches batches) {
    boolean sideStream = batches.getHeader(0).sideStream();
    int count = backlogAdmission.isWaitingForSubscriber(stream) ? 0 : batches.size();
    while (count > 0
        && context.isEnabled(Rule.BACKLOG_YIELDS_SCARCE_ROOM)
        && !backlogAdmission.hasSpace(stream, batches.slice(0, count).sumBytes(), sideStream)) {
      count /= 2;
    }
    if (count > 0) {
      backlogAdmission.recordAdmission(stream);
    }
    for (int index = 0; index < count; index++) {
      if (batches.hasCustodian(index, context.getSelfId())) {
        custody.recordArrival(
            new StreamRange(
                stream.getId(), batches.getFirstSequence(index), batches.getLastSequence(index)));
      }
    }
    return count;
  }

  /** Notes a batch that is about to be appended. */
  void recordAdmission(StreamState stream, Arrival arrival) {
    BatchHeader header = arrival.batch().header();
    if (isBacklog(arrival)) {
      backlogAdmission.recordAdmission(stream);
    }
    boolean exceedsLimit =
        isNamed(header)
            ? !budget.canPin(arrival.batch().bytes().size(), header.controlRecords())
            : !budget.hasFreeSpace() && header.computeLastSequence() > stream.getAcknowledged();
    StreamRange range =
        new StreamRange(stream.getId(), header.firstSequence(), header.computeLastSequence());
    if (exceedsLimit && canDecline(stream, header)) {
      custody.decline(range);
    } else if (isNamed(header)) {
      custody.recordArrival(range);
    }
    if (!budget.canHoldBatch() && isDeliverable(stream, header)) {
      deliverableByStream.put(stream, header.computeLastSequence());
    }
  }

  /** Keeps a batch for {@link #drain}. Returns false if the memory for that is used up. */
  boolean offer(StreamState stream, Arrival arrival) {
    stream.advanceAcknowledged(arrival.batch().header().acknowledgedSequence());
    SharedBuffer bytes = arrival.batch().bytes();
    // Side streams can wait for a whole split, and must leave memory to the streams that they need.
    boolean extendsSideStream = arrival.batch().header().sideStream() && hasWaiting(stream);
    if (waitingBytes + bytes.size() > MAX_WAITING_BYTES / (extendsSideStream ? 2 : 1)) {
      return false;
    }
    bytes.retain();
    waitingBytes += bytes.size();
    WaitingQueue waiting = waitingByStream.computeIfAbsent(stream, _ -> new WaitingQueue());
    waiting.arrivals.add(arrival);
    waiting.lastSequence = arrival.batch().header().computeLastSequence();
    return true;
  }

  /** Visits the first waiting batch of each stream, at once and then in intervals. */
  void forEachWaiting(Consumer<BatchHeader> visitor) {
    for (WaitingQueue waiting : waitingByStream.values()) {
      if (context.getAge(waiting.visitedAt) >= VISIT_INTERVAL) {
        waiting.visitedAt = context.getNow();
        visitor.accept(waiting.arrivals.element().batch().header());
      }
    }
  }

  /** Passes every waiting batch that is admissible now to {@code appender}, the streams in turn. */
  void drain(BiConsumer<StreamState, Arrival> appender) {
    deliverableByStream
        .entrySet()
        .removeIf(entry -> entry.getValue() <= entry.getKey().getDeliveryAppended());
    backlogAdmission.runCycle();
    for (boolean progressed = !waitingByStream.isEmpty(); progressed; ) {
      progressed = false;
      boolean holding =
          budget.canHoldBatch() || !context.isEnabled(Rule.RESERVE_ADMITS_ONLY_DELIVERABLE);
      for (Map.Entry<StreamState, WaitingQueue> entry : waitingByStream.entrySet()) {
        StreamState stream = entry.getKey();
        WaitingQueue waiting = entry.getValue();
        Batch batch = waiting.arrivals.element().batch();
        // An adopted baseline moves the received prefix past waiting batches.
        boolean obsolete = batch.header().firstSequence() <= stream.getReceived();
        if (obsolete
            || ((holding || hasDependencies(waiting) || isHeldCustody(batch.header()))
                && isAdmissible(stream, waiting.arrivals.element()))) {
          Arrival arrival = waiting.arrivals.remove();
          waiting.dependencyIndex = 0;
          waiting.visitedAt = 0;
          if (!obsolete) {
            appender.accept(stream, arrival);
          }
          waitingBytes -= batch.bytes().size();
          batch.bytes().release();
          progressed = true;
        }
      }
      waitingByStream.values().removeIf(waiting -> waiting.arrivals.isEmpty());
    }
  }

  /**
   * A named custodian waits while space is being freed, since it may replace a copy that it lost.
   */
  private boolean canDecline(StreamState stream, BatchHeader header) {
    return header.firstSequence() <= stream.getCommitted()
        && (budget.isFull() || !isNamed(header))
        && context.isEnabled(Rule.RESERVE_TAKES_NO_CUSTODY);
  }

  private boolean isBacklog(Arrival arrival) {
    return arrival.backlog() && !isAwaitedForCustody(arrival.batch().header());
  }

  /** A side stream is acknowledged while it is held, so its custodians cannot wait for delivery. */
  private boolean isHeldCustody(BatchHeader header) {
    return header.sideStream() && (isNamed(header) || isAwaitedForCustody(header));
  }

  private boolean isNamed(BatchHeader header) {
    return header.custodians().contains(context.getSelfId());
  }

  /** The producer's mark is behind while earlier batches of a side stream await their delivery. */
  private boolean isDeliverable(StreamState stream, BatchHeader header) {
    return header.firstSequence() == getDeliverable(stream) + 1
        && streams.covers(this::getDeliverable, header.dependencies())
        && siteBarriers.listAwaitedSites(header).isEmpty()
        && (getDeliverable(stream) > stream.getDeliveryAppended()
            || !losses.hasProducerGap(header, context.getLog()));
  }

  /**
   * Hundreds of streams with hundreds of dependencies each can wait, so no met one is checked
   * again.
   */
  private boolean hasDependencies(WaitingQueue waiting) {
    Frontier dependencies = waiting.arrivals.element().batch().header().dependencies();
    for (; waiting.dependencyIndex < dependencies.size(); waiting.dependencyIndex++) {
      long stream = dependencies.getStreamAt(waiting.dependencyIndex);
      long sequence = dependencies.getSequenceAt(waiting.dependencyIndex);
      if (getDeliverable(streams.get(stream)) < sequence) {
        return false;
      }
    }
    return true;
  }

  private long getDeliverable(StreamState stream) {
    return Math.max(stream.getDeliveryAppended(), deliverableByStream.getOrDefault(stream, 0L));
  }
}
