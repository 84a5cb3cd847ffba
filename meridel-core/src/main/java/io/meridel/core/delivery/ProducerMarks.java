package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.stream.MessageCounts;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;

/** The rules that identify duplicates. {@link NamedIds} describes the marks of named producers. */
final class ProducerMarks {
  private final Log log;
  private final MessageCounts counts;

  ProducerMarks(Log log, MessageCounts counts) {
    this.log = log;
    this.counts = counts;
  }

  /** Returns the number up to which the messages with the id of {@code run} are delivered. */
  long getMark(ProducerRun run) {
    long mark = log.getProducerMark(run.producer());
    return NamedIds.isNamed(run.producer())
        ? Math.max(mark, log.getProducerMark(NamedIds.getExpiryKey(run.producer())))
        : mark;
  }

  /** Records the delivery of {@code run}, for which {@link #getMark} returned {@code mark}. */
  void raiseMark(ProducerRun run, long mark) {
    if (run.getLastSequence() <= mark) {
      return;
    }
    ProducerId id = run.producer();
    log.setProducerMark(id, run.getLastSequence());
    if (!NamedIds.isNamed(id)) {
      counts.addGap(id, mark + 1, run.firstSequence() - 1);
      return;
    }
    ProducerId numberingKey = NamedIds.getNumberingKey(id);
    long highest = log.getProducerMark(numberingKey);
    if (run.getLastSequence() > highest) {
      counts.addGap(numberingKey, highest + 1, run.firstSequence() - 1);
      log.setProducerMark(numberingKey, run.getLastSequence());
    } else {
      ProducerId conflictCountKey = NamedIds.getConflictCountKey(id);
      log.setProducerMark(conflictCountKey, log.getProducerMark(conflictCountKey) + 1);
    }
  }

  /** Lets a name's messages with digests follow those without, which are counted already. */
  void applyPrefix(ControlRecord.UndigestedPrefix prefix) {
    ProducerId numberingKey = NamedIds.getNumberingKey(prefix.name());
    counts.addGap(numberingKey, log.getProducerMark(numberingKey) + 1, prefix.lastSequence());
    log.setProducerMark(numberingKey, prefix.lastSequence());
  }
}
