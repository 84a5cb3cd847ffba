package io.meridel.core.delivery;

import io.meridel.core.journal.DeliveredBatch;
import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.MessageCounts;
import io.meridel.core.stream.StreamState;
import io.meridel.core.stream.StreamTable;
import io.meridel.wire.Batch;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes delivery records for the batches that the delivery rule releases. */
public final class Deliverer {
  /** Bounds the size of one record, and the time until the node handles events again. */
  private static final int MAX_RUNS_PER_RECORD = 4096;

  private static final int MAX_BATCHES_PER_RECORD = 256;

  /** A stream whose next batch waits. A null {@code obstacle} means that it is due or damaged. */
  public record HeldStream(StreamState stream, DeliveryRule.@Nullable Obstacle obstacle) {}

  private final Context context;
  private final StreamTable streams;
  private final Journal journal;
  private final DeliveryRule rule;
  private final DeliveryState state;
  private final MessageCounts counts;
  private final GrantPolicy grantPolicy;
  private final Map<Long, HeldQueue> queues = new LinkedHashMap<>();
  private boolean paused;

  public Deliverer(
      Context context,
      StreamTable streams,
      Journal journal,
      DeliveryRule rule,
      DeliveryState state,
      MessageCounts counts,
      GrantPolicy grantPolicy) {
    this.context = context;
    this.streams = streams;
    this.journal = journal;
    this.rule = rule;
    this.state = state;
    this.counts = counts;
    this.grantPolicy = grantPolicy;
  }

  /** Queues the next batch of its stream. */
  public void add(StreamState stream, Batch batch, boolean backlog) {
    grantPolicy.recordBatch(stream, batch.header().firstSequence(), batch.bytes().size());
    getQueue(stream)
        .add(
            new HeldQueue.Entry(
                batch.header(),
                stream.getReceived(),
                batch.bytes().size(),
                context.getNow(),
                backlog));
  }

  /** Queues the batches that were held when the server stopped. */
  public void completeRecovery() {
    streams.getUnstable().forEach(this::getQueue);
  }

  /** Stops delivery while the producer marks are behind the delivered frontier. */
  public void setPaused(boolean paused) {
    this.paused = paused;
  }

  /** Drops the cached headers of a stream whose received prefix has shrunk. */
  public void resetQueue(StreamState stream) {
    queues.remove(stream.getId());
    getQueue(stream);
  }

  /** Exempts {@code frontier} and its causal past from pacing. */
  public void markUrgent(Frontier frontier) {
    frontier.forEach(this::markUrgent);
  }

  /** Returns about how many bytes of {@code stream} are received and not delivered. */
  public long getHeldBytes(StreamState stream) {
    HeldQueue queue = queues.get(stream.getId());
    return queue == null ? 0 : queue.getByteCount();
  }

  public List<HeldStream> listHeld() {
    List<HeldStream> held = new ArrayList<>();
    for (HeldQueue queue : queues.values()) {
      if (queue.getStream().getReceived() > queue.getStream().getLogged()) {
        HeldQueue.Entry entry = queue.peek();
        held.add(
            new HeldStream(
                queue.getStream(), entry == null ? null : rule.findObstacle(queue, entry)));
      }
    }
    return held;
  }

  /**
   * Delivers one batch of each stream in turn, so that the streams of a backlog advance together.
   */
  public void runCycle() {
    ControlRecord.LostStreamRange loss = rule.findDueLoss();
    if ((queues.isEmpty() && loss == null) || paused) {
      return;
    }
    List<DeliveredBatch> batches = new ArrayList<>();
    if (loss != null) {
      batches.add(state.skip(loss));
      context.wakeAt(context.getNow());
    }
    int runCount = 0;
    boolean progressed = true;
    while (progressed
        && runCount < MAX_RUNS_PER_RECORD
        && batches.size() < MAX_BATCHES_PER_RECORD) {
      progressed = false;
      for (HeldQueue queue : List.copyOf(queues.values())) {
        HeldQueue.Entry entry = queue.peek();
        if (entry == null) {
          if (queue.getStream().getLogged()
              >= Math.max(queue.getStream().getReceived(), queue.getUrgentSequence())) {
            queues.remove(queue.getStream().getId());
          }
          continue;
        }
        DeliveryRule.Obstacle obstacle = rule.findObstacle(queue, entry);
        if (obstacle == null) {
          batches.add(state.deliver(entry.header(), entry.lastSequence()));
          runCount += entry.header().runs().size();
          progressed = true;
        } else if (obstacle instanceof DeliveryRule.MissingDependency missing
            && rule.isUrgent(queue, entry)) {
          progressed |= markUrgent(missing.stream(), missing.sequence());
        }
      }
    }
    if (progressed) {
      context.wakeAt(context.getNow());
    }
    if (!batches.isEmpty()) {
      long loggedCount = counts.getLoggedCount();
      journal.append(
          new JournalRecord.Delivered(batches),
          () -> {
            batches.forEach(
                batch -> {
                  StreamState stream = streams.get(batch.stream());
                  // A lost range has no batch whose sync would advance the durable prefix.
                  stream.advanceDurable(batch.lastSequence());
                  stream.advanceDelivered(batch.lastSequence());
                });
            counts.setDeliveredCount(loggedCount);
          });
    }
  }

  private boolean markUrgent(long stream, long sequence) {
    StreamState target = streams.get(stream);
    return target.getLogged() < sequence && getQueue(target).markUrgent(sequence);
  }

  private HeldQueue getQueue(StreamState stream) {
    return queues.computeIfAbsent(stream.getId(), id -> new HeldQueue(stream, context.getLog()));
  }
}
