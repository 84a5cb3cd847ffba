package io.meridel.core.journal;

import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerRun;
import java.util.List;

/**
 * The delivery of one batch, with all that recovery and subscriptions need of its header.
 *
 * @param opening the stream's opening frontier in its first batch, else empty
 * @param duplicateCounts for each run, how many leading messages were delivered earlier; empty if
 *     there are none
 */
public record DeliveredBatch(
    long stream,
    long firstSequence,
    long lastSequence,
    Frontier opening,
    List<ProducerRun> runs,
    List<Integer> duplicateCounts,
    List<ControlRecord> controlRecords) {
  public int getDuplicateCount(int runIndex) {
    return duplicateCounts.isEmpty() ? 0 : duplicateCounts.get(runIndex);
  }

  /** Calls {@code visitor} for each run in order. */
  public void forEachRun(RunVisitor visitor) {
    long sequence = firstSequence;
    for (int index = 0; index < runs.size(); index++) {
      visitor.visit(runs.get(index), sequence, getDuplicateCount(index));
      sequence += runs.get(index).count();
    }
  }

  /** Receives a run with the stream sequence number of its first message. */
  public interface RunVisitor {
    void visit(ProducerRun run, long streamSequence, int duplicateCount);
  }
}
