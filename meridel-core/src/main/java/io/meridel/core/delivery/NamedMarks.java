package io.meridel.core.delivery;

import io.meridel.core.log.Log;
import io.meridel.core.stream.MessageCounts;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;

/** Identifies the duplicates among the messages of named producers; see {@link NamedIds}. */
final class NamedMarks {
  private final Log log;
  private final MessageCounts counts;

  NamedMarks(Log log, MessageCounts counts) {
    this.log = log;
    this.counts = counts;
  }

  /** Returns the number up to which the messages with the id of {@code run} are delivered. */
  long getMark(ProducerRun run) {
    ProducerId id = run.producer();

    if (run.firstSequence() > log.getProducerMark(NamedIds.getNumberingKey(id))) {
      return 0;
    }
    return Math.max(
        log.getProducerMark(NamedIds.getDigestKey(run)),
        log.getProducerMark(NamedIds.getExpiryKey(id)));
  }

  /** Records the delivery of {@code run}, which is no duplicate. */
  void raiseMark(ProducerRun run, String site) {
    log.setProducerMark(NamedIds.getDigestKey(run), run.getLastSequence());
    ProducerId numberingKey = NamedIds.getNumberingKey(run.producer());
    long highest = log.getProducerMark(numberingKey);
    if (run.getLastSequence() > highest) {
      counts.addGap(numberingKey, highest + 1, run.firstSequence() - 1);
      log.setProducerMark(numberingKey, run.getLastSequence());
      ProducerSites.recordSite(log, run, site);
    } else {
      ProducerId conflictCountKey = NamedIds.getConflictCountKey(run.producer());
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
