package io.meridel.protocol.delivery;

import io.meridel.protocol.stream.MessageCounts;
import io.meridel.storage.Log;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.ProducerRuns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Identifies duplicates by each producer's highest delivered number. */
final class ProducerMarks {
  private final Log log;
  private final MessageCounts counts;
  private final NamedMarks namedMarks;

  ProducerMarks(Log log, MessageCounts counts, NamedMarks namedMarks) {
    this.namedMarks = namedMarks;
    this.log = log;
    this.counts = counts;
  }

  /**
   * Records the delivery of {@code producerRuns}. Returns for each how many of its leading messages
   * were delivered earlier, or an empty list if none was.
   */
  List<Integer> raiseMarks(List<ProducerRun> producerRuns) {
    ProducerRuns runs = ProducerRuns.copyOf(producerRuns);
    List<Integer> duplicateCounts = List.of();
    for (int index = log.extendProducerMarks(runs); index < runs.size(); index++) {
      ProducerRun run = runs.get(index);
      long firstSequence = run.firstSequence();
      long mark =
          NamedIds.hasNameTag(run.producer().low()) ? namedMarks.raiseMark(run) : raiseMark(run);

      if (mark >= firstSequence) {
        if (duplicateCounts.isEmpty()) {
          duplicateCounts = new ArrayList<>(Collections.nCopies(producerRuns.size(), 0));
        }
        duplicateCounts.set(index, (int) Math.min(run.count(), mark - firstSequence + 1));
      }
    }
    return duplicateCounts;
  }

  /** Returns the previous mark. */
  private long raiseMark(ProducerRun run) {
    ProducerId producer = run.producer();
    long mark = log.raiseProducerMark(producer.high(), producer.low(), run.getLastSequence());
    counts.addGap(producer, mark + 1, run.firstSequence() - 1);
    return mark;
  }
}
