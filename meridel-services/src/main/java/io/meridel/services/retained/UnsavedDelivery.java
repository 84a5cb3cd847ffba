package io.meridel.services.retained;

import io.meridel.protocol.journal.DeliveredBatch;
import io.meridel.protocol.journal.JournalRecord.RetainedDelivery;
import io.meridel.wire.ProducerRun;
import java.util.ArrayList;
import java.util.List;

/**
 * The delivery of a batch with retained messages.
 *
 * @param duplicateCounts as in {@link DeliveredBatch}
 * @param duplicates the messages that those counts name
 */
record UnsavedDelivery(
    long journalIndex,
    long stream,
    long firstSequence,
    List<Integer> duplicateCounts,
    List<ProducerRun> duplicates) {

  static UnsavedDelivery create(DeliveredBatch batch, long journalIndex) {
    List<ProducerRun> duplicates = new ArrayList<>();
    if (!batch.duplicateCounts().isEmpty()) {
      batch.forEachRun(
          (run, _, duplicateCount) -> {
            if (duplicateCount > 0) {
              duplicates.add(new ProducerRun(run.producer(), run.firstSequence(), duplicateCount));
            }
          });
    }
    return new UnsavedDelivery(
        journalIndex, batch.stream(), batch.firstSequence(), batch.duplicateCounts(), duplicates);
  }

  RetainedDelivery toCheckpointEntry() {
    return new RetainedDelivery(journalIndex, stream, firstSequence, !duplicateCounts.isEmpty());
  }
}
