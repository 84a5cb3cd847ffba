package io.meridel.protocol.delivery;

import io.meridel.protocol.stream.MessageCounts;
import io.meridel.storage.Log;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;

/**
 * Identifies the duplicates among the named messages that earlier releases have stored; see {@link
 * NamedIds}.
 */
final class NamedMarks {
  private final Log log;
  private final MessageCounts counts;

  NamedMarks(Log log, MessageCounts counts) {
    this.log = log;
    this.counts = counts;
  }

  /** Returns the number up to which the messages with the id of {@code run} are delivered. */
  private long getMark(ProducerRun run) {
    ProducerId id = run.producer();

    long highest = log.getProducerMark(NamedIds.getNumberingKey(id));
    if (run.firstSequence() > highest) {
      return 0;
    }
    // Only a retired server that returns can bring a named message after the end mark.
    return log.getProducerMark(NamedIds.END_KEY) > 0
        ? highest
        : Math.max(
            log.getProducerMark(NamedIds.getDigestKey(run)),
            log.getProducerMark(NamedIds.getExpiryKey(id)));
  }

  /** Records the delivery of {@code run}, and returns the previous mark of its id. */
  long raiseMark(ProducerRun run) {
    long mark = getMark(run);
    if (run.getLastSequence() <= mark) {
      return mark;
    }
    log.setProducerMark(NamedIds.getDigestKey(run), run.getLastSequence());
    ProducerId numberingKey = NamedIds.getNumberingKey(run.producer());
    long highest = log.getProducerMark(numberingKey);
    if (run.getLastSequence() > highest) {
      counts.addGap(numberingKey, highest + 1, run.firstSequence() - 1);
      log.setProducerMark(numberingKey, run.getLastSequence());

    } else {
      ProducerId conflictCountKey = NamedIds.getConflictCountKey(run.producer());
      log.setProducerMark(conflictCountKey, log.getProducerMark(conflictCountKey) + 1);
    }
    return mark;
  }

  /** Lets a name's messages with digests follow those without, which are counted already. */
  void applyPrefix(ControlRecord.UndigestedPrefix prefix) {
    ProducerId numberingKey = NamedIds.getNumberingKey(prefix.name());
    counts.addGap(numberingKey, log.getProducerMark(numberingKey) + 1, prefix.lastSequence());
    log.setProducerMark(numberingKey, prefix.lastSequence());
  }
}
