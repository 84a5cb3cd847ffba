package io.meridel.protocol.journal;

import io.meridel.wire.BatchHeader;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import java.util.List;

/**
 * The delivery of one batch, with all that recovery and subscriptions need of its header.
 *
 * @param flaggedFirstSequence {@link #firstSequence} and {@link BatchHeader#RETAINED_FLAG}
 * @param opening the stream's opening frontier in its first batch, else empty
 * @param duplicateCounts for each run, how many leading messages were delivered earlier; empty if
 *     there are none
 */
public record DeliveredBatch(
    long stream,
    long flaggedFirstSequence,
    long lastSequence,
    Frontier opening,
    List<ProducerRun> runs,
    List<Integer> duplicateCounts,
    List<ControlRecord> controlRecords) {
  /** The producer of the placeholder run for a lost range. No server publishes under it. */
  private static final ProducerId LOSS_PRODUCER = ProducerId.createControl(0);

  /** Creates the delivery that passes over {@code range}. The log has no batch for it. */
  public static DeliveredBatch createLoss(ControlRecord.LostStreamRange range) {
    ProducerRun run =
        new ProducerRun(
            LOSS_PRODUCER, 1, Math.toIntExact(range.lastSequence() - range.firstSequence() + 1));
    return new DeliveredBatch(
        range.stream(),
        range.firstSequence(),
        range.lastSequence(),
        range.firstSequence() == 1 ? range.opening() : Frontier.EMPTY,
        List.of(run),
        List.of(),
        List.of(range));
  }

  public long firstSequence() {
    return flaggedFirstSequence & ~BatchHeader.RETAINED_FLAG;
  }

  public boolean hasRetained() {
    return (flaggedFirstSequence & BatchHeader.RETAINED_FLAG) != 0;
  }

  /** Returns whether this passes over a lost range instead of delivering a batch. */
  public boolean isLoss() {
    return runs.getFirst().producer().equals(LOSS_PRODUCER);
  }

  public int getDuplicateCount(int runIndex) {
    return duplicateCounts.isEmpty() ? 0 : duplicateCounts.get(runIndex);
  }

  /** Calls {@code visitor} for each run in order. */
  public void forEachRun(RunVisitor visitor) {
    long sequence = firstSequence();
    for (int index = 0; index < runs.size(); index++) {
      ProducerRun run = runs.get(index);
      visitor.visit(run, sequence, getDuplicateCount(index));
      sequence += run.count();
    }
  }

  /** Receives a run with the stream sequence number of its first message. */
  public interface RunVisitor {
    void visit(ProducerRun run, long streamSequence, int duplicateCount);
  }
}
