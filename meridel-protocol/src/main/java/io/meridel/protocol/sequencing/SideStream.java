package io.meridel.protocol.sequencing;

import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.ProducerId;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A side stream that this server writes. The <em>blockers</em> of a message are its causal
 * predecessors that may be unreachable.
 *
 * <p>Invariant: the blockers of each run cover those of all earlier runs. So a run waits for
 * nothing that it would not wait for alone, and its token gains no message from the other side of a
 * split.
 */
final class SideStream {
  private static final int MAX_BLOCKER_HISTORY = 1024;

  private final StreamWriter writer;
  private final StreamTable streams;

  /** The only producer of a stream that starts after a gap in that producer's numbers, or null. */
  private final @Nullable ProducerId owner;

  /** The blockers from each sequence number on. */
  private final TreeMap<Long, Frontier> blockerHistory = new TreeMap<>();

  /** The route of each run that has no acknowledgement. */
  private final ArrayDeque<InboundHeldRoute> unacknowledgedRoutes = new ArrayDeque<>();

  private Frontier blockers;
  private long lastSequence;

  SideStream(StreamWriter writer, StreamTable streams, @Nullable ProducerId owner) {
    this.writer = writer;
    this.streams = streams;
    this.owner = owner;
    // No frontier names a producer gap, so the message after it stands for it.
    this.blockers = owner == null ? Frontier.EMPTY : Frontier.of(getId(), 1);
  }

  long getId() {
    return writer.getTracker().getStream();
  }

  StreamWriter getWriter() {
    return writer;
  }

  /** Returns the blockers of the last run that are not delivered here. */
  Frontier getBlockers() {
    blockers = streams.selectAbove(StreamState::getDeliveryAppended, blockers);
    return blockers;
  }

  /** Returns the blockers of the acknowledged message at {@code sequence}, or null if unknown. */
  @Nullable Frontier findBlockers(long sequence) {
    Map.Entry<Long, Frontier> entry = blockerHistory.floorEntry(sequence);
    return entry == null || sequence > getAcknowledgedSequence() ? null : entry.getValue();
  }

  boolean canAppend(HeldRuns runs, Frontier runBlockers) {
    return !writer.isClosed()
        && (owner == null || owner.equals(runs.getProducer()))
        && runs.missing().get(getId()) <= getAcknowledgedSequence()
        && runBlockers.covers(getBlockers());
  }

  /** {@code onStored} gets the receipt of the last run. */
  void append(
      HeldRuns runs,
      Frontier runBlockers,
      InboundHeldRoute route,
      Consumer<Submission.Receipt> onStored) {
    if (blockerHistory.isEmpty() || !blockers.covers(runBlockers)) {
      // The runs of a batch share its dependencies.
      writer.endBatch();
      blockers = blockers.join(runBlockers);
      blockerHistory.put(lastSequence + 1, blockers);
      if (blockerHistory.size() > MAX_BLOCKER_HISTORY) {
        blockerHistory.pollFirstEntry();
      }
    }
    Frontier dependencies = runs.dependencies().join(runs.missing());
    for (Submission submission : runs.submissions()) {
      lastSequence += submission.run().count();
      unacknowledgedRoutes.add(route);
      Consumer<Submission.Receipt> callback =
          receipt -> {
            unacknowledgedRoutes.remove();
            if (submission.run().getLastSequence() == runs.getLastSequence()) {
              onStored.accept(receipt);
            }
            submission.onStored().accept(receipt);
          };
      writer.append(
          new Submission(
              submission.run(),
              submission.user(),
              submission.controlRecords(),
              submission.block(),
              callback),
          dependencies,
          Ids.NONE);
    }
  }

  /** Returns whether a run still waits for its acknowledgement. */
  boolean tick() {
    writer.tick();
    while (writer.isClosed() && !unacknowledgedRoutes.isEmpty()) {
      unacknowledgedRoutes.remove().reject();
    }
    return !unacknowledgedRoutes.isEmpty();
  }

  /** Returns whether every run is delivered here or was rejected. */
  boolean isFinished() {
    return unacknowledgedRoutes.isEmpty()
        && streams.get(getId()).getDeliveryAppended() >= getAcknowledgedSequence();
  }

  /** Drops what only the finished runs need, which would accumulate with each reuse. */
  void prepareReuse() {
    if (!blockerHistory.isEmpty()) {
      blockerHistory.clear();
      writer.compactDependenciesFully();
    }
  }

  private long getAcknowledgedSequence() {
    return writer.getTracker().getAcknowledgedSequence();
  }
}
