package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.stream.MessageCounts;
import io.meridel.wire.NamedIds;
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
    log.prefetchProducerMarks(runs);
    ProducerRuns.Cursor run = runs.createCursor();

    List<Integer> duplicateCounts = List.of();
    for (int index = 0; run.advance(); index++) {
      long firstSequence = run.getFirstSequence();
      int count = run.getCount();
      long low = run.getProducerLow();
      long mark;
      if (NamedIds.hasNameTag(low)) {
        mark = namedMarks.raiseMark(run.createRun());
      } else {
        mark = log.raiseProducerMark(run.getProducerHigh(), low, firstSequence + count - 1);
        if (mark + 1 < firstSequence) {
          counts.addGap(run.createRun().producer(), mark + 1, firstSequence - 1);
        }
      }
      if (mark >= firstSequence) {
        if (duplicateCounts.isEmpty()) {
          duplicateCounts = new ArrayList<>(Collections.nCopies(producerRuns.size(), 0));
        }
        duplicateCounts.set(index, (int) Math.min(count, mark - firstSequence + 1));
      }
    }
    return duplicateCounts;
  }
}
