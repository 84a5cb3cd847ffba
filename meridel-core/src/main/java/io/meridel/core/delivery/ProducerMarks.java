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
    ProducerId id = run.producer();
    if (!NamedIds.isNamed(id)) {
      return log.getProducerMark(id);
    }
    if (run.firstSequence() > log.getProducerMark(NamedIds.getNumberingKey(id))) {
      return 0;
    }
    return Math.max(
        log.getProducerMark(NamedIds.getDigestKey(run)),
        log.getProducerMark(NamedIds.getExpiryKey(id)));
  }

  /** Records the delivery of {@code run}, for which {@link #getMark} returned {@code mark}. */
  void raiseMark(ProducerRun run, long mark, String site) {
    if (run.getLastSequence() <= mark) {
      return;
    }
    ProducerId id = run.producer();
    if (!NamedIds.isNamed(id)) {
      log.setProducerMark(id, run.getLastSequence());
      counts.addGap(id, mark + 1, run.firstSequence() - 1);
      return;
    }
    log.setProducerMark(NamedIds.getDigestKey(run), run.getLastSequence());
    ProducerId numberingKey = NamedIds.getNumberingKey(id);
    long highest = log.getProducerMark(numberingKey);
    if (run.getLastSequence() > highest) {
      counts.addGap(numberingKey, highest + 1, run.firstSequence() - 1);
      log.setProducerMark(numberingKey, run.getLastSequence());
      ProducerSites.recordSite(log, run, site);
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
