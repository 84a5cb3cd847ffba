package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.stream.MessageCounts;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerRun;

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

  /** Returns the number up to which the messages with the id of {@code run} are delivered. */
  long getMark(ProducerRun run) {
    return NamedIds.isNamed(run.producer())
        ? namedMarks.getMark(run)
        : log.getProducerMark(run.producer());
  }

  /** Records the delivery of {@code run}, for which {@link #getMark} returned {@code mark}. */
  void raiseMark(ProducerRun run, long mark, String site) {
    if (run.getLastSequence() <= mark) {
      return;
    }
    if (NamedIds.isNamed(run.producer())) {
      namedMarks.raiseMark(run, site);
    } else {
      log.setProducerMark(run.producer(), run.getLastSequence());
      counts.addGap(run.producer(), mark + 1, run.firstSequence() - 1);
    }
  }
}
