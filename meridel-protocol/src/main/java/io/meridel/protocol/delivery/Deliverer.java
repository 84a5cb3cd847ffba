package io.meridel.protocol.delivery;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.link.Links;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.MessageCounts;
import io.meridel.protocol.stream.StreamChanges;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Batches;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.WorkCounter;
import io.meridel.wire.peer.GrantBasis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes delivery records for the batches that the delivery rule releases. */
public final class Deliverer {
  private static final int MAX_RUNS_PER_RECORD = 4096;

  /** Bounds the time until the node handles events again to a few milliseconds. */
  private static final int MAX_RECORDS_PER_CYCLE = 8;

  /**
   * The backlog that one cycle delivers, in runs. It takes about 2 ms, for which live work waits.
   */
  private static final int MAX_BACKLOG_RUNS_PER_CYCLE = 32_768;

  /** The fixed cost of a batch, in runs. */
  private static final int RUNS_PER_BATCH = 16;

  private static final int MAX_BATCHES_PER_RECORD = 256;
  private static final int MAX_EXAMINATIONS_PER_CYCLE = 1024;

  /** The history floor cannot stop inside a record, so one covers a small part of the log. */
  private static final int MIN_RECORDS_PER_BUDGET = 64;

  /**
   * A stream whose next batch waits. A null {@code blockReason} means that it is due or damaged.
   */
  public record HeldStream(StreamState stream, DeliveryRule.@Nullable BlockReason blockReason) {}

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final DeliveryRule rule;
  private final DeliveryState state;
  private final MessageCounts counts;
  private final MergePacer pacer;

  private final Map<Long, HeldQueue> queues = new LinkedHashMap<>();
  private final DeliveryScheduler scheduler = new DeliveryScheduler();
  private final BacklogWaits waits = new BacklogWaits();
  private Function<StreamState, BacklogWaits.Reason> arrivalReasons =
      _ -> BacklogWaits.Reason.RANGE;
  private final BacklogStreams backlogStreams =
      new BacklogStreams(this::hasBacklog, stream -> findRootBlockReason(stream.getId()) != null);
  private final StreamChanges changes;
  private int remainingBacklogRunCount;
  private boolean backlogDeferred;
  private long tickedAt;
  private boolean paused;
  private boolean waitingForSpace;

  public Deliverer(
      Context context,
      StreamTable streams,
      Journal journal,
      DeliveryRule rule,
      DeliveryState state,
      MessageCounts counts,
      MergePacer pacer) {

    this.context = context;
    this.streams = streams;
    this.journal = journal;
    this.rule = rule;
    this.state = state;
    this.counts = counts;
    this.pacer = pacer;
    this.changes = streams.openChangeFeed();
  }

  /** Queues the batches that end the received prefix of {@code stream}. */
  public void add(StreamState stream, Batches batches, boolean backlog) {
    pacer.recordArrival(stream, batches);
    HeldQueue queue = getQueue(stream);
    for (int index = 0; index < batches.size(); index++) {
      queue.add(
          new HeldQueue.Entry(
              batches.getHeader(index),
              batches.getProducerTotals(),
              batches.getFirstSequence(index),
              batches.getLastSequence(index),
              batches.getLength(index),
              batches.countControlRecords(index),
              context.getNow(),
              backlog));
    }
  }

  /** Queues the batches that were held when the server stopped. */
  public void completeRecovery() {
    streams.getUndelivered().forEach(stream -> scheduler.wake(getQueue(stream)));
  }

  /** Stops delivery while the producer marks are behind the delivered frontier. */
  public void setPaused(boolean paused) {
    if (this.paused && !paused) {
      scheduler.wakeProducerGaps();
    }
    this.paused = paused;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Stops delivery while the log has no space for its records. */
  public void setWaitingForSpace(boolean waitingForSpace) {
    if (this.waitingForSpace && !waitingForSpace) {
      context.wakeAt(context.getNow());
    }
    this.waitingForSpace = waitingForSpace;
  }

  /** Drops the cached headers of a stream whose received prefix has shrunk. */
  public void resetQueue(StreamState stream) {
    removeQueue(getQueue(stream));
    scheduler.wake(getQueue(stream));
  }

  /** Exempts {@code frontier} and its causal past from pacing. */
  public void markUrgent(Frontier frontier) {
    frontier.forEach(this::markUrgent);
  }

  /** Returns for how long the next batch of {@code stream} has been held, or 0 if it is not. */
  public long getHeldMicros(StreamState stream) {
    HeldQueue queue = queues.get(stream.getId());
    HeldQueue.Entry entry = queue == null || queue.getBlockReason() == null ? null : queue.peek();
    return entry == null ? 0 : context.getAge(entry.receivedAt());
  }

  /** Returns whether the next batch of {@code stream} is read, and lacks a predecessor now. */
  public boolean lacksPredecessor(StreamState stream) {
    HeldQueue queue = queues.get(stream.getId());
    HeldQueue.Entry entry = queue == null ? null : queue.peek();
    return queue != null
        && entry != null
        && rule.findMissingPredecessor(queue, entry.header()) != null;
  }

  /** Returns about how many bytes of {@code stream} are received and not delivered. */
  public long getHeldBytes(StreamState stream) {
    HeldQueue queue = queues.get(stream.getId());
    return queue == null ? 0 : queue.getByteCount();
  }

  /**
   * Returns the part of a limit on held bytes that {@code stream} may use, of which {@code
   * streamCount} streams have a share. Those that are delivered next may share half of it.
   */
  public double computeHeldShare(StreamState stream, int streamCount) {
    int nearCount = backlogStreams.getNearCount();
    boolean near = nearCount > 0 && !stream.isDistant() && hasBacklog(stream);
    return 1.0 / Math.max(1, near ? Math.min(streamCount, 2 * nearCount) : streamCount);
  }

  /** Returns the streams whose next batch is received, and is being read or is damaged. */
  public List<StreamState> listUnread() {
    return scheduler.listUnread();
  }

  /**
   * Visits some of the messages that held batches wait for, and that are known to exist. Successive
   * calls cover all.
   */
  public void visitRealDependencies(Frontier.EntryConsumer visitor) {
    scheduler.visitRealDependencies(visitor);
  }

  /** Counts the received application messages that are blocked. */
  public long countHeldMessages() {
    return queues.values().stream()
        .filter(queue -> queue.getBlockReason() != null)
        .mapToLong(HeldQueue::countMessages)
        .sum();
  }

  /** Returns the streams that have batches without a delivery record. */
  public List<HeldStream> listHeld() {
    WorkCounter.addVisits(queues.size());
    return queues.values().stream()
        .filter(queue -> queue.getStream().getReceived() > queue.getStream().getDeliveryAppended())
        .map(queue -> new HeldStream(queue.getStream(), queue.getBlockReason()))
        .toList();
  }

  /**
   * Follows the dependencies that block {@code stream} to a message that is not received, a
   * producer gap, a barrier or a cycle. Returns null if the stream's next batch needs nothing that
   * this server lacks.
   */
  public DeliveryRule.@Nullable BlockReason findRootBlockReason(long stream) {
    Set<Long> visited = new HashSet<>();
    DeliveryRule.BlockReason blockReason = findBlockReason(stream);
    while (blockReason instanceof DeliveryRule.MissingDependency missing) {
      if (streams.get(missing.stream()).getReceived() < missing.sequence()
          || !visited.add(missing.stream())) {
        return missing;
      }
      blockReason = findBlockReason(missing.stream());
    }
    return blockReason instanceof DeliveryRule.ProducerGap
            || blockReason instanceof DeliveryRule.UnansweredBarrier
        ? blockReason
        : null;
  }

  /** Returns whether the last cycle left deliverable backlog to the next. */
  public boolean hasDeferredBacklog() {
    return backlogDeferred;
  }

  /**
   * Delivers one batch of each due stream in turn, so that the streams of a backlog advance
   * together. Live batches, and the backlog that they depend on, have no limit of their own.
   */
  public void runCycle() {
    remainingBacklogRunCount = MAX_BACKLOG_RUNS_PER_CYCLE;
    if (context.getAge(tickedAt) >= Links.TICK_INTERVAL) {
      backlogStreams.tick(context.getNow());
      sampleWait(Math.min(context.getAge(tickedAt), Context.SECOND));
      tickedAt = context.getNow();
      scheduler.tick();
    }
    backlogDeferred = false;
    changes.drain(this::onStreamChanged);
    if (paused || waitingForSpace) {
      return;
    }
    List<DeliveredBatch> batches = new ArrayList<>();
    ControlRecord.LostStreamRange loss = rule.findDueLoss();
    if (loss != null) {
      batches.add(state.skip(loss));
    }
    for (int count = 0; count < MAX_RECORDS_PER_CYCLE; count++) {
      List<BatchHeader> liveHeaders = new ArrayList<>();
      boolean fullOfRuns = deliverDue(batches, liveHeaders);
      if (!batches.isEmpty()) {
        appendRecord(List.copyOf(batches), liveHeaders);
        batches.clear();
      }
      if (!fullOfRuns) {
        break;
      }
    }
    backlogDeferred = scheduler.wakeDeferred();
    if (loss != null || scheduler.hasDue()) {
      context.wakeAt(context.getNow());
    }
  }

  /** Sets who tells why the next batch of a stream is not in the log. */
  public void setArrivalReasons(Function<StreamState, BacklogWaits.Reason> arrivalReasons) {
    this.arrivalReasons = arrivalReasons;
  }

  /** Returns for how many milliseconds in all backlog has waited, by the reason. */
  public Map<String, Long> getBacklogWaitMillis() {
    return waits.createStatus();
  }

  public NodeStatus.MergeStatus createMergeStatus() {
    return pacer.createStatus();
  }

  /** A tick begins with the block reasons that the previous cycle has left. */
  private void sampleWait(long elapsedMicros) {
    backlogStreams
        .streamAll()
        .filter(stream -> !stream.isDistant())
        .map(this::findWaitReason)
        .min(Comparator.naturalOrder())
        .ifPresent(reason -> waits.addWait(reason, elapsedMicros));
  }

  private boolean hasBacklog(StreamState stream) {
    return stream.getKnown() > stream.getDelivered()
        && !stream.isSideStream()
        && !rule.isLive(stream);
  }

  private BacklogWaits.Reason findWaitReason(StreamState stream) {
    if (backlogDeferred) {
      return BacklogWaits.Reason.THREAD;
    }
    if (context.getLoad().getGrantBasis() == GrantBasis.BLOCKED) {
      return BacklogWaits.Reason.SUBSCRIBER;
    }
    return BacklogWaits.findReason(stream, findBlockReason(stream.getId()), arrivalReasons);
  }

  private void onStreamChanged(StreamState stream) {
    backlogStreams.onStreamChanged(stream);
    scheduler.wakeDependents(stream);
    HeldQueue queue = queues.get(stream.getId());
    if (queue != null) {
      scheduler.wake(queue);
    }
  }

  /** Adds the batches of one record, and returns whether its limit on runs was reached. */
  private boolean deliverDue(List<DeliveredBatch> batches, List<BatchHeader> liveHeaders) {
    long remainingBytes = context.getLog().getBudgetBytes() / MIN_RECORDS_PER_BUDGET;
    int runCount = 0;
    for (int count = 0;
        scheduler.hasDue()
            && count < MAX_EXAMINATIONS_PER_CYCLE
            && batches.size() < MAX_BATCHES_PER_RECORD
            && runCount < MAX_RUNS_PER_RECORD
            && remainingBytes > 0;
        count++) {
      HeldQueue queue = scheduler.removeDue();
      HeldQueue.Entry entry = findDeliverable(queue);
      if (entry != null && acquireRuns(queue, entry)) {
        batches.add(state.deliver(entry));
        pacer.recordDelivery(queue.getStream(), entry);
        if (rule.isLiveTraffic(entry)) {
          liveHeaders.add(entry.header());
        }
        runCount += entry.header().runs().size();
        remainingBytes -= entry.length();
        scheduler.wake(queue);
        scheduler.wakeDependents(queue.getStream());
        scheduler.wakeSuccessors(entry.header());
      }
    }
    return runCount >= MAX_RUNS_PER_RECORD;
  }

  /** Returns whether this cycle may deliver {@code entry}. Otherwise defers its queue. */
  private boolean acquireRuns(HeldQueue queue, HeldQueue.Entry entry) {
    if (!entry.backlog() || rule.isUrgent(queue, entry)) {
      return true;
    }
    if (remainingBacklogRunCount <= 0) {
      scheduler.defer(queue);
      return false;
    }
    remainingBacklogRunCount -= RUNS_PER_BATCH + entry.header().runs().size();
    return true;
  }

  /**
   * Returns the queue's next batch if the rule releases it. Otherwise blocks or removes the queue.
   */
  private HeldQueue.@Nullable Entry findDeliverable(HeldQueue queue) {
    StreamState stream = queue.getStream();
    HeldQueue.Entry entry = queue.peek();
    if (entry == null) {
      if (stream.getDeliveryAppended() < stream.getReceived()) {
        scheduler.addUnread(queue);
      } else if (stream.getDeliveryAppended() >= queue.getUrgentSequence()) {
        removeQueue(queue);
      }
      return null;
    }
    DeliveryRule.BlockReason blockReason = rule.findBlockReason(queue, entry, pacer);
    if (blockReason == null) {
      return entry;
    }
    scheduler.block(queue, blockReason);
    if (blockReason instanceof DeliveryRule.Paced) {
      pacer.recordWait(stream, entry);
    }
    if (blockReason instanceof DeliveryRule.MissingDependency missing
        && rule.isUrgent(queue, entry)) {
      markUrgent(missing.stream(), missing.sequence());
    }
    return null;
  }

  private void appendRecord(List<DeliveredBatch> batches, List<BatchHeader> liveHeaders) {
    long appendedCount = counts.getAppendedCount();
    journal.append(
        new JournalRecord.Delivered(batches),
        () -> {
          for (DeliveredBatch batch : batches) {
            StreamState stream = streams.get(batch.stream());
            // A lost range has no batch whose sync would advance the durable prefix.
            stream.advanceDurable(batch.lastSequence());
            stream.advanceDelivered(batch.lastSequence());
          }
          counts.setDeliveredCount(appendedCount);
          liveHeaders.forEach(this::recordLatency);
        });
  }

  private void recordLatency(BatchHeader header) {
    long latencyMillis = context.getWallMillis() - header.timestampMillis();
    context
        .getDeliveryLatency()
        .record(latencyMillis * Context.MILLISECOND, header.countMessages(), context.getNow());
  }

  private void markUrgent(long id, long sequence) {
    StreamState stream = streams.get(id);
    if (stream.getDeliveryAppended() < sequence && getQueue(stream).markUrgent(sequence)) {
      scheduler.wake(getQueue(stream));
    }
  }

  private void removeQueue(HeldQueue queue) {
    scheduler.cancel(queue);
    queues.remove(queue.getStream().getId());
  }

  private HeldQueue getQueue(StreamState stream) {
    return queues.computeIfAbsent(
        stream.getId(),
        id -> new HeldQueue(stream, context.getLog(), () -> onStreamChanged(stream)));
  }

  private DeliveryRule.@Nullable BlockReason findBlockReason(long stream) {
    HeldQueue queue = queues.get(stream);
    return queue == null ? null : queue.getBlockReason();
  }
}
